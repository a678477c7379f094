package io.slicewatch.engine.scout;

import static io.slicewatch.engine.Tallyfin.SECOND;
import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScoutTest {
  private static final long AT_ONCE = Long.MAX_VALUE;

  /** A source of some types, whose events after one time arrive only at another. */
  private record Stall(List<String> types, long afterNs, long backNs, Fate fate) {}

  /** What becomes of a stalled source's events. */
  private enum Fate {
    ARRIVE,
    DROPPED,
    LATE,
    SILENT,
    RETIRED,

    /** Their lane had them and lost them, which is known before the stall ends. */
    VANISHED
  }

  @Test
  void lookingAheadChangesNoVerdictAndNoId() {
    int early = RandomCase.seeds(200).map(seed -> runWithStalls(seed, Fate.ARRIVE)).sum();

    assertThat(early).as("violations that came early").isGreaterThan(200);
  }

  @Test
  void whatWasReportedEarlyIsAViolationAlsoWhenTheStallBecomesAGap() {
    int early =
        RandomCase.seedsOfWholeLanguage(200).map(seed -> runWithStalls(seed, Fate.values())).sum();

    assertThat(early).as("violations that came early").isGreaterThan(100);
  }

  @Test
  void itPassesAGapOfLostEntriesThatTheEngineHasNotReached() {
    int early =
        RandomCase.seeds(1_000).map(seed -> runWithStalls(seed, Fate.ARRIVE, Fate.VANISHED)).sum();

    assertThat(early).as("violations that came early").isGreaterThan(500);
  }

  /** Notices are left out, since they end a sieve's pass and so change the engine's pace. */
  @Test
  void itFindsAsMuchInTheRowsBehindASieve() {
    RandomCase.seeds(200)
        .forEach(seed ->
            assertThat(runWithStalls(seed, true, Fate.ARRIVE))
                .as("seed " + seed)
                .isEqualTo(runWithStalls(seed, false, Fate.ARRIVE)));
  }

  @ParameterizedTest
  @CsvSource({"capture, false", "hold, true", "other, false"})
  void aStallThatCouldChangeEveryFailureLeavesNothingToFind(String overdue, boolean mayFind) {
    String rules =
        """
        event hold(id: key) event capture(id: key) event other(id: key)
        rule settled per id {
          state start { on hold -> open }
          state open  { on capture -> done  after 30s fail "not captured" -> done }
        }
        """;
    assertThat(Scout.mayFindAny(Program.of(RuleSet.compile(rules)), Set.of(overdue)))
        .isEqualTo(mayFind);
  }

  /** The scout forgets old events a block at a time, and links a few hundred type by type. */
  @Test
  void anEventIsNotForgottenWithAnOlderOneOfItsKey() {
    String rules =
        """
        event open(id: key) event close(id: key) event use(id: key) event note(id: key)
        rule r per id {
          state start  { on open -> opened }
          state opened { on close -> done  on use fail "used"  on note fail "noted" }
        }
        """;
    List<Input> events = new ArrayList<>(List.of(event("close", "other", 1)));
    events.add(event("open", "closed", 2));
    events.add(event("open", "still open", 3));
    IntStream.range(4, 500).forEach(second -> events.add(event("close", "k" + second, second)));
    events.add(event("close", "closed", 600));
    try (StalledShard shard =
        new StalledShard(Program.of(RuleSet.compile(rules)), PositionRange.ALL, 0)) {
      shard.deliver(events);
      shard.turn(at(650), Map.of("note", at(0)), AT_ONCE);
      shard.turn(at(660), Map.of("note", at(550)), AT_ONCE);
      shard.deliver(List.of(event("use", "closed", 700), event("use", "still open", 701)));
      shard.turn(at(800), Map.of("note", at(550)), AT_ONCE);

      assertThat(shard.early).extracting(v -> v.binding().get("id")).containsExactly("still open");
    }
  }

  private static Input event(String type, String id, int second) {
    return Input.Event.accepted(TraceEvent.of(type, "app", at(second), Map.of("id", id)), second);
  }

  private static int runWithStalls(int seed, Fate... fates) {
    return Math.min(runWithStalls(seed, false, fates), runWithStalls(seed, true, fates));
  }

  private static int runWithStalls(int seed, boolean hasSieve, Fate... fates) {
    RandomCase given = new RandomCase(seed, 3, 200);
    SplittableRandom random = given.random;
    List<Stall> stalls =
        Stream.generate(() -> stall(given, fates)).limit(random.nextInt(1, 5)).toList();
    Map<Input, Long> arrivals = arrivals(given, stalls);
    PositionRange range = PositionRange.part(random.nextInt(2), 2);
    try (StalledShard shard =
            new StalledShard(given.program, range, given.tickNs * random.nextInt(3));
        StalledShard prompt = new StalledShard(given.program, range, AT_ONCE)) {
      if (hasSieve) {
        shard.engine.useSieve();
      }
      prompt.deliver(List.copyOf(arrivals.keySet()));
      prompt.turn(given.endNs, Map.of(), AT_ONCE);
      for (long nowNs = RandomCase.START_NS - 1;
          nowNs < given.endNs;
          nowNs += random.nextLong(2 * given.tickNs)) {
        long commonNs = nowNs;
        shard.deliver(
            arrivals.keySet().stream()
                .filter(input -> arrivals.getOrDefault(input, 0L) <= commonNs)
                .toList());
        arrivals.values().removeIf(arrivalNs -> arrivalNs <= commonNs);
        shard.turn(commonNs, overdue(stalls, commonNs), 3 * given.tickNs);
      }
      shard.deliver(List.copyOf(arrivals.keySet()));
      shard.turn(given.endNs, Map.of(), AT_ONCE);

      assertThat(Fleet.json(shard.exact))
          .as("seed " + seed)
          .containsExactlyInAnyOrderElementsOf(Fleet.json(prompt.exact));
      assertThat(identities(shard.exact))
          .as("seed " + seed + "\n" + given.text)
          .containsAll(identities(shard.early));
      Set<VerdictId> doubted = shard.idsIfInconclusive(Input.accepted(given.trace));
      assertThat(shard.exact)
          .as("seed " + seed + ": steps that were also called inconclusive\n" + given.text)
          .filteredOn(verdict -> doubted.contains(verdict.id()))
          .isEmpty();
      return shard.early.size();
    }
  }

  /** Returns what the lanes come to hold, and when each input arrives. */
  private static Map<Input, Long> arrivals(RandomCase given, List<Stall> stalls) {
    Map<Input, Long> arrivals = new LinkedHashMap<>();
    for (Input.Event event : Input.accepted(given.trace)) {
      Stall last = null;
      for (Stall stall : stalls) {
        if (stall.types.contains(event.event().type())
            && stall.afterNs < event.placeNs()
            && given.random.nextInt(3) == 0
            && stall.backNs > (last == null ? event.placeNs() : last.backNs)) {
          last = stall;
        }
      }
      if (last == null) {
        arrivals.put(event, event.placeNs());
        continue;
      }
      switch (last.fate) {
        case ARRIVE -> arrivals.put(event, last.backNs);
        case DROPPED -> arrivals.put(event.lost(), last.backNs);
        case LATE -> arrivals.put(event.lateUntil(last.backNs), last.backNs);
        case SILENT, RETIRED, VANISHED -> {}
      }
    }
    for (Stall stall : stalls) {
      long id = arrivals.size() + 1L;
      if (stall.fate == Fate.VANISHED && stall.backNs > stall.afterNs) {
        long fromNs = stall.afterNs + 1;
        Gap gap = new Gap(id, Gap.SEVERAL_SOURCES, stall.types, fromNs, Gap.Reason.VANISHED);
        arrivals.put(new Input.Notice(new GapNotice.Stretch(fromNs, gap, stall.backNs)), 0L);
      } else if (stall.fate.compareTo(Fate.LATE) >= 0 && stall.backNs > stall.afterNs) {
        Gap gap = new Gap(id, "slow", stall.types, stall.afterNs + 1, Gap.Reason.SILENT);
        arrivals.put(new Input.Notice(new GapNotice.Opened(gap.fromNs(), gap)), stall.backNs);
        if (stall.fate != Fate.SILENT) {
          long endNs = stall.backNs;
          boolean known = stall.fate == Fate.LATE;
          arrivals.put(new Input.Notice(new GapNotice.Ended(endNs, id, endNs, known)), endNs);
        }
      }
    }
    return arrivals;
  }

  private static Stall stall(RandomCase given, Fate[] fates) {
    List<String> types = List.copyOf(given.rules.events().keySet());
    long afterNs = given.someTimeNs();
    return new Stall(
        given
            .random
            .ints(2, 0, types.size())
            .limit(given.random.nextInt(1, 3))
            .mapToObj(types::get)
            .toList(),
        afterNs,
        afterNs + given.tickNs * given.random.nextInt(40),
        fates[fates.length == 1 ? 0 : given.random.nextInt(fates.length)]);
  }

  private static Map<String, Long> overdue(List<Stall> stalls, long nowNs) {
    Map<String, Long> overdue = new HashMap<>();
    stalls.stream()
        .filter(stall -> stall.fate != Fate.VANISHED)
        .filter(stall -> stall.afterNs < nowNs && nowNs < stall.backNs)
        .forEach(
            stall -> stall.types.forEach(type -> overdue.merge(type, stall.afterNs, Math::min)));
    return overdue;
  }

  private static List<String> identities(List<Verdict> verdicts) {
    return verdicts.stream()
        .map(verdict -> verdict.id() + " " + Fleet.finding(verdict) + verdict.evidence())
        .toList();
  }

  @Test
  void anOverdueSourceOfHoldsDelaysNoneOfTheContractsAlertsOnOlderHolds() {
    try (StalledShard shard = stalledBy("hold")) {
      assertThat(shard.exact).isEmpty();
      assertThat(Tallyfin.summaries(shard.early))
          .containsExactlyInAnyOrder(
              "capture_within_hold greedy 23 captured more than was held",
              "hold_settled_once twice 25 released after capture",
              "no_hold_on_closed_account shut 27 new hold on a closed account",
              "hold_settled_once forgotten 31 neither captured nor released",
              "hold_settled_once stuck 34 neither captured nor released",
              "holds_end_with_account shut,stuck 36 still open after the account closed");

      shard.turn(at(40), Map.of(), AT_ONCE);
      List<Finding> exact = shard.exact.stream().map(Fleet::finding).toList();
      assertThat(exact).hasSameSizeAs(shard.early);
      assertThat(Fleet.json(shard.early))
          .as("evidence too")
          .allMatch(json -> json.contains("\"evidence\":[{"));
      assertThat(identities(shard.exact)).containsAll(identities(shard.early));
      assertThat(shard.scout.bytes()).isZero();
      assertThat(shard.lentBytes).isZero();
    }
  }

  @Test
  void whatTheSourceCouldHaveChangedIsReportedWhenItReturnsAndTheEngineIsStillBehind() {
    try (StalledShard shard = stalledBy("capture", "release")) {
      shard.deliver(new Tallyfin(100).release(30, "stuck").inputs());
      shard.turn(at(41), Map.of(), SECOND);

      assertThat(Tallyfin.summaries(shard.exact)).hasSize(1);
      assertThat(Tallyfin.summaries(shard.early))
          .containsExactlyInAnyOrder(
              "capture_within_hold greedy 23 captured more than was held",
              "hold_settled_once twice 25 released after capture",
              "hold_settled_once forgotten 31 neither captured nor released");
    }
  }

  /** Without that, a resolution in the same instant could not end it. */
  @Test
  void anEarlyViolationOfARuleThatResolvesHasItsEventsSequence() {
    String rules =
        """
        event use(id: key) event note(id: key)
        rule r per id { state start { on use fail "used"  on note resolve } }
        """;
    try (StalledShard shard =
        new StalledShard(Program.of(RuleSet.compile(rules)), PositionRange.ALL, 0)) {
      shard.deliver(List.of(event("use", "a", 7)));
      shard.turn(at(10), Map.of("note", at(0)), AT_ONCE);
      shard.turn(at(11), Map.of("note", at(0)), AT_ONCE);
      shard.turn(at(12), Map.of(), AT_ONCE);

      assertThat(shard.early)
          .singleElement()
          .extracting(Verdict::sequence)
          .isEqualTo(shard.exact.getFirst().sequence())
          .isNotNull();
    }
  }

  @Test
  void aDeadlineThatTheOverdueSourceCouldStillMeetWaits() {
    try (StalledShard shard = stalledBy("capture", "release")) {
      assertThat(shard.early).isEmpty();
      assertThat(Tallyfin.summaries(shard.exact))
          .containsExactly("no_hold_on_closed_account shut 27 new hold on a closed account");
    }
  }

  @Test
  void afterTheSourceReturnsItReportsWhileTheEngineCatchesUp() {
    try (StalledShard shard = stalledBy("capture", "release")) {
      Tallyfin more = new Tallyfin(100);
      more.hold(38, "a", "new").capture(39, "new", 1);
      shard.deliver(more.release(41, "new").inputs());
      shard.turn(at(43), Map.of(), SECOND);

      assertThat(Tallyfin.summaries(shard.early))
          .contains("hold_settled_once new 41 released after capture");
      assertThat(Tallyfin.summaries(shard.exact)).noneMatch(summary -> summary.contains("new 41"));
    }
  }

  @Test
  void withNoRoomItGivesUpAndTheEngineStillReports() {
    try (StalledShard shard = stalledBy("hold")) {
      shard.maxBytes = 0;
      shard.deliver(new Tallyfin(100).hold(41, "shut", "another").inputs());
      shard.turn(at(42), Map.of("hold", at(20)), AT_ONCE);
      assertThat(shard.scout.bytes()).isZero();

      shard.turn(at(42), Map.of(), AT_ONCE);
      String summary = "no_hold_on_closed_account shut 41 new hold on a closed account";
      assertThat(Tallyfin.summaries(shard.early)).doesNotContain(summary);
      assertThat(Tallyfin.summaries(shard.exact)).contains(summary);
    }
  }

  @Test
  void aStormIsLeftToTheEngineAndTheScoutGoesOnAfterIt() {
    try (StalledShard shard = stalledBy("hold")) {
      int before = shard.early.size();
      Tallyfin storm = new Tallyfin(100);
      for (int i = 0; i < 30_000; i++) {
        storm.hold(41, "shut", "h" + i);
      }
      shard.deliver(storm.hold(43, "shut", "last").inputs());
      shard.turn(at(41), Map.of("hold", at(20)), AT_ONCE);
      shard.turn(at(43), Map.of("hold", at(20)), AT_ONCE);

      assertThat(shard.early.size() - before).isBetween(5_000, 15_000);
      assertThat(shard.early.getLast().timeNs()).isEqualTo(at(43));
      shard.turn(at(43), Map.of(), AT_ONCE);
      assertThat(shard.exact).filteredOn(verdict -> verdict.timeNs() == at(41)).hasSize(30_000);
    }
  }

  /** Returns a shard at 40 s, whose sources of some types have been silent since 20 s. */
  private static StalledShard stalledBy(String... types) {
    Tallyfin trace = new Tallyfin(0);
    trace
        .hold(1, "a", "forgotten")
        .hold(2, "a", "greedy")
        .hold(3, "a", "twice")
        .hold(4, "shut", "stuck");
    trace.capture(23, "greedy", 101).capture(24, "twice", 1).release(25, "twice");
    trace.close(26, "shut").hold(27, "shut", "refused").release(28, "refused");
    StalledShard shard = new StalledShard(Tallyfin.PROGRAM, PositionRange.ALL, Scout.PATIENCE_NS);
    shard.engine.useSieve();
    shard.deliver(trace.inputs());
    Map<String, Long> overdue = new HashMap<>();
    List.of(types).forEach(type -> overdue.put(type, at(20)));
    for (int second = 21; second <= 40; second++) {
      shard.turn(at(second), overdue, AT_ONCE);
    }
    return shard;
  }
}
