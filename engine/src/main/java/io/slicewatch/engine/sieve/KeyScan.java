package io.slicewatch.engine.sieve;

import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;

/**
 * Goes through a window's keys in the order in which their events lie in memory, and brings all
 * that a few hundred of them need into the cache before {@link KeySteps} takes them.
 *
 * <p>A window is far larger than the processor's own cache, and a miss that is not overlapped with
 * others costs as much as a whole step.
 */
final class KeyScan {
  private static final int CHUNK = 256;

  /** Keys of one entrance are taken together, so that their branches can be predicted. */
  private static final int KINDS = 32;

  private final RingStore rings;
  private final MatchWindow window;
  private final KeySteps steps;
  private final int[] parted = new int[CHUNK];
  private final int[] starts = new int[KINDS + 1];
  private final long[] hashes = new long[CHUNK];

  KeyScan(RingStore rings, MatchWindow window, KeySteps steps) {
    this.rings = rings;
    this.window = window;
    this.steps = steps;
  }

  void run() {
    for (int from = 0; from < window.aloneCount; from += CHUNK) {
      takeAlone(from, Math.min(window.aloneCount, from + CHUNK));
    }
    for (int from = window.aloneCount; from < window.headCount; ) {
      from = takeSeveral(from);
    }
  }

  /** Takes some of the keys that have one event each. */
  private void takeAlone(int from, int to) {
    int[] heads = window.heads;
    window.touch(heads, from, to);
    Arrays.fill(starts, 0);
    int wanted = 0;
    for (int i = from; i < to; i++) {
      starts[(window.entrances[heads[i]] & (KINDS - 1)) + 1]++;
      hashes[wanted] = window.hashes[heads[i]];
      wanted += steps.needsRow(heads[i]) ? 1 : 0;
    }
    rings.fetch(hashes, 0, wanted);
    for (int kind = 1; kind < KINDS; kind++) {
      starts[kind] += starts[kind - 1];
    }
    for (int i = from; i < to; i++) {
      parted[starts[window.entrances[heads[i]] & (KINDS - 1)]++] = heads[i];
    }
    for (int i = 0; i < to - from; i++) {
      steps.takeAlone(parted[i]);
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
