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
import io.slicewatch.reference.Finding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScoutTest {
  private static final long AT_ONCE = Long.MAX_VALUE;

  /** A source of some types, whose events after one time arrive only at another. */
  private record Stall(List<String> types, long afterNs, long backNs) {}

  @Test
  void lookingAheadChangesNoVerdictAndNoId() {
    int early = RandomCase.seeds(200).map(ScoutTest::runWithStalls).sum();

    assertThat(early).as("violations that came early").isGreaterThan(200);
  }

  private static int runWithStalls(int seed) {
    RandomCase given = new RandomCase(seed, 3, 200);
    SplittableRandom random = given.random;
    List<Stall> stalls = Stream.generate(() -> stall(given)).limit(random.nextInt(1, 5)).toList();
    Map<Input, Long> arrivals = new HashMap<>();
    for (Input.Event event : Input.accepted(given.trace)) {
      long arrivalNs = event.placeNs();
      for (Stall stall : stalls) {
        if (stall.types.contains(event.event().type())
            && stall.afterNs < event.placeNs()
            && random.nextInt(3) == 0) {
          arrivalNs = Math.max(arrivalNs, stall.backNs);
        }
      }
      arrivals.put(event, arrivalNs);
    }
    PositionRange range = PositionRange.part(random.nextInt(2), 2);
    try (StalledShard shard =
            new StalledShard(given.program, range, given.tickNs * random.nextInt(3));
        StalledShard prompt = new StalledShard(given.program, range, AT_ONCE)) {
      prompt.deliver(Input.accepted(given.trace));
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
      return shard.early.size();
    }
  }

  private static Stall stall(RandomCase given) {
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
        afterNs + given.tickNs * given.random.nextInt(40));
  }

  private static Map<String, Long> overdue(List<Stall> stalls, long nowNs) {
    Map<String, Long> overdue = new HashMap<>();
    stalls.stream()
        .filter(stall -> stall.afterNs < nowNs && nowNs < stall.backNs)
        .forEach(
            stall -> stall.types.forEach(type -> overdue.merge(type, stall.afterNs, Math::min)));
    return overdue;
  }

  private static List<String> identities(List<Verdict> verdicts) {
    return verdicts.stream().map(verdict -> verdict.id() + " " + Fleet.finding(verdict)).toList();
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
    shard.deliver(trace.inputs());
    Map<String, Long> overdue = new HashMap<>();
    List.of(types).forEach(type -> overdue.put(type, at(20)));
    for (int second = 21; second <= 40; second++) {
      shard.turn(at(second), overdue, AT_ONCE);
    }
    return shard;
  }
}
