package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Events with unlike bounds come about a second apart, or race, and one may be dropped or hidden by
 * a gap. Wherever in its bound each truly was, there must be as many failures as violations.
 * Restarts and short entries must change no verdict.
 */
final class MeasuredTimesPropertyTest {
  private static final int EVENTS = 6;
  private static final int TRUTHS = 150;
  private static final long END_NS = at(30_000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state s { on a if p > 0 and abs(time - p - 1s) > 20ms set p = time fail \"x\" on a set p = time on b -> done }",
        "state s { on a if time - p < 980ms set p = time fail \"x\" on a if p > 0 and time - p > 1020ms set p = time fail \"x\" on a set p = time }",
        "state s { on a if time - p < 300ms fail \"x\" on a if time - p > 1s set p = time on b set p = time }",
        "state s { on a set p = time -> t } state t { on a if time - p > 1s fail \"x\" on a -> done on b -> done }",
        "state s { on a if floor((time - 80ms) / 1s) != p set p = floor((time - 80ms) / 1s), q = 1 on a fail \"x\" on b if q > 0 set q = 0 }",
        "state s { on a set q = p, p = time on b if q > 0 and p - q > 1s fail \"x\" }",
        "state s { on a set p = time -> t } state t { on a set q = time - p, p = time on b if q > 1s fail \"x\" }",
        "state s { on a set p = time -> t } state t { on a or b if q > 2s fail \"x\" -> done on a set q = q + (time - p), p = time on b set p = time }",
        "state s { on a set p = time -> t } state t { on a if time - p > q set q = time - p, p = time on a set p = time on b if q < 1s fail \"x\" }",
        "state s { on a set p = time -> t } state t { on b set q = time - p -> u } state u { on a -> done after 2s if q > 1s fail \"x\" -> done after 2s -> done }",
        "state s { on a set p = time -> t } state t { on b -> t after 2s if time - p > 3s fail \"x\" -> done after 2s -> done }",
        "state s { on a -> t } state t { after 1s if time - 2s * floor(time / 2s) < 80ms -> done after 1s -> u } state u { on b -> done on a -> t after 1s fail \"x\" -> done }",
        "state s { on a -> t } state t { on b -> u after 1s -> v } state u { on a fail \"x\" -> t after 2s -> done } state v { after 1s if time - 1s * floor(time / 1s) < 80ms -> done after 1s fail \"x\" -> u }",
        "state s { on a set p = time -> t } state t { on b set q = time - p -> u } state u { on a -> done after q * 1ns fail \"x\" -> done }",
        "state s { on a set p = time -> t } state t { on b if time - p < 1s -> done on a fail \"x\" -> done after 9s fail \"x\" -> done }",
        "state s { on a set p = time -> t } state t { on b if abs(time - p - 1s) < 20ms -> done after 9s fail \"x\" -> done }"
      })
  void noViolationIsFalse(String states) {
    RuleSet rules =
        RuleSet.compile(
            "event a(k: key) event b(k: key) rule r per k { var p: int = 0 %s %s }"
                .formatted(states.contains("q") ? "var q: int = 0" : "", states));
    Program program = Program.of(rules);

    assertThat(
            IntStream.concat(RandomCase.seeds(150), IntStream.of(189))
                .mapToLong(seed -> checked(rules, program, seed))
                .sum())
        .isPositive();
  }

  private static long checked(RuleSet rules, Program program, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Stamped> events =
        IntStream.range(0, EVENTS)
            .mapToObj(i -> event(i, random))
            .sorted(Comparator.comparingLong(Stamped::timeNs))
            .toList();
    Stamped unlucky = events.get(random.nextInt(EVENTS));
    Map<Stamped, Long> droppedNs = seed % 3 == 0 ? Map.of(unlucky, unlucky.timeNs()) : Map.of();
    Gap gap = new Gap(1, "gone", List.of("a", "b"), at(100), Gap.Reason.DIED);
    List<GapNotice> gaps =
        seed % 3 == 1 ? List.of(new GapNotice.Stretch(at(100), gap, at(200))) : List.of();
    List<Verdict> verdicts =
        new RacingShards(program, events, END_NS, EVENTS)
            .withGaps(droppedNs, gaps)
            .whole()
            .verdicts;
    RacingShards shaken =
        new RacingShards(program, events, END_NS, 1)
            .withGaps(droppedNs, gaps)
            .shaken(random, 300L * MS);
    assertThat(Fleet.json(shaken.verdicts))
        .as("seed %d", seed)
        .hasSameElementsAs(Fleet.json(verdicts));
    long violations = verdicts.stream().filter(Verdict::isViolation).count();
    for (int i = 0; violations > 0 && i < TRUTHS; i++) {
      List<TraceEvent> truth = new ArrayList<>();
      for (int hidden = gaps.isEmpty() ? 0 : random.nextInt(3); hidden > 0; hidden--) {
        String type = random.nextBoolean() ? "a" : "b";
        truth.add(TraceEvent.of(type, "gone", at(200 - 50L * hidden), Map.of("k", "k")));
      }
      events.forEach(each -> truth.add(somewhereIn(each, random)));
      assertThat(Interpreter.check(rules, TraceEvent.inTraceOrder(truth), END_NS))
          .as(
              "seed %d: %s without %s gave %s, and truly %s",
              seed, events, droppedNs.keySet(), verdicts, truth)
          .filteredOn(Finding::isViolation)
          .hasSizeGreaterThanOrEqualTo((int) violations);
    }
    return violations;
  }

  private static Stamped event(int number, SplittableRandom random) {
    long timeNs = at(1000L * random.nextInt(1, EVENTS) + random.nextInt(160)) + number;
    int boundNs = List.of(0, 3, 50).get(random.nextInt(3)) * MS;
    String type = random.nextInt(5) < 2 ? "b" : "a";
    return new Stamped(
        TraceEvent.of(type, "source" + number, timeNs, Map.of("k", "k")),
        boundNs,
        boundNs,
        Tags.NONE);
  }

  /** Half of the times are at an end. */
  private static TraceEvent somewhereIn(Stamped stamped, SplittableRandom random) {
    long widthNs = stamped.latestNs() - stamped.earliestNs();
    long offsetNs = Math.clamp(random.nextLong(2 * widthNs + 1) - widthNs / 2, 0, widthNs);
    TraceEvent event = stamped.event();
    return TraceEvent.of(
        event.type(), event.source(), stamped.earliestNs() + offsetNs, event.fields());
  }
}
