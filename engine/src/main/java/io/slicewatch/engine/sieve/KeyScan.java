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
    int[] heads = window.groups.several;
    for (int from = 0; from < window.groups.severalCount; from += CHUNK) {
      int count = Math.min(CHUNK, window.groups.severalCount - from);
      for (int i = 0; i < count; i++) {
        hashes[i] = window.matches.hashes[heads[from + i]];
      }
      rings.fetch(hashes, 0, count);
      for (int i = 0; i < count; i++) {
        steps.takeSeveral(heads[from + i]);
      }
    }
  }
}
