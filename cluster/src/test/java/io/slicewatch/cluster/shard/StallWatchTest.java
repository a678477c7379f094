package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallWatchTest {
  private static final long PERIOD_NS = 2_000_000_000;

  private final StallWatch watch = new StallWatch();

  @Test
  void aCopyThatGetsNowhereIsToldOfOnceAndUntilItMoves() {
    assertThat(IntStream.rangeClosed(1, 60).filter(_ -> watch.review(true, 0, PERIOD_NS)))
        .containsExactly(15);
    assertThat(watch.describe()).endsWith("for 120 s");

    assertThat(watch.review(true, 1, PERIOD_NS)).isFalse();
    assertThat(watch.isStalled()).isFalse();
  }

  @Test
  void neitherAWaitWithANameNorAStopOfTheProcessIsAStall() {
    assertThat(IntStream.range(0, 60)).noneMatch(_ -> watch.review(false, 0, PERIOD_NS));
    assertThat(watch.review(true, 0, 60 * PERIOD_NS)).isFalse();
  }
}
