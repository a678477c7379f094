package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Trims the lanes below what every shard copy has on disk. Reports are not replicated: a new leader
 * trims nothing until it has heard from every copy.
 */
final class Checkpoints {
  private final Map<Long, CopyCheckpointed> reports = new HashMap<>();

  /**
   * For a new copy with no checkpoint: offsets that all its sources had passed when it was made.
   */
  private final Map<Long, Map<Integer, Long>> pins = new HashMap<>();

  private Map<Integer, Long> lastFloor = Map.of();
  private long firstCopyAfterLastFloor = Long.MAX_VALUE;

  /** Takes a report, and makes the copy live if it has caught up. */
  ClusterMap record(ClusterMap map, CopyCheckpointed report) {
    ShardCopy copy = map.shard(report.copy());
    if (copy == null) {
      return map;
    }
    reports.put(copy.id(), report);
    pins.remove(copy.id());
    return report.caughtUp() && !copy.live() ? map.with(copy.withState(true, copy.leaving())) : map;
  }

  /** A node has restarted, perhaps with an old disk. */
  void forget(ClusterMap map, int node) {
    map.shards().stream().filter(c -> c.node() == node).forEach(c -> reports.remove(c.id()));
  }

  boolean isProven(long copy) {
    CopyCheckpointed report = reports.get(copy);
    return report != null && report.caughtUp();
  }

  ClusterMap trim(ClusterMap map) {
    reports.keySet().removeIf(id -> map.shard(id) == null);
    pins.keySet().removeIf(id -> map.shard(id) == null);
    Map<Integer, Long> floor = new TreeMap<>();
    map.lanes().forEach(lane -> floor.put(lane.id(), Long.MAX_VALUE));
    for (ShardCopy copy : map.shards()) {
      Map<Integer, Long> offsets = offsetsOf(copy);
      floor.replaceAll((lane, least) -> Math.min(least, offsets.getOrDefault(lane, 0L)));
    }
    lastFloor = floor;
    firstCopyAfterLastFloor = map.control().nextCopy();
    ClusterMap trimmed = map;
    for (LogChain lane : map.lanes()) {
      trimmed = trimmed.with(lane.trimmedTo(floor.getOrDefault(lane.id(), 0L)));
    }
    return trimmed;
  }

  private Map<Integer, Long> offsetsOf(ShardCopy copy) {
    CopyCheckpointed report = reports.get(copy.id());
    if (report != null) {
      return report.offsets();
    }
    if (copy.id() >= firstCopyAfterLastFloor && !copy.founding()) {
      pins.put(copy.id(), lastFloor);
    }
    return pins.getOrDefault(copy.id(), Map.of());
  }
}
