package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadwayTest {
  private static final long SECOND = 1_000_000_000;

  private final Headway headway = new Headway();
  private long nowNs;
  private long cutNs = 1_800_000_000 * SECOND;

  @Test
  void aFirstCutIsNoLeapFrom1970() {
    headway.note(0, nowNs);
    judge(6, 2);

    assertThat(headway.speed()).isEqualTo(2);
  }

  @Test
  void aCopyThatStopsAfterALeapSoonHasNoSpeed() {
    judge(30, 1);
    judge(1, 3600);
    judge(5, 0);

    assertThat(headway.speed()).isZero();
  }

  private void judge(int seconds, long speed) {
    for (int i = 0; i < seconds; i++) {
      nowNs += SECOND;
      cutNs += speed * SECOND;
      headway.note(cutNs, nowNs);
    }
  }
}
