package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Spool;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Remembers where in its ring a bridge made its promises. Its events need not be in order of time,
 * so no record says anything of those behind it, and a promise holds only from its own place on.
 */
final class BridgePromises {
  /** Beyond this many, as in a long outage, each promise takes the place of the one before. */
  private static final int MOST_KEPT = 4096;

  private final Spool spool;

  /** By position in the ring: the earliest that a record from there on can truly be. */
  private final NavigableMap<Long, Long> earliestFrom = new TreeMap<>();

  BridgePromises(Spool spool) {
    this.spool = spool;
  }

  void add(long position, long earliestNs) {
    if (earliestNs > earliestAt(position)) {
      if (earliestFrom.size() == MOST_KEPT) {
        earliestFrom.pollLastEntry();
      }
      earliestFrom.put(position, earliestNs);
    }
  }

  long earliestAt(long position) {
    Map.Entry<Long, Long> last = earliestFrom.floorEntry(position);
    return last == null ? spool.earliestNs() : last.getValue();
  }

  /** Nothing before this position will be sent again, so an adopter may make its promise too. */
  void acknowledged(long position) {
    spool.raiseEarliest(earliestAt(position));
    earliestFrom.headMap(position, true).clear();
  }
}
