package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.faults.Fault;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds with a load of several times the cluster's capacity. */
class OverloadTest {
  private static final int MOST_SEEDS = 10;

  @Test
  void aClusterThatFellFarBehindCatchesUpWithEveryVerdictRight() {
    int fellFarBehind = 0;
    for (long seed = 1; seed <= MOST_SEEDS && fellFarBehind < 2; seed++) {
      Simulation simulation = new Simulation(new Recipe(seed, Set.of(Fault.OVERLOAD), 0), _ -> {});
      Outcome outcome = simulation.run();
      assertThat(outcome.passed()).as(outcome::report).isTrue();
      fellFarBehind += simulation.greatestLag().compareTo(Duration.ofSeconds(3)) > 0 ? 1 : 0;
    }
    assertThat(fellFarBehind).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {15_000_000_004L, 15_000_000_005L, 15_000_000_006L, 15_000_000_007L})
  void soDoesOneThatOtherFaultsStrikeWhileItIsBehind(long seed) {
    Simulation simulation = new Simulation(new Recipe(seed, Set.of(Fault.values()), 0), _ -> {});
    Outcome outcome = simulation.run();

    assertThat(outcome.passed()).as(outcome::report).isTrue();
    assertThat(simulation.greatestLag()).isGreaterThan(Duration.ofSeconds(3));
  }

  @Test
  void soDoesOneWithCrowdedLanes() {
    Outcome outcome =
        new Simulation(new Recipe(2, Set.of(Fault.OVERLOAD), 0, Set.of(), "", true), _ -> {}).run();
    assertThat(outcome.passed()).as(outcome::report).isTrue();
  }
}
