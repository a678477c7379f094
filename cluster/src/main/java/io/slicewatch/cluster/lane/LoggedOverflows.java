package io.slicewatch.cluster.lane;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * For each event type, the latest stretches that a lane has logged as mass losses by overflow.
 *
 * <p>What such a loss costs the shards is its starts. At each, every key with an event nearby
 * leaves the sieve, and that is most of the traffic where some keys are busy. Under backpressure
 * thousands of sources overflow in turn. So a piece that starts inside what is logged already is
 * given a round start, which it shares with the pieces of all lanes.
 */
final class LoggedOverflows {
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

  /** Whether all of some types are known to overflow from one time to another. */
  boolean cover(Collection<String> types, long fromNs, long untilNs) {
    for (String type : types) {
      Map.Entry<Long, Long> stretch = stretchAt(type, fromNs);
      if (stretch == null || stretch.getValue() < Math.max(fromNs, untilNs)) {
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

  /**
   * Takes a piece that is about to be logged, and returns the start to log it with. Earlier notices
   * cover whatever a later start leaves out.
   */
  long add(Collection<String> types, long fromNs, long untilNs, long frontierNs) {
    long startNs = fromNs > frontierNs ? startOf(types, fromNs, frontierNs) : fromNs;
    for (String type : types) {
      NavigableMap<Long, Long> stretches =
          stretchesByType.computeIfAbsent(type, _ -> new TreeMap<>());
      join(stretches, Math.min(fromNs, startNs), untilNs);
      if (stretches.size() > MOST_STRETCHES) {
        stretches.pollFirstEntry();
      }
    }
    return startNs;
  }

  private long startOf(Collection<String> types, long fromNs, long frontierNs) {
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

  /** A gap that has been dismissed stands for no loss that is logged later. */
  void forget() {
    stretchesByType.clear();
  }
}
