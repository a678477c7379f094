package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Knows the disks that a log would leave again if it were moved there.
 *
 * <p>A node's probe shows a disk that is slow now. One that is slow only under a log's load passes
 * the probe as soon as its logs have fled. So a disk that has lost all its logs while it was slow,
 * for the second time, is avoided for two minutes, and for twice as long after each further time.
 */
final class SlowDisks {
  private static final int FIRST_SECONDS_AVOIDED = 120;
  private static final int MOST_DOUBLINGS = 4;

  /** A disk that has not lost its logs for this long has a clean record. */
  private static final int SECONDS_REMEMBERED = 3600;

  private record Flights(int count, long lastSecond) {}

  private final Set<Integer> slow = new TreeSet<>();
  private final Map<Integer, Flights> flights = new TreeMap<>();

  /** The nodes that held a log a second ago, and whether each was slow then. */
  private final Map<Integer, Boolean> holders = new HashMap<>();

  private long second;

  void record(int node, boolean isSlow) {
    if (isSlow) {
      slow.add(node);
    } else {
      slow.remove(node);
    }
  }

  /** Moves on by a second. */
  void advance(ClusterMap map) {
    second++;
    slow.removeIf(node -> !map.isUp(node));
    Set<Integer> holding = new TreeSet<>();
    map.logs().stream().map(LogChain::open).forEach(open -> holding.addAll(open.holders()));
    holders.forEach((node, wasSlow) -> {
      if (!holding.contains(node) && (wasSlow || slow.contains(node))) {
        flights.merge(node, new Flights(1, second), (old, _) -> new Flights(old.count + 1, second));
      }
    });
    holders.clear();
    holding.forEach(node -> holders.put(node, slow.contains(node)));
    flights.values().removeIf(each -> second - each.lastSecond > SECONDS_REMEMBERED);
    flights.keySet().removeIf(node -> !map.isUp(node));
  }

  /** None is avoided unless two others are fast, since no log would leave it otherwise. */
  Set<Integer> toAvoid(ClusterMap map) {
    Set<Integer> nodes = new TreeSet<>(slow);
    long up = map.members().stream().filter(Member::up).count();
    flights.forEach((node, each) -> {
      if (isAvoided(each) && up - nodes.size() > 2) {
        nodes.add(node);
      }
    });
    return up - nodes.size() >= 2 ? nodes : Set.of();
  }

  private boolean isAvoided(Flights each) {
    return each.count > 1
        && second - each.lastSecond
            < (long) FIRST_SECONDS_AVOIDED << Math.min(each.count - 2, MOST_DOUBLINGS);
  }
}
