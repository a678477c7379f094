package io.slicewatch.engine.races;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells which events are known to be on one side of a given event, directly or by a chain of
 * proofs. They must be asked about nearest first.
 *
 * <p>No chain passes through a reader that is spread, since a shard may get only some of those.
 */
final class Proofs {
  /** Bounds the work for each event of a busy slice. A proof that is missed only adds doubt. */
  private static final int MOST_LINKS = 16;

  private final boolean looksBack;
  private final List<SliceEvent> links = new ArrayList<>(2);

  private Proofs(SliceEvent event, boolean looksBack) {
    this.looksBack = looksBack;
    links.add(event);
  }

  /** For the events that are earlier in the trace than this one. */
  static Proofs before(SliceEvent event) {
    return new Proofs(event, true);
  }

  /** For the events that are later in the trace than this one. */
  static Proofs after(SliceEvent event) {
    return new Proofs(event, false);
  }

  /** Whether no further event can become a link. */
  boolean isFull() {
    return links.size() == MOST_LINKS;
  }

  /** Returns an index, from one on, before which no later writer can become a link. */
  int nextLink(WriterIndex writers, int from) {
    int next = Integer.MAX_VALUE;
    for (int i = 0; i < links.size() && !isFull() && next > from; i++) {
      next = Math.min(next, writers.nextAfter(links.get(i), from));
    }
    return next;
  }

  /** Whether the next event truly happened on the side on which the trace has it. */
  boolean covers(SliceEvent next) {
    boolean isProved = false;
    for (int i = 0; i < links.size() && !isProved; i++) {
      isProved = looksBack ? next.precedes(links.get(i)) : links.get(i).precedes(next);
    }
    if (isProved && !isFull() && !next.isSpread()) {
      links.add(next);
    }
    return isProved;
  }
}
