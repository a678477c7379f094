package io.slicewatch.engine.sieve;

import io.slicewatch.engine.rings.RingStore;

/**
 * Goes through the keys that have several events, in the order in which their events lie in memory,
 * and brings all that a few hundred of them need into the cache before {@link KeySteps} takes them.
 *
 * <p>A window is far larger than the processor's own cache, and a miss that is not overlapped with
 * others costs as much as a whole step.
 */
final class KeyScan {
  private static final int CHUNK = 256;

  private final RingStore rings;
  private final MatchWindow window;
  private final KeySteps steps;
  private final long[] hashes = new long[CHUNK];

  KeyScan(RingStore rings, MatchWindow window, KeySteps steps) {
    this.rings = rings;
    this.window = window;
    this.steps = steps;
  }

  void run() {
    window.groups.copy(steps::needsEachEvent);
    for (int from = window.aloneCount; from < window.headCount; ) {
      from = takeSeveral(from);
    }
  }

  /** Takes some of the keys that have more, and returns the index of the next. */
  private int takeSeveral(int from) {
    int to = from;
    int events = 0;
    for (; to < window.headCount && to - from < CHUNK && events < 2 * CHUNK; to++) {
      int head = window.heads[to];
      hashes[to - from] = window.hashes[head];
      int size = window.groups.size(to);
      if (size > 0 && size < KeySums.LEAST_EVENTS) {
        events = window.groups.collect(to, events);
      } else {
        window.order[events++] = head;
      }
    }
    window.touchEvents(window.order, 0, events);
    rings.fetch(hashes, 0, to - from);
    for (int i = from; i < to; i++) {
      steps.takeSeveral(i);
    }
    return to;
  }
}
