package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parent whose events race often costs its children a mark each, and no replay. */
final class BusyParentsTest {
  private static final String EVENTS =
      """
      event open(k: key, j: key) event end(j: key) event use(k: key, j: key)
      event freeze(k: key) event thaw(k: key)
      """;
  private static final String FREEZES =
      """
      rule r per k, j {
        state start  { on open -> live }
        state live   { on freeze -> frozen  on end -> done  after 40s -> done }
        state frozen { on thaw -> thawed  on use fail "used"  on end -> done  after 40s -> done }
        state thawed { on use fail "used"  on end -> done  after 40s -> done }
      }
      """;
  private static final String COPIES =
      """
      rule r per k, j {
        state start  { on freeze -> shut  on open -> live }
        state shut   { on thaw -> done  on open fail "shut" }
        state live   { on end -> done  on freeze -> ending  on use -> live  after 3s -> done }
        state ending { on end -> done  on thaw -> live  after 1s fail "still open" -> done }
      }
      """;
  private static final String RENEWS =
      """
      rule r per k, j {
        state start { on open -> live  on use fail "not open" }
        state live  { on thaw -> live  on freeze -> done  on end -> done
                      after 2s fail "stale" -> done }
      }
      """;

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void onlyTheChildrenOfItsBusyTimeAreSuspectsAndOnlyUntilTheyEnd() {
    List.of("old", "reborn").forEach(child -> emit(0, "shop", "open", "busy", child));
    race("busy", 1000, BusyParents.MOST_RACES + 1);
    emit(5000, "shop", "open", "busy", "meanwhile");
    emit(6000, "shop", "end", "", "reborn");
    List.of("reborn", "new").forEach(child -> emit(20_000, "shop", "open", "busy", child));
    emit(21_000, "bank", "freeze", "busy", "");
    for (String child : List.of("old", "reborn", "meanwhile", "new")) {
      emit(22_000, "shop", "use", "busy", child);
    }
    emit(0, "shop", "open", "calm", "other");
    race("calm", 1000, BusyParents.MOST_RACES);
    emit(22_000, "shop", "use", "calm", "other");

    RacingShards run = shards(FREEZES, events, 200_000).whole();

    assertThat(run.verdicts)
        .extracting(each -> each.binding().get("j") + " " + each.isViolation())
        .containsExactlyInAnyOrder(
            "old false", "meanwhile false", "reborn true", "new true", "other true");
    assertThat(run.keptBindings).isZero();
  }

  @Test
  void theStepsOfReplaysDoNotGrowWithItsChildren() {
    assertThat(replayedSteps(2000)).isLessThanOrEqualTo(replayedSteps(2));
  }

  private long replayedSteps(int children) {
    events.clear();
    race("parent", 0, 1000);
    for (int i = 0; i < 2000; i++) {
      emit(3000 + i, "shop", "open", "parent", "j" + i % children);
    }
    AtomicLong steps = new AtomicLong();
    shards(FREEZES, events, 60_000)
        .inTurns(1 << 16, engine -> steps.set(engine.races().ofRule(0).steps().work))
        .whole();
    return steps.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {FREEZES, COPIES, RENEWS})
  void noViolationIsFalseAndNoVerdictDependsOnBatchesRestartsOrSplits(String rule) {
    int violations = 0;
    for (int seed : RandomCase.seeds(12).toArray()) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Stamped> truth = trueTrace(random);
      List<Stamped> stamped = withErrors(truth, random);
      Map<Map<String, String>, Long> trulyFailed = counts(shards(rule, truth, 200_000).whole());

      RacingShards whole = shards(rule, stamped, 200_000).whole();
      RacingShards shaken =
          new RacingShards(program(rule), stamped, at(200_000), 7).shaken(random, 300 * MS);

      counts(whole)
          .forEach((binding, count) ->
              assertThat(count)
                  .as("seed %d, %s", seed, binding)
                  .isLessThanOrEqualTo(trulyFailed.getOrDefault(binding, 0L)));
      assertThat(json(shaken)).as("seed %d", seed).isEqualTo(json(whole));
      violations += counts(whole).size();
    }
    assertThat(violations).isPositive();
  }

  /** Bursts of a parent's events, with calm between them that is long enough to end busy times. */
  private static List<Stamped> trueTrace(SplittableRandom random) {
    List<Stamped> trace = new ArrayList<>();
    int burst = 0;
    for (long ms = 1000; ms < 60_000; ms += burst > 0 ? 7 : 1 + random.nextInt(400)) {
      burst = random.nextInt(60) == 0 ? 4 + random.nextInt(12) : burst - 1;
      String type =
          List.of("freeze", "thaw", "open", "open", "end", "use", "use", "use")
              .get(random.nextInt(burst > 0 ? 3 : 8));
      Map<String, Object> keys = Map.of("k", "parent", "j", "j" + (ms / 9000 + random.nextInt(4)));
      trace.add(new Stamped(TraceEvent.of(type, "s" + ms, at(ms), keys), 0, 0, Tags.NONE));
    }
    return trace;
  }

  private static List<Stamped> withErrors(List<Stamped> truth, SplittableRandom random) {
    int boundNs = 10 * MS;
    return truth.stream()
        .map(Stamped::event)
        .map(event ->
            TraceEvent.of(
                event.type(),
                event.source(),
                event.timeNs() + random.nextInt(-boundNs + 1, boundNs),
                event.fields()))
        .map(event -> new Stamped(event, boundNs, boundNs, Tags.NONE))
        .sorted(Comparator.comparingLong(Stamped::timeNs))
        .toList();
  }

  private static Map<Map<String, String>, Long> counts(RacingShards run) {
    return run.verdicts.stream()
        .filter(Verdict::isViolation)
        .collect(Collectors.groupingBy(Verdict::binding, Collectors.counting()));
  }

  private static Set<String> json(RacingShards run) {
    return run.verdicts.stream().map(Verdict::toJson).collect(Collectors.toSet());
  }

  private void race(String parent, long fromMs, int pairs) {
    for (int i = 0; i < pairs; i++) {
      emit(fromMs + 5L * i + 1, "bank", "freeze", parent, "");
      emit(fromMs + 5L * i + 2, "desk", "thaw", parent, "");
    }
  }

  private void emit(long ms, String source, String type, String k, String j) {
    events.add(
        new Stamped(
            TraceEvent.of(type, source, at(ms), Map.of("k", k, "j", j)), MS, MS, Tags.NONE));
  }

  private static Program program(String rule) {
    return Program.of(RuleSet.compile(EVENTS + rule));
  }

  private static RacingShards shards(String rule, List<Stamped> trace, long endMs) {
    return new RacingShards(program(rule), trace, at(endMs), 1000);
  }
}
