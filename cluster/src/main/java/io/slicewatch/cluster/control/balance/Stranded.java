package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardLoad;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the copies that stay behind the rest of the cluster, and would do better on another node.
 * While a copy's twin keeps up, no alert shows this until the twin is lost.
 *
 * <p>A node that starves a copy has too much, whatever its copies and lanes report: other programs
 * may be taking its cores. It gets a <em>handicap</em>, and counts as smaller. Otherwise it would
 * look idle once it is relieved, and be given the work back.
 */
final class Stranded {
  /** Reports of different ages differ by this much only now and then. */
  private static final long BEHIND_NS = Duration.ofMillis(1_500).toNanos();

  private static final int SECONDS_TO_JUDGE = 6;

  /** A live copy that will have caught up within this is left to do so. */
  private static final int SECONDS_TO_CATCH_UP = 40;

  /** A new copy has the time of its loading to make up, and would have that again elsewhere. */
  private static final int SECONDS_FOR_A_NEW_COPY = 160;

  /** A copy that gets this much is limited by its one thread, and not by its node. */
  private static final double WHOLE_THREAD_CORES = 0.8;

  private static final double HANDICAP = 0.75;
  private static final double LEAST_WORTH = 0.3;

  /** One handicap wears off in about twenty minutes. */
  private static final double RECOVERY_A_SECOND = 0.0002;

  private static final int SECONDS_SPARED_AT_FIRST = 60;

  private record Watch(long firstLagNs, int seconds, boolean stuck) {}

  private final Laggards laggards;
  private final Map<Integer, Double> worth = new TreeMap<>();
  private Map<Long, Watch> watches = Map.of();
  private Set<Long> copies = Set.of();

  Stranded(Laggards laggards) {
    this.laggards = laggards;
  }

  /** Moves on by a second. */
  void advance(ClusterMap map, List<Range> ranges) {
    watch(map);
    Set<Integer> needed = starvingALastCopy(map, ranges);
    Set<Long> found = new HashSet<>();
    Set<Integer> starving = new TreeSet<>();
    for (Range range : ranges) {
      for (int i = 0; i < 2; i++) {
        ShardCopy copy = range.copies().get(i);
        ShardCopy twin = range.copies().get(1 - i);
        boolean inTheWay = needed.contains(copy.node()) && !watches.containsKey(twin.id());
        if (runs(map, twin) && (inTheWay || isStranded(copy, twin))) {
          found.add(copy.id());
          if (!copies.contains(copy.id()) && isStarved(copy)) {
            starving.add(copy.node());
          }
        }
      }
    }
    copies = found;
    starving.forEach(
        node -> worth.put(node, Math.max(LEAST_WORTH, HANDICAP * worth.getOrDefault(node, 1.0))));
    worth.replaceAll((_, share) -> share + RECOVERY_A_SECOND);
    worth.entrySet().removeIf(each -> each.getValue() >= 1 || !map.isUp(each.getKey()));
  }

  /** A copy with no running twin is being rebuilt already. It is its neighbours that can move. */
  private Set<Integer> starvingALastCopy(ClusterMap map, List<Range> ranges) {
    Set<Integer> nodes = new HashSet<>();
    for (Range range : ranges) {
      List<ShardCopy> running = range.copies().stream().filter(copy -> runs(map, copy)).toList();
      if (running.size() == 1
          && range.leaving().stream().noneMatch(copy -> runs(map, copy))
          && isStuck(running.getFirst())
          && isStarved(running.getFirst())) {
        nodes.add(running.getFirst().node());
      }
    }
    return nodes;
  }

  private static boolean runs(ClusterMap map, ShardCopy copy) {
    return copy.live() && map.isUp(copy.node());
  }

  private void watch(ClusterMap map) {
    Map<Long, Watch> next = new HashMap<>();
    for (ShardCopy copy : map.shards()) {
      long lagNs = laggards.ownLagNs(copy.id());
      if (map.isUp(copy.node()) && lagNs > BEHIND_NS) {
        Watch old = watches.getOrDefault(copy.id(), new Watch(lagNs, 0, false));
        next.put(copy.id(), judge(old, lagNs, copy.live()));
      }
    }
    watches = next;
  }

  private static Watch judge(Watch old, long lagNs, boolean live) {
    if (old.seconds < SECONDS_TO_JUDGE) {
      return new Watch(old.firstLagNs, old.seconds + 1, old.stuck);
    }
    long gainNsASecond = (old.firstLagNs - lagNs) / SECONDS_TO_JUDGE;
    int seconds = live ? SECONDS_TO_CATCH_UP : SECONDS_FOR_A_NEW_COPY;
    return new Watch(lagNs, 1, gainNsASecond < lagNs / seconds);
  }

  /**
   * A copy whose twin is catching up may only be waiting for it. If both are stuck, a move helps
   * unless the range is too much for a thread, which takes a split.
   */
  private boolean isStranded(ShardCopy copy, ShardCopy twin) {
    if (!isStuck(copy)) {
      return false;
    }
    return isStuck(twin) ? isStarved(copy) && isStarved(twin) : !watches.containsKey(twin.id());
  }

  private boolean isStuck(ShardCopy copy) {
    Watch watch = watches.get(copy.id());
    return watch != null && watch.stuck;
  }

  private boolean isStarved(ShardCopy copy) {
    ShardLoad report = laggards.latest(copy.id());
    return report != null && report.cores() < WHOLE_THREAD_CORES;
  }

  Set<Long> copies() {
    return copies;
  }

  /** The nodes whose handicap is fresh, or is not their first. */
  Set<Integer> spared() {
    Map<Integer, Double> low = new TreeMap<>(worth);
    low.values().removeIf(share -> share >= HANDICAP + SECONDS_SPARED_AT_FIRST * RECOVERY_A_SECOND);
    return low.keySet();
  }

  /** For each node with a handicap, the share of its cores that it can be counted on for. */
  Map<Integer, Double> worth() {
    return Map.copyOf(worth);
  }
}
