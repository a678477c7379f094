package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When the leader last heard from each node. No failover waits for this: logs watch their own
 * partners, and shards have twins. It decides only where work goes, so it can afford to be slow.
 */
final class Liveness {
  /** A node that is down for less than this, as in a restart, keeps its copies. */
  private static final long REBUILD_AFTER_NS = Duration.ofSeconds(15).toNanos();

  private static final double BEATS_UNTIL_DOWN = 3.5;
  private static final double BEATS_STILL_FRESH = 1.5;

  private final Map<Integer, Long> heardNs = new HashMap<>();
  private final Map<Integer, Long> downSinceNs = new HashMap<>();
  private final Map<Integer, Long> partedNs = new TreeMap<>();
  private long listeningSinceNs;
  private long nowNs;
  private long periodNs;

  Liveness(ClusterMap map, long nowNs) {
    this.listeningSinceNs = nowNs;
    this.nowNs = nowNs;
    this.periodNs = ClusterMap.heartbeatPeriodNs(map.members().size());
  }

  void heard(int node, long atNs) {
    heardNs.put(node, atNs);
    downSinceNs.remove(node);
    partedNs.remove(node);
  }

  /** A node runs, but does not count, because its map and the leader's have parted. */
  void heardParted(int node, long atNs) {
    partedNs.put(node, atNs);
  }

  List<Integer> parted() {
    partedNs.values().removeIf(atNs -> nowNs - atNs > REBUILD_AFTER_NS);
    return List.copyOf(partedNs.keySet());
  }

  /** Marks the silent members as down. Time in which the leader itself stalled does not count. */
  ClusterMap review(ClusterMap map, long atNs, long tickNs) {
    if (atNs - nowNs > 2 * tickNs) {
      listeningSinceNs = atNs;
    }
    nowNs = atNs;
    periodNs = ClusterMap.heartbeatPeriodNs(map.members().size());
    ClusterMap reviewed = map;
    for (Member member : map.members()) {
      if (member.up() && isSilent(member.id())) {
        downSinceNs.put(member.id(), nowNs);
        reviewed = reviewed.with(member.withState(false, member.draining()));
      }
    }
    return reviewed;
  }

  /** Whether a node has been down for too long to wait for, or was down before this leader. */
  boolean isLost(ClusterMap map, int node) {
    Long sinceNs = downSinceNs.get(node);
    return !map.isUp(node) && (sinceNs == null || nowNs - sinceNs > REBUILD_AFTER_NS);
  }

  boolean heardLately(int node) {
    Long atNs = heardNs.get(node);
    return atNs != null && (double) (nowNs - atNs) <= BEATS_STILL_FRESH * (double) periodNs;
  }

  /** Whether every node that runs has had time to be heard. */
  boolean hasListened() {
    return (double) (nowNs - listeningSinceNs) > BEATS_STILL_FRESH * (double) periodNs;
  }

  private boolean isSilent(int node) {
    long silentNs = nowNs - heardNs.getOrDefault(node, listeningSinceNs);
    return (double) Math.min(silentNs, nowNs - listeningSinceNs)
        > BEATS_UNTIL_DOWN * (double) periodNs;
  }
}
