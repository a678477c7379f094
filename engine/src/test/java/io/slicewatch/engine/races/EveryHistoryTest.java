package io.slicewatch.engine.races;

import static io.slicewatch.reference.UncertainSlice.TICK_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.EveryHistory;
import io.slicewatch.reference.RandomSlices;
import io.slicewatch.reference.RandomSlices.Mishap;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares the engine with brute force, on short slices with races, drops and gaps.
 *
 * <p>For a longer search set {@code -Dseeds}, {@code -DfirstSeed} and perhaps {@code -Devents}.
 * With {@code -Dmissed=true} it prints the slices in which a certain failure was no violation.
 */
final class EveryHistoryTest {
  private static final int SEEDS = 500;
  private static final int MOST_EVENTS = Integer.getInteger("events", 7);
  private static final RuleSet EXAMPLES = RuleSet.compile(Tallyfin.TEXT);

  enum Rules {
    EXAMPLES,
    FORMS,
    MACHINES,
    ANY,
    WINDOWS,
    LOOKUPS,
    WINDOWS_OF_LOOKUPS,
    ADJUSTED,
    STRAYS
  }

  /** The last column is the share of certain failures, in percent, that were violations so far. */
  @ParameterizedTest
  @CsvSource({
    "EXAMPLES, RACES, 97.6",
    "EXAMPLES, DROPS, 100.0",
    "EXAMPLES, CLOSED_GAPS, 93.4",
    "EXAMPLES, OPEN_GAP, 97.2",
    "EXAMPLES, ALL, 76.6",
    "FORMS, RACES, 98.4",
    "FORMS, DROPS, 100.0",
    "FORMS, CLOSED_GAPS, 98.5",
    "FORMS, OPEN_GAP, 95.2",
    "FORMS, ALL, 90.9",
    "MACHINES, RACES, 97.7",
    "MACHINES, DROPS, 97.5",
    "MACHINES, CLOSED_GAPS, 75.6",
    "MACHINES, OPEN_GAP, 66.1",
    "MACHINES, ALL, 62.6",
    "ANY, RACES, 99.0",
    "ANY, DROPS, 98.5",
    "ANY, CLOSED_GAPS, 89.7",
    "ANY, OPEN_GAP, 88.6",
    "ANY, ALL, 86.5",
    "WINDOWS, RACES, 87.7",
    "WINDOWS, DROPS, 93.4",
    "WINDOWS, CLOSED_GAPS, 83.8",
    "WINDOWS, OPEN_GAP, 55.6",
    "WINDOWS, ALL, 66.1",
    "LOOKUPS, RACES, 99.1",
    "LOOKUPS, DROPS, 91.6",
    "LOOKUPS, CLOSED_GAPS, 90.6",
    "LOOKUPS, OPEN_GAP, 76.8",
    "LOOKUPS, ALL, 84.3",
    "WINDOWS_OF_LOOKUPS, RACES, 91.2",
    "WINDOWS_OF_LOOKUPS, DROPS, 84.1",
    "WINDOWS_OF_LOOKUPS, CLOSED_GAPS, 84.1",
    "WINDOWS_OF_LOOKUPS, OPEN_GAP, 59.5",
    "WINDOWS_OF_LOOKUPS, ALL, 74.7",
    "ADJUSTED, RACES, 96.9",
    "ADJUSTED, DROPS, 84.7",
    "ADJUSTED, CLOSED_GAPS, 88.3",
    "ADJUSTED, OPEN_GAP, 82.0",
    "ADJUSTED, ALL, 80.3",
    "STRAYS, RACES, 92.6",
    "STRAYS, ALL, 61.3"
  })
  void noViolationIsFalseAndNoFewerCertainFailuresAreViolations(
      Rules rules, Mishap mishap, double leastPercent) {
    int certain = 0;
    int reported = 0;
    List<String> falsehoods = new ArrayList<>();
    for (int seed : RandomCase.seeds(SEEDS).toArray()) {
      UncertainSlice slice = draw(rules, mishap, seed);
      EveryHistory histories = new EveryHistory(slice);
      List<Long> violationsNs = new ToldSlice(slice, seed).violationsNs();
      List<Long> certainNs = histories.certainAmong(histories.failingStepsNs());
      if (!histories.certainAmong(violationsNs).equals(violationsNs)) {
        falsehoods.add(describe(seed, slice, violationsNs, certainNs));
      } else if (violationsNs.size() < certainNs.size() && Boolean.getBoolean("missed")) {
        System.out.println(describe(seed, slice, violationsNs, certainNs));
      }
      certain += Math.max(certainNs.size(), violationsNs.size());
      reported += violationsNs.size();
    }
    double percent = 100.0 * reported / certain;
    System.out.printf("%s, %s: %d of %d, %.2f%%%n", rules, mishap, reported, certain, percent);

    assertThat(falsehoods).isEmpty();
    if (System.getProperty("seeds") == null) {
      assertThat(percent).isGreaterThanOrEqualTo(leastPercent);
    }
  }

  /** A hidden parent's timers end a minute after its last event, just as its case is reviewed. */
  @Test
  void aReviewFiresNoHiddenTimerThatAnEventMayOvertake() {
    RandomSlices slices = new RandomSlices(new SplittableRandom(502453));
    UncertainSlice slice = slices.slice(slices.machine(), Mishap.ALL, 9);

    assertThat(new EveryHistory(slice).failingStepsNs()).hasSize(2);
    assertThat(new ToldSlice(slice, 502453).violationsNs()).isEmpty();
  }

  /** Its event may truly have come at the grid's last step, and its timers are due at once. */
  @Test
  void aFailureJustAfterTheLastStepConfirmsAViolation() {
    UncertainSlice slice = draw(Rules.ANY, Mishap.RACES, 640844);
    List<Long> violationsNs = new ToldSlice(slice, 640844).violationsNs();

    assertThat(violationsNs).isNotEmpty();
    assertThat(new EveryHistory(slice).certainAmong(violationsNs)).isEqualTo(violationsNs);
  }

  /** The oracle is not told of the news that changes no history. */
  @ParameterizedTest
  @EnumSource
  void norDoesOneStandAfterLateNewsAMassLossOrASilenceThatHeldNothing(Rules rules) {
    List<String> falsehoods = new ArrayList<>();
    for (int seed : RandomCase.seeds(SEEDS / 2).toArray()) {
      UncertainSlice slice = draw(rules, Mishap.values()[seed % Mishap.values().length], seed);
      EveryHistory histories = new EveryHistory(slice);
      for (ToldSlice told :
          List.of(
              new ToldSlice(slice, seed).withEmptySilence(),
              new ToldSlice(slice, seed).withMassLosses(),
              new ToldSlice(slice, seed).withDropsLate(),
              new ToldSlice(slice, seed).withOnePartlyLate(),
              new ToldSlice(slice, seed).withFirstGapLate())) {
        List<Long> violationsNs = told.violationsNs();
        List<Long> certainNs = histories.certainAmong(violationsNs);
        if (!certainNs.equals(violationsNs)) {
          falsehoods.add(describe(seed, told, violationsNs, certainNs));
        }
      }
    }
    assertThat(falsehoods).isEmpty();
  }

  /**
   * A step that fails on the accepted events is a violation or a suspect. A failure that needs a
   * dropped event has some verdict by then, and one that needs a late event has a suspect.
   */
  @ParameterizedTest
  @EnumSource
  void noFailureGoesWithoutAVerdict(Rules rules) {
    List<String> misses = new ArrayList<>();
    for (int seed : RandomCase.seeds(SEEDS).toArray()) {
      UncertainSlice slice = draw(rules, Mishap.values()[seed % Mishap.values().length], seed);
      EveryHistory histories = new EveryHistory(slice);
      List<Long> acceptedNs = histories.failuresAsStamped(false);
      List<Long> trueNs = histories.failuresAsStamped(true);
      List<Verdict> ifLost = new ToldSlice(slice, seed).verdicts();
      List<Long> ifLateNs = failuresNs(new ToldSlice(slice, seed).withDropsLate().verdicts());
      if (!failuresNs(ifLost).containsAll(acceptedNs)
          || !trueNs.stream()
              .allMatch(ns -> ifLost.stream().anyMatch(told -> told.timeNs() <= ns))) {
        misses.add(describe(seed, slice, failuresNs(ifLost), trueNs));
      } else if (!ifLateNs.containsAll(acceptedNs)
          || !trueNs.stream().allMatch(ns -> ifLateNs.stream().anyMatch(toldNs -> toldNs <= ns))) {
        misses.add(describe(seed, slice + "\n  with drops late", ifLateNs, trueNs));
      }
    }
    assertThat(misses).isEmpty();
  }

  private static List<Long> failuresNs(List<Verdict> verdicts) {
    return verdicts.stream()
        .filter(verdict -> verdict.isViolation() || verdict.suspect())
        .map(Verdict::timeNs)
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void verdictsDoNotDependOnBatchesRestartsOrSplits(Rules rules) {
    for (int seed : RandomCase.seeds(SEEDS / 2).toArray()) {
      UncertainSlice slice = draw(rules, Mishap.values()[seed % Mishap.values().length], seed);
      ToldSlice told = new ToldSlice(slice, seed).withEmptySilence();
      assertThat(failures(told.shards(1).shaken(new SplittableRandom(seed), TICK_NS)))
          .as("seed %d: %s", seed, told)
          .isEqualTo(failures(told.shards(MOST_EVENTS).whole()));
    }
  }

  private static Set<String> failures(RacingShards shards) {
    return shards.verdicts.stream()
        .filter(verdict -> verdict.isViolation() || verdict.suspect())
        .map(Verdict::toJson)
        .collect(Collectors.toSet());
  }

  private static UncertainSlice draw(Rules kind, Mishap mishap, int seed) {
    RandomSlices slices = new RandomSlices(new SplittableRandom(seed));
    Function<RuleSet, UncertainSlice> of = rules -> slices.slice(rules, mishap, MOST_EVENTS);
    return switch (kind) {
      case EXAMPLES -> of.apply(EXAMPLES);
      case FORMS -> of.apply(slices.form());
      case MACHINES -> of.apply(slices.machine());
      case STRAYS -> of.apply(slices.machineWithStray());
      case ANY -> of.apply(slices.anyRule());
      case WINDOWS -> of.apply(slices.indirect(/* hasWindows= */ true, /* hasLookups= */ false));
      case LOOKUPS -> of.apply(slices.indirect(/* hasWindows= */ false, /* hasLookups= */ true));
      case WINDOWS_OF_LOOKUPS ->
          of.apply(slices.indirect(/* hasWindows= */ true, /* hasLookups= */ true));
      case ADJUSTED -> slices.adjustedSlice(mishap, MOST_EVENTS);
    };
  }

  private static String describe(
      int seed, Object slice, List<Long> violationsNs, List<Long> certainNs) {
    return "%nseed %d: violations at %s ms, certain failures at %s%n%s"
        .formatted(
            seed,
            violationsNs.stream().map(UncertainSlice::ms).toList(),
            certainNs.stream().map(UncertainSlice::ms).toList(),
            slice);
  }
}
