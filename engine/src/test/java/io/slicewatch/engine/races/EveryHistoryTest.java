package io.slicewatch.engine.races;

import static io.slicewatch.reference.UncertainSlice.END_NS;
import static io.slicewatch.reference.UncertainSlice.TICK_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.EveryHistory;
import io.slicewatch.reference.RandomSlices;
import io.slicewatch.reference.RandomSlices.Mishap;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    ANY
  }

  /** The last column is the share of certain failures, in percent, that were violations so far. */
  @ParameterizedTest
  @CsvSource({
    "EXAMPLES, RACES, 97.6",
    "EXAMPLES, DROPS, 99.3",
    "EXAMPLES, CLOSED_GAPS, 75.7",
    "EXAMPLES, OPEN_GAP, 55.1",
    "EXAMPLES, ALL, 71.4",
    "FORMS, RACES, 98.4",
    "FORMS, DROPS, 100.0",
    "FORMS, CLOSED_GAPS, 97.0",
    "FORMS, OPEN_GAP, 93.6",
    "FORMS, ALL, 90.7",
    "MACHINES, RACES, 97.7",
    "MACHINES, DROPS, 97.3",
    "MACHINES, CLOSED_GAPS, 62.5",
    "MACHINES, OPEN_GAP, 53.1",
    "MACHINES, ALL, 59.3",
    "ANY, RACES, 99.0",
    "ANY, DROPS, 98.5",
    "ANY, CLOSED_GAPS, 89.0",
    "ANY, OPEN_GAP, 87.7",
    "ANY, ALL, 86.1"
  })
  void noViolationIsFalseAndNoFewerCertainFailuresAreViolations(
      Rules rules, Mishap mishap, double leastPercent) {
    int certain = 0;
    int reported = 0;
    List<String> falsehoods = new ArrayList<>();
    for (int seed : RandomCase.seeds(SEEDS).toArray()) {
      UncertainSlice slice = draw(rules, mishap, seed);
      EveryHistory histories = new EveryHistory(slice);
      List<Long> violationsNs = violationsNs(slice, seed);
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

  private static UncertainSlice draw(Rules kind, Mishap mishap, int seed) {
    RandomSlices slices = new RandomSlices(new SplittableRandom(seed));
    RuleSet rules =
        switch (kind) {
          case EXAMPLES -> EXAMPLES;
          case FORMS -> slices.form();
          case MACHINES -> slices.machine();
          case ANY -> slices.anyRule();
        };
    return slices.slice(rules, mishap, MOST_EVENTS);
  }

  private static List<Long> violationsNs(UncertainSlice slice, int seed) {
    return shards(slice, seed, 1000).whole().verdicts.stream()
        .filter(verdict -> verdict.isViolation() && verdict.binding().equals(slice.binding()))
        .map(Verdict::timeNs)
        .filter(timeNs -> timeNs <= END_NS)
        .sorted()
        .toList();
  }

  /** The engine takes short cuts under an overflow, so for odd seeds each closed gap is one. */
  private static RacingShards shards(UncertainSlice slice, int seed, int entryEvents) {
    List<Stamped> events = new ArrayList<>();
    Map<Stamped, Long> dropped = new HashMap<>();
    for (UncertainSlice.Event event : slice.events()) {
      events.add(new Stamped(event.stamped(), event.boundNs(), event.boundNs(), Tags.NONE));
      if (event.isDropped()) {
        dropped.put(events.getLast(), event.stamped().timeNs());
      }
    }
    List<GapNotice> notices = new ArrayList<>();
    Gap.Reason ifClosed = seed % 2 == 0 ? Gap.Reason.DIED : Gap.Reason.OVERFLOW;
    for (UncertainSlice.Gap given : slice.gaps()) {
      Gap.Reason reason = given.staysOpen() ? Gap.Reason.SILENT : ifClosed;
      Gap gap = new Gap(notices.size() + 1L, "gone", given.types(), given.fromNs(), reason);
      notices.add(
          given.staysOpen()
              ? new GapNotice.Opened(given.fromNs(), gap)
              : new GapNotice.Stretch(given.fromNs(), gap, given.untilNs()));
    }
    return new RacingShards(Program.of(slice.rules()), events, END_NS + TICK_NS, entryEvents)
        .withGaps(dropped, notices);
  }

  private static String describe(
      int seed, UncertainSlice slice, List<Long> violationsNs, List<Long> certainNs) {
    return "%nseed %d: violations at %s ms, certain failures at %s%n%s"
        .formatted(
            seed,
            violationsNs.stream().map(UncertainSlice::ms).toList(),
            certainNs.stream().map(UncertainSlice::ms).toList(),
            slice);
  }
}
