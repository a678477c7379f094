package io.slicewatch.engine.races;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A rule with look-ups is edited or suspended in the middle of a random trace. */
class ChangedLookupsPropertyTest {
  static IntStream seeds() {
    return RandomCase.seedsOfLookups(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theNewTextTellsOfEachFailureThatNeedsOnlyMatchesFromBeforeTheEdit(int seed) {
    RandomCase given = new RandomCase(seed, 80, RacedTrace::commonRuleWithLookups);
    long editNs = given.someTimeNs();
    Program program = edited(given, editNs);
    Interpreter next = new Interpreter(program.rule(1).written());
    LookupValues.addTo(given.trace, program.latest()).stream()
        .filter(event -> event.timeNs() >= editNs)
        .forEach(next::apply);
    next.advance(given.endNs);
    List<Stamped> logged = given.trace.stream().map(ChangedLookupsPropertyTest::exact).toList();

    List<Verdict> told = new RacingShards(program, logged, given.endNs, 1000).whole().verdicts;

    assertThat(told)
        .filteredOn(each -> !each.rule().oldText() && (each.isViolation() || each.suspect()))
        .map(each -> List.of(each.binding(), each.timeNs()))
        .as(given.text)
        .containsAll(
            next.findings().stream()
                .filter(Finding::isViolation)
                .map(each -> List.of(each.binding(), each.timeNs()))
                .toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andWhatItInheritsDependsOnNoCutOrRestart(int seed) {
    RacedTrace raced = new RacedTrace(seed, 60, RacedTrace::commonRuleWithLookups);
    RandomCase given = raced.given;
    Program program =
        edited(given, raced.stamped.get(given.random.nextInt(raced.stamped.size())).timeNs());
    long endNs = raced.endNs + RacedTrace.RUN_ON_NS;
    Supplier<RacingShards> piecemeal = () -> new RacingShards(program, raced.stamped, endNs, 1);

    Set<String> whole = json(raced, new RacingShards(program, raced.stamped, endNs, 1000).whole());

    assertThat(
            List.of(
                piecemeal.get().lagging(given.random).shaken(given.random, given.tickNs),
                piecemeal.get().within(new MemoryBudget(1)).interrupted(),
                piecemeal.get().inBacklog(given.random, given.tickNs)))
        .as(given.text)
        .allSatisfy(shards -> assertThat(json(raced, shards)).isEqualTo(whole));
  }

  /** A silence holds violations back, and its source brings some events after the suspension. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aSuspendedRuleReleasesWhatTheSilenceDidNotHideAndNothingElse(int seed) {
    RandomCase given = new RandomCase(seed, 60, RacedTrace::commonRuleWithLookups);
    List<Finding> truth = Interpreter.check(given.rules, given.trace, given.endNs);
    long stopNs = given.trace.get(50).timeNs();
    Map<String, String> suspended = Map.of(given.rules.rules().getFirst().name(), "by hand");
    AppliedRules stop =
        new AppliedRules(
            given.rules,
            stopNs,
            Set.of(),
            Set.of(),
            Map.of(),
            suspended,
            null,
            true,
            false,
            true,
            true);
    Program program = Program.of(List.of(AppliedRules.always(given.rules), stop), seed);
    for (int round = 0; round < 10; round++) {
      TraceEvent first = given.trace.get(given.random.nextInt(40));
      Gap silence = new Gap(1, "quiet", List.of(first.type()), first.timeNs(), Gap.Reason.SILENT);
      List<Stamped> logged = new ArrayList<>();
      Map<Stamped, Long> refusedNs = new HashMap<>();
      long backNs = stopNs + given.tickNs;
      for (TraceEvent event : given.trace.subList(0, 50)) {
        if (event.type().equals(first.type())
            && event.timeNs() >= first.timeNs()
            && given.random.nextInt(10) < round) {
          logged.add(exact(TraceEvent.of(event.type(), "quiet", ++backNs, event.fields())));
          refusedNs.put(logged.getLast(), event.timeNs());
        } else {
          logged.add(exact(event));
        }
      }
      logged.sort(Comparator.comparingLong(Stamped::timeNs));
      List<GapNotice> news =
          List.of(
              new GapNotice.Opened(first.timeNs(), silence),
              new GapNotice.Ended(backNs + 1, 1, backNs, true));

      RacingShards shards =
          new RacingShards(program, logged, given.endNs, 1).withGaps(refusedNs, news).whole();

      List<Verdict> standing = new ArrayList<>(shards.verdicts);
      standing.removeAll(shards.withdrawn());
      standing.removeIf(verdict -> !verdict.isViolation());
      assertThat(standing)
          .as("round %d of %s", round, given.text)
          .allMatch(
              told -> truth.stream().anyMatch(real -> LookupsPropertyTest.bearsOut(real, told)));
      if (refusedNs.isEmpty()) {
        assertThat(standing.stream().map(Fleet::finding))
            .as(given.text)
            .containsAll(
                truth.stream()
                    .filter(real -> real.isViolation() && real.timeNs() < stopNs)
                    .toList());
      }
    }
  }

  /** Replaces the rule by one that has a variable more. */
  private static Program edited(RandomCase given, long editNs) {
    String text = given.text.replaceFirst("state start \\{", "var added: int = 0 state start {");
    RuleSet next = RuleSet.compile(text);
    AppliedRules edit = new AppliedRules(next, editNs, next.events().keySet());
    return Program.of(List.of(AppliedRules.always(given.rules), edit), given.program.seed());
  }

  private static Stamped exact(TraceEvent event) {
    return new Stamped(event, 0, 0, Tags.NONE);
  }

  private static Set<String> json(RacedTrace raced, RacingShards shards) {
    return raced.verdicts(shards).stream().map(Verdict::toJson).collect(toSet());
  }
}
