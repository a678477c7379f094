package io.slicewatch.cluster.lane;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a lane's log says of the first use and the first event of each type. See {@link TypeUses}.
 *
 * @param eventsByType has only the types whose first use was a gap
 */
record FirstUses(Map<String, Long> byType, Map<String, Long> eventsByType) {
  private static final long NEVER = Long.MAX_VALUE;

  FirstUses() {
    this(new TreeMap<>(), new TreeMap<>());
  }

  long useNs(String type) {
    return byType.getOrDefault(type, NEVER);
  }

  long eventNs(String type) {
    return eventsByType.getOrDefault(type, useNs(type));
  }

  /** The types that had been used by a time, or only those that had had an event. */
  Map<String, Long> until(long timeNs, boolean onlyEvents) {
    Map<String, Long> firstNs = new TreeMap<>(byType);
    firstNs.putAll(onlyEvents ? eventsByType : Map.of());
    firstNs.values().removeIf(each -> each > timeNs);
    return firstNs;
  }
}
