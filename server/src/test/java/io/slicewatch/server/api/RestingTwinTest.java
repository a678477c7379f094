package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.ControllerStatus.Wait;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.shard.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A twin that rests is not taken for one that is level. */
class RestingTwinTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long NOW_NS = ReportedLagsTest.NOW_NS;
  private static final ShardCopy FIRST = new ShardCopy(1, 0, 0, -1, false, true, false, false);
  private static final ShardCopy SECOND = new ShardCopy(2, 1, 0, -1, false, true, false, false);
  private static final ShardCopy NEW = new ShardCopy(3, 2, 0, -1, false, false, false, false);

  @Test
  void theLeadersNodeCannotStopUntilTheTwinIsLevel() {
    String reason = "the twin of shard 2 is 25 s behind it";

    assertThat(StopCheck.of(survey(status(FIRST, 26), status(SECOND, 1)), 1).reasons())
        .contains(reason);
    assertThat(StopCheck.of(survey(status(FIRST, 26), status(SECOND, 1)), 0).reasons())
        .noneMatch(each -> each.contains("twin"));
    assertThat(StopCheck.of(survey(status(FIRST, 2), status(SECOND, 1)), 1).reasons())
        .noneMatch(each -> each.contains("twin"));
  }

  /** That wait ends only with more disk, so a rolling restart would never go on. */
  @Test
  void butItCanThoughBalancingWaitsForTheTwinsDisk() {
    String low = ControllerStatus.LOW_DISKS + "node 0";
    String full = "node 0 has no room on its disk";
    List<Wait> waits = List.of(new Wait(List.of(0), low, ""), new Wait(List.of(0), full, ""));

    assertThat(StopCheck.of(survey(Map.of(), Map.of(), waits), 1).reasons())
        .contains(full)
        .doesNotContain(low);
  }

  @Test
  void theLeaderSpeaksForItsRangeEvenIfBothWaitForOneSource() {
    ShardStatus leader = status(SECOND, 1, 29);

    assertThat(survey(status(FIRST, 26, 29), leader).oneCopyOfEachRange()).containsExactly(leader);
  }

  @Test
  void aCopyThatHasNotSaidHowFarItIsAnswersOnlyIfNoOtherCan() {
    List<ShardCopy> twins = List.of(FIRST, SECOND);
    LeadingCopies leading = new LeadingCopies(twins, Map.of(SECOND.id(), NOW_NS));

    assertThat(leading.cover(twins)).containsExactly(SECOND);
    assertThat(leading.cover(List.of(FIRST))).containsExactly(FIRST);
    assertThat(leading.trailNs(FIRST)).isZero();
  }

  @Test
  void aRuleIsNoFurtherThanARangeWhoseCopiesAreTooBusyToTellOfIt() {
    Survey survey = survey(Map.of(), Map.of(FIRST.id(), NOW_NS - 100 * SECOND_NS));

    assertThat(RuleView.lagsMs(survey).apply("r1")).isEqualTo(100_000);
  }

  @Test
  void norIsItAsLateAsInTheTwinOfABusyLeader() {
    Survey survey =
        survey(Map.of(FIRST.id(), status(FIRST, 100)), Map.of(SECOND.id(), NOW_NS - SECOND_NS));

    assertThat(RuleView.lagsMs(survey).apply("r100")).isEqualTo(1000);
  }

  /** It is live only once it has caught up, but publishes its verdicts before that. */
  @Test
  void aNewCopyThatLeadsTheOldOnesSpeaksForTheLag() {
    Survey survey =
        survey(
            Map.of(FIRST.id(), status(FIRST, 800, 810), NEW.id(), status(NEW, 200, 205)), Map.of());

    assertThat(survey.slowestCopy()).contains(NEW);
    assertThat(RuleView.lagsMs(survey).apply("r205")).isEqualTo(205_000);
  }

  private static ShardStatus status(ShardCopy copy, long... secondsBehindByRule) {
    List<ShardStatus.RuleStatus> rules =
        LongStream.of(secondsBehindByRule)
            .mapToObj(seconds ->
                new ShardStatus.RuleStatus(
                    "r" + seconds,
                    "",
                    NOW_NS - seconds * SECOND_NS,
                    0,
                    0,
                    0,
                    false,
                    false,
                    -1,
                    "",
                    Map.of(),
                    Map.of(),
                    0,
                    0,
                    0))
            .toList();
    long lagNs = secondsBehindByRule[0] * SECOND_NS;
    return new ShardStatus(
        copy.id(), "running", lagNs, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, rules, List.of());
  }

  private static Survey survey(ShardStatus first, ShardStatus second) {
    return survey(Map.of(first.copy(), first, second.copy(), second), Map.of());
  }

  private static Survey survey(Map<Long, ShardStatus> shards, Map<Long, Long> busyJudgedNs) {
    return survey(shards, busyJudgedNs, List.of());
  }

  private static Survey survey(
      Map<Long, ShardStatus> shards, Map<Long, Long> busyJudgedNs, List<Wait> waits) {
    NodeServices services =
        new NodeServices(0, new BacklogInStatusTest(), 1, 1L << 30, new Programs());
    ClusterMap map =
        ClusterMap.empty(Settings.defaults(1))
            .with(new Change(0, Map.of(), true, 0, Set.of(), true));
    for (int node = 0; node < 3; node++) {
      map = map.with(Member.of(node, "node-" + node, "machine-" + node, 4, 1L << 30));
    }
    map = map.with(FIRST).with(SECOND);
    map = shards.containsKey(NEW.id()) ? map.with(NEW) : map;
    return new Survey(
        new OperatorReply.NodeView(map, services, null),
        map,
        false,
        List.of(),
        new ControllerStatus(0, 1, waits, List.of(), List.of(), 0),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        shards,
        busyJudgedNs,
        null);
  }
}
