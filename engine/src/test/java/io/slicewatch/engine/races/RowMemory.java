package io.slicewatch.engine.races;

import io.slicewatch.engine.judge.Fact;
import io.slicewatch.engine.judge.FailedStep;
import io.slicewatch.engine.judge.KeyHistory;
import io.slicewatch.engine.judge.Outlook;
import io.slicewatch.engine.judge.Range;
import io.slicewatch.engine.judge.Unknown;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges a slice from what an engine could remember at no cost in bytes.
 *
 * <p>A row keeps three stamps: its opening, its last arrow, and its last change since. It keeps no
 * fields. Steps whose stamps were overwritten are allowed for as unknown ones. A binding gets a
 * whole history only from its first race, drop, parent's event or failure in doubt, or from a step
 * that leaves no stamp and cannot safely be forgotten.
 */
final class RowMemory {
  /** A step that left a stamp, which is a timer if it has no fact, and the rows just after it. */
  private record Stamp(@Nullable Fact fact, Range time, Outlook rows, boolean setsVariables) {}

  private final JudgedSlice slice;
  private final Interpreter rows;
  private final long doubtFromNs;

  /** The rows with their error bounds, as the judge has them if no event is missing. */
  private final KeyHistory exact;

  /** All the stamps of the present instance, of which the row has three. */
  private final List<Stamp> stamps = new ArrayList<>();

  /** The rows after the last step before the gaps, and after the last such step that left none. */
  private Outlook beforeDoubt;

  private Outlook empty;

  /** The index of the stamp of the last arrow. */
  private int entered;

  private int next;
  private boolean hasEnded;

  /** How often it was asked whether a step may be forgotten. */
  int questions;

  private long nowNs;

  RowMemory(JudgedSlice slice) {
    this.slice = slice;
    this.rows = slice.trace.rows(slice.binding);
    this.nowNs = slice.startNs;
    this.doubtFromNs =
        slice.gaps.stream().mapToLong(gap -> gap.time().low()).min().orElse(Long.MAX_VALUE);
    this.empty = Outlook.unseen(slice.machine, nowNs);
    this.beforeDoubt = empty;
    this.exact = new KeyHistory(empty);
  }

  List<Long> violationsNs() {
    if (slice.trace.rule().hasWindowsOrLookups() || slice.gaps.isEmpty()) {
      // Such rules store every step anyway. With no gap, a history starts from an exact row.
      return slice.violationsNs(null);
    }
    if (slice.trace.rule().isCountingForm()) {
      // No further event spares a count.
      slice.gaps.clear();
      return slice.violationsNs(null);
    }
    stepsWithoutHistory();
    List<FailedStep> later =
        slice.failures.stream().filter(step -> step.stampNs() >= nowNs).toList();
    List<Long> violationsNs =
        new ArrayList<>(slice.violationsNs(null).stream().filter(ns -> ns < nowNs).toList());
    Outlook start = remembered(nowNs);
    violationsNs.addAll(
        slice.violationsNs(
            later.size() < slice.failures.size() ? start.withoutCredit() : start,
            next,
            later,
            null));
    return violationsNs;
  }

  /**
   * Returns how many events the binding takes before it needs a whole history, or -1 if it never
   * does.
   */
  int stepsWithoutHistory() {
    boolean goesOn = true;
    while (goesOn) {
      goesOn = takeNextStep();
    }
    return hasEnded ? -1 : next;
  }

  /** Takes the rows' next step, unless the binding needs a whole history from there on. */
  private boolean takeNextStep() {
    long dueNs = rows.deadlines().values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    Fact fact =
        next < slice.facts.size() && slice.facts.get(next).stampNs() <= dueNs
            ? slice.facts.get(next)
            : null;
    if (fact == null && dueNs > slice.trace.endNs()) {
      hasEnded = true;
      return false;
    }
    long errorNs = slice.events.stream().limit(next).mapToLong(Stamped::lateNs).max().orElse(0);
    Range time = fact != null ? fact.time() : new Range(dueNs - errorNs, dueNs + errorNs);
    boolean isInDoubt = time.high() >= doubtFromNs;
    if (races(fact, time, dueNs - errorNs)
        || (fact != null && slice.trace.dropped().contains(slice.events.get(next)))
        || (isInDoubt
            && (isOfParent(fact)
                || slice.failures.stream().anyMatch(step -> step.time().meets(time))))) {
      return false;
    }
    Interpreter after = rows.copy();
    step(after, fact, dueNs);
    Transition line = after.linesTaken().isEmpty() ? null : after.linesTaken().getLast();
    boolean isLive = after.bindings().contains(slice.binding);
    boolean leavesStamp =
        isLive && line != null && (line.target() >= 0 || !line.assignments().isEmpty());
    long afterNs = time.high() + 1;
    KeyHistory withStep = new KeyHistory(remembered(nowNs));
    Stream.ofNullable(fact).forEach(withStep::add);
    Outlook truly = withStep.at(slice.gaps, afterNs);
    List<Stamp> before = List.copyOf(stamps);
    Outlook rowsBefore = exact.at(List.of(), nowNs);
    if (isInDoubt && !leavesStamp) {
      if (!isLive) {
        stamps.clear();
      }
      questions++;
      KeyHistory plain = new KeyHistory(rowsBefore);
      Stream.ofNullable(fact).forEach(plain::add);
      boolean isHarmless = remembered(afterNs, plain.at(List.of(), afterNs)).covers(truly);
      stamps.clear();
      stamps.addAll(before);
      if (!isHarmless) {
        return false;
      }
    }
    step(rows, fact, dueNs);
    Stream.ofNullable(fact).forEach(exact::add);
    next += fact == null ? 0 : 1;
    nowNs = afterNs;
    if (!isLive) {
      stamps.clear();
    } else if (leavesStamp) {
      entered =
          stamps.isEmpty() || Objects.requireNonNull(line).target() >= 0 ? stamps.size() : entered;
      stamps.add(
          new Stamp(
              fact,
              time,
              exact.at(List.of(), nowNs),
              !Objects.requireNonNull(line).assignments().isEmpty()));
    }
    if (!isInDoubt) {
      beforeDoubt = exact.at(List.of(), nowNs);
      if (!isLive) {
        empty = beforeDoubt;
      }
    }
    return true;
  }

  private void step(Interpreter some, @Nullable Fact fact, long dueNs) {
    if (fact == null) {
      some.advance(dueNs);
    } else if (!Interpreter.failsItsCondition(
        slice.trace.rules(), slice.events.get(next).event())) {
      some.apply(slice.events.get(next).event());
    }
  }

  /** In a rule with several levels, every step in doubt counts as a parent's. */
  private boolean isOfParent(@Nullable Fact fact) {
    return slice.machine.rule.levels().length > 1
        || (fact != null
            && slice.machine.rule.mask(slice.machine.rule.triggers().get(fact.triggers()[0]))
                != slice.machine.rule.fullMask());
  }

  private boolean races(@Nullable Fact fact, Range time, long earliestDueNs) {
    return time.low() < nowNs
        || (fact != null && earliestDueNs <= time.high())
        || slice.facts.stream()
            .skip(next + (fact == null ? 0 : 1))
            .anyMatch(other -> other.time().low() <= time.high());
  }

  private Outlook remembered(long timeNs) {
    return remembered(timeNs, exact.at(List.of(), timeNs));
  }

  /** What the row alone tells of the binding at a time. */
  private Outlook remembered(long timeNs, Outlook plain) {
    if (timeNs <= doubtFromNs) {
      return plain;
    }
    Outlook start = stamps.isEmpty() || stamps.getFirst().time.high() >= doubtFromNs ? empty : null;
    if (!stamps.isEmpty() && stamps.getLast().time.high() < doubtFromNs) {
      return new KeyHistory(beforeDoubt).at(slice.gaps, timeNs).withRows(plain);
    }
    List<Fact> kept = new ArrayList<>();
    List<Unknown> unknowns = new ArrayList<>(slice.gaps);
    Stamp last = null;
    long forgotten = 0;
    for (int i = 0; i < stamps.size(); i++) {
      Stamp stamp = stamps.get(i);
      if (i != 0 && i != entered && i != stamps.size() - 1) {
        forgotten |= stamp.fact == null ? 0 : 1L << stamp.fact.triggers()[0];
        continue;
      } else if (stamp.time.high() < doubtFromNs) {
        boolean isChanged = stamps.stream().skip(i + 1L).anyMatch(Stamp::setsVariables);
        start = isChanged ? stamp.rows.withAnyVariables() : stamp.rows;
      } else {
        if (forgotten != 0) {
          unknowns.add(
              new Unknown(forgotten, Objects.requireNonNull(last).time.hull(stamp.time), false));
        }
        Stream.ofNullable(stamp.fact).map(fact -> withoutFields(fact, stamp)).forEach(kept::add);
      }
      forgotten = 0;
      last = stamp;
    }
    KeyHistory history = new KeyHistory(Objects.requireNonNull(start));
    kept.forEach(history::add);
    return history.at(unknowns, timeNs).withRows(plain);
  }

  /** The row's variables are taken to show the fields of the last step that set any. */
  private Fact withoutFields(Fact fact, Stamp stamp) {
    boolean isShown =
        stamp.setsVariables
            && stamps.stream().skip(stamps.indexOf(stamp) + 1L).noneMatch(Stamp::setsVariables);
    List<Fact.Choice> any = List.of(new Fact.Choice(slice.machine.fields(_ -> null), false));
    return isShown
        ? fact
        : new Fact(
            fact.triggers(),
            any,
            false,
            fact.stampNs(),
            fact.time(),
            fact.source(),
            Fact.UNORDERED,
            0);
  }
}
