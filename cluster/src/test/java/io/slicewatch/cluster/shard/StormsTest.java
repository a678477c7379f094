package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StormsTest {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private final Storms storms = new Storms();

  private void raise(String rule, int verdicts) {
    for (int i = 0; i < verdicts; i++) {
      storms.raised(rule);
    }
  }

  @Test
  void aStormShortensOnlyItsOwnRulesStepsAndOnlyWhileItLasts() {
    raise("stormy", 100_000);
    raise("calm", 10);
    storms.startTurn(false);
    assertThat(storms.stepNs("stormy")).isBetween(5_000_000L, 10_000_000L);
    assertThat(storms.stepNs("calm")).isEqualTo(UNLIMITED);

    for (int turn = 0; turn < 7; turn++) {
      storms.startTurn(false);
    }
    assertThat(storms.stepNs("stormy")).isEqualTo(UNLIMITED);
  }

  @Test
  void aFullPublisherStopsTheStormAtOnceAndTheOthersWithinABound() {
    raise("stormy", 100_000);
    assertThat(storms.startTurn(true)).isTrue();
    assertThat(storms.stepNs("stormy")).isZero();
    assertThat(storms.stepNs("calm")).isEqualTo(UNLIMITED);

    for (int turn = 0; turn < 70; turn++) {
      raise("calm", 1000);
      storms.startTurn(true);
    }
    assertThat(storms.startTurn(true)).isFalse();
    assertThat(storms.startTurn(false)).isTrue();
    assertThat(storms.stepNs("stormy")).isPositive();
  }
}
