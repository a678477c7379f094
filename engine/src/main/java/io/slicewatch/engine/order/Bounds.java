package io.slicewatch.engine.order;

/** How long before its time, and how long after, any of some events may truly have happened. */
record Bounds(int earlyNs, int lateNs) {
  static final Bounds NONE = new Bounds(0, 0);

  Bounds union(Bounds other) {
    return new Bounds(Math.max(earlyNs, other.earlyNs), Math.max(lateNs, other.lateNs));
  }

  /** Whether events stamped in [minNs, maxNs] may have happened in (afterNs, untilNs]. */
  boolean reach(long minNs, long maxNs, long afterNs, long untilNs) {
    return maxNs + lateNs > afterNs && minNs - earlyNs <= untilNs;
  }

  /** Two of the events that are further apart than this do not race. */
  long spanNs() {
    return (long) earlyNs + lateNs;
  }
}
