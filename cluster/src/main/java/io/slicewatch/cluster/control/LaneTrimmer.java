package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Trims the lanes below what every shard copy has on disk. Reports are not replicated: a new leader
 * trims nothing until it has heard from every copy.
 */
final class LaneTrimmer {
  /** While disks are low, a copy checkpoints every 15 s. */
  private static final int MOST_MISSED = 8;

  /** For each copy, how many checkpoints its twin has reported since its own last one. */
  private final Map<Long, Integer> missed = new HashMap<>();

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
    CopyCheckpointed before = reports.put(copy.id(), report);
    if (before == null || !before.offsets().equals(report.offsets())) {
      missed.remove(copy.id());
      map.shards().stream()
          .filter(twin -> twin.id() != copy.id() && twin.live() && before != null)
          .filter(twin ->
              twin.firstPosition() == copy.firstPosition()
                  && twin.lastPosition() == copy.lastPosition())
          .forEach(twin -> missed.merge(twin.id(), 1, Integer::sum));
    }
    pins.remove(copy.id());
    return report.caughtUp() && (!copy.live() || copy.restored())
        ? map.with(copy.withState(true, copy.leaving()).withRestored(false))
        : map;
  }

  /** A node has restarted, perhaps with an old disk. */
  void forget(ClusterMap map, int node) {
    map.shards().stream().filter(c -> c.node() == node).forEach(c -> reports.remove(c.id()));
  }

  /** The nodes that are up, but whose copies have long pinned the log, whatever the cause. */
  Set<Integer> laggards(ClusterMap map) {
    return map.shards().stream()
        .filter(copy -> missed.getOrDefault(copy.id(), 0) >= MOST_MISSED && map.isUp(copy.node()))
        .map(ShardCopy::node)
        .collect(Collectors.toSet());
  }

  /** Twins need not keep in step while there is room. */
  void forgiveLaggards() {
    missed.clear();
  }

  boolean isProven(long copy) {
    CopyCheckpointed report = reports.get(copy);
    return report != null && report.caughtUp();
  }

  ClusterMap trim(ClusterMap map) {
    reports.keySet().removeIf(id -> map.shard(id) == null);
    pins.keySet().removeIf(id -> map.shard(id) == null);
    missed.keySet().removeIf(id -> map.shard(id) == null);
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
