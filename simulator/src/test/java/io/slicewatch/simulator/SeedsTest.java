package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.faults.Fault;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick set of whole-cluster runs. {@code simulator/run} does thousands. */
class SeedsTest {
  private static final Set<Fault> ALL = EnumSet.allOf(Fault.class);

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void withoutFaultsEveryVerdictIsExact(long seed) {
    Outcome outcome = assertPasses(seed, Set.of());
    assertThat(outcome.tally().demanded()).isPositive();
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/seeds.csv")
  void survivesItsFaults(long seed, String without) {
    Set<Fault> faults = EnumSet.allOf(Fault.class);
    faults.removeIf(fault -> List.of(without.split(" ", -1)).contains(fault.name()));
    assertPasses(seed, faults);
  }

  @Test
  void aSeedRunsTheSameEveryTime() {
    assertThat(assertPasses(7, ALL)).isEqualTo(assertPasses(7, ALL));
  }

  private static Outcome assertPasses(long seed, Set<Fault> faults) {
    Outcome outcome = new Simulation(new Recipe(seed, faults, 0), _ -> {}).run();
    assertThat(outcome.passed()).as(outcome::report).isTrue();
    return outcome;
  }
}
