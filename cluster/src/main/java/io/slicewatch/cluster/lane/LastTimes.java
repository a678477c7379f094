package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The times of the last events of relayed logs' sources, by incarnation. A source's next event may
 * not be earlier. Once the frontier has passed a time, an earlier event is late in any case, so
 * nothing is kept of a source that has been quiet for that long.
 */
final class LastTimes {
  private static final int MOST = 50_000;

  /** The stored form, with the least recently used first. */
  record Stored(long[] incarnations, long[] timesNs) {}

  private final SequencedMap<Long, Long> timesNs = new LinkedHashMap<>();

  void restore(Stored stored) {
    for (int i = 0; i < stored.incarnations.length; i++) {
      put(stored.incarnations[i], stored.timesNs[i]);
    }
  }

  Stored stored() {
    return new Stored(
        timesNs.keySet().stream().mapToLong(Long::longValue).toArray(),
        timesNs.values().stream().mapToLong(Long::longValue).toArray());
  }

  long of(long incarnation) {
    return timesNs.getOrDefault(incarnation, 0L);
  }

  boolean hasRoomFor(long incarnation) {
    return timesNs.size() < MOST || timesNs.containsKey(incarnation);
  }

  void put(long incarnation, long timeNs) {
    timesNs.putLast(incarnation, timeNs);
  }

  void passed(LaneFrontier frontier) {
    long leastNs = timesNs.isEmpty() ? 0 : frontier.leastNs();
    for (Map.Entry<Long, Long> first = timesNs.firstEntry();
        first != null && first.getValue() <= leastNs;
        first = timesNs.firstEntry()) {
      timesNs.pollFirstEntry();
    }
  }
}
