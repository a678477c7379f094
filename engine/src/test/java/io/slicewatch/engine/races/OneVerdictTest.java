package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A step gets the same verdict from an engine that keeps up with the log, and one that replays it.
 */
final class OneVerdictTest extends StampedScenarios {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect no open after lock until unlock",
        "window w = count(unlock) in any 1h state s { on open if w == 0 fail \"x\" }"
      })
  void anEventRacesWithNoStepThatItsLaneHadLetBeJudged(String body) {
    emit(1000, 1, "guard", "lock");
    emit(5000, 1, "visitor", "open");
    emit(5400, 1, "new", "unlock");
    lifted(600);
    partlyLateUntil(5100);
    String rules =
        "event lock(k: key) event unlock(k: key) event open(k: key) rule r per k { " + body + " }";

    for (int entryEvents : List.of(2, 4)) {
      assertThat(failures(rules, entryEvents))
          .contains("violation 5000")
          .doesNotContain("suspect 5000");
      assertThat(withdrawnMs(rules, entryEvents)).containsExactly(5000L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildThatHasNoInstanceKnowsAsMuchAsItsParent(boolean hasHadOne) {
    if (hasHadOne) {
      emit(100, 1, "x", "issue");
      emit(500, 1, "y", "expire");
    }
    emit(1000, 50, "w", "freeze");
    emit(1001, 50, "x", "freeze");
    lost();
    emit(1002, 50, "y", "expire");
    emit(1003, 50, "z", "freeze");
    emit(2300, 1, "x", "issue");
    lost();
    emit(2400, 1, "x", "use");

    assertThat(
            failures(
                """
                event freeze(k: key) event expire(j: key) event issue(k: key, j: key) event use(k: key, j: key)
                rule r per k, j {
                  var n: int = 0
                  state start  { on freeze set n = n + 1  on issue -> issued  on use fail "x" }
                  state issued { on expire -> done  on use fail "x" }
                }
                """))
        .containsExactly("violation 2400");
  }

  @Test
  void aDropThatTheRowIgnoresAddsNoDoubtToAWrongClocks() {
    emit(0, 1, "guard", "seal");
    notice(
        new GapNotice.Stretch(
            at(2000), new Gap(1, "off", List.of("seal"), at(2000), Gap.Reason.CLOCK), at(9000)));
    emit(3000, 1, "off", "seal");
    lost();
    emit(5000, 1, "visitor", "open");

    assertThat(
            failures(
                "event seal(k: key) event open(k: key) rule r per k { var v: int = 0"
                    + " state start { on seal set v = v + 1 -> sealed } state sealed { on open fail \"x\" } }"))
        .containsExactly("violation 5000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "var v: int = 0"})
  void twoSilentSourcesCannotSaveAStateThatNothingLeaves(String variable) {
    emit(430, 1, "x", "enter");
    gap("enter", 2600, 2700);
    gap("poke", 8270, 20_000);
    emit(11_246, 2, "y", "poke");
    emit(11_247, 2, "x", "enter");

    assertThat(
            failures(
                "event enter(k: key) event poke(k: key) rule r per k { "
                    + variable
                    + " state s { on enter fail \"first\" -> t on poke -> done } state t { on enter fail \"again\" } }"))
        .containsExactly("violation 430", "violation 11247");
  }
}
