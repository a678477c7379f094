package io.slicewatch.simulator.control;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.WarmLinks;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Counts what nodes send and receive. {@code -Dnodes=1000} tries a larger cluster. */
class GrowthTest {
  private static final int SECONDS = 2;

  private final int nodes = Integer.getInteger("nodes", 96);
  private final int[] frames = new int[nodes];
  private final Map<String, Integer> byType = new TreeMap<>();
  private final Map<String, Integer> leadersByType = new TreeMap<>();

  private final Set<Integer> knockers = new HashSet<>();

  /** When each node last sent anything to each other. A real link takes a TLS handshake. */
  private final Map<List<Integer>, Long> spokeNs = new HashMap<>();

  @Test
  void noNodeIsFloodedWhenIdleNorWhileALaneFailsOver() {
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      rig.run(1);
      rig.world.network().addObserver(this::count);
      assertNoFlood(rig);
      rig.host(rig.map(0).lanes().getLast().primary().node()).losePower();
      assertNoFlood(rig);
    }
  }

  @Test
  void aSettledClusterAsksLittle() {
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      rig.world.network().addObserver(this::count);
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      rig.run(4 + nodes / 100);
      assertNoFlood(rig);
      assertThat(leadersByType)
          .as("the leader's frames")
          .containsKey("Heartbeat")
          .doesNotContainKey("Knock");
      assertThat(knockers)
          .as("lanes ask one voter, and only voters ask the others")
          .isSubsetOf(rig.map(0).voters());
      assertThat(leadersByType.get("Probe"))
          .as("clock probes go with the heartbeats")
          .isEqualTo(leadersByType.get("Heartbeat"));

      long pairs =
          rig.map(0).shards().stream().map(ShardCopy::node).distinct().count()
              * rig.map(0).lanes().size();
      assertThat(byType.getOrDefault("Subscribe", 0) / (double) (pairs * SECONDS))
          .as("subscriptions a second from a node to a lane")
          .isBetween(0.5, 2.5);
      assertThat(byType.getOrDefault("Greeting", 0))
          .as("greetings, among %s", byType)
          .isBetween(1, Arrays.stream(frames).sum() / 2 / 20);
    }
  }

  @Test
  void noFailoverNeedsALinkThatHasBeenSilentForLong() {
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      List<String> cold = new ArrayList<>();
      Map<Long, List<Integer>> failingOver = new HashMap<>();
      rig.world
          .network()
          .addObserver((from, to, message) -> {
            long nowNs = rig.world.trueTimeNs();
            Long lastNs = spokeNs.put(List.of(from.node(), to.node()), nowNs);
            if (from.node() != to.node()
                && !(message instanceof WarmLinks.Greeting)
                && (to.kind() != Address.Kind.LOG
                    || from.kind() != Address.Kind.LOG
                    || !Collections.disjoint(
                        failingOver.getOrDefault(from.id(), List.of()),
                        List.of(from.node(), to.node())))
                && (lastNs == null || nowNs - lastNs > 12_000_000_000L)) {
              cold.add("%s from %s to %s".formatted(message.getClass().getSimpleName(), from, to));
            }
          });
      for (int id : List.of(rig.map(0).lanes().getLast().id(), LogChain.VERDICTS)) {
        rig.run(14);
        LogChain log = rig.map(0).log(id);
        cold.clear();
        // Idle logs may be spread meanwhile, which nothing waits for. A failover keeps one holder.
        failingOver.clear();
        rig.map(0).logs().stream()
            .filter(each -> each.open().involves(log.primary().node()))
            .forEach(each -> failingOver.put((long) each.id(), each.open().holders()));
        rig.host(log.primary().node()).losePower();
        rig.await("it fails over", 3, () -> !rig.map(0).log(id).primary().equals(log.primary()));
        rig.run(SECONDS);

        assertThat(cold).isEmpty();
      }
    }
  }

  @Test
  void aLostNodesLanesGoToDifferentNodesThatLeadLanesAndHaveNoShards() {
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      rig.await("logs are spread", 60, () -> misplacedLanes(rig.map(0)).isEmpty());
      ClusterMap map = rig.map(0);
      Map<Integer, List<LogChain>> byPrimary =
          map.lanes().stream().collect(groupingBy(lane -> lane.primary().node()));
      System.out.printf(
          "%d lanes on %d nodes, %d copies%n",
          map.lanes().size(), byPrimary.size(), map.shards().size());

      assertThat(byPrimary.values())
          .allSatisfy(lanes ->
              assertThat(lanes.stream().map(lane -> lane.open().holders().getLast()))
                  .hasSize(2)
                  .doesNotHaveDuplicates());
      assertThat(misplacedLanes(map)).isEmpty();
    }
  }

  /** Those of which some candidate has a shard, or whose backup leads no log. */
  private static List<LogChain> misplacedLanes(ClusterMap map) {
    List<Integer> hosts = map.shards().stream().map(ShardCopy::node).toList();
    List<Integer> primaries = map.logs().stream().map(log -> log.primary().node()).toList();
    return map.lanes().stream()
        .filter(lane ->
            lane.candidates().stream().anyMatch(hosts::contains)
                || !primaries.contains(lane.open().holders().getLast()))
        .toList();
  }

  @Test
  void votersOfALargeClusterGiveAwayTheirShardsAndLogs() {
    try (ControlRig rig = ControlRig.started(1, 46, 46)) {
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      assertThat(workingVoters(rig.map(0))).isNotEmpty();

      rig.join(0, "m46");
      rig.join(0, "m47");
      rig.await("voters only vote", 60, () -> workingVoters(rig.map(0)).isEmpty());

      int lost = rig.map(0).voters().getLast();
      rig.host(lost).losePower();
      rig.await("it is replaced", 60, () -> !rig.map(0).voters().contains(lost));
      rig.await("voters only vote", 60, () -> workingVoters(rig.map(0)).isEmpty());
    }
  }

  private static List<Integer> workingVoters(ClusterMap map) {
    return map.voters().stream()
        .filter(node ->
            map.shards().stream().anyMatch(copy -> copy.node() == node)
                || map.logs().stream().anyMatch(log -> log.open().holders().contains(node)))
        .toList();
  }

  @Test
  void theLeaderOfManyNodesOutlastsASecondOfSilenceButIsReplacedIfItDies() {
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      int leader = rig.status(0).leader();
      long term = rig.status(0).term();
      rig.host(leader).pause();
      rig.world.schedule(1_200_000_000L, rig.host(leader)::resume);
      rig.run(2);
      assertThat(rig.status(0).leader()).isEqualTo(leader);
      assertThat(rig.status(0).term()).isEqualTo(term);

      int other = (leader + 1) % nodes;
      rig.host(leader).losePower();
      rig.run(5);
      assertThat(rig.status(other).leader()).isNotNegative().isNotEqualTo(leader);
    }
  }

  private void count(Address from, Address to, Message message) {
    if (from.node() != to.node() && Math.max(from.node(), to.node()) < nodes) {
      frames[from.node()]++;
      frames[to.node()]++;
      byType.merge(message.getClass().getSimpleName(), 1, Integer::sum);
      if (message instanceof LogMessage.Knock) {
        knockers.add(from.node());
      }
      if (to.node() == 0) {
        leadersByType.merge(message.getClass().getSimpleName(), 1, Integer::sum);
      }
    }
  }

  private void assertNoFlood(ControlRig rig) {
    Arrays.fill(frames, 0);
    byType.clear();
    leadersByType.clear();
    knockers.clear();
    rig.run(SECONDS);
    int most = Arrays.stream(frames).max().orElseThrow() / SECONDS;
    int mean = Arrays.stream(frames).sum() / nodes / SECONDS;
    System.out.printf(
        "%d nodes: mean %d, most %d frames a second; %s%n", nodes, mean, most, byType);
    assertThat(most).as("frames a second of %s", byType).isLessThan(2_500);
  }

  private static boolean isLive(ClusterMap map) {
    return map.shards().stream().allMatch(copy -> copy.live() && !copy.leaving());
  }
}
