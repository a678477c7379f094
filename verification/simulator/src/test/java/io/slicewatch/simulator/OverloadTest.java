package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.faults.Fault;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Seeds whose only fault is a load several times the cluster's capacity. */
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

  @Test
  void soDoesOneWithCrowdedLanes() {
    Outcome outcome =
        new Simulation(new Recipe(2, Set.of(Fault.OVERLOAD), 0, Set.of(), "", true), _ -> {}).run();
    assertThat(outcome.passed()).as(outcome::report).isTrue();
  }
}
