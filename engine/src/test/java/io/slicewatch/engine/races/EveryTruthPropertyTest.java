package io.slicewatch.engine.races;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rules on traces whose stamps are wrong by as much as their bounds allow. */
final class EveryTruthPropertyTest {
  private static final int TRUTHS = 20;

  private record Slice(String rule, Map<String, String> binding) {}

  static Stream<RacedTrace> traces() {
    // In the last a sum races with events long before the cut.
    return IntStream.concat(RandomCase.seedsOfWholeLanguage(200), IntStream.of(41343, 44793))
        .mapToObj(RacedTrace::new);
  }

  static Stream<RacedTrace> tracesWithLookups() {
    return RandomCase.seedsOfLookups(100).mapToObj(RacedTrace::new);
  }

  /** Their races are never replayed. */
  static Stream<RacedTrace> slidingCounts() {
    return RandomCase.seeds(60)
        .mapToObj(seed -> new RacedTrace(seed, 50, start -> slidingCount(start, 2)));
  }

  private static String slidingCount(RandomCase start, int least) {
    return RacedTrace.COMMON_EVENTS
        + "rule sliding per a { expect %s at most %d times in any %dms }"
            .formatted(
                List.of("x", "x or y", "x if n > 0").get(start.random.nextInt(3)),
                least + start.random.nextInt(2),
                Math.max(1, start.tickNs * start.random.nextInt(1, 20) / 1_000_000));
  }

  private static Finding finding(Verdict verdict) {
    return new Finding(
        true, verdict.rule().name(), verdict.binding(), verdict.timeNs(), verdict.message());
  }

  private static List<Finding> failures(RacedTrace trace, List<TraceEvent> events, long untilNs) {
    return Interpreter.check(trace.given.rules, events, untilNs).stream()
        .filter(Finding::isViolation)
        .toList();
  }

  private static Map<Slice, List<Finding>> bySlice(List<Finding> findings) {
    return findings.stream().collect(groupingBy(each -> new Slice(each.rule(), each.binding())));
  }

  private static List<Finding> violations(List<Verdict> verdicts) {
    return verdicts.stream()
        .filter(Verdict::isViolation)
        .map(EveryTruthPropertyTest::finding)
        .toList();
  }

  private static RuleVersion ruleOf(RacedTrace trace, Slice slice) {
    return trace.given.program.rulesNamed(slice.rule).getFirst();
  }

  private static <T> List<T> eventsOf(
      RacedTrace trace, Slice slice, List<T> all, Function<T, TraceEvent> event) {
    if (ruleOf(trace, slice).hasLookups()) {
      // Which slice an event is in depends on the order.
      return all;
    }
    Interpreter reader = Interpreter.ofSlice(ruleOf(trace, slice).rule(), slice.binding);
    return all.stream().filter(each -> !reader.triggersOf(event.apply(each)).isEmpty()).toList();
  }

  /**
   * How far from a step of a slice one that races with it may be: twice its longest race so far.
   */
  private static long reachNs(RacedTrace trace, Slice slice, long stepNs) {
    List<Stamped> events = new ArrayList<>(eventsOf(trace, slice, trace.stamped, Stamped::event));
    events.sort(Comparator.comparingLong(Stamped::earliestNs));
    long reachNs = 0;
    long fromNs = 0;
    long untilNs = Long.MIN_VALUE;
    for (Stamped event : events) {
      fromNs = event.earliestNs() >= untilNs ? event.earliestNs() : fromNs;
      untilNs = Math.max(untilNs, event.latestNs());
      reachNs = fromNs <= stepNs + reachNs ? Math.max(reachNs, 2 * (untilNs - fromNs)) : reachNs;
    }
    return reachNs;
  }

  /** Removes the first of some times that is in a stretch, and tells whether there was one. */
  private static boolean takeFirst(List<Long> timesNs, long fromNs, long untilNs) {
    return timesNs.stream()
        .filter(ns -> fromNs <= ns && ns <= untilNs)
        .findFirst()
        .map(timesNs::remove)
        .orElse(false);
  }

  /** The rule, and the slice's events and verdicts. */
  private static Supplier<String> describe(
      RacedTrace trace, Slice slice, List<Verdict> verdicts, Object more) {
    Rule rule = ruleOf(trace, slice).rule();

    return () ->
        "%s%n%s%s%n%s%n%s"
            .formatted(
                slice,
                RuleText.rule(rule),
                eventsOf(trace, slice, trace.stamped, Stamped::event).stream()
                    .map(Stamped::toString)
                    .collect(joining("\n")),
                verdicts.stream()
                    .filter(each -> new Slice(each.rule().name(), each.binding()).equals(slice))
                    .map(each -> each.kind() + " " + each.timeNs() + " " + each.message())
                    .collect(joining("\n")),
                more);
  }

  @ParameterizedTest
  @MethodSource({"traces", "tracesWithLookups", "slidingCounts"})
  void everyViolationHappenedWhateverTheTrueTimesAndNoFailureGoesUnreported(RacedTrace trace) {
    List<Verdict> verdicts = trace.verdicts(trace.shards(1000).whole());
    List<TraceEvent> asStamped = trace.stamped.stream().map(Stamped::event).toList();

    assertThat(
            verdicts.stream()
                .filter(verdict -> verdict.isViolation() || verdict.suspect())
                .map(EveryTruthPropertyTest::finding)
                .sorted())
        .as(trace.given.text)
        .containsExactlyElementsOf(failures(trace, asStamped, trace.endNs));
    for (int round = 0; round < TRUTHS; round++) {
      List<TraceEvent> truth = trace.someTruth(new SplittableRandom(round));
      List<Finding> findings =
          Interpreter.check(trace.given.rules, truth, trace.endNs + RacedTrace.RUN_ON_NS);
      Map<Slice, List<Finding>> truly = bySlice(findings);
      bySlice(violations(verdicts))
          .forEach((slice, violations) -> {
            List<Long> happenedNs =
                truly.getOrDefault(slice, List.of()).stream()
                    .map(Finding::timeNs)
                    .sorted()
                    .collect(toCollection(ArrayList::new));
            for (Finding violation : violations.stream().sorted().toList()) {
              long reachNs = reachNs(trace, slice, violation.timeNs());

              assertThat(
                      takeFirst(
                          happenedNs, violation.timeNs() - reachNs, violation.timeNs() + reachNs))
                  .as(
                      describe(
                          trace,
                          slice,
                          verdicts,
                          violation
                              + " is false in "
                              + eventsOf(trace, slice, truth, each -> each).stream()
                                  .map(TraceEvent::timeNs)
                                  .toList()))
                  .isTrue();
            }
          });
    }
  }

  @ParameterizedTest
  @MethodSource("traces")
  void aFailureThatEveryOrderHasIsAViolation(RacedTrace trace) {
    List<Verdict> verdicts = trace.verdicts(trace.shards(1000).whole());
    Map<Slice, List<Finding>> violations = bySlice(violations(verdicts));

    for (Slice slice :
        bySlice(verdicts.stream().map(EveryTruthPropertyTest::finding).toList()).keySet()) {
      RuleVersion version = ruleOf(trace, slice);
      if (version.hasWindows()) {
        // Bounds make a window's value a range, which is wider than what the orders give.
        continue;
      }
      Rule rule = version.rule();
      Commutation commutation = new Commutation(version);
      EveryOrder orders =
          new EveryOrder(
              rule,
              slice.binding,
              trace.stamped,
              trace.endNs,
              trigger -> !commutation.isObserver(rule.triggers().indexOf(trigger)),
              trigger -> version.route(rule.triggers().indexOf(trigger)).isReader());
      // A total that a failure has refused or reset in a race is afterwards known only roughly.
      long exactUntilNs =
          RacedTrace.ROUGH_TOTALS.contains(slice.rule)
              ? Math.min(trace.endNs, orders.firstRacedFailureNs)
              : trace.endNs;
      orders.demands.removeIf(demand -> demand.untilNs() > exactUntilNs);
      orders.demands.sort(Comparator.comparingLong(EveryOrder.Demand::untilNs));

      List<Long> violatedNs =
          violations.getOrDefault(slice, List.of()).stream()
              .map(Finding::timeNs)
              .sorted()
              .collect(toCollection(ArrayList::new));
      for (EveryOrder.Demand demand : orders.demands) {
        assertThat(takeFirst(violatedNs, demand.fromNs(), demand.untilNs()))
            .as(describe(trace, slice, verdicts, demand))
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @MethodSource({"traces", "tracesWithLookups", "slidingCounts"})
  void verdictsDoNotDependOnBatchesRestartsOrSplits(RacedTrace trace) {
    int entryEvents = trace.given.random.nextInt(1, 6);
    List<Verdict> whole = trace.verdicts(trace.shards(1000).whole());

    List<Verdict> shaken =
        trace.verdicts(
            trace.shards(entryEvents).shaken(trace.given.random, 3 * trace.given.tickNs));

    for (Verdict verdict : shaken) {
      Slice slice = new Slice(verdict.rule().name(), verdict.binding());
      assertThat(whole.contains(verdict)).as(describe(trace, slice, whole, verdict)).isTrue();
    }
    assertThat(shaken).containsExactlyInAnyOrderElementsOf(whole);
  }

  @ParameterizedTest
  @MethodSource("slidingCounts")
  void norOnWhereAStretchEndsAroundAnEdit(RacedTrace trace) {
    RandomCase given = trace.given;
    AppliedRules edit =
        new AppliedRules(
            RuleSet.compile(slidingCount(given, 4)),
            trace.stamped.get(25).timeNs(),
            Set.of("x", "y"));
    Program program = Program.of(List.of(AppliedRules.always(given.rules), edit), 0);
    long endNs = trace.endNs + RacedTrace.RUN_ON_NS;

    assertThat(
            trace.verdicts(
                new RacingShards(program, trace.stamped, endNs, 2)
                    .shaken(given.random, 3 * given.tickNs)))
        .containsExactlyInAnyOrderElementsOf(
            trace.verdicts(new RacingShards(program, trace.stamped, endNs, 1000).whole()));
  }

  @ParameterizedTest
  @MethodSource({"traces", "tracesWithLookups"})
  void norOnTurnsOrMemory(RacedTrace trace) {
    RacingShards cramped =
        trace
            .shards(trace.given.random.nextInt(1, 20))
            .within(new MemoryBudget(0))
            .inTurns(trace.given.random.nextInt(1, 4), _ -> {})
            .shaken(trace.given.random, 3 * trace.given.tickNs);

    assertThat(trace.verdicts(cramped))
        .as(trace.given.text)
        .containsExactlyInAnyOrderElementsOf(trace.verdicts(trace.shards(1000).whole()));
  }

  @ParameterizedTest
  @MethodSource("traces")
  void norOnWhichShardGetsAReader(RacedTrace trace) {
    List<Verdict> whole = trace.verdicts(trace.shards(1000).whole());
    bySlice(whole.stream().map(EveryTruthPropertyTest::finding).toList()).keySet().stream()
        .filter(slice -> ruleOf(trace, slice).routes().stream().anyMatch(Route::isReader))
        .forEach(slice -> {
          RuleVersion rule = ruleOf(trace, slice);
          RacingShards cut =
              trace.shards(3).cutInside(rule.index(), Binding.of(rule, slice.binding));
          assertThat(trace.verdicts(cut))
              .as(describe(trace, slice, whole, ""))
              .containsExactlyInAnyOrderElementsOf(whole);
        });
  }
}
