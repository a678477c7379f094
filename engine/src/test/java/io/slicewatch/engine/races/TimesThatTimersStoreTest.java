package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A time that a timer stores is as wrong as the event that started the timer. */
final class TimesThatTimersStoreTest extends StampedScenarios {
  private static final String RULES =
      """
      event open(k: key) event use(k: key)
      rule r per k {
        var t: int = 0
        state start { on open -> open }
        state open  { after 5s set t = time -> ready }
        state ready { on use if time - t <= 2500ms fail "soon" }
      }
      """;

  @Test
  void aGuardThatItsErrorCouldTurnGivesASuspect() {
    emit(1000, 400, "a", "open");
    emit(8300, 1, "b", "use");

    assertThat(failures(RULES)).containsExactly("suspect 8300");
  }

  @Test
  void oneThatItCouldNotGivesAViolation() {
    emit(1000, 400, "a", "open");
    emit(7000, 1, "b", "use");

    assertThat(failures(RULES)).containsExactly("violation 7000");
  }
}
