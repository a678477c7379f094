package io.slicewatch.cluster.lane;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** For each event type, the latest stretches that some notices of mass losses cover. */
final class OverflowStretches {
  /** An overflow is taken to go on for this long after its last drop. */
  private static final long JOINED_WITHIN_NS = TimeUnit.SECONDS.toNanos(1);

  /** Suspects are sampled by a loss's size, so news of that is put off by no more than this. */
  private static final long MOST_AHEAD_NS = TimeUnit.SECONDS.toNanos(8);

  private static final int MOST_STRETCHES = 16;

  /**
   * The end of each stretch, by its start. Notices cover each with no hole, and no two overlap.
   * Sources are behind by different amounts, so pieces come in any order.
   */
  private final Map<String, NavigableMap<Long, Long>> stretchesByType = new HashMap<>();

  /** Whether all of some types are overflowing at a time, or have only just stopped. */
  boolean reach(Collection<String> types, long timeNs) {
    return cover(types, timeNs, Long.MIN_VALUE);
  }

  /** Whether they also are known to go on until another time. */
  boolean cover(Collection<String> types, long fromNs, long untilNs) {
    for (String type : types) {
      Map.Entry<Long, Long> stretch = stretchAt(type, fromNs);
      if (stretch == null || stretch.getValue() < untilNs) {
        return false;
      }
    }
    return true;
  }

  private Map.@Nullable Entry<Long, Long> stretchAt(String type, long timeNs) {
    Map.Entry<Long, Long> stretch =
        stretchesByType.getOrDefault(type, Collections.emptyNavigableMap()).floorEntry(timeNs);
    return stretch != null && timeNs <= stretch.getValue() + JOINED_WITHIN_NS ? stretch : null;
  }

  void add(Collection<String> types, long fromNs, long untilNs) {
    for (String type : types) {
      NavigableMap<Long, Long> stretches =
          stretchesByType.computeIfAbsent(type, _ -> new TreeMap<>());
      join(stretches, fromNs, untilNs);
      if (stretches.size() > MOST_STRETCHES) {
        stretches.pollFirstEntry();
      }
    }
  }

  /**
   * A round start for a piece, if these stretches cover all that it leaves out, or else its own.
   */
  long startOf(Collection<String> types, long fromNs, long frontierNs) {
    long afterNs = frontierNs;
    long lastNs = frontierNs + MOST_AHEAD_NS;
    for (String type : types) {
      Map.Entry<Long, Long> stretch = stretchAt(type, fromNs);
      if (stretch == null) {
        return fromNs;
      }
      afterNs = Math.max(afterNs, stretch.getKey() - 1);
      lastNs = Math.min(lastNs, stretch.getValue());
    }
    return roundest(afterNs, Math.max(fromNs, lastNs));
  }

  /** The start of the stretch that a piece joins, unless that has been judged, or else its own. */
  long earlierStartOf(Collection<String> types, long fromNs, long frontierNs) {
    long startNs = Long.MIN_VALUE;
    for (String type : types) {
      Map.Entry<Long, Long> stretch = stretchAt(type, fromNs);
      startNs = Math.max(startNs, stretch == null ? fromNs : stretch.getKey());
    }
    return startNs > frontierNs ? startNs : fromNs;
  }

  private static void join(NavigableMap<Long, Long> stretches, long fromNs, long untilNs) {
    Map.Entry<Long, Long> before = stretches.floorEntry(fromNs);
    long startNs = before != null && before.getValue() >= fromNs ? before.getKey() : fromNs;
    Map<Long, Long> met = stretches.subMap(startNs, true, untilNs, true);
    long endNs = met.values().stream().reduce(untilNs, Math::max);
    met.clear();
    stretches.put(startNs, endNs);
  }

  /** The number in (after, last] that the highest power of two divides. */
  private static long roundest(long after, long last) {
    return last & -Long.highestOneBit(after ^ last);
  }
}
