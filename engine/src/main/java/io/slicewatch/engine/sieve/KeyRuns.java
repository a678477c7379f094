package io.slicewatch.engine.sieve;

import static io.slicewatch.rules.program.ColumnFrame.MOST;
import static io.slicewatch.rules.program.ColumnFrame.OTHER_LINES;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RowGroup;
import io.slicewatch.engine.rings.RowRun;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sieve's fast path, which steps the rows of a few hundred keys of one family at a time. Rows
 * that are alike and take the same lines of their rules are stepped together, column by column. A
 * key that does not fit is {@link #left}, unchanged, to {@link KeySteps}, which can step any key
 * but costs several times as much.
 */
final class KeyRuns {
  /** Once a run's keys have been looked at this often each, they are too unlike to gain. */
  private static final int MOST_LOOKS = 12;

  /** What happens to the rows of a group. */
  interface GroupStep {
    /**
     * Adds to the {@link KeyRuns#marks}, and returns what becomes of the rows that have none. It
     * returns null if those must be left.
     */
    @Nullable RowColumns apply(RowGroup group);
  }

  /** By key of a group, as a {@code ColumnFrame} has them. */
  final int[] marks = new int[MOST];

  /** The heads of the keys that were not taken. The caller empties it. */
  final IntList left = new IntList();

  final RowRun run;

  private final RingStore rings;
  private final PassMatches matches;
  private final UndoLog undoLog;
  private final RowGroup group;

  /** The keys that are yet to be taken, by their indexes in the run. */
  private final int[] waiting = new int[MOST + 1];

  private int waitingCount;
  private int errorNs;
  private long byNs;

  KeyRuns(RingStore rings, PassMatches matches, UndoLog undoLog) {
    this.rings = rings;
    this.matches = matches;
    this.undoLog = undoLog;
    this.run = new RowRun(rings);
    this.group = new RowGroup(rings, run, matches);
  }

  void startPass(PassTimes times) {
    errorNs = Math.max(times.errorNs(), rings.worstErrorNs());
    byNs = times.untilNs() + times.errorNs();
  }

  /** Marks the rows that may be due by a time. */
  void markDue(RowColumns rows, long timeNs) {
    rows.markDue(timeNs, errorNs, marks);
  }

  /** Marks the rows that some members may not step in this pass, whatever their events are. */
  void markEventful(FamilyTerms terms, long members, RowColumns after) {
    // A row with a deadline by then has a part that has expired, or may race with an event.
    markDue(group.before, Math.max(terms.latestCutNs, byNs));
    markDue(after, Math.max(terms.latestCutNs, byNs));
    long absent = members & ~group.before.shape.members;
    terms.markHeld(absent, matches.hashesOf(group.positions, after.count), marks);
  }

  /** Leaves those of some keys whose parent has an event, and returns how many remain. */
  int withoutBusyParents(FamilyTerms terms, int[] heads, int count) {
    if (!terms.hasBusyParents()) {
      return count;
    }
    Arrays.fill(marks, 0, count, 0);
    terms.markBusyParents(matches.hashesOf(heads, count), marks);
    return leaveMarked(heads, count);
  }

  /** Does the same with those that the engine may hold for some members. */
  int withoutHeld(FamilyTerms terms, long members, int[] heads, int count) {
    Arrays.fill(marks, 0, count, 0);
    terms.markHeld(count == 0 ? 0 : members, matches.hashesOf(heads, count), marks);
    return leaveMarked(heads, count);
  }

  private int leaveMarked(int[] heads, int count) {
    if (!isAnyMarked(count)) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (marks[i] == 0) {
        heads[kept++] = heads[i];
      } else {
        left.add(heads[i]);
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

  /** Takes the keys that the {@link #run} has just found. */
  void take(FamilyTerms terms, int[] heads, int count, GroupStep step) {
    for (int key = 0; key < count; key++) {
      waiting[key] = key;
    }
    waitingCount = count;
    for (int looks = 0; waitingCount > 0 && looks < MOST_LOOKS * count; looks += waitingCount) {
      // Once some keys are taken out, the others are read again, so that columns have no holes.
      for (int size = pickKind(run.kinds[waiting[0]]); size > 0; ) {
        RowColumns after = tryStep(terms, heads, size, step);
        if (after != null && !isAnyMarked(size)) {
          put(after);
          break;
        }
        size = keepUnmarked(heads, size, after != null);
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

  private @Nullable RowColumns tryStep(FamilyTerms terms, int[] heads, int size, GroupStep step) {
    Arrays.fill(marks, 0, size, 0);
    if (!group.read(terms.family, heads, size)
        || (group.before.shape.members & terms.removed) != 0) {
      return null;
    }
    RowColumns after = step.apply(group);
    if (after == null
        || (!terms.mayOpen && group.before.shape.members == 0 && after.shape.members != 0)) {
      return null;
    }
    group.markStrangers(marks);
    group.markOtherRings(after, marks);
    return after;
  }

  /** Takes the marked keys out of the group, and returns how many are still to be stepped. */
  private int keepUnmarked(int[] heads, int size, boolean hasMove) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int key = group.keys[i];
      if (marks[i] == OTHER_LINES) {
        waiting[waitingCount++] = key;
      } else if (marks[i] != 0 || !hasMove) {
        left.add(heads[key]);
      } else {
        group.keys[kept++] = key;
      }
    }
    return kept;
  }

  private void put(RowColumns after) {
    if (group.isUnchanged(after)) {
      return;
    } else if (group.overwrites(after)) {
      undoLog.addCopies(group);
    } else {
      undoLog.addEnded(group);
    }
    long opened = after.shape.members & ~group.before.shape.members;
    undoLog.opened.add(after.shape.family, opened, group.positions, group.before.count);
    group.put(after);
  }
}
