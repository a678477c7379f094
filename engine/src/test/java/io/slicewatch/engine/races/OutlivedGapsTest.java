package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A rule whose events restart its timer stays in doubt only for keys that never rest. In ms. */
class OutlivedGapsTest extends StampedScenarios {
  private static final String SESSIONS =
      """
      event a(k: key, j: key, n: int) event b(k: key, j: key, n: int)
      rule r per k {
        state start { on a if n > 0 -> open  on b fail "no session" }
        state open  { on a -> open  after 3s -> done }
      }
      """;

  @Test
  void theSieveTakesTheEventsOfAKeyThatHasRested() {
    for (int i = 0; i < 10; i++) {
      emit(10_000 + 100 * i, 2, "x", "a", 0);
    }
    pastGap("a", "b");

    // The first pass starts at the gap.
    assertThat(sievedSteps(SESSIONS)).isGreaterThanOrEqualTo(9);
  }

  /** No row shows those events, but each may have renewed a session that the gap began. */
  @Test
  void aKeyThatNeverRestsStaysInDoubt() {
    pastGap("a", "b");
    for (int ms = 2000; ms <= 14_000; ms += 2000) {
      emit(ms, 2, "x", "a", 0);
    }
    emit(15_000, 2, "x", "b");
    emit(24_000, 2, "x", "b");

    assertThat(failures(SESSIONS)).containsExactly("suspect 15000", "violation 24000");
  }
}
