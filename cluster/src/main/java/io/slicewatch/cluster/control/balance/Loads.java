package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.feed.WorkProfile;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What shards and lanes need, and what nodes can give, as far as it has been measured. Cores are
 * those of a node of the usual speed.
 *
 * @param capacities by node, its cores, where they are not what it says that it has
 * @param backlogged the copies that have lag to work off
 * @param saturated the nodes that keep a copy short of CPU, and so have none to spare
 * @param latelySlow the nodes that were called slow in the last minutes, and may be again if
 *     loaded, or whose disks are slow
 * @param behind whether the load is more than the cluster has been checking
 * @param late whether some range has no copy that is up to date
 * @param allowance how many steps may be taken now that would only even the nodes out
 * @param calmSeconds for how long sources have been connected, with no node or log coming or going
 */
public record Loads(
    Map<PositionRange, RangeLoad> ranges,
    Map<Integer, LaneLoad> lanes,
    Map<Integer, Double> capacities,
    Set<Long> backlogged,
    Set<Integer> saturated,
    Set<Integer> latelySlow,
    boolean behind,
    boolean late,
    Allowance allowance,
    int calmSeconds,
    Payback payback,
    Disks disks) {
  public static final Loads NONE =
      new Loads(
          Map.of(),
          Map.of(),
          Map.of(),
          Set.of(),
          Set.of(),
          Set.of(),
          false,
          false,
          Allowance.NONE,
          0,
          new Payback(),
          new Disks(Map.of(), Set.of(), false));

  /**
   * What is known of the disks, and of the states that they must hold.
   *
   * @param roomBytes by node, what new copies may take for good without stopping its lanes
   * @param reporting the copies that have a state, and have told its size
   * @param awaitsReports whether the leader is so new that it may never have heard of a range
   */
  public record Disks(Map<Integer, Long> roomBytes, Set<Long> reporting, boolean awaitsReports) {}

  /** See {@link MoveRateLimit}. */
  public enum Allowance {
    /** The load has only just changed, so what was measured no longer holds. */
    NONE,
    /** The cluster is working off a backlog. Only a range that fills its thread may be cut. */
    CATCHING_UP,
    /** The cluster is adapting to a change. */
    ANY,
    /** The load is steady, and it is long since the last step. */
    ONE,
    /** The load is steady. */
    SPENT
  }

  /**
   * What one copy of a range needs.
   *
   * @param cores what it takes to keep up, which may be more than a thread has
   * @param heldRows the rows that neither are in tiles nor could as well be
   * @param rowSplit a split after this position halves the rows; the last position if none would
   * @param work where in the range that work is
   * @param known false while this is only a guess from the ranges that it was made from
   * @param smallSeconds for how long it has been small enough to merge
   * @param hasGivenUp whether it has abandoned a rule, as any range merged with it would have to
   */
  public record RangeLoad(
      double cores,
      long rows,
      long heldRows,
      long tileBytes,
      double rowsPerSecond,
      long bytes,
      long rowSplit,
      List<WorkProfile.Point> work,
      boolean known,
      int smallSeconds,
      boolean hasGivenUp) {
    static final RangeLoad UNKNOWN = new RangeLoad(0, 0, 0, 0, 0, 0, 0, List.of(), false, 0, false);

    RangeLoad withCores(double other) {
      return new RangeLoad(
          other,
          rows,
          heldRows,
          tileBytes,
          rowsPerSecond,
          bytes,
          rowSplit,
          work,
          known,
          smallSeconds,
          hasGivenUp);
    }
  }

  RangeLoad of(PositionRange positions) {
    return ranges.getOrDefault(positions, RangeLoad.UNKNOWN);
  }

  /** Whether moving this log may hold anyone up. */
  boolean isInUse(int log) {
    return log == LogChain.VERDICTS
        ? lanes.values().stream().anyMatch(lane -> lane.connections() > 0)
        : ofLog(log).connections() > 0 || (!lanes.isEmpty() && !lanes.containsKey(log));
  }

  double capacity(Member node) {
    return capacities.getOrDefault(node.id(), (double) node.cores());
  }

  LaneLoad ofLog(int id) {
    return lanes.getOrDefault(id, new LaneLoad(id, 0, 0, 0, 0, 0));
  }
}
