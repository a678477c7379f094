package io.slicewatch.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncPaceTest {
  private static final long MS = 1_000_000;

  private final SyncPace pace = new SyncPace();
  private long nowNs = 1_800_000_000_000L * MS;

  @Test
  void occasionalSyncsAndABurstNeverWait() {
    assertThat(waitedNs(1000, 45 * MS)).isZero();
    assertThat(waitedNs(90, MS)).isZero();
  }

  @Test
  void aTrickleGetsAboutOneSyncAPeriodUntilItStops() {
    waitedNs(200, 3 * MS);
    long startNs = nowNs;
    waitedNs(1000, 3 * MS);

    assertThat((nowNs - startNs) / 1000).isBetween(39 * MS, 41 * MS);
    assertThat(pace.waitNs(1 << 20, nowNs)).as("a storm").isZero();
    nowNs += 5000 * MS;
    assertThat(waitedNs(90, MS)).isZero();
  }

  @Test
  void aClockThatGoesBackHoldsNothingUpForLong() {
    waitedNs(1, MS);
    nowNs -= 3_600_000 * MS;
    waitedNs(1, 200 * MS);

    assertThat(waitedNs(10, 200 * MS)).isZero();
  }

  /** Asks for syncs, each a pause after the last one started, and adds up their waits. */
  private long waitedNs(int syncs, long pauseNs) {
    long sumNs = 0;
    for (int i = 0; i < syncs; i++) {
      long waitNs = pace.waitNs(500, nowNs);
      assertThat(waitNs).isBetween(0L, 40 * MS);
      sumNs += waitNs;
      nowNs += waitNs + pauseNs;
    }
    return sumNs;
  }
}
