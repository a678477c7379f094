package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogPatienceTest {
  private static final long SECOND = 1_000_000_000;
  private static final long TICK = SECOND / 10;

  private final BacklogPatience patience = new BacklogPatience();
  private long nowNs;
  private long commonNs;

  @Test
  void aLaneThatIsLevelWaitsForNobody() {
    nowNs = 4 * SECOND;

    assertThat(waitFor(0)).isZero();
  }

  @Test
  void aDeadSourceCostsALittleMoreAfterALongerStall() {
    nowNs = 300 * SECOND;

    assertThat(waitFor(0)).isBetween(12 * SECOND, 13 * SECOND);
  }

  @Test
  void oneThatIsOnlyAsFastAsTheClockIsLeftBehind() {
    nowNs = 60 * SECOND;

    assertThat(waitFor(1)).isLessThan(15 * SECOND);
  }

  @Test
  void oneThatIsTwiceAsFastSetsThePaceToTheEnd() {
    nowNs = 60 * SECOND;
    waitFor(2);

    assertThat(nowNs - commonNs).isEqualTo(5 * SECOND);
  }

  /** Returns for how long the lane keeps to a source with this pace. */
  private long waitFor(int pace) {
    long fromNs = nowNs;
    while (patience.waits(commonNs, nowNs)) {
      nowNs += TICK;
      commonNs += pace * TICK;
      patience.advanced(pace * TICK, true, nowNs);
    }
    return nowNs - fromNs;
  }
}
