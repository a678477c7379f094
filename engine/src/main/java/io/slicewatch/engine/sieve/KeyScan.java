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
      events = steps.mayBeIdle(head) ? events : window.collect(head, events);
    }
    window.touch(window.order, 0, events);
    rings.fetch(hashes, 0, to - from);
    for (int i = from; i < to; i++) {
      steps.takeSeveral(window.heads[i]);
    }
    return to;
  }
}
