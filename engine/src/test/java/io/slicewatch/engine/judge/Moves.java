package io.slicewatch.engine.judge;

import static io.slicewatch.engine.judge.Machine.DEADLINE;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.judge.RangeSteps.Outcome;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The three moves of which every history is made: a known event, an unknown one, and a timer. An
 * instance serves the possibilities that have had the same known events.
 */
final class Moves {
  /** More unreported failures than this are forgotten, which can only make suspects. */
  private static final int MOST_CREDIT = 3;

  /** So many timers that must fire are followed one by one, which keeps their phase. */
  private static final int MOST_LONE_TIMERS = 64;

  /** After so many moves between two known events, a search gives up. */
  private static final int MOST_MOVES = 20_000;

  private final Machine machine;
  private final List<WindowEntries> windows;
  private final WindowEntries.Progress progress;
  private final List<Unknown> gaps;
  private final List<Unknown> unknowns;
  private final long debtUntilNs;
  private final long widestNs;

  /** How many have been made. */
  int count;

  /**
   * @param unknowns the gaps, and any stretch in which known events are taken as unknown ones
   * @param debtUntilNs every history has by then had a failure for each violation so far
   * @param widestNs no known event so far has had a longer stretch of possible times
   */
  Moves(
      Machine machine,
      List<WindowEntries> windows,
      WindowEntries.Progress progress,
      List<Unknown> gaps,
      List<Unknown> unknowns,
      long debtUntilNs,
      long widestNs) {
    this.widestNs = widestNs;
    this.machine = machine;
    this.windows = windows;
    this.progress = progress;
    this.gaps = gaps;
    this.unknowns = unknowns;
    this.debtUntilNs = debtUntilNs;
  }

  boolean hasGivenUp() {
    return count > MOST_MOVES;
  }

  /**
   * Returns all that timers and unknown events may make of some possibilities, before the next
   * known event. That comes in a stretch of time. What cannot last until then may be left out.
   */
  List<Possibility> until(List<Possibility> start, Range next) {
    if (start.stream().allMatch(each -> isAtRest(each, next.high()))) {
      return start;
    }
    Possibilities reached = new Possibilities(machine);
    ArrayDeque<Possibility> waiting = new ArrayDeque<>();
    Consumer<Possibility> add =
        each -> {
          long dueNs = each.dueByNs(machine);
          boolean isLone =
              count < MOST_LONE_TIMERS && dueNs < next.low() && !meetsUnknown(each, dueNs);
          Possibility added = isLone ? each : reached.add(each, next.high());
          if (added != null) {
            waiting.add(added);
          }
        };
    start.forEach(add);
    while (!waiting.isEmpty() && !hasGivenUp()) {
      Possibility from = waiting.remove();
      long byNs = Math.min(next.high(), from.dueByNs(machine));
      fireTimers(from, Math.min(byNs, next.high() - 1), add);
      for (Unknown unknown : unknowns) {
        takeUnknown(from, unknown, unknown.time().within(from.nowNs(), byNs), add);
      }
    }
    return reached.all;
  }

  private boolean isAtRest(Possibility from, long untilNs) {
    for (int at = 0; at < from.words().length; at += machine.instanceWords) {
      if (from.words()[at + DEADLINE] < untilNs) {
        return false;
      }
    }
    return !meetsUnknown(from, untilNs);
  }

  private boolean meetsUnknown(Possibility from, long untilNs) {
    for (Unknown unknown : unknowns) {
      if (!unknown.time().within(from.nowNs(), untilNs).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void fireTimers(Possibility from, long byNs, Consumer<Possibility> next) {
    for (int level = 0; level < machine.levels.length; level++) {
      Range due = Range.at(from.words(), level * machine.instanceWords + DEADLINE);
      Range time = due.within(Long.MIN_VALUE, byNs);
      if (!time.isEmpty()) {
        for (Transition[][][] text : textsDuring(time)) {
          count++;
          // A race may have narrowed the deadline, but not its bound.
          Range bound = new Range(due.low(), Times.plus(due.high(), widestNs));
          RangeSteps steps = new RangeSteps(machine, text, time, from.restsOnLoss());
          for (Outcome outcome : steps.timer(from.words(), level)) {
            // At one instant all events come before all timers.
            next.accept(after(from, outcome, time.low() + 1, bound, from.restsOnLoss()));
          }
        }
      }
    }
  }

  private Iterable<Transition[][][]> textsDuring(Range time) {
    return machine.lines.size() == 1
        ? machine.lines.values()
        : machine
            .lines
            .subMap(
                Objects.requireNonNull(machine.lines.floorKey(time.low())), true, time.high(), true)
            .values();
  }

  private void takeUnknown(
      Possibility from, Unknown unknown, Range time, Consumer<Possibility> next) {
    if (time.isEmpty()) {
      return;
    }
    boolean restsOnLoss = from.restsOnLoss() || unknown.isLoss();
    Outcome before = new Outcome(from.notDueBefore(time.low(), machine), 0);
    for (Transition[][][] text : textsDuring(time)) {
      RangeSteps steps = new RangeSteps(machine, text, time, restsOnLoss);
      for (long rest = unknown.triggers(); rest != 0; rest &= rest - 1) {
        int trigger = Long.numberOfTrailingZeros(rest);
        long[] fields =
            withWindows(machine.anyFields(), -1, new int[] {trigger}, time, restsOnLoss);
        for (Outcome outcome : steps.event(before, trigger, fields)) {
          if (!outcome.equals(before) || !windows.isEmpty()) {
            count++;
            // An accepted event's failure may have been reported.
            Outcome counted = unknown.isLoss() ? outcome : new Outcome(outcome.words(), 0);
            next.accept(after(from, counted, time.low(), time, restsOnLoss));
          }
        }
      }
    }
  }

  /**
   * Takes a known event by a time, if a possibility can.
   *
   * @param counts whether its failures add to the credit
   */
  void take(
      Possibility from,
      long number,
      Fact event,
      long byNs,
      boolean counts,
      Consumer<Possibility> next) {
    Range time = event.time().within(from.nowNs(), Math.min(byNs, from.dueByNs(machine)));
    if (time.isEmpty()) {
      return;
    }
    Outcome before = new Outcome(from.notDueBefore(time.low(), machine), 0);
    Map.Entry<Long, Transition[][][]> text =
        Objects.requireNonNull(machine.lines.floorEntry(event.stampNs()));
    if (event.isOptional()) {
      next.accept(after(from, before, time.low(), event.time(), from.restsOnLoss()));
    }
    for (Fact.Choice choice : event.choices()) {
      boolean restsOnLoss = from.restsOnLoss() || choice.isLost();
      RangeSteps steps = new RangeSteps(machine, text.getValue(), time, restsOnLoss);
      List<Outcome> outcomes = List.of(before);
      for (int turn = 0; turn < event.triggers().length; turn++) {
        long[] fields =
            windows.isEmpty()
                ? choice.fields()
                : withWindows(
                    choice.fields(),
                    number,
                    Arrays.copyOf(event.triggers(), turn + 1),
                    time,
                    restsOnLoss);
        List<Outcome> stepped = new ArrayList<>(2);
        for (Outcome outcome : outcomes) {
          stepped.addAll(steps.event(outcome, event.triggers()[turn], fields));
        }
        outcomes = stepped;
      }
      for (Outcome outcome : outcomes) {
        count++;
        Outcome counted = counts ? outcome : new Outcome(outcome.words(), 0);
        next.accept(after(from, counted, time.low(), event.time(), restsOnLoss));
      }
    }
  }

  private long[] withWindows(
      long[] own, long number, int[] turns, Range time, boolean restsOnLoss) {
    long[] fields = windows.isEmpty() ? own : own.clone();
    for (WindowEntries window : windows) {
      window.read(fields, number, turns, time, progress, restsOnLoss ? gaps : List.of());
    }
    return fields;
  }

  private Possibility after(
      Possibility from, Outcome step, long nowNs, Range bound, boolean restsOnLoss) {
    int credit = bound.low() > debtUntilNs ? Math.max(0, from.credit()) : from.credit();
    long failedByNs = from.failedByNs();
    if (step.failures() > 0) {
      credit = Math.min(credit, Math.max(0, from.creditKeptAt(bound.low()))) + step.failures();
      failedByNs = credit > 0 ? bound.high() : Long.MIN_VALUE;
    }
    return new Possibility(
        step.words(),
        Math.max(from.nowNs(), nowNs),
        Math.min(credit, MOST_CREDIT),
        failedByNs,
        restsOnLoss);
  }
}
