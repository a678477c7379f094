package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.PassMatches;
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

  private final MatchWindow window;
  private final PassMatches matches;
  private final PassTerms pass;
  private final Moves moves;
  private final int[] lastBySlot = new int[RuleFamily.MOST_SLOTS];
  private final @Nullable Addends[] addendsBySlot = new Addends[RuleFamily.MOST_SLOTS];

  KeySums(MatchWindow window, PassTerms pass, Moves moves) {
    this.window = window;
    this.matches = window.matches;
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
    sums.start(row, matches.timesNs[first]);
    int[] lasts =
        Arrays.stream(lastBySlot)
            .filter(last -> last != MatchWindow.NONE && last != first)
            .boxed()
            .sorted(window::compare)
            .mapToInt(Integer::intValue)
            .toArray();
    for (int last : lasts) {
      int entrance = matches.entrances[last];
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
      if (times.isDue(matches.timesNs[position])) {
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
    boolean isSame = true;
    for (int i = 0; i < count; i++) {
      int position = window.order[i];
      isSame &= matches.haveOneKey(first, position);
      if (position != first && times.isDue(matches.timesNs[position])) {
        Addends addends = addendsBySlot[slot(position)];
        Objects.requireNonNull(addends).add(matches.bytes, matches.fieldsAt[position]);
      }
    }
    return isSame;
  }

  private int slot(int position) {
    return RowImage.slot(matches.origins[position]);
  }

  private boolean step(RowImage row, int position) {
    int entrance = matches.entrances[position];
    long refused =
        moves.step(
            row,
            pass.entrances[entrance],
            pass.applying[entrance],
            matches.bytes,
            matches.fieldsAt[position],
            matches.timesNs[position],
            matches.origins[position],
            true);
    return refused == 0;
  }
}
