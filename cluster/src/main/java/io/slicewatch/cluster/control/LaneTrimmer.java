package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import io.slicewatch.engine.PositionRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Trims the lanes below what every shard copy has on disk. Reports are not replicated: a new leader
 * trims nothing until it has heard from every copy, but for those that are {@linkplain #isReplaced
 * replaced}.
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

  /** What each copy held the lanes at, in the last trim. */
  private Map<ShardCopy, Map<Integer, Long>> lastHeld = Map.of();

  private long firstCopyAfterLastTrim = Long.MAX_VALUE;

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
    lastHeld =
        map.shards().stream()
            .filter(copy -> !isReplaced(map, copy))
            .collect(Collectors.toMap(copy -> copy, this::offsetsOf));
    firstCopyAfterLastTrim = map.control().nextCopy();
    Map<Integer, Long> floor = least(lastHeld.values().stream());
    ClusterMap trimmed = map;
    for (LogChain lane : map.lanes()) {
      trimmed = trimmed.with(lane.trimmedTo(floor.getOrDefault(lane.id(), 0L)));
    }
    return trimmed;
  }

  /**
   * Whether a copy is down, and a pair of others have checkpoints of all its positions. It stays in
   * the map until both have caught up, which in an overload may be after the disks have filled. If
   * it returns, it takes the state of one of them.
   */
  private boolean isReplaced(ClusterMap map, ShardCopy copy) {
    if (map.isUp(copy.node())) {
      return false;
    }
    List<Integer> others =
        map.shards().stream()
            .filter(other -> map.isUp(other.node()) && reports.containsKey(other.id()))
            .filter(other -> positionsOf(other).contains(positionsOf(copy)))
            .map(ShardCopy::node)
            .toList();
    return others.size() > 1 && new LogPlacement(map.members()).pairAmong(others).isPresent();
  }

  private Map<Integer, Long> offsetsOf(ShardCopy copy) {
    CopyCheckpointed report = reports.get(copy.id());
    if (report != null) {
      return report.offsets();
    }
    if (copy.id() >= firstCopyAfterLastTrim && !copy.founding()) {
      // Only copies of its own positions can give it a state. If other ranges' pins counted too,
      // each move would inherit the pin of the one before.
      PositionRange positions = positionsOf(copy);
      pins.put(
          copy.id(),
          least(
              lastHeld.entrySet().stream()
                  .filter(source -> positionsOf(source.getKey()).overlaps(positions))
                  .map(Map.Entry::getValue)));
    }
    return pins.getOrDefault(copy.id(), Map.of());
  }

  private static PositionRange positionsOf(ShardCopy copy) {
    return new PositionRange(copy.firstPosition(), copy.lastPosition());
  }

  /** The least offset in each lane. A lane that is missing counts as 0. */
  private static Map<Integer, Long> least(Stream<Map<Integer, Long>> offsets) {
    List<Map<Integer, Long>> all = offsets.toList();
    Map<Integer, Long> least = new HashMap<>(all.isEmpty() ? Map.of() : all.getFirst());
    for (Map<Integer, Long> each : all) {
      least.replaceAll((lane, offset) -> Math.min(offset, each.getOrDefault(lane, 0L)));
    }
    return least;
  }
}
