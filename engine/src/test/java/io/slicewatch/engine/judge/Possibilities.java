package io.slicewatch.engine.judge;

import static io.slicewatch.engine.judge.Machine.DEADLINE;
import static io.slicewatch.engine.judge.Machine.VARIABLES;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.ast.Deadline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set that stays small by joining possibilities of one kind: those with the same states and
 * credit, that both rest on a loss or both do not. It only ever comes to cover more.
 */
final class Possibilities {
  /** A range that has grown this often jumps to its end, so that every loop ends. */
  private static final int JOINS_BEFORE_WIDENING = 4;

  final List<Possibility> all = new ArrayList<>(4);

  private final Machine machine;
  private final List<Integer> joins = new ArrayList<>(4);

  Possibilities(Machine machine) {
    this.machine = machine;
  }

  /**
   * Adds a possibility, and returns what now stands for it, or null if nothing has changed.
   *
   * @param loopsUntilNs if moves may repeat, the time up to which they do
   */
  @Nullable Possibility add(Possibility added, long loopsUntilNs) {
    int alike = -1;
    for (int i = 0; i < all.size(); i++) {
      Possibility known = all.get(i);
      if (known.hasStatesOf(added, machine)) {
        if (known.covers(added, machine)) {
          return null;
        }
        alike = areAlike(known, added) ? i : alike;
      }
    }
    if (alike < 0) {
      all.add(added);
      joins.add(0);
      return added;
    }
    joins.set(alike, joins.get(alike) + 1);
    boolean widens = joins.get(alike) > JOINS_BEFORE_WIDENING && loopsUntilNs != Long.MIN_VALUE;
    all.set(alike, join(all.get(alike), added, widens ? loopsUntilNs : Long.MIN_VALUE));
    return all.get(alike);
  }

  /** A fresh failure must not be joined with one that is too old to count. */
  private static boolean areAlike(Possibility one, Possibility other) {
    return one.credit() == other.credit()
        && one.restsOnLoss() == other.restsOnLoss()
        && one.creditKeptAt(other.failedByNs()) == other.creditKeptAt(one.failedByNs());
  }

  private Possibility join(Possibility old, Possibility added, long widenUntilNs) {
    long[] words = old.words().clone();
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      for (int i = DEADLINE; i < machine.instanceWords; i += 2) {
        Range more = Range.at(added.words(), at + i);
        Range far =
            widenUntilNs == Long.MIN_VALUE
                ? more
                : more.hull(farthest((int) words[at], i, more, widenUntilNs));
        words[at + i] = more.low() < words[at + i] ? far.low() : words[at + i];
        words[at + i + 1] = more.high() > words[at + i + 1] ? far.high() : words[at + i + 1];
      }
    }
    return new Possibility(
        words,
        Math.min(old.nowNs(), added.nowNs()),
        old.credit(),
        Math.min(old.failedByNs(), added.failedByNs()),
        old.restsOnLoss());
  }

  private Range farthest(int state, int word, Range value, long untilNs) {
    if (word >= VARIABLES) {
      return Machine.any(machine.rule.variables().get((word - VARIABLES) / 2).type());
    }
    return state >= 0 && machine.rule.states().get(state).deadline() instanceof Deadline.After after
        ? new Range(value.low(), Times.plus(untilNs, after.durationNs()))
        : new Range(value.low(), Long.MAX_VALUE);
  }
}
