package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** The quick set of whole-cluster runs. {@code verification/simulator/run} does thousands. */
class SeedsTest {
  private static final Set<Fault> ALL = EnumSet.allOf(Fault.class);

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "2, true"})
  void withoutFaultsEveryVerdictIsExact(long seed, boolean isCrowded) {
    Outcome outcome =
        new Simulation(new Recipe(seed, Set.of(), 0, Set.of(), "", isCrowded), _ -> {}).run();
    assertThat(outcome.passed()).as(outcome::report).isTrue();
    assertThat(outcome.tally().demanded()).isPositive();
  }

  /** A seed of an open bug may pass, since any change to the product gives it another history. */
  @ParameterizedTest
  @CsvFileSource(resources = "/seeds.csv")
  @Execution(ExecutionMode.CONCURRENT)
  void survivesItsFaults(long seed, String without, ArgumentsAccessor row) {
    check(seed, without, row, false);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/crowded-seeds.csv")
  @Execution(ExecutionMode.CONCURRENT)
  void andSoItDoesWithCrowdedLanes(long seed, String without, ArgumentsAccessor row) {
    check(seed, without, row, true);
  }

  private static void check(long seed, String without, ArgumentsAccessor row, boolean isCrowded) {
    Set<Fault> faults = EnumSet.allOf(Fault.class);
    faults.removeIf(fault -> List.of(without.split(" ", -1)).contains(fault.name()));
    boolean isExcused = row.size() > 2;
    Set<Invariant> excused =
        isExcused ? invariantsIn(Objects.requireNonNull(row.getString(2))) : Set.of();
    String message = isExcused ? Objects.requireNonNull(row.getString(4)) : "";
    Recipe recipe = new Recipe(seed, faults, 0, excused, message, isCrowded);
    Outcome outcome = new Simulation(recipe, _ -> {}).run();
    if (recipe.newExcuse().covers(outcome.broken(), outcome.detail())) {
      abort("known bug " + row.getString(3) + ": " + outcome.report());
    }
    assertThat(outcome.passed()).as(outcome::report).isTrue();
  }

  private static Set<Invariant> invariantsIn(String names) {
    return Stream.of(names.split(" ", -1)).map(Invariant::valueOf).collect(Collectors.toSet());
  }

  @Test
  void aSeedRunsTheSameEveryTime() {
    assertThat(run(7, ALL)).isEqualTo(run(7, ALL));
  }

  private static Outcome run(long seed, Set<Fault> faults) {
    return new Simulation(new Recipe(seed, faults, 0), _ -> {}).run();
  }
}
