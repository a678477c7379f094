package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.rings.RingStore;

/**
 * Shares the keys of a pass out among {@link LoneKeys}, {@link KeySums} and {@link KeySteps}. It
 * goes in the order in which their events lie in memory, because a pass is larger than the
 * processor's own cache, and a miss that is not overlapped with others costs as much as a whole
 * step.
 */
final class KeyScan {
  private static final int CHUNK = 256;

  private final RingStore rings;
  private final PassMatches matches;
  private final MatchWindow window;
  private final IdleMatches idle;
  private final KeyRuns runs;
  private final LoneKeys loneKeys;
  private final KeySums sums;
  private final long[] hashes = new long[CHUNK];

  /** Most keys that have several events have two. */
  private final int[] positions = new int[2 * CHUNK];

  KeyScan(RingStore rings, MatchWindow window, UndoLog undoLog) {
    this.rings = rings;
    this.matches = window.matches;
    this.window = window;
    this.idle = new IdleMatches(rings, window);
    this.runs = new KeyRuns(rings, matches, undoLog);
    this.loneKeys = new LoneKeys(window, runs);
    this.sums = new KeySums(window, runs);
  }

  void run(PassTerms pass, PassTimes times, KeySteps steps) {
    IntList inOrder = new IntList();
    window.group(pass, idle);
    runs.startPass(times);
    sums.start(pass, times, inOrder);
    for (int run = 0; run < matches.runCount; run++) {
      int from = matches.runStarts[run];
      int entrance = matches.entrances[from];
      if (!pass.isParent[entrance] && pass.applying[entrance] != 0) {
        if (!idle.thinsOut(pass.families[entrance])) {
          matches.fetch(run);
        }
        sums.tally(from, matches.runStarts[run + 1], pass, times);
        loneKeys.take(from, matches.runStarts[run + 1], pass, times, steps);
      }
    }
    sums.finish(pass, times, inOrder);
    takeInOrder(inOrder, steps);
  }

  private void takeInOrder(IntList heads, KeySteps steps) {
    for (int from = 0; from < heads.size(); from += CHUNK) {
      int count = Math.min(CHUNK, heads.size() - from);
      for (int i = 0; i < count; i++) {
        hashes[i] = matches.hashes[heads.get(from + i)];
      }
      rings.fetch(hashes, 0, count);
      for (int i = 0; i < count; i++) {
        int end = window.groups.ends[heads.get(from + i)];
        positions[2 * i] = window.groups.grouped[end - 1];
        positions[2 * i + 1] = window.groups.grouped[end - 2];
      }
      matches.fetchEvents(positions, 2 * count);
      for (int i = 0; i < count; i++) {
        steps.takeSeveral(heads.get(from + i));
      }
    }
  }

  long bytes() {
    return sums.bytes();
  }
}
