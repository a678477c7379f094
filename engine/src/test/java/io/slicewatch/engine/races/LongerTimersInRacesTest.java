package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.LengthenedCase;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Failing timers are lengthened on random traces whose stamps are wrong within their bounds. */
final class LongerTimersInRacesTest {
  private static final int TRUTHS = 6;

  private record Trial(RacedTrace trace, LengthenedCase edited) {
    static Trial of(int seed) {
      RacedTrace trace =
          new RacedTrace(
              seed,
              50,
              LengthenedCase.withFailingTimer(start ->
                  switch (seed % 4) {
                    case 0 -> start.writer.file(1);
                    case 1 -> RacedTrace.commonRuleWithLookups(start);
                    default -> RacedTrace.COMMON_EVENTS + RacedTrace.commonRuleAlone(start, -1);
                  }));
      return new Trial(
          trace,
          new LengthenedCase(trace.given, trace.stamped.stream().map(Stamped::timeNs).toList()));
    }

    RacingShards shards(Program program, int entryEvents) {
      return new RacingShards(
          program, trace.stamped, trace.endNs + RacedTrace.RUN_ON_NS, entryEvents);
    }

    long worstErrorNs() {
      return trace.stamped.stream()
          .mapToLong(each -> Math.max(each.earlyNs(), each.lateNs()))
          .max()
          .orElseThrow();
    }

    List<Verdict> whole(Program program) {
      return trace.verdicts(shards(program, 1000).sieving(false).whole());
    }

    List<Finding> failures(List<TraceEvent> events, Map<String, String> binding, long shiftNs) {
      return edited.interpret(events, trace.endNs + RacedTrace.RUN_ON_NS, shiftNs).stream()
          .filter(each -> each.binding().equals(binding))
          .toList();
    }
  }

  @Test
  void instancesThatStartAfterTheEditStayInTheSievePastTheOldDuration() {
    String rule = "event a(k: key) event b(k: key) rule r per k { expect a followed by b within ";
    Program program =
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(rule + "5s }")),
                new AppliedRules(RuleSet.compile(rule + "1m }"), Tallyfin.at(0), Set.of())
                    .lengthening()),
            0);
    assertThat(takenBySieve(program))
        .isGreaterThan(30)
        .isEqualTo(takenBySieve(Program.of(RuleSet.compile(rule + "1m }"))));
  }

  /** Of 20 pairs of events, each 20 s apart. */
  private static long takenBySieve(Program program) {
    List<Stamped> events = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      TraceEvent event =
          TraceEvent.of(
              second < 20 ? "a" : "b",
              "s",
              Tallyfin.at(10 + second),
              Map.of("k", "k" + second % 20));
      events.add(new Stamped(event, 1000, 1000, Tags.NONE));
    }
    AtomicLong taken = new AtomicLong();
    RacingShards shards =
        new RacingShards(program, events, Tallyfin.at(200), 1)
            .sieving(true)
            .inTurns(
                Integer.MAX_VALUE,
                engine -> taken.set(Objects.requireNonNull(engine.sieve()).taken(0)));

    assertThat(shards.whole().verdicts).isEmpty();
    return taken.get();
  }

  static IntStream seeds() {
    return RandomCase.seedsOfWholeLanguage(60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachStampedFailureIsReportedAndEachViolationTrulyHappened(int seed) {
    Trial trial = Trial.of(seed);
    RacedTrace trace = trial.trace;
    List<Verdict> verdicts = trial.whole(trial.edited.program);

    List<TraceEvent> asStamped = trace.stamped.stream().map(Stamped::event).toList();
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.isViolation() || verdict.suspect())
        .map(v -> new Finding(true, v.rule().name(), v.binding(), v.timeNs(), v.message()))
        .as("%s", trial.edited)
        .containsExactlyInAnyOrderElementsOf(
            trial.edited.interpret(asStamped, trace.endNs, 0).stream()
                .filter(Finding::isViolation)
                .toList());

    long errorNs = trial.worstErrorNs();
    Map<Map<String, String>, Long> violations =
        verdicts.stream()
            .filter(Verdict::isViolation)
            .collect(Collectors.groupingBy(Verdict::binding, Collectors.counting()));
    for (int i = 0; i < TRUTHS; i++) {
      List<TraceEvent> truth = TraceEvent.inTraceOrder(trace.someTruth(trace.given.random));
      violations.forEach((binding, count) -> {
        List<Finding> failures = trial.failures(truth, binding, 0);
        // Stamps decide which side of an edit a deadline is on, so the truth has no say in that.
        if (failures.equals(trial.failures(truth, binding, errorNs))
            && failures.equals(trial.failures(truth, binding, -errorNs))) {
          assertThat(count)
              .as("%s in %s", binding, trial.edited)
              .isLessThanOrEqualTo(failures.size());
        }
      });
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsDependNeitherOnTheSieveNorOnCutsNorOnALaterEdit(int seed) {
    Trial trial = Trial.of(seed);
    RandomCase given = trial.trace.given;
    List<Verdict> whole = trial.whole(trial.edited.program);

    RacingShards shaken =
        trial.shards(trial.edited.program, 3).sieving(true).shaken(given.random, 3 * given.tickNs);
    assertThat(Fleet.json(trial.trace.verdicts(shaken)))
        .as("%s", trial.edited)
        .containsExactlyInAnyOrderElementsOf(Fleet.json(whole));

    // A deadline is judged only after those that race with it, so by then the edit is known.
    long judgedNs = trial.edited.lastEditNs() - 2 * trial.worstErrorNs();
    Predicate<Verdict> isEarlier = verdict -> verdict.timeNs() < judgedNs;
    assertThat(trial.whole(trial.edited.unaware()).stream().filter(isEarlier).map(Verdict::toJson))
        .as("%s", trial.edited)
        .containsExactlyInAnyOrderElementsOf(Fleet.json(whole.stream().filter(isEarlier).toList()));
  }
}
