package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A few events with unlike bounds lie in clusters that are a rule's duration apart, and one may be
 * dropped. With each at either end of its bound, there must be as many failures as violations.
 */
final class AlikeRacersPropertyTest {
  private static final int EVENTS = 6;
  private static final long END_NS = at(20_000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect a or b at most 2 times in any 2s",
        "expect a if v == \"x\" at most 3 times in any 2s",
        "expect a if time > due at most 2 times in any 2s",
        "expect a if time < due at most 2 times in any 2s",
        "expect a or b at most once in any 2s",
        "expect a or b at most 1 distinct v in any 2s",
        "expect a at most 2 distinct v in any 2s",
        "var p: int = 0 var q: int = 0 state s { on a if time - q < 2s set q = p, p = time fail \"x\" on a set q = p, p = time }",
        "var p: int = 0 state s { on a if p > 0 and time - p > 2s set p = time fail \"x\" on a set p = time }",
        "var p: int = 0 state s { on a if time - p < 2s set p = time fail \"x\" on a set p = time }",
        "var p: int = 0 state s { on a set p = time -> t } state t { on a if time - p < 2s fail \"x\" }",
        "var p: int = 0 state s { on a set p = time on b if time - p > 2s fail \"x\" }",
        "var p: int = 0 state s { on a set p = time on b if time - p < 2s fail \"x\" }"
      })
  void noViolationIsFalse(String body) {
    RuleSet rules =
        RuleSet.compile(
            "event a(k: key, v: text, due: int) event b(k: key, v: text, due: int) rule r per k { "
                + body
                + " }");
    Program program = Program.of(rules);

    assertThat(
            IntStream.concat(RandomCase.seeds(400), IntStream.of(528, 579, 2046, 2919))
                .mapToLong(seed -> checkedViolations(rules, program, seed))
                .sum())
        .isPositive();
  }

  private static long checkedViolations(RuleSet rules, Program program, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Stamped> events =
        IntStream.range(0, EVENTS)
            .mapToObj(i -> event(i, random))
            .sorted(Comparator.comparingLong(Stamped::timeNs))
            .toList();
    Stamped unlucky = events.get(random.nextInt(EVENTS));
    Map<Stamped, Long> droppedNs = seed % 3 == 0 ? Map.of(unlucky, unlucky.timeNs()) : Map.of();
    RacingShards shards =
        new RacingShards(program, events, END_NS, random.nextInt(1, EVENTS))
            .withGaps(droppedNs, List.of());
    long violations = shards.whole().verdicts.stream().filter(Verdict::isViolation).count();
    for (int ends = 0; violations > 0 && ends < 1 << EVENTS; ends++) {
      int late = ends;
      List<TraceEvent> truth =
          IntStream.range(0, EVENTS)
              .mapToObj(i -> atAnEnd(events.get(i), (late >>> i & 1) != 0))
              .toList();
      assertThat(Interpreter.check(rules, TraceEvent.inTraceOrder(truth), END_NS))
          .as(
              "seed %d: %s without %s gave %s, and %s are late",
              seed, events, droppedNs.keySet(), shards.verdicts, Integer.toBinaryString(ends))
          .filteredOn(Finding::isViolation)
          .hasSizeGreaterThanOrEqualTo((int) violations);
    }
    return violations;
  }

  private static Stamped event(int number, SplittableRandom random) {
    long timeNs = at(1000 + 2000L * random.nextInt(3) + random.nextInt(160)) + number;
    int boundNs = List.of(0, 3, 50).get(random.nextInt(3)) * MS;
    Map<String, Object> fields =
        Map.of(
            "k",
            "k",
            "v",
            List.of("x", "x", "y", "z").get(random.nextInt(4)),
            "due",
            timeNs + MS * random.nextLong(-100, 100));
    return new Stamped(
        TraceEvent.of(random.nextInt(4) == 0 ? "b" : "a", "source" + number, timeNs, fields),
        boundNs,
        boundNs,
        Tags.NONE);
  }

  private static TraceEvent atAnEnd(Stamped stamped, boolean isLate) {
    TraceEvent event = stamped.event();
    return TraceEvent.of(
        event.type(),
        event.source(),
        isLate ? stamped.latestNs() : stamped.earliestNs(),
        event.fields());
  }
}
