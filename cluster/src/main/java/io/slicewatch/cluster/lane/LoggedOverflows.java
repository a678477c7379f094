package io.slicewatch.cluster.lane;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * For each event type, the latest stretch that a lane has logged as a mass loss by overflow.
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

  /** Notices cover all of it, with no hole. */
  private record Overflow(long fromNs, long untilNs) {
    boolean reaches(long timeNs) {
      return fromNs <= timeNs && timeNs <= untilNs + JOINED_WITHIN_NS;
    }

    /** Returns the two as one if the other starts inside this, and otherwise the later. */
    Overflow followedBy(Overflow other) {
      if (fromNs <= other.fromNs && other.fromNs <= untilNs) {
        return new Overflow(fromNs, Math.max(untilNs, other.untilNs));
      }
      return other.untilNs > untilNs ? other : this;
    }
  }

  private final Map<String, Overflow> byType = new HashMap<>();

  /** Whether all of some types are overflowing at a time. */
  boolean reach(Collection<String> types, long timeNs) {
    for (String type : types) {
      Overflow overflow = byType.get(type);
      if (overflow == null || !overflow.reaches(timeNs)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Takes a piece that is about to be logged, and returns the start to log it with. Earlier notices
   * cover whatever a later start leaves out.
   */
  long add(Collection<String> types, long fromNs, long untilNs, long frontierNs) {
    long startNs = fromNs;
    if (fromNs > frontierNs && reach(types, fromNs)) {
      long afterNs = frontierNs;
      long lastNs = frontierNs + MOST_AHEAD_NS;
      for (String type : types) {
        Overflow overflow = byType.getOrDefault(type, new Overflow(fromNs, fromNs));
        afterNs = Math.max(afterNs, overflow.fromNs - 1);
        lastNs = Math.min(lastNs, overflow.untilNs);
      }
      startNs = roundest(afterNs, Math.max(fromNs, lastNs));
    }
    Overflow piece = new Overflow(Math.min(fromNs, startNs), untilNs);
    types.forEach(type -> byType.merge(type, piece, Overflow::followedBy));
    return startNs;
  }

  /** The number in (after, last] that the highest power of two divides. */
  private static long roundest(long after, long last) {
    return last & -Long.highestOneBit(after ^ last);
  }

  /** A gap that has been dismissed stands for no loss that is logged later. */
  void forget() {
    byType.clear();
  }
}
