package io.slicewatch.engine.races;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rules on traces whose stamps are wrong by as much as their bounds allow. */
final class RacesPropertyTest {
  private static final long TICK_NS = 1_000_000;

  static IntStream seeds() {
    return RandomCase.seedsOfWholeLanguage(300);
  }

  /** What truly happened, and how it was stamped. */
  private static final class Story {
    final RandomCase given;
    final List<TraceEvent> truth = new ArrayList<>();
    final List<Stamped> stamped = new ArrayList<>();
    final long endNs;

    Story(int seed) {
      given = new RandomCase(seed, 2, 60);
      int mostErrorNs = (int) Math.min(400_000_000, given.tickNs / given.random.nextInt(1, 12));
      long spreadNs = (long) mostErrorNs * given.random.nextInt(1, 8);
      Map<String, Stamped> lastBySource = new HashMap<>();
      long trueNs = 0;
      for (TraceEvent event : given.trace) {
        trueNs = Math.max(trueNs + 1, event.timeNs() + given.random.nextLong(spreadNs));
        truth.add(TraceEvent.of(event.type(), event.source(), trueNs, event.fields()));
        Stamped next = stamp(truth.getLast(), mostErrorNs, lastBySource);
        stamped.add(next);
        lastBySource.put(event.source(), next);
      }
      endNs = trueNs + 40 * given.tickNs;
    }

    private Stamped stamp(TraceEvent event, int mostErrorNs, Map<String, Stamped> lastBySource) {
      int earlyNs = given.random.nextInt(mostErrorNs);
      int lateNs = given.random.nextInt(mostErrorNs);
      long ownNs = event.timeNs() + given.random.nextLong(-lateNs, earlyNs + 1);
      Stamped last = lastBySource.get(event.source());
      List<Stamped> causes = List.copyOf(new TreeMap<>(lastBySource).values());
      Tag tag =
          causes.isEmpty() || given.random.nextInt(3) > 0
              ? Tag.NONE
              : causes.get(given.random.nextInt(causes.size())).tag();
      long timeNs =
          Math.max(Math.max(ownNs, tag.timeNs() + 1), last == null ? 0 : last.timeNs() + 1);
      int liftNs = (int) (timeNs - ownNs);
      return new Stamped(
          TraceEvent.of(event.type(), event.source(), timeNs, event.fields()),
          (int) Math.min(earlyNs + liftNs, Math.max(0, timeNs - event.timeNs()) + mostErrorNs / 8),
          lateNs,
          tag);
    }

    RacingShards shards(int entryEvents) {
      return new RacingShards(given.program, stamped, endNs + 3000 * TICK_NS, entryEvents);
    }

    /** The engines run on past the end, since they stop short of their last frontier. */
    List<Verdict> verdicts(RacingShards shards) {
      return shards.verdicts.stream().filter(verdict -> verdict.timeNs() <= endNs).toList();
    }

    List<Finding> failures(List<TraceEvent> events, long untilNs) {
      return Interpreter.check(given.rules, events, untilNs).stream()
          .filter(Finding::isViolation)
          .toList();
    }
  }

  private static String slice(String rule, Map<String, String> binding) {
    return rule + new TreeMap<>(binding);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyViolationTrulyHappenedAndNoFailureGoesUnreported(int seed) {
    Story story = new Story(seed);
    List<Verdict> verdicts = story.verdicts(story.shards(1000).whole());

    List<TraceEvent> asStamped = story.stamped.stream().map(Stamped::event).toList();
    assertThat(
            verdicts.stream()
                .filter(verdict -> verdict.isViolation() || verdict.suspect())
                .map(v -> new Finding(true, v.rule().name(), v.binding(), v.timeNs(), v.message()))
                .sorted())
        .as(story.given.text)
        .containsExactlyElementsOf(story.failures(asStamped, story.endNs));
    Map<String, Long> truly =
        story.failures(story.truth, story.endNs + 3000 * TICK_NS).stream()
            .collect(groupingBy(each -> slice(each.rule(), each.binding()), counting()));
    verdicts.stream()
        .filter(Verdict::isViolation)
        .collect(groupingBy(each -> slice(each.rule().name(), each.binding()), counting()))
        .forEach((slice, violations) ->
            assertThat(violations)
                .as(
                    "%s in%n%s%s%n%s%n%s",
                    slice, story.given.text, story.stamped, story.truth, verdicts)
                .isLessThanOrEqualTo(truly.getOrDefault(slice, 0L)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void instancesThatLingerAfterAnEditRaceAlikeInEveryCopy(int seed) {
    Story story = new Story(seed);
    Program edited = story.given.replacedAt(story.given.someTimeNs());
    long endNs = story.endNs + 3000 * TICK_NS;

    RacingShards shaken =
        new RacingShards(edited, story.stamped, endNs, 3)
            .shaken(story.given.random, 3 * story.given.tickNs);

    RacingShards whole = new RacingShards(edited, story.stamped, endNs, 1000).whole();
    assertThat(story.verdicts(shaken).stream().map(Verdict::toJson).sorted())
        .as(story.given.text)
        .containsExactlyElementsOf(
            story.verdicts(whole).stream().map(Verdict::toJson).sorted().toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsDoNotDependOnBatchesRestartsOrSplits(int seed) {
    Story story = new Story(seed);
    int entryEvents = story.given.random.nextInt(1, 6);

    List<Verdict> shaken =
        story.verdicts(
            story.shards(entryEvents).shaken(story.given.random, 3 * story.given.tickNs));

    assertThat(shaken.stream().map(Verdict::toJson).sorted())
        .as("%s%s", story.given.text, story.stamped)
        .containsExactlyElementsOf(
            story.verdicts(story.shards(1000).whole()).stream()
                .map(Verdict::toJson)
                .sorted()
                .toList());
  }
}
