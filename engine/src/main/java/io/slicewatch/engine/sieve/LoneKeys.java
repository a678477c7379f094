package io.slicewatch.engine.sieve;

import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.Moves;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RowRun;
import java.util.Arrays;

/**
 * Takes the keys that have one event in a pass, which most have, a few hundred of one entrance at a
 * time. Each test is a short loop over all of them. A key that fails any is left, unchanged, to
 * {@link KeySteps}, which would do the same with the others at twice the cost.
 */
final class LoneKeys {
  /** The events of this many keys stay in the cache while they are parted by entrance. */
  private static final int LEAST_PARTED = 2048;

  /** With many entrances, long runs matter more than that. */
  private static final int PARTED_PER_KIND = 64;

  private final RingStore rings;
  private final Moves moves;
  private final MatchWindow window;
  private final UndoLog undoLog;
  private final PassTerms pass;
  private final PassTimes times;
  private final KeySteps steps;
  private final RowRun run;
  private final RowImage row = new RowImage();
  private final RowImage before = new RowImage();

  // By key of the run.
  private final int[] heads = new int[RowRun.MOST];
  private final byte[][] bytes = new byte[RowRun.MOST][];
  private final int[] fieldsAt = new int[RowRun.MOST];
  private final int[] origins = new int[RowRun.MOST];
  private final long[] timesNs = new long[RowRun.MOST];
  private final boolean[] isLeft = new boolean[RowRun.MOST];

  LoneKeys(Sieve sieve, PassTerms pass, PassTimes times, KeySteps steps) {
    this.rings = sieve.rings;
    this.moves = rings.moves();
    this.window = sieve.window;
    this.undoLog = sieve.undoLog;
    this.pass = pass;
    this.times = times;
    this.steps = steps;
    this.run = new RowRun(rings);
  }

  void takeAll() {
    int[] starts = new int[2 * pass.entrances.length + 1];
    int most = Math.max(LEAST_PARTED, PARTED_PER_KIND * starts.length);
    int[] parted = new int[Math.min(most, window.aloneCount)];
    int[] kinds = new int[parted.length];
    for (int from = 0; from < window.aloneCount; from += most) {
      int count = Math.min(most, window.aloneCount - from);
      window.touchDetails(window.heads[from], window.heads[from + count - 1]);
      Arrays.fill(starts, 0);
      for (int i = 0; i < count; i++) {
        int head = window.heads[from + i];
        kinds[i] = 2 * window.entrances[head] + (times.isDue(window.timesNs[head]) ? 1 : 0);
        starts[kinds[i] + 1]++;
      }
      for (int kind = 1; kind < starts.length; kind++) {
        starts[kind] += starts[kind - 1];
      }
      for (int i = 0; i < count; i++) {
        parted[starts[kinds[i]]++] = window.heads[from + i];
      }
      for (int kind = 0, next = 0; next < count; next = starts[kind++]) {
        for (; next < starts[kind]; next += RowRun.MOST) {
          take(kind / 2, kind % 2 != 0, parted, next, Math.min(RowRun.MOST, starts[kind] - next));
        }
      }
    }
  }

  private void take(int entrance, boolean areDue, int[] parted, int from, int count) {
    FamilyTerms terms = pass.families[entrance];
    long members = pass.applying[entrance];
    System.arraycopy(parted, from, heads, 0, count);
    gather(count);
    boolean areWide = pass.entrances[entrance].isWide() && (members & terms.family.wide) != 0;
    if (areWide || terms.family.wide == 0) {
      terms.markBusyParents(window, heads, count, isLeft);
    }
    boolean needsRows = areDue || terms.hasDue;
    if (needsRows) {
      gatherKeys(count);
      find(terms, areDue && areWide, count);
    }
    long lacking = areDue ? 0 : needsRows ? members & terms.family.wide : members;
    for (int i = 0; needsRows && i < count; i++) {
      lacking |= members & ~run.members(i);
    }
    terms.markHeld(lacking, window, heads, count, isLeft);
    if (areDue) {
      step(pass.entrances[entrance], terms, members, count);
    } else if (terms.hasDue) {
      checkDeadlines(count);
    }
    for (int i = 0; i < count; i++) {
      if (isLeft[i]) {
        steps.takeAlone(heads[i]);
      }
    }
  }

  private void gather(int count) {
    for (int i = 0; i < count; i++) {
      run.hashes[i] = window.hashes[heads[i]];
      timesNs[i] = window.timesNs[heads[i]];
      isLeft[i] = (window.summaries[heads[i]] & MatchWindow.UNUSUAL) != 0;
    }
  }

  private void gatherKeys(int count) {
    for (int i = 0; i < count; i++) {
      BatchMatches batch = window.batch(heads[i]);
      int match = window.match(heads[i]);
      bytes[i] = batch.bytes();
      fieldsAt[i] = batch.fieldsAt(match);
      origins[i] = batch.origin(match);
      run.keys[i] = batch.keyBytes(match);
      run.keysAt[i] = batch.keyAt(match);
      run.keyLengths[i] = batch.keyLength(match);
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += run.keys[i][run.keysAt[i]] + run.keys[i][run.keysAt[i] + run.keyLengths[i]];
    }
    window.touched += sum;
  }

  private void find(FamilyTerms terms, boolean areWide, int count) {
    for (int i = 0; areWide && i < count; i++) {
      BatchMatches batch = window.batch(heads[i]);
      int match = window.match(heads[i]);
      run.wideKeys[i] = run.keys[i];
      run.wideKeysAt[i] = batch.wideKeyAt(match);
      run.wideKeyLengths[i] = batch.wideKeyLength(match);
      run.wideHashes[i] = batch.wideHash(match);
    }
    run.find(terms.family, count, areWide);
    for (int i = 0; areWide && i < count; i++) {
      isLeft[i] |= !run.hasWideKeys(i);
    }
  }

  private void checkDeadlines(int count) {
    for (int i = 0; i < count; i++) {
      if (run.members(i) != 0) {
        run.read(i, row);
        isLeft[i] |= row.firstDeadlineNs() <= times.untilNs();
      }
    }
  }

  private void step(Entrance entrance, FamilyTerms terms, long members, int count) {
    // A row with a deadline by then has a part that has expired, or may race with the event.
    long byNs = Math.max(terms.latestCutNs, times.untilNs() + times.errorNs());
    for (int i = 0; i < count; i++) {
      isLeft[i] = isLeft[i] || !step(i, entrance, terms, members, byNs);
    }
    run.finish();
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean step(int i, Entrance entrance, FamilyTerms terms, long members, long byNs) {
    long place = run.place(i);
    if (place == RingStore.NONE) {
      row.shape = terms.family.empty;
    } else {
      run.read(i, row);
      if (row.firstDeadlineNs() <= byNs || (row.shape.members & terms.removed) != 0) {
        return false;
      }
    }
    RowShape shape = row.shape;
    if (moves.step(row, entrance, members, bytes[i], fieldsAt[i], timesNs[i], origins[i], true) != 0
        || row.firstDeadlineNs() <= byNs) {
      return false;
    } else if (row.shape != shape) {
      if (place == RingStore.NONE && !terms.mayOpen) {
        return false;
      }
      undoLog.addEnded(heads[i], place);
    } else if (place == RingStore.NONE) {
      return true;
    } else {
      run.read(i, before);
      undoLog.offer(heads[i], place, before);
      undoLog.keep();
    }
    run.put(i, row);
    return true;
  }
}
