package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlternateTicksTest {
  private static final long MS = 1_000_000;
  private static final long TICK_NS = 100 * MS;

  private final AlternateTicks ticks = new AlternateTicks(0);

  @Test
  void oneTwinChecksInEachTickAndTheOtherBeforeTheNextHasEnded() {
    ticks.review(100 * MS, MS, 1000 * MS);

    for (long nowNs = 5000 * MS; nowNs < 6000 * MS; nowNs += 7 * MS) {
      long evenNs = ticks.waitNs(true, TICK_NS, nowNs);
      long oddNs = ticks.waitNs(false, TICK_NS, nowNs);

      assertThat(Math.min(evenNs, oddNs)).isZero();
      assertThat((nowNs + evenNs + oddNs) / TICK_NS).isEqualTo(nowNs / TICK_NS + 1);
    }
  }

  @Test
  void boundsThatStayWideMakePassesOfFourTicksHoweverBusyTheCopy() {
    for (long second = 1; second <= 5; second++) {
      assertThat(ownTicks(true)).hasSize(8);
      ticks.review(second * 600 * MS, 100 * MS, second * 1000 * MS);
    }
    assertThat(ownTicks(true)).containsExactly(0, 4);
    assertThat(ownTicks(false)).containsExactly(2, 6);

    ticks.review(3100 * MS, MS, 6000 * MS);

    assertThat(ownTicks(true)).containsExactly(0, 2, 4, 6);
  }

  private int[] ownTicks(boolean isFirstTwin) {
    return IntStream.range(0, 8)
        .filter(tick -> ticks.waitNs(isFirstTwin, TICK_NS, 8020 * MS + tick * TICK_NS) == 0)
        .toArray();
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 500})
  void aCopyThatBecomesNearlyIdleOrVeryBusyChecksInEveryTick(long workedMs) {
    ticks.review(100 * MS, MS, 1000 * MS);
    ticks.review((100 + workedMs) * MS, MS, 2000 * MS);

    assertThat(ticks.waitNs(true, TICK_NS, 5000 * MS)).isZero();
    assertThat(ticks.waitNs(false, TICK_NS, 5000 * MS)).isZero();
  }
}
