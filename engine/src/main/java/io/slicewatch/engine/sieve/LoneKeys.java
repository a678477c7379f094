package io.slicewatch.engine.sieve;

import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.paths.ColumnMoves;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.rings.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Steps the keys that have just one event in a pass, as most do. They need no sorting, so those of
 * one event type and family are stepped together.
 */
final class LoneKeys {
  private final MatchWindow window;
  private final PassMatches matches;
  private final KeyRuns runs;
  private final ColumnMoves moves = new ColumnMoves();

  // The positions of the run's lone matches.
  private final int[] due = new int[MOST + 1];
  private final int[] others = new int[MOST + 1];
  private int dueCount;
  private int otherCount;

  LoneKeys(MatchWindow window, KeyRuns runs) {
    this.window = window;
    this.matches = window.matches;
    this.runs = runs;
  }

  /** Takes those of the run from one position to another. */
  void take(int from, int to, PassTerms pass, PassTimes times, KeySteps steps) {
    Entrance entrance = pass.entrances[matches.entrances[from]];
    FamilyTerms terms = pass.families[entrance.id];
    long members = pass.applying[entrance.id];
    part(from, to, times);
    if (terms.family.wide == 0 || entrance.isWide()) {
      dueCount = runs.withoutBusyParents(terms, due, dueCount);
      otherCount = runs.withoutBusyParents(terms, others, otherCount);
    }
    runs.run.find(matches, due, dueCount);
    runs.take(terms, due, dueCount, group -> step(group, entrance, terms, members));
    otherCount = runs.withoutHeld(terms, members, others, otherCount);
    if (terms.hasDue) {
      checkDeadlines(terms, times);
    }
    for (int i = 0; i < runs.left.size(); i++) {
      steps.takeAlone(runs.left.get(i));
    }
    runs.left.clear();
  }

  /** Lists a run's lone matches. Whether one is lone, or due, cannot be predicted. */
  private void part(int from, int to, PassTimes times) {
    int[] sizes = window.groups.sizes;
    int dueEnd = 0;
    int otherEnd = 0;
    for (int position = from; position < to; position++) {
      int isLone = ((sizes[position] ^ 1) - 1) >>> 31;
      if ((window.summaries[position] & MatchWindow.UNUSUAL) != 0 && isLone == 1) {
        runs.left.add(position);
        continue;
      }
      int isDue = times.oneIfDue(matches.timesNs[position]);
      due[dueEnd] = position;
      others[otherEnd] = position;
      dueEnd += isLone & isDue;
      otherEnd += isLone & ~isDue;
    }
    dueCount = dueEnd;
    otherCount = otherEnd;
  }

  private @Nullable RowColumns step(
      RowGroup group, Entrance entrance, FamilyTerms terms, long members) {
    moves.gather(matches, group.positions, group.before.count);
    boolean hasMove = moves.step(group.before, entrance, members, matches);
    System.arraycopy(moves.marks, 0, runs.marks, 0, group.before.count);
    if (!hasMove) {
      return null;
    }
    runs.markEventful(terms, members, moves.after);
    return moves.after;
  }

  /** An event after the pass matters only if it can race with a deadline in the pass. */
  private void checkDeadlines(FamilyTerms terms, PassTimes times) {
    int later = 0;
    for (int i = 0; i < otherCount; i++) {
      int position = others[i];
      others[later] = position;
      later += matches.timesNs[position] > times.cutNs() ? 1 : 0;
    }
    runs.run.find(matches, others, later);
    runs.take(
        terms,
        others,
        later,
        group -> {
          runs.markDue(group.before, times.untilNs());
          return group.before;
        });
  }
}
