package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlternateTicksTest {
  private static final long MS = 1_000_000;
  private static final long TICK_NS = 100 * MS;

  private final AlternateTicks ticks = new AlternateTicks(0);

  @Test
  void oneTwinChecksInEachTickAndTheOtherBeforeTheNextHasEnded() {
    ticks.review(100 * MS, 1000 * MS);

    for (long nowNs = 5000 * MS; nowNs < 6000 * MS; nowNs += 7 * MS) {
      long evenNs = ticks.waitNs(true, TICK_NS, nowNs);
      long oddNs = ticks.waitNs(false, TICK_NS, nowNs);

      assertThat(Math.min(evenNs, oddNs)).isZero();
      assertThat((nowNs + evenNs + oddNs) / TICK_NS).isEqualTo(nowNs / TICK_NS + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 500})
  void aCopyThatBecomesNearlyIdleOrVeryBusyChecksInEveryTick(long workedMs) {
    ticks.review(100 * MS, 1000 * MS);
    ticks.review((100 + workedMs) * MS, 2000 * MS);

    assertThat(ticks.waitNs(true, TICK_NS, 5000 * MS)).isZero();
    assertThat(ticks.waitNs(false, TICK_NS, 5000 * MS)).isZero();
  }
}
