package io.slicewatch.engine.races;

import static io.slicewatch.engine.RandomCase.START_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAccumulator;

/** What scenarios of one key's stamped events share. Times are in ms. */
abstract class StampedScenarios {
  static final int MS = 1_000_000;

  private static final int SHAKES = 30;

  /** Failures are listed up to here, and the engines run a little further. */
  long endMs = 25_000;

  private final List<Stamped> events = new ArrayList<>();
  private final Map<Stamped, Long> refusedNs = new HashMap<>();
  private final Map<Stamped, Long> loggedAfterNs = new HashMap<>();
  private final List<GapNotice> notices = new ArrayList<>();

  static long at(long ms) {
    return START_NS + ms * MS;
  }

  void emit(long ms, int boundMs, String source, String type) {
    emit(ms, boundMs, source, type, 0);
  }

  /** The event has the keys {@code k} and {@code j}, and the number {@code n}. */
  void emit(long ms, int boundMs, String source, String type, long n) {
    emit(ms, boundMs, source, type, Map.of("k", "k1", "j", "j1", "n", n));
  }

  void emit(long ms, int boundMs, String source, String type, Map<String, Object> fields) {
    TraceEvent event = TraceEvent.of(type, source, at(ms), fields);
    events.add(new Stamped(event, boundMs * MS, boundMs * MS, Tags.NONE));
  }

  /** Says that the last event may be so much earlier than its time, as after a tag's lift. */
  void lifted(int byMs) {
    Stamped last = events.removeLast();
    events.add(new Stamped(last.event(), byMs * MS, last.lateNs(), last.after()));
  }

  /** Has the last event logged only once a time within its bound has been judged. */
  void unforeseenUntil(long ms) {
    loggedAfterNs.put(events.getLast(), at(ms));
  }

  /** Also logs the part of its bound up to then as a late event, as a lane does. */
  void partlyLateUntil(long ms) {
    unforeseenUntil(ms);
    events.add(events.getLast().partlyLate(at(ms)));
    refusedNs.put(events.getLast(), at(ms) - events.getLast().lateNs());
    unforeseenUntil(ms);
  }

  /** Has the last event dropped. */
  void lost() {
    refusedNs.put(events.getLast(), events.getLast().timeNs());
  }

  /** Has the last event refused as late, where it is, though it happened at an earlier time. */
  void lateFrom(long ms) {
    refusedNs.put(events.getLast(), at(ms));
  }

  /** A source died, and may have emitted events of one type in this stretch. */
  void gap(String type, long fromMs, long untilMs) {
    Gap gap = new Gap(notices.size() + 1L, "gone", List.of(type), at(fromMs), Gap.Reason.DIED);
    notice(new GapNotice.Stretch(at(fromMs), gap, at(untilMs)));
  }

  /** A source died, and may have emitted events of some types before all the others. */
  void pastGap(String... types) {
    Gap gap = new Gap(notices.size() + 1L, "gone", List.of(types), at(0), Gap.Reason.DIED);
    notice(new GapNotice.Stretch(at(0), gap, at(1)));
  }

  /** How many steps the first rule's replays take, if each entry of the log has one event. */
  long replayedSteps(Program program, boolean mayPostpone) {
    LongAccumulator steps = new LongAccumulator(Math::max, 0);
    RacingShards shards = mayPostpone ? shards(program, 1) : shards(program, 1).replayingAtOnce();
    shards
        .inTurns(
            1 << 16,
            engine -> {
              engine.races().followProgram();
              steps.accumulate(engine.races().ofRule(0).steps().work);
            })
        .whole();
    return steps.get();
  }

  void notice(GapNotice notice) {
    notices.add(notice);
  }

  /** Gives the kind and time of each failure, once engines that are cut differently agree. */
  List<String> failures(String rules) {
    return failures(Program.of(RuleSet.compile(rules)));
  }

  /** All the verdicts of one engine. */
  List<Verdict> verdicts(String rules) {
    return verdicts(rules, events.size());
  }

  /** The same, if the log's entries have so many events. */
  List<Verdict> verdicts(String rules, int entryEvents) {
    return verdicts(Program.of(RuleSet.compile(rules)), entryEvents);
  }

  List<Verdict> verdicts(Program program, int entryEvents) {
    return shards(program, entryEvents).whole().verdicts;
  }

  List<String> failures(Program program) {
    List<String> whole = failures(shards(program, events.size()).whole());
    assertThat(failures(shards(program, events.size()).interrupted()))
        .as("if interrupted")
        .isEqualTo(whole);
    for (int seed = 0; seed < SHAKES; seed++) {
      long stepNs = endMs * MS / (seed % 2 == 0 ? 50 : 500);
      assertThat(failures(shards(program, 1).shaken(new SplittableRandom(seed), stepNs)))
          .as("after restarts and splits")
          .isEqualTo(whole);
    }
    return whole;
  }

  /** Does the same for one engine, if the log's entries have so many events. */
  List<String> failures(String rules, int entryEvents) {
    return failures(shards(Program.of(RuleSet.compile(rules)), entryEvents).whole());
  }

  /** Compares the state of twins every 100 ms. One gets all at once, and the other restarts. */
  void assertTwinsAgree(String rules) {
    assertTwinsAgree(Program.of(RuleSet.compile(rules)));
  }

  void assertTwinsAgree(Program program) {
    assertThat(shards(program, 1).digests(100L * MS, _ -> true))
        .isNotEmpty()
        .isEqualTo(shards(program, events.size()).digests(100L * MS, _ -> false));
  }

  /** The digest of the first rule's steps in the 100 ms up to a time, once twins agree on it. */
  long stepDigest(String rules, long ms) {
    Program program = Program.of(RuleSet.compile(rules));
    Map<Long, Long> digests = shards(program, events.size()).stepDigests(100L * MS);
    assertThat(shards(program, 1).stepDigests(100L * MS)).isEqualTo(digests);
    return Objects.requireNonNull(digests.get(at(ms)));
  }

  /** Gives the times of the violations that late events withdraw. */
  List<Long> withdrawnMs(String rules, int entryEvents) {
    return shards(Program.of(RuleSet.compile(rules)), entryEvents).whole().withdrawn().stream()
        .map(verdict -> (verdict.timeNs() - at(0)) / MS)
        .toList();
  }

  List<String> reasonsOfWithdrawals(String rules) {
    return shards(Program.of(RuleSet.compile(rules)), 1).whole().reasonsOfWithdrawals();
  }

  /** Does the same for shards that are cut inside the key, and merge before the last event. */
  List<String> failuresAcrossMerge(String rules) {
    Program program = Program.of(RuleSet.compile(rules));
    PositionRange key =
        Binding.of(program.rule(0), Map.of("k", "k1")).range(program, program.rule(0));
    return failures(shards(program, 1).mergedAt(key.first() + ((key.last() - key.first()) >>> 1)));
  }

  /** How many bindings are in a race at the end, if the log's entries have so many events. */
  long keptBindings(String rules, int entryEvents) {
    return shards(Program.of(RuleSet.compile(rules)), entryEvents).whole().keptBindings;
  }

  /** Whether the reasoning about gaps ever keeps anything about a binding of the first rule. */
  boolean opensCases(String rules) {
    List<Boolean> kept = new ArrayList<>();
    shards(Program.of(RuleSet.compile(rules)), 1)
        .inTurns(1 << 16, engine -> kept.add(engine.gaps().kept(0) != null))
        .whole();
    return kept.contains(true);
  }

  /** How many steps a sieve takes in place of the engine. */
  long sievedSteps(String rules) {
    return shards(Program.of(RuleSet.compile(rules)), 1).sieving(true).whole().sievedSteps;
  }

  /** The gaps that {@code inspect} shows for a binding of the first rule, at the end. */
  List<Verdict.Gap> gapsDoubting(String rules, Map<String, String> keys) {
    Program program = Program.of(RuleSet.compile(rules));
    Binding binding = Binding.of(program.rule(0), keys);
    List<List<Verdict.Gap>> seen = new ArrayList<>();
    shards(program, 1)
        .inTurns(1 << 16, engine -> seen.add(engine.gaps().gapsDoubting(0, binding)))
        .whole();
    return seen.getLast();
  }

  private RacingShards shards(Program program, int entryEvents) {
    return new RacingShards(program, events, at(endMs + 5000), entryEvents, loggedAfterNs)
        .withGaps(refusedNs, notices);
  }

  private List<String> failures(RacingShards shards) {
    return shards.verdicts.stream()
        .filter(v -> (v.isViolation() || v.suspect()) && v.timeNs() <= at(endMs))
        .map(StampedScenarios::summary)
        .toList();
  }

  private static String summary(Verdict verdict) {
    return (verdict.isViolation() ? "violation " : "suspect ") + (verdict.timeNs() - at(0)) / MS;
  }
}
