package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * News for the controller that is never stored. An actor sends its latest to its own node's agent
 * every second or two, and the agent passes on the newest of each kind.
 */
public interface Report extends Message {
  /**
   * A shard copy's newest synced checkpoint. The first makes the copy live, so a new copy sends
   * none until it has caught up. Lanes are trimmed below the least offsets of all copies.
   *
   * @param laneOffsets the lowest offset that it would read again, by lane. A missing lane is 0
   * @param change the oldest change whose program it would need after a restart
   * @param drainedVersions keys of replaced rule versions that can have no instance there again
   */
  record Checkpoint(
      long copy, Map<Integer, Long> laneOffsets, int change, Set<Long> drainedVersions)
      implements Report {}

  /**
   * What a shard copy has cost since its last report.
   *
   * @param cpuCores CPU time divided by elapsed time
   * @param memoryBytes what its rows take in memory
   * @param lagNs how far it is behind what the lanes have offered it
   * @param loadPositions the positions of a sample of recent steps that a split could separate, in
   *     unsigned order: up to 64, each standing for an equal share. Repeats mark a sequential slice
   * @param rowPositions the same for a sample of its rows. If empty, rows are taken to be even
   */
  record ShardLoad(
      long copy,
      double cpuCores,
      double eventsPerSecond,
      long rows,
      long memoryBytes,
      long lagNs,
      List<Long> loadPositions,
      List<Long> rowPositions)
      implements Report {}

  /** What a lane has cost its primary since its last report. */
  record LaneLoad(int lane, double cpuCores, double eventsPerSecond, int connections)
      implements Report {}
}
