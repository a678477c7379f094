package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.Objects;

/**
 * How many lanes and shards a cluster has before it has any load. Every lane talks to every node
 * that has a shard, so past a few hundred nodes only load adds lanes, and a node that has no lane
 * gets just one copy.
 */
public final class Sizing {
  /** The setting that fixes the least number of lanes. */
  public static final String LANES = "balance.lanes";

  /** The setting that fixes the least number of shards. */
  public static final String SHARDS = "balance.shards";

  static final int MOST_LANES = 1_024;

  private static final int MOST_SHARDS_SET = 65_536;
  private static final int MOST_FIRST_LANES = 128;
  private static final int MOST_FIRST_RANGES = 128;
  private static final int SMALL_CLUSTER = 16;
  private static final int MOST_FIRST_COPIES_A_NODE = 8;
  private static final double CORES_A_LANE = 0.5;

  /** A process may hold 20,000 files, and must be able to take over the lanes of another. */
  private static final int CONNECTIONS_A_LANE = 5_000;

  private Sizing() {}

  /** Gives a map its first logs and shards, if it has two members that can hold them. */
  public static ClusterMap layOut(ClusterMap map) {
    MovePlan plan = new MovePlan(map, Loads.NONE);
    if (!plan.hasAPair()) {
      return map;
    }
    int count = leastRanges(map);
    Weight idle = Weight.of(Loads.NONE.of(PositionRange.ALL));
    for (int i = 0; i < count; i++) {
      int twin = MovePlan.NOBODY;
      for (int copy = 0; copy < 2; copy++) {
        int home = Objects.requireNonNull(plan.cheapest(idle, twin, _ -> true)).id();
        plan.addCopy(PositionRange.part(i, count), idle, home, twin, true);
        twin = home;
      }
    }
    int lanes = leastLanes(map);
    for (int lane = 0; lane < lanes; lane++) {
      plan.addLog(lane, 0);
    }
    plan.addLog(LogChain.VERDICTS, 0);
    LogSpreader.spread(plan);
    ClusterMap spread = plan.map();
    for (LogChain log : spread.logs()) {
      spread = spread.with(LogChain.create(log.id(), 0, log.candidates().subList(0, 2)));
    }
    return spread;
  }

  /** How many lanes the cluster should add for its size, or also for its load. */
  public static int missingLanes(ClusterMap map, Loads loads, boolean forLoad) {
    double cores = loads.lanes().values().stream().mapToDouble(LaneLoad::cpuCores).sum();
    int connections = loads.lanes().values().stream().mapToInt(LaneLoad::connections).sum();
    double byLoad = Math.max(cores / CORES_A_LANE, (double) connections / CONNECTIONS_A_LANE);
    int affordable = 4 * working(map).stream().mapToInt(Member::cores).sum();
    // Sources move only for a load that matters, and lanes that stand empty slow the frontier.
    boolean light = cores < LaneLeveller.LEAST_CORES * map.lanes().size();
    int least =
        loads.isInUse(LogChain.VERDICTS) && light
            ? Math.min(leastLanes(map), working(map).size())
            : leastLanes(map);
    int wanted = Math.max(least, forLoad ? Math.min(affordable, (int) Math.round(byLoad)) : 0);
    return Math.max(0, Math.min(MOST_LANES, wanted) - map.lanes().size());
  }

  static int leastLanes(ClusterMap map) {
    List<Member> nodes = working(map);
    int count = Math.max(1, nodes.size());
    int room = nodes.stream().mapToInt(node -> Math.min(node.cores(), 2)).sum();
    int lanes =
        Math.min(MOST_FIRST_LANES, Math.max(count / 2, (int) Math.ceil(4 * Math.sqrt(count))));
    int even = count <= SMALL_CLUSTER ? Math.ceilDiv(lanes, count) * count : lanes;
    return setting(map, LANES, Math.min(room, even), MOST_LANES);
  }

  /** A copy for each core. More would cost more wake-ups, and load brings them soon enough. */
  static int leastRanges(ClusterMap map) {
    return rangesFor(map, working(map));
  }

  /** Nodes that are down count, or each loss would cost a merge and each return a split. */
  static int rangesToKeep(ClusterMap map) {
    return rangesFor(map, map.members().stream().filter(node -> !node.draining()).toList());
  }

  private static int rangesFor(ClusterMap map, List<Member> nodes) {
    int copies = nodes.stream().mapToInt(n -> Math.min(n.cores(), MOST_FIRST_COPIES_A_NODE)).sum();
    int ranges = Math.max(Math.ceilDiv(copies, 2), Math.min(nodes.size(), SMALL_CLUSTER));
    int forEveryNode = Math.ceilDiv(nodes.size() - MOST_FIRST_LANES, 2);
    return setting(
        map, SHARDS, Math.max(forEveryNode, Math.min(MOST_FIRST_RANGES, ranges)), MOST_SHARDS_SET);
  }

  /** The number past which no range is cut into many, in case cuts do not share its work out. */
  static int mostRanges(ClusterMap map) {
    return Math.max(8 * leastRanges(map), 2 * working(map).size());
  }

  private static List<Member> working(ClusterMap map) {
    return map.members().stream().filter(Member::available).toList();
  }

  private static int setting(ClusterMap map, String key, int otherwise, int most) {
    String value = map.settings().values().getOrDefault(key, "");
    return Math.clamp(value.matches("\\d{1,6}") ? Integer.parseInt(value) : otherwise, 1, most);
  }
}
