package io.slicewatch.engine.sieve;

import static io.slicewatch.rules.program.ColumnFrame.ALONE;
import static io.slicewatch.rules.program.ColumnFrame.MOST;
import static io.slicewatch.rules.program.ColumnFrame.OTHER_LINES;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.paths.ColumnMoves;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RowGroup;
import io.slicewatch.engine.rings.RowRun;
import java.util.Arrays;

/**
 * Takes the keys that have one event in a pass, which most have, a run of one entrance at a time.
 * Those whose rows are alike and take the same lines are stepped together, column by column. A key
 * that fails any test is left, unchanged, to {@link KeySteps}, which would do the same with the
 * others at several times the cost.
 */
@SuppressWarnings("NullAway.Init")
final class LoneKeys {
  /** Once a run's keys have been looked at this often each, they are too unlike to gain. */
  private static final int MOST_LOOKS = 12;

  private final RingStore rings;
  private final MatchWindow window;
  private final PassMatches matches;
  private final UndoLog undoLog;
  private final RowRun run;
  private final RowGroup group;
  private final ColumnMoves moves = new ColumnMoves();
  private final int[] marks = moves.marks;

  /** The positions of the run's keys. */
  private final int[] heads = new int[MOST + 1];

  /** The positions of a run's lone matches that are not due. */
  private final int[] others = new int[MOST + 1];

  /** The keys that are yet to be taken, by their indexes in {@link #heads}. */
  private final int[] waiting = new int[MOST + 1];

  private int otherCount;
  private int waitingCount;

  // Of the pass.
  private PassTimes times;
  private int errorNs;
  private IntList left;

  // Of the run.
  private Entrance entrance;
  private FamilyTerms terms;
  private long members;

  LoneKeys(RingStore rings, MatchWindow window, UndoLog undoLog) {
    this.rings = rings;
    this.window = window;
    this.matches = window.matches;
    this.undoLog = undoLog;
    this.run = new RowRun(rings);
    this.group = new RowGroup(rings, run, matches);
  }

  void takeAll(PassTerms pass, PassTimes passTimes, KeySteps steps) {
    times = passTimes;
    errorNs = Math.max(times.errorNs(), rings.worstErrorNs());
    for (int index = 0; index < matches.runCount; index++) {
      int from = matches.runStarts[index];
      entrance = pass.entrances[matches.entrances[from]];
      terms = pass.families[entrance.id];
      members = pass.applying[entrance.id];
      if (entrance.isWhole() && members != 0) {
        left = new IntList();
        takeRun(from, matches.runStarts[index + 1]);
        for (int i = 0; i < left.size(); i++) {
          steps.takeAlone(left.get(i));
        }
      }
    }
  }

  private void takeRun(int from, int to) {
    visitRows(withoutBusyParents(heads, pickDue(from, to)), /* areDue= */ true);
    int count = withoutBusyParents(others, otherCount);
    Arrays.fill(marks, 0, count, 0);
    terms.markHeld(members, matches, others, count, marks);
    count = leaveMarked(others, count);
    if (terms.hasDue) {
      int later = 0;
      for (int i = 0; i < count; i++) {
        heads[later] = others[i];
        later += matches.timesNs[others[i]] > times.cutNs() ? 1 : 0;
      }
      visitRows(later, /* areDue= */ false);
    }
  }

  /** Lists the lone matches of a run: in {@link #heads} if they are due, or in {@link #others}. */
  private int pickDue(int from, int to) {
    int[] sizes = window.groups.sizes;
    int lone = 0;
    for (int position = from; position < to; position++) {
      others[lone] = position;
      lone += ((sizes[position] ^ 1) - 1) >>> 31;
    }
    int due = 0;
    int rest = 0;
    for (int i = 0; i < lone; i++) {
      int position = others[i];
      if ((window.summaries[position] & MatchWindow.UNUSUAL) != 0) {
        left.add(position);
        continue;
      }
      int isDue = times.oneIfDue(matches.timesNs[position]);
      heads[due] = position;
      others[rest] = position;
      due += isDue;
      rest += isDue ^ 1;
    }
    otherCount = rest;
    return due;
  }

  private int withoutBusyParents(int[] positions, int count) {
    if (!terms.hasBusyParents() || (terms.family.wide != 0 && !entrance.isWide())) {
      return count;
    }
    Arrays.fill(marks, 0, count, 0);
    terms.markBusyParents(matches, positions, count, marks);
    return leaveMarked(positions, count);
  }

  private int leaveMarked(int[] positions, int count) {
    if (!isAnyMarked(count)) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (marks[i] == 0) {
        positions[kept++] = positions[i];
      } else {
        left.add(positions[i]);
      }
    }
    return kept;
  }

  private boolean isAnyMarked(int count) {
    int all = 0;
    for (int i = 0; i < count; i++) {
      all |= marks[i];
    }
    return all != 0;
  }

  /** Steps the rows of some {@link #heads}, or if they are not due, checks their deadlines. */
  private void visitRows(int count, boolean areDue) {
    if (count == 0) {
      return;
    }
    run.find(matches, heads, count);
    for (int key = 0; key < count; key++) {
      waiting[key] = key;
    }
    waitingCount = count;
    for (int looks = 0; waitingCount > 0 && looks < MOST_LOOKS * count; looks += waitingCount) {
      int size = pickKind(run.kinds[waiting[0]]);
      while (size > 0) {
        boolean isPossible = areDue ? tryStep(size) : checkDeadlines(size);
        if (isPossible && !isAnyMarked(size)) {
          put();
          break;
        }
        size = keepUnmarked(size, isPossible, areDue);
      }
    }
    for (int i = 0; i < waitingCount; i++) {
      left.add(heads[waiting[i]]);
    }
    run.finish();
  }

  /** Moves the waiting keys of one kind to the group. */
  private int pickKind(long kind) {
    int size = 0;
    for (int i = 0; i < waitingCount; i++) {
      int key = waiting[i];
      long difference = run.kinds[key] ^ kind;
      group.keys[size] = key;
      waiting[i - size] = key;
      size += (int) (~(difference | -difference) >>> 63);
    }
    waitingCount -= size;
    return size;
  }

  /** Works out the group's step, and marks its exceptions. It is false if the others have none. */
  private boolean tryStep(int size) {
    RowColumns before = group.before;
    if (!group.read(terms.family, heads, size) || (before.shape.members & terms.removed) != 0) {
      Arrays.fill(marks, 0, size, ALONE);
      return false;
    } else if (!moves.step(before, entrance, members, matches, group.positions)
        || (before.shape.members == 0 && moves.after.shape.members != 0 && !terms.mayOpen)) {
      return false;
    }
    // A row with a deadline by then has a part that has expired, or may race with the event.
    long byNs = Math.max(terms.latestCutNs, times.untilNs() + times.errorNs());
    before.markDue(byNs, errorNs, marks);
    moves.after.markDue(byNs, errorNs, marks);
    group.markStrangers(marks);
    group.markOtherRings(moves.after, marks);
    terms.markHeld(members & ~before.shape.members, matches, group.positions, size, marks);
    return true;
  }

  private boolean checkDeadlines(int size) {
    Arrays.fill(marks, 0, size, group.read(terms.family, heads, size) ? 0 : ALONE);
    group.markStrangers(marks);
    group.before.markDue(times.untilNs(), errorNs, marks);
    return false;
  }

  /** Takes the marked keys out of the group, and returns how many are still to be stepped. */
  private int keepUnmarked(int size, boolean isPossible, boolean areDue) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int key = group.keys[i];
      if (marks[i] == OTHER_LINES) {
        waiting[waitingCount++] = key;
      } else if (marks[i] != 0 || (areDue && !isPossible)) {
        left.add(heads[key]);
      } else if (isPossible) {
        group.keys[kept++] = key;
      }
    }
    return kept;
  }

  private void put() {
    if (group.isUnchanged(moves.after)) {
      return;
    } else if (group.overwrites(moves.after)) {
      undoLog.addCopies(group);
    } else {
      undoLog.addEnded(group);
    }
    group.put(moves.after);
  }
}
