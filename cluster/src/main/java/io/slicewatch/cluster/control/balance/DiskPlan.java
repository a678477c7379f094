package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import java.util.HashMap;
import java.util.Map;

/**
 * Which disks can hold a new copy. A state never gives its room back, so one that leaves a disk
 * none for events stops the lanes there for good.
 */
final class DiskPlan {
  /** A checkpoint, and the half of one that a node's disk budget keeps for each of its copies. */
  private static final double CHECKPOINTS_A_COPY = 1.5;

  private final MovePlan plan;
  private final Map<Integer, Long> roomBytes;
  private final Map<Integer, Long> largestBytes = new HashMap<>();

  DiskPlan(MovePlan plan) {
    this.plan = plan;
    this.roomBytes = new HashMap<>(plan.loads.disks().roomBytes());
    for (ShardCopy copy : plan.map().shards()) {
      RangeLoad load = plan.loads.of(Range.positionsOf(copy));
      largestBytes.merge(copy.node(), load.bytes(), Math::max);
      if (!copy.live() && !plan.loads.disks().reporting().contains(copy.id())) {
        takes(copy.node(), Range.positionsOf(copy));
      }
    }
  }

  /** Counts a copy that has yet to get its state. */
  void takes(int node, PositionRange positions) {
    takes(node, leastBytes(plan.loads.of(positions)));
  }

  void takes(int node, long bytes) {
    roomBytes.computeIfPresent(node, (_, room) -> room - bytes);
  }

  /** What a copy of a range takes on any node, or 0 if that is too little to matter. */
  long leastBytes(Range range) {
    RangeLoad load = plan.loads.of(range.positions());
    return load.bytes() + load.tileBytes() < MoveBudget.FEW_BYTES ? 0 : leastBytes(load);
  }

  /**
   * Whether the disks together could hold two more copies of a range, in pieces. Pieces that never
   * get their state would keep the lanes from being trimmed.
   */
  boolean holdPiecesOf(Range range) {
    long bytes = leastBytes(range);
    return plan.nodes.stream().mapToLong(node -> Math.clamp(roomBytes(node), 0, bytes)).sum()
        >= 2 * bytes;
  }

  /** Whether a disk would still take events with a copy of a range. */
  boolean holds(Member node, Range range) {
    return leastBytes(range) == 0 || neededBytes(node, range) <= roomBytes(node);
  }

  /** Whether two other disks could hold the lanes, if this one had no room for them. */
  boolean canSpare(Member node) {
    return plan.hasAPairAmong(other -> other.id() != node.id() && roomBytes(other) > 0);
  }

  long roomBytes(Member node) {
    return roomBytes.getOrDefault(node.id(), Long.MAX_VALUE);
  }

  /**
   * Room is kept for the node's largest checkpoint, and rows that its memory cannot hold are on the
   * disk once more.
   */
  long neededBytes(Member node, Range range) {
    RangeLoad load = plan.loads.of(range.positions());
    return leastBytes(load)
        + Math.max(0, load.bytes() - largestBytes.getOrDefault(node.id(), 0L))
        + Math.clamp(load.bytes() - (long) plan.budget.roomForRows(node), 0, load.bytes());
  }

  private static long leastBytes(RangeLoad load) {
    return load.tileBytes() + (long) (CHECKPOINTS_A_COPY * (double) load.bytes());
  }
}
