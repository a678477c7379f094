package io.slicewatch.cluster.feed;

import java.util.Map;
import java.util.TreeMap;

/** Counts, by name, the ways in which events differ from what the rules declare. */
final class Mismatches {
  private static final int MAX_NAMES = 1000;
  private static final String OTHERS = "(others)";

  /** A count that its user keeps hold of, so that counting costs no look-up. */
  static final class Counter {
    long events;
  }

  private final Map<String, Counter> counters = new TreeMap<>();

  /** The counter for a name. Past a limit, new names share one. */
  Counter of(String name) {
    boolean full = counters.size() >= MAX_NAMES && !counters.containsKey(name);
    return counters.computeIfAbsent(full ? OTHERS : name, _ -> new Counter());
  }

  Map<String, Long> counts() {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach((name, counter) -> counts.put(name, counter.events));
    counts.values().removeIf(events -> events == 0);
    return counts;
  }
}
