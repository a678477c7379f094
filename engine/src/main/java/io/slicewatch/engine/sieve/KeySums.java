package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.Addends;
import io.slicewatch.engine.paths.Moves;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.Sums;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the events of a busy key in the order in which they lie in memory, if they only add to its
 * totals. Only the first of them and the last of each slot can leave a stamp, so only those are
 * stepped.
 */
final class KeySums {
  /** Fewer events are stepped sooner than their sums are checked. */
  static final int LEAST_EVENTS = 32;

  private static final int CHUNK = 256;

  private final MatchWindow window;
  private final PassTerms pass;
  private final Moves moves;
  private final int[] lastBySlot = new int[RuleFamily.MOST_SLOTS];
  private final @Nullable Addends[] addendsBySlot = new Addends[RuleFamily.MOST_SLOTS];

  KeySums(MatchWindow window, PassTerms pass, Moves moves) {
    this.window = window;
    this.pass = pass;
    this.moves = moves;
  }

  /**
   * Plays the due events among the first so many of the window's order, for every member that takes
   * them. If it returns false they must be played one by one, and the row is spoilt.
   */
  boolean play(RowImage row, int count, PassTimes times) {
    long byNs = times.untilNs() + times.errorNs();
    int first = findEnds(count, times);
    if (first == MatchWindow.NONE
        || row.firstDeadlineNs() <= byNs
        || !step(row, first)
        || row.firstDeadlineNs() <= byNs) {
      return false;
    }
    Sums sums = moves.sums;
    sums.start(row, window.timesNs[first]);
    int[] lasts =
        Arrays.stream(lastBySlot)
            .filter(last -> last != MatchWindow.NONE && last != first)
            .boxed()
            .sorted(window::compare)
            .mapToInt(Integer::intValue)
            .toArray();
    for (int last : lasts) {
      int entrance = window.entrances[last];
      Addends addends = sums.addends(pass.entrances[entrance], pass.applying[entrance]);
      addendsBySlot[slot(last)] = addends;
      if (addends == null) {
        return false;
      }
    }
    if (!gather(count, first, times) || !sums.addUp()) {
      return false;
    }
    for (int last : lasts) {
      if (!step(row, last)) {
        return false;
      }
    }
    sums.store();
    return row.firstDeadlineNs() > byNs;
  }

  /** Finds the last due event of each slot, and returns the first of all. */
  private int findEnds(int count, PassTimes times) {
    Arrays.fill(lastBySlot, MatchWindow.NONE);
    int first = MatchWindow.NONE;
    for (int i = 0; i < count; i++) {
      int position = window.order[i];
      if (times.isDue(window.timesNs[position])) {
        int slot = slot(position);
        if (lastBySlot[slot] == MatchWindow.NONE
            || window.compare(position, lastBySlot[slot]) > 0) {
          lastBySlot[slot] = position;
        }
        first = first == MatchWindow.NONE || window.compare(position, first) < 0 ? position : first;
      }
    }
    return first;
  }

  /** Takes the due events but the first, and tells whether all the events have its key. */
  private boolean gather(int count, int first, PassTimes times) {
    BatchMatches ofFirst = window.batch(first);
    byte[] key = ofFirst.keyBytes(window.match(first));
    int at = ofFirst.keyAt(window.match(first));
    int length = ofFirst.keyLength(window.match(first));
    boolean isSame = true;
    for (int i = 0; i < count; i++) {
      if (i % CHUNK == 0) {
        window.touchEvents(window.order, i, Math.min(count, i + CHUNK));
      }
      int position = window.order[i];
      BatchMatches batch = window.batch(position);
      int match = window.match(position);
      isSame &= batch.hasKey(match, key, at, length);
      if (position != first && times.isDue(window.timesNs[position])) {
        Addends addends = addendsBySlot[RowImage.slot(batch.origin(match))];
        Objects.requireNonNull(addends).add(batch.bytes(), batch.fieldsAt(match));
      }
    }
    return isSame;
  }

  private int slot(int position) {
    return pass.entrances[window.entrances[position]].slot;
  }

  private boolean step(RowImage row, int position) {
    int entrance = window.entrances[position];
    BatchMatches batch = window.batch(position);
    int match = window.match(position);
    long refused =
        moves.step(
            row,
            pass.entrances[entrance],
            pass.applying[entrance],
            batch.bytes(),
            batch.fieldsAt(match),
            window.timesNs[position],
            batch.origin(match),
            true);
    return refused == 0;
  }
}
