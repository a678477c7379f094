package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TwinPauseTest {
  private static final long MS = 1_000_000;

  private final TwinPause pause = new TwinPause();
  private long nowMs;
  private long lagMs = 600;

  private void keepUpOn(double cores) {
    pause.turned(0, 0);
    pause.turned(4000 * MS, (long) (cores * 4000 * MS));
  }

  /** Returns whether the twin is paused at the end. */
  private boolean run(int seconds, double leadersSpeed, boolean isCpuShort) {
    boolean holds = false;
    for (int i = 0; i < 10 * seconds; i++) {
      nowMs += 100;
      lagMs = Math.max(600, lagMs + Math.round(100 * (1 - leadersSpeed)));
      holds = pause.holds(lagMs * MS, isCpuShort, nowMs * MS);
    }
    return holds;
  }

  @Test
  void itLastsFromTheEndOfAStallUntilAlertsArePrompt() {
    keepUpOn(0.2);
    assertThat(run(5, 1, true)).isFalse();
    lagMs = 60_000;
    assertThat(run(4, 0, true)).isTrue();
    assertThat(run(31, 3, false)).isTrue();
    assertThat(run(1, 3, false)).isFalse();
  }

  @Test
  void aFailoverStartsNone() {
    keepUpOn(0.2);
    assertThat(run(2, 0, true)).isFalse();
  }

  @Test
  void aTwinThatCostsLittleNeverPauses() {
    keepUpOn(0.01);
    lagMs = 60_000;
    assertThat(run(1, 3, true)).isFalse();
  }

  @Test
  void itEndsIfTheLeaderLosesGroundAndStartsAgainOnceItGains() {
    keepUpOn(0.2);
    lagMs = 30_000;
    assertThat(run(16, 0.3, true)).isFalse();
    assertThat(run(6, 3, true)).isTrue();
  }

  @Test
  void afterALongStallALeaderNeedOnlyKeepPaceWhileTheLanesTakeTheirBacklog() {
    keepUpOn(0.2);
    lagMs = 63_000;
    assertThat(run(45, 0.9, true)).isTrue();
    assertThat(run(10, 0, true)).isFalse();
  }

  @Test
  void itEndsWhileTheLeaderHasNoInputAndStartsAgainWithItsFirst() {
    keepUpOn(0.2);
    assertThat(run(30, 0, false)).isFalse();
    assertThat(run(1, 3, false)).isTrue();
  }

  @Test
  void itStartsAgainWheneverThatFirstInputComes() {
    keepUpOn(0.2);
    for (int stillSeconds = 30; stillSeconds < 35; stillSeconds++) {
      lagMs = 600;
      run(5, 1, false);
      run(stillSeconds, 0, false);
      run(2, 0.3, false);
      assertThat(run(1, 3, false)).isTrue();
    }
  }

  @Test
  void aLeaderThatFallsBehindLittleByLittleStartsOneOnlyWhereCpuIsShort() {
    keepUpOn(0.2);
    assertThat(run(7, 0.5, false)).isFalse();
    assertThat(run(1, 0.5, true)).isTrue();
  }

  @Test
  void itEndsOnANodeThatHasCoresToSpare() {
    keepUpOn(0.2);
    lagMs = 60_000;
    assertThat(run(11, 3, false)).isFalse();
  }
}
