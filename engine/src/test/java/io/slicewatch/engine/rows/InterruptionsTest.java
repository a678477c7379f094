package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** That a storm is cut up. The property tests show that this changes no verdict. */
class InterruptionsTest {
  private static final int HOLDS = 5_000;
  private static final int STEPS = 800;
  private static final String RULES =
      """
      event hold(account: key, hold: key, amount: int)
      event close(account: key)
      event expire(account: key)
      event mark(account: key)
      event ping(id: key)
      rule storm per account, hold {
        var marks: int = 0
        state start    { on hold -> open }
        state open     { on close fail "open" -> done
                         on expire -> expiring
                         on mark set marks = 1 -> expiring }
        state expiring { after 1s fail "expired" -> done }
      }
      rule pinged per id { state start { on ping fail "ping" } }
      """;

  private final Rig rig = new Rig(RULES);
  private final int storm = rig.engine.program().rulesNamed("storm").getFirst().index();
  private final int pinged = rig.engine.program().rulesNamed("pinged").getFirst().index();

  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void anotherRulePassesAStormAtOneInstant(String cause) {
    raiseStorm(cause, true);

    assertThat(rig.engine.cutNs(pinged)).isEqualTo(5 * SECOND);
    assertThat(rig.engine.cutNs(storm)).isZero();
    assertThat(rig.verdicts).extracting(Verdict::message).contains("ping").hasSizeLessThan(200);
    assertThatThrownBy(rig::snapshot).isInstanceOf(IllegalStateException.class);

    while (rig.engine.isInterrupted(storm)) {
      int before = rig.verdicts.size();
      rig.engine.startTurn(STEPS, _ -> true);
      rig.engine.resume(storm);
      assertThat(rig.verdicts.size() - before).isLessThan(200);
    }
    assertWhole();
  }

  @Test
  void aRuleThatMayNotBeInterruptedIsNot() {
    raiseStorm("close", false);
    assertWhole();
  }

  @Test
  void aChangeOfProgramFinishesTheStormFirst() {
    raiseStorm("close", true);
    rig.engine.setProgram(rig.engine.program());
    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void aSinkThatOverflowsStopsAnyStormEvenAcrossAChangeOfProgram(String cause) {
    rig.room = 300;
    raiseStorm(cause, false);
    rig.engine.startTurn(STEPS, _ -> true);
    rig.engine.setProgram(Program.of(RuleSet.compile(RULES)));
    assertThat(rig.verdicts).hasSizeBetween(300, 600);

    rig.room = Integer.MAX_VALUE;
    rig.engine.startTurn(STEPS, _ -> false);
    rig.engine.interrupted().stream().forEach(rig.engine::resume);
    assertWhole();
  }

  /** One verdict may have hundreds of kilobytes, so a slice of a thousand would fill a heap. */
  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void aSinkThatOverflowsStopsAStormAtOnce(String cause) {
    rig.room = 10;
    raiseStorm(cause, false);

    assertThat(rig.verdicts).hasSizeBetween(10, cause.equals("mark") ? 100 : 12);
  }

  private void raiseStorm(String cause, boolean mayStop) {
    for (int hold = 0; hold < HOLDS; hold++) {
      rig.emit(0, "hold", "account", "a", "hold", "h" + hold, "amount", 1L);
    }
    rig.advance(0);
    rig.engine.startTurn(STEPS, _ -> mayStop);
    rig.emit(SECOND, cause, "account", "a");
    rig.emit(3 * SECOND, "hold", "account", "a", "hold", "later", "amount", 1L);
    rig.emit(4 * SECOND, "ping", "id", "p");
    rig.advance(5 * SECOND);
  }

  private void assertWhole() {
    assertThat(rig.verdicts).hasSize(HOLDS + 1);
    assertThat(rig.verdicts.stream().map(Verdict::id).distinct().count()).isEqualTo(HOLDS + 1);
    assertThat(rig.engine.cutNs(storm)).isEqualTo(5 * SECOND);
    assertThat(rig.engine.rows()).isOne();
  }
}
