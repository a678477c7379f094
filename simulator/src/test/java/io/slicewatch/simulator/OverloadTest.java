package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.faults.Fault;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds whose only fault is a load several times the cluster's capacity. */
class OverloadTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aClusterThatFellFarBehindCatchesUpWithEveryVerdictRight(long seed) {
    Simulation simulation = new Simulation(new Recipe(seed, Set.of(Fault.OVERLOAD), 0), _ -> {});

    Outcome outcome = simulation.run();

    assertThat(outcome.passed()).as(outcome::report).isTrue();
    assertThat(simulation.greatestLag()).isGreaterThan(Duration.ofSeconds(3));
  }
}
