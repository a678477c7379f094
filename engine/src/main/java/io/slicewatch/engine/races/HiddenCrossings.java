package io.slicewatch.engine.races;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a sum and the later ones near it may have a failure in another order, though the
 * trace's has none. The first event that such an order leaves out races with all that it moves.
 *
 * <p>The answer takes a step for each of those events, and is asked for each. So one look at more
 * events first tries to <em>clear</em> many sums together. That changes no answer.
 */
final class HiddenCrossings {
  /**
   * A look that fails is made again, and then reaches this many times less far past the first sum's
   * race.
   */
  private static final int SHRINKING = 6;

  private static final int MOST_LOOKS = 4;
  private static final int FEW_EVENTS = 64;

  private final ScenarioSteps steps;
  private final Margins margins;
  private final List<SliceEvent> slice;

  /**
   * By a sum's index and the values that it meets, until when the spans of the cleared sums may
   * last.
   */
  private final Map<List<Object>, Long> clearNs = new HashMap<>();

  /** After every look has failed, the next sums make none: one more of them at each failure. */
  private int looksFrom;

  private int failures;

  HiddenCrossings(ScenarioSteps steps, Margins margins) {
    this.steps = steps;
    this.margins = margins;
    this.slice = margins.slice;
  }

  boolean arePossible(int index, Scenario before) {
    SliceEvent event = slice.get(index);
    Scenario after = steps.asRows(before.withoutFailures(), event);
    InstanceState met = after.own();
    if (!met.isLive()
        || met.variables() == null
        || (after.hasFailed() && !met.resembles(before.own()))
        || !steps.commutation.isSum(event.trigger(), before.stateMet())) {
      return false;
    }
    long untilNs = clearNs.getOrDefault(before.own().keyAt(index), Long.MIN_VALUE);
    int end = margins.firstFrom(event.span().lastNs() + margins.reachNs + 1);
    if (untilNs < event.span().lastNs() && !after.hasFailed()) {
      // What the first few can do, all of them can.
      if (end > index + 2 * FEW_EVENTS && followsTrace(index, index + FEW_EVENTS, after)) {
        return true;
      }
      untilNs = index >= looksFrom ? clear(index, met) : untilNs;
    }
    if (untilNs >= event.span().lastNs()) {
      clearNs.put(met.keyAt(index + 1), untilNs);
      return false;
    }
    return !after.hasFailed() && followsTrace(index, end, after);
  }

  /** Gives the answer itself for the events before an index, from what a sum has left. */
  private boolean followsTrace(int index, int end, Scenario afterFirst) {
    SliceEvent event = slice.get(index);
    Scenario after = afterFirst;
    List<Integer> added = new ArrayList<>(List.of(index));
    for (int i = index + 1; i < end; i++) {
      Scenario next = margins.isNear(i, event) ? steps.asRows(after, slice.get(i)) : after;
      if (next.hasFailed() ? !next.own().resembles(after.own()) : !next.own().isLive()) {
        break;
      } else if (!next.hasFailed()
          && margins.isNear(i, event)
          && margins.addsSomething(i, after.own())) {
        added.add(i);
        after = next;
      }
    }
    return added.size() > 1
        && margins.inSomeOrder(added, end, after.own(), _ -> false, Margins::fails);
  }

  /** Clears a sum that has left an instance, and the later ones whose spans end by the result. */
  private long clear(int index, InstanceState met) {
    long lastNs = slice.get(index).span().lastNs();
    long beyondNs = margins.reachNs;
    for (int look = 1; ; look++, beyondNs /= SHRINKING) {
      long untilNs = Times.plus(lastNs, beyondNs);
      List<Integer> events =
          IntStream.range(index, margins.firstFrom(untilNs + margins.reachNs + 1))
              .filter(i -> slice.get(i).span().firstNs() < untilNs || i == index)
              .boxed()
              .toList();
      boolean areFew = events.size() <= FEW_EVENTS;
      if (areAllFar(events, met) || (look == 1 && !areFew && shareOneLimit(events, met))) {
        failures = 0;
        return untilNs;
      } else if (areFew || look == MOST_LOOKS) {
        looksFrom = index + ++failures;
        return Long.MIN_VALUE;
      }
    }
  }

  /**
   * Whether each of some sums either fails in every order or in none. The instance has had the
   * first.
   */
  private boolean areAllFar(List<Integer> events, InstanceState met) {
    int first = events.getFirst();
    return !margins.inSomeOrder(
        events,
        first + 1,
        met,
        i ->
            i > first
                && !slice.get(i).isLost()
                && Margins.fails(margins.line(slice.get(i), met, new long[0], 0)),
        line -> Margins.fails(line) || steps.frame.overflowed());
  }

  /**
   * Whether some sums all move one total the same way, and each fails just if it would take that
   * past one limit. Any of them that fit in the trace's order then fit in every other.
   */
  private boolean shareOneLimit(List<Integer> events, InstanceState met) {
    List<Integer> sums =
        events.stream()
            .filter(i ->
                !slice.get(i).isLost()
                    && steps.commutation.isSum(slice.get(i).trigger(), met.state()))
            .toList();
    try {
      Box all = Box.empty(steps.rule.variables().count());
      sums.forEach(i -> all.include(margins.amounts(i, met), 1));
      int[] totals = IntStream.range(0, all.low().length).filter(all::isOpen).toArray();
      return totals.length == 1
          && (all.low()[totals[0]] == 0 || all.high()[totals[0]] == 0)
          && sums.getFirst().equals(events.getFirst())
          && new Limit(met, totals[0], all.low()[totals[0]] + all.high()[totals[0]]).isOfAll(sums);
    } catch (ArithmeticException overflow) {
      return false;
    }
  }

  /**
   * Looks for that limit. Its figures are distances from an instance's total, in the way that the
   * sums go.
   */
  private final class Limit {
    private final InstanceState met;
    private final int total;
    private final long sign;
    private final long mostRoom;

    Limit(InstanceState met, int total, long sumOfAll) {
      this.met = met;
      this.total = total;
      this.sign = Long.signum(sumOfAll);
      this.mostRoom = Math.absExact(sumOfAll);
    }

    /** The instance has had the first. */
    boolean isOfAll(List<Integer> sums) {
      int first = sums.getFirst();
      long start = -size(first);
      long room = last(mostRoom, reached -> fits(first, start, reached + start));
      return sums.stream()
          .allMatch(i -> {
            long most = room - size(i);
            return fits(i, Math.min(start, most), most)
                && Margins.fails(margins.line(slice.get(i), met, shift(most + 1), 0));
          });
    }

    private long size(int sum) {
      return sign * margins.amounts(sum, met)[total];
    }

    private long[] shift(long distance) {
      long[] shift = new long[steps.rule.variables().count()];
      shift[total] = sign * distance;
      return shift;
    }

    /** Whether a sum only adds, wherever the total lies between two distances. */
    private boolean fits(int sum, long from, long to) {
      Box box = Box.empty(steps.rule.variables().count());
      box.include(shift(Math.subtractExact(to, from)), 1);
      return !margins.atAnyCorner(slice.get(sum), met, shift(from), box, line -> !onlyAdds(line));
    }

    private boolean onlyAdds(@Nullable Line line) {
      return line != null && !line.fails() && Margins.keepsState(line, met);
    }

    /** The greatest number up to some that passes a test, or 0. */
    private static long last(long most, LongPredicate test) {
      long low = 0;
      for (long high = most; low < high; ) {
        long middle = high - (high - low) / 2;
        boolean passes = test.test(middle);
        low = passes ? middle : low;
        high = passes ? high : middle - 1;
      }
      return low;
    }
  }
}
