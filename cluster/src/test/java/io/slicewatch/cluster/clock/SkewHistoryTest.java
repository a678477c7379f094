package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node whose wall clock is always an hour from the others'. */
class SkewHistoryTest {
  private static final long MS = 1_000_000;

  private long nowNs;
  private long wallAheadNs = 3_600_000 * MS;
  private final SlewedClock clock =
      new SlewedClock(() -> nowNs, () -> nowNs + wallAheadNs, () -> null);

  SkewHistoryTest() {
    clock.aimAt(0);
  }

  @Test
  void aSkewThatOnlyAJumpOfThisNodeShowedIsForgotten() {
    clock.aimAt(3_600_000 * MS);
    measure(3_600_000, 200);
    clock.aimAt(0);
    measure(0, 200);

    assertThat(clock.mostSkewSinceNs(nowNs)).isZero();
  }

  @Test
  void aStepOfAllWallClocksShowsBeforeItHasBeenMeasured() {
    measure(0, 20_000);
    assertThat(clock.unmeasuredSkewNs()).isZero();
    wallAheadNs += 800 * MS;
    assertThat(clock.unmeasuredSkewNs()).isEqualTo(800 * MS);
    measure(0, 3000);
    assertThat(clock.unmeasuredSkewNs()).isEqualTo(800 * MS);
    measure(-800, 200);
    assertThat(clock.unmeasuredSkewNs()).isZero();
    assertThat(clock.mostSkewSinceNs(20_000 * MS)).isEqualTo(800 * MS);
  }

  @Test
  void oneOfItsOwnAloneIsSoonForgotten() {
    measure(0, 20_000);
    wallAheadNs -= 5000 * MS;
    measure(0, 6000);

    assertThat(clock.unmeasuredSkewNs()).isZero();
    assertThat(clock.mostSkewSinceNs(0)).isZero();
  }

  @Test
  void aSkewThatWasMendedStillCountsForTheDatesThatItGave() {
    measure(800, 10_000);
    measure(-300, 10_000);
    measure(0, 600_000);

    assertThat(clock.mostSkewSinceNs(9000 * MS)).isEqualTo(800 * MS);
    assertThat(clock.mostSkewSinceNs(20_300 * MS)).isEqualTo(300 * MS);
    assertThat(clock.mostSkewSinceNs(20_301 * MS)).isZero();
  }

  @Test
  void oneThatIsMendedSlowlyIsRememberedNearlyAsItWas() {
    for (long skewMs = 800; skewMs >= 0; skewMs--) {
      measure(skewMs, 1000);
    }

    assertThat(clock.mostSkewSinceNs(400_500 * MS)).isBetween(400 * MS, 430 * MS);
  }

  private void measure(long skewMs, long forMs) {
    for (long ms = 0; ms < forMs; ms += 200) {
      nowNs += 200 * MS;
      clock.setCalendarSkew(skewMs * MS);
    }
  }
}
