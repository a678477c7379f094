package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.rules.RuleSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The only lane has no primary that answers, which is a wait of its own. */
class BacklogInStatusTest implements ClusterClock {
  private static final long MS = 1_000_000;

  @Test
  void aBacklogIsListedBesideOtherWaits() {
    assertThat(reasons(25_000, 25_000))
        .containsExactly("lane 0 is not answering", "checking is 25 s behind, and stands still");
  }

  @Test
  void soIsARuleThatIsLateWhileTheLeadingOneIsNotQuite() {
    assertThat(reasons(9_000, 18_000))
        .containsExactly("lane 0 is not answering", "rule r is 18 s behind");
  }

  /** The lanes see the source on time again, while the rule is still where it was late. */
  @Test
  void andOneThatWaitsForASourceThatNoOtherWaitNames() {
    RuleView rule = ReportedLagsTest.rule("r", 105_000L, "a source of paid in lane 0", null);

    assertThat(reasons(Map.of(), Map.of(1L, ReportedLagsTest.shardAt(nowNs())), List.of(rule)))
        .contains("rule r is 105 s behind, and waits for a source of paid in lane 0");
  }

  @Test
  void theLanesTellOfTheBacklogOfAShardWhoseCopiesAreAllDown() {
    assertThat(reasons(Map.of(0, lane(List.of())), Map.of(), List.of()))
        .contains(
            "checking is 40 s behind, and stands still. The backlog may grow by 565 s, or by 1024 MiB on the fullest disk");
  }

  /** Dismissing every gap would also release the suspects of applications that died with it. */
  @Test
  void aNodeThatOwesItsPostsIsToBeDrainedAndBlindsRulesUntilThen() {
    LaneStatus lane = lane(List.of(3));
    RuleSet rules =
        RuleSet.compile("event paid(id: key) rule r per id { expect paid at most once in any 1s }");

    assertThat(waits(Map.of(0, lane), Map.of(), List.of()))
        .map(StatusWaits.Wait::command)
        .containsOnly(null, "slicewatch node drain 3");
    assertThat(BlindRule.of(List.of(), OverdueNode.of(List.of(lane)), new RulesInForce(rules)))
        .containsExactly(new BlindRule("r", "node 3 is back or drained", 9000));
  }

  private LaneStatus lane(List<Integer> overdueNodes) {
    return new LaneStatus(
        0,
        nowNs(),
        new LaneFrontier(nowNs(), Map.of(), 0, 0),
        LaneStatus.Pressure.NONE,
        false,
        overdueNodes,
        0,
        0,
        0,
        true,
        0,
        Map.of(),
        0,
        0,
        List.of(),
        false,
        Map.of(),
        new LaneStatus.Allowance(40_000 * MS, 565_000 * MS, 1 << 30),
        new LaneStatus.UnaccountedPosts(List.of("paid"), nowNs() - 9000 * MS));
  }

  private List<String> reasons(long leadingLagMs, long ruleLagMs) {
    return reasons(
        Map.of(),
        Map.of(1L, ReportedLagsTest.shardAt(nowNs() - leadingLagMs * MS)),
        List.of(ReportedLagsTest.rule("r", ruleLagMs, null, null)));
  }

  private List<String> reasons(
      Map<Integer, LaneStatus> lanes, Map<Long, ShardStatus> shards, List<RuleView> rules) {
    return waits(lanes, shards, rules).stream().map(StatusWaits.Wait::reason).toList();
  }

  private List<StatusWaits.Wait> waits(
      Map<Integer, LaneStatus> lanes, Map<Long, ShardStatus> shards, List<RuleView> rules) {
    ClusterMap map =
        ClusterMap.empty(Settings.defaults(1))
            .with(new Change(0, Map.of(), true, 0, Set.of(), true))
            .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0, 1)))
            .with(LogChain.create(0, 0, List.of(0, 1)))
            .with(new ShardCopy(1, 0, 0, -1, true, true, false));
    NodeServices services = new NodeServices(0, this, 1, 1L << 30, new Programs());
    Survey survey =
        new Survey(
            new OperatorReply.NodeView(map, services, null),
            map,
            false,
            List.of(),
            null,
            Map.of(),
            lanes,
            List.of(),
            List.of(),
            List.of(),
            shards,
            Map.of(),
            null);
    return StatusWaits.of(survey, List.of(), rules);
  }

  @Override
  public long nowNs() {
    return ReportedLagsTest.NOW_NS;
  }

  @Override
  public long offsetNs() {
    return 0;
  }
}
