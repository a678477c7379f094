package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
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

  private final EngineDriver driver = new EngineDriver(RULES);
  private final int storm = driver.engine.program().rulesNamed("storm").getFirst().index();
  private final int pinged = driver.engine.program().rulesNamed("pinged").getFirst().index();

  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void anotherRulePassesAStormAtOneInstant(String cause) {
    raiseStorm(cause, true);

    assertThat(driver.engine.cutNs(pinged)).isEqualTo(5 * SECOND);
    assertThat(driver.engine.cutNs(storm)).isZero();
    assertThat(driver.verdicts).extracting(Verdict::message).contains("ping").hasSizeLessThan(200);
    assertThatThrownBy(driver::snapshot).isInstanceOf(IllegalStateException.class);

    while (driver.engine.isInterrupted(storm)) {
      int before = driver.verdicts.size();
      driver.engine.startTurn(STEPS, _ -> true);
      driver.engine.resume(storm);
      assertThat(driver.verdicts.size() - before).isLessThan(200);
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
    driver.engine.setProgram(driver.engine.program());
    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void aSinkThatOverflowsStopsAnyStormEvenAcrossAChangeOfProgram(String cause) {
    driver.room = 300;
    raiseStorm(cause, false);
    driver.engine.startTurn(STEPS, _ -> true);
    driver.engine.setProgram(Program.of(RuleSet.compile(RULES)));
    assertThat(driver.verdicts).hasSizeBetween(300, 600);

    driver.room = Integer.MAX_VALUE;
    driver.engine.startTurn(STEPS, _ -> false);
    driver.engine.interrupted().stream().forEach(driver.engine::resume);
    assertWhole();
  }

  /** One verdict may have hundreds of kilobytes, so a slice of a thousand would fill a heap. */
  @ParameterizedTest
  @ValueSource(strings = {"close", "expire", "mark"})
  void aSinkThatOverflowsStopsAStormAtOnce(String cause) {
    driver.room = 10;
    raiseStorm(cause, false);

    assertThat(driver.verdicts).hasSizeBetween(10, cause.equals("mark") ? 100 : 12);
  }

  @Test
  void replayingAFailureThroughManyStatesCountsAgainstTheTurn() {
    StringBuilder text = new StringBuilder("event a(k: key) event c(k: key) rule large per k {");
    for (int n = 0; n < 200; n++) {
      text.append(" state s%d { on a -> s%d on c fail \"c\" }".formatted(n, n % 199 + 1));
    }
    EngineDriver doubting =
        new EngineDriver(
            Program.of(AppliedRules.startingAt(RuleSet.compile(text + "}"), SECOND, true), 0),
            PositionRange.ALL,
            1);
    doubting.advance(SECOND);
    doubting.engine.startTurn(5_000, _ -> true);
    for (int key = 0; key < 10; key++) {
      doubting.emit(2 * SECOND + key, "c", "k", "k" + key);
    }
    doubting.advance(3 * SECOND);

    assertThat(doubting.engine.isInterrupted(0)).isTrue();
  }

  private void raiseStorm(String cause, boolean mayStop) {
    for (int hold = 0; hold < HOLDS; hold++) {
      driver.emit(0, "hold", "account", "a", "hold", "h" + hold, "amount", 1L);
    }
    driver.advance(0);
    driver.engine.startTurn(STEPS, _ -> mayStop);
    driver.emit(SECOND, cause, "account", "a");
    driver.emit(3 * SECOND, "hold", "account", "a", "hold", "later", "amount", 1L);
    driver.emit(4 * SECOND, "ping", "id", "p");
    driver.advance(5 * SECOND);
  }

  private void assertWhole() {
    assertThat(driver.verdicts).hasSize(HOLDS + 1);
    assertThat(driver.verdicts.stream().map(Verdict::id).distinct().count()).isEqualTo(HOLDS + 1);
    assertThat(driver.engine.cutNs(storm)).isEqualTo(5 * SECOND);
    assertThat(driver.engine.rows()).isOne();
  }
}
