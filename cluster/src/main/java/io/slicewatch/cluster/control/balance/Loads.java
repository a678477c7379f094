package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What shards and lanes cost, as far as it has been measured.
 *
 * @param overwhelmed the ranges whose copies all fall behind, each with cuts that share its work
 *     out
 * @param stranded the copies that stay behind, and would do better on another node
 * @param spared the nodes that have lately starved a copy, and take no work that can go elsewhere
 * @param speeds by node, what one of its cores is worth beside a usual one
 * @param behind whether more than a few copies lag or just did, so that nothing should be started
 *     that can wait
 * @param shifting whether the load has just changed so much that what was measured no longer holds
 * @param calmSeconds for how long sources have been connected, with no node or log coming or going
 */
public record Loads(
    Map<PositionRange, RangeLoad> ranges,
    Map<Integer, LaneLoad> lanes,
    Map<PositionRange, List<Long>> overwhelmed,
    Set<Long> stranded,
    Set<Integer> spared,
    Map<Integer, Double> speeds,
    int calmSeconds,
    boolean behind,
    boolean shifting) {
  public static final Loads NONE =
      new Loads(Map.of(), Map.of(), Map.of(), Set.of(), Set.of(), Map.of(), 0, false, false);

  /**
   * What one copy of a range costs.
   *
   * @param loadSplit a split after this position halves the work; the last position if none would
   * @param rowSplit the same for rows
   * @param hotShare the share of the work that is at the one position {@code hotPosition}
   * @param measuredSeconds 0 while this is a guess from the ranges that it was made from
   * @param hotSeconds for how long it has had too much work for one thread
   * @param coldSeconds for how long it has had next to no work
   * @param inDemand whether it is sent so much that, with a neighbour, it might be a surge
   */
  public record RangeLoad(
      double cores,
      long rows,
      double rowsPerSecond,
      long bytes,
      long loadSplit,
      long rowSplit,
      long hotPosition,
      double hotShare,
      int measuredSeconds,
      int hotSeconds,
      int coldSeconds,
      boolean inDemand) {

    static RangeLoad guess(double cores, long rows, long bytes) {
      return guess(cores, rows, bytes, 0);
    }

    static RangeLoad guess(double cores, long rows, long bytes, int coldSeconds) {
      return new RangeLoad(cores, rows, 0, bytes, 0, 0, 0, 0, 0, 0, coldSeconds, false);
    }
  }

  RangeLoad of(PositionRange positions) {
    return ranges.getOrDefault(positions, RangeLoad.guess(0, 0, 0));
  }

  /** Whether moving this log may hold anyone up. */
  boolean isInUse(int log) {
    return log == LogChain.VERDICTS
        ? lanes.values().stream().anyMatch(lane -> lane.connections() > 0)
        : ofLog(log).connections() > 0 || (!lanes.isEmpty() && !lanes.containsKey(log));
  }

  /** A node's cores, counted in usual ones. */
  double capacity(Member node) {
    return node.cores() * speeds.getOrDefault(node.id(), 1.0);
  }

  LaneLoad ofLog(int id) {
    return lanes.getOrDefault(id, new LaneLoad(id, 0, 0, 0));
  }
}
