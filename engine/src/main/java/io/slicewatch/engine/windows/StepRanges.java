package io.slicewatch.engine.windows;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.IntervalEvaluator;
import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether one step's lines come out the same over all the values that its windows may truly
 * have. The lines of every state count, with any variables, since the instance may be in doubt too.
 */
final class StepRanges {
  private static final int MOST_RACERS_TRIED = 8;

  private final WindowPlan plan;
  private final WindowStep step;
  private final BindingWindows owner;
  private final IntervalEvaluator intervalEvaluator;
  private final Value[] variables;
  private final Map<String, Value> fields;
  private boolean mayOverflow;
  private boolean heedsDrops = true;

  /** A later racer that is taken to have truly come later. */
  private @Nullable WindowStep follower;

  StepRanges(WindowPlan plan, WindowStep step) {
    this.plan = plan;
    this.step = step;
    this.owner = step.owner;
    this.intervalEvaluator =
        new IntervalEvaluator(Value.between(step.earliestNs, Math.max(step.timeNs, step.latestNs)));
    this.variables = plan.anyVariables();
    this.fields =
        step.isDropped
            ? new HashMap<>()
            : Value.ofFields(step.route.stepType(), step.fields, 0, false);
  }

  /**
   * Whether error bounds and dropped events change nothing. A first try takes every entry that is
   * near an end of a window as unsure, at a fixed cost. Only a step near a limit needs each
   * weighed.
   *
   * @param hasGap whether any other events may be in the windows too
   */
  boolean isSettled(boolean hasGap) {
    return !plan.readsWindow(step.route.trigger())
        || holdsThroughout(hasGap, false)
        || holdsThroughout(hasGap, true);
  }

  /** The same, as if no event had been dropped. */
  StepRanges withoutDrops() {
    heedsDrops = false;
    return this;
  }

  /** Whether another order may give the step a sum that overflows. */
  boolean mayFreeze() {
    return !isSettled(false) && mayOverflow;
  }

  /**
   * Whether some window may truly have been 0, unlike by the stamps, so that the step overflows.
   */
  boolean mayDivideByZero() {
    return IntStream.range(0, owner.logs.length)
        .anyMatch(window ->
            mayBeZero(window, false) && mayBeZero(window, true) && overflowsIfZero(window));
  }

  /** The range of a least or greatest that may be absent is open at one end, and says nothing. */
  private boolean mayBeZero(int window, boolean weighsEach) {
    WindowRange range = range(window, weighsEach);
    Value value = range.value();
    boolean isOpen = plan.windows.get(window).kind().mayBeAbsent() && !range.second().isExact();
    return !isOpen && !value.isExact() && value.low() <= 0 && value.high() >= 0;
  }

  /**
   * Ranges do not know that two windows are empty together, so one that guards the division would
   * seem not to. The overflow counts only if it happens at both ends of the others' ranges.
   */
  private boolean overflowsIfZero(int window) {
    return new StepRanges(plan, step).overflowsIfZero(window, Value::low)
        && new StepRanges(plan, step).overflowsIfZero(window, Value::high);
  }

  private boolean overflowsIfZero(int window, ToLongFunction<Value> endOfOthers) {
    for (int index = 0; index < owner.logs.length; index++) {
      assume(index, range(index, true));
      if (index != window) {
        for (EventSchema.Field field : plan.windows.get(index).fields()) {
          fields.computeIfPresent(
              field.name(), (_, value) -> Value.of(endOfOthers.applyAsLong(value)));
        }
      }
    }
    fields.put(plan.windows.get(window).fields().getFirst().name(), Value.of(0));
    for (Transition line : linesThatMayBeTried()) {
      if (mayHold(line.guard())) {
        line.assignments().forEach(set -> valueOf(set.value()));
      }
    }
    return intervalEvaluator.mayOverflow();
  }

  private void assume(int window, WindowRange range) {
    List<EventSchema.Field> names = plan.windows.get(window).fields();
    fields.put(names.getLast().name(), range.second());
    fields.put(names.getFirst().name(), range.value());
  }

  /** The first later racer that has surely come before the step, if the step's sum overflows. */
  @Nullable WindowStep neededToFreeze() {
    return laterRacers()
        .filter(racer -> racer.entered != 0)
        .limit(MOST_RACERS_TRIED)
        .filter(racer -> new StepRanges(plan, step).fitsBefore(racer))
        .findFirst()
        .orElse(null);
  }

  private boolean fitsBefore(WindowStep racer) {
    follower = racer;
    return holdsThroughout(false, true)
        && IntStream.range(0, owner.logs.length).noneMatch(this::isUnknown);
  }

  /** Whether a message must not state a window's value, even with no gap. */
  boolean isUnknown(int window) {
    Value excess = fields.get(plan.windows.get(window).excess().name());
    return mayHaveDrop(window) || (excess != null && !excess.equals(Value.of(0)));
  }

  /**
   * The message of a line that the stamped windows lead to fail, in any state, with the initial
   * variables.
   */
  @Nullable String failureByWindow() {
    Rule text = plan.version.textAt(step.timeNs).getValue();
    Arrays.setAll(
        variables, i -> Objects.requireNonNull(valueOf(text.variables().get(i).initial())));
    for (State state : text.states()) {
      boolean hasRead = false;
      for (Transition line :
          WindowPlan.lines(state, text.triggers().get(step.route.trigger())).toList()) {
        hasRead |= plan.windows.stream().anyMatch(window -> window.isReadIn(line.guard()));
        Value holds = line.guard() == null ? Value.TRUE : valueOf(line.guard());
        List<Expr> parts = line.failure();
        if (Value.FALSE.equals(holds)) {
          continue;
        } else if (holds != null && hasRead && parts != null) {
          return parts.stream()
              .map(part -> Objects.requireNonNull(valueOf(part)).show(part.type()))
              .collect(Collectors.joining());
        }
        break;
      }
    }
    return null;
  }

  /** Whether the ranges leave open what the step does to an instance, and not only if it fails. */
  boolean leavesInstanceOpen() {
    return !isSettled(false) && (mayOverflow || plan.steers(step.route.trigger()));
  }

  /**
   * Whether the step may change an instance in some state, unless it {@link #leavesInstanceOpen}.
   */
  boolean mayWrite() {
    return plan.lines(step.route.trigger()).stream()
        .anyMatch(line -> WindowPlan.writes(line) && mayHold(line.guard()));
  }

  private boolean holdsThroughout(boolean hasGap, boolean weighsEach) {
    List<Window> inexact = new ArrayList<>();
    List<Window> overflowing = new ArrayList<>();
    for (int index = 0; index < owner.logs.length; index++) {
      WindowRange range = range(index, weighsEach);
      if (hasGap || (heedsDrops && mayHaveDrop(index))) {
        range.open();
      }
      Window window = plan.windows.get(index);
      assume(index, range);
      if (!range.value().isExact() || (window.fields().size() > 1 && !range.second().isExact())) {
        inexact.add(window);
      }
      if (window.kind() == Window.Kind.SUM && !range.second().isExact()) {
        overflowing.add(window);
      }
    }
    List<Transition> tried = inexact.isEmpty() ? List.of() : linesThatMayBeTried();
    if (overflowing.stream().anyMatch(sum -> tried.stream().anyMatch(line -> reads(line, sum)))) {
      mayOverflow = weighsEach;
      return false;
    }
    for (Transition line : tried) {
      if (!isSame(line.guard(), inexact)
          || (mayHold(line.guard())
              && !line.assignments().stream().allMatch(set -> isSame(set.value(), inexact)))) {
        return false;
      }
    }
    return true;
  }

  /** Each state's lines, up to the first that surely holds. */
  private List<Transition> linesThatMayBeTried() {
    List<Transition> tried = new ArrayList<>();
    for (List<Transition> ofState : plan.linesByState(step.route.trigger())) {
      for (Transition line : ofState) {
        tried.add(line);
        if (line.guard() == null || Value.TRUE.equals(valueOf(line.guard()))) {
          break;
        }
      }
    }
    return tried;
  }

  private static boolean reads(Transition line, Window window) {
    List<Expr> parts = new ArrayList<>();
    line.forEachExpr(parts::add);
    return parts.stream().anyMatch(window::isReadAs);
  }

  private boolean mayHold(@Nullable Expr guard) {
    return guard == null || !Value.FALSE.equals(valueOf(guard));
  }

  /** Whether an expression's value does not depend on where in their ranges some windows are. */
  private boolean isSame(@Nullable Expr expr, List<Window> inexact) {
    if (expr == null || inexact.stream().noneMatch(window -> window.isReadIn(expr))) {
      return true;
    }
    Value value = valueOf(expr);
    return (value != null && value.isExact())
        || switch (expr) {
          case Expr.Not not -> isSame(not.operand(), inexact);
          case Expr.Binary binary ->
              isSame(binary.left(), inexact) && isSame(binary.right(), inexact);
          default -> false;
        };
  }

  private @Nullable Value valueOf(Expr expr) {
    return intervalEvaluator.value(expr, new IntervalEvaluator.Facts(variables, fields));
  }

  private boolean mayHaveDrop(int window) {
    WindowLog log = owner.logs[window];
    return log.lastDropNs >= Times.plus(step.earliestNs, -log.window.durationNs())
        || (owner.hasDrops
            && laterRacers().anyMatch(later -> (later.mayHaveEntered >>> window & 1) != 0));
  }

  /** The steps that are later in the trace, and may have come first. */
  Stream<WindowStep> laterRacers() {
    return owner.steps.subList(step.place + 1, owner.steps.size()).stream()
        .takeWhile(later -> later.timeNs - owner.worstErrorNs < step.latestNs)
        .filter(later -> !later.isOutOfPlace && !step.precedes(later));
  }

  private WindowRange range(int window, boolean weighsEach) {
    WindowLog log = owner.logs[window];
    WindowRange range = new WindowRange(log);
    long end = step.ends[window];
    long start = Math.min(end, log.startAt(step.timeNs));
    long errorNs = log.worstErrorNs;
    if (errorNs == 0 && step.errorNs() == 0) {
      range.add(start, end, true);
      return range;
    }
    boolean isAlike = plan.countsLikeEvents(step.timeNs) && step.hasEntered(window);
    // An event that is like its racers stands for whichever of them truly had its place.
    long earliestNs = isAlike ? step.timeNs - errorNs : step.earliestNs;
    long latestNs = isAlike ? step.timeNs + errorNs : step.latestNs;
    long durationNs = log.window.durationNs();
    long own = step.hasEntered(window) ? end - 1 : end;
    long first = Math.min(own, log.firstFrom(Times.plus(earliestNs - errorNs, -durationNs), start));
    long sureFrom =
        Math.min(own, log.firstFrom(Times.plus(latestNs + errorNs, -durationNs), start));
    long sureEnd =
        isAlike ? own : Math.clamp(log.firstFrom(earliestNs - errorNs, end), sureFrom, own);
    long last = isAlike ? end : Math.max(end, log.firstFrom(latestNs + errorNs + 1, end));
    range.add(sureFrom, sureEnd, true);
    range.add(own, end, true);
    if (!weighsEach) {
      range.add(first, sureFrom, false);
      range.add(sureEnd, own, false);
      range.add(end, last, false);
    } else if (isAlike) {
      weighAlike(range, log, first, sureFrom, own);
    } else {
      weighEach(range, window, first, sureFrom, sureEnd);
    }
    return range;
  }

  /**
   * The kth of some events in the true order is no further from the kth in the trace than the worst
   * bound among their neighbours. So that bound is all that matters at each end of the window.
   */
  private void weighAlike(WindowRange range, WindowLog log, long first, long sureFrom, long own) {
    long earliestNs = step.earliestNs;
    long latestNs = step.latestNs;
    for (long entry = log.firstFrom(step.timeNs - log.worstErrorNs, own); entry < own; entry++) {
      latestNs = Math.max(latestNs, log.latestNs(entry));
    }
    for (WindowStep later : laterRacers().filter(each -> each.hasEntered(0)).toList()) {
      earliestNs = Math.min(earliestNs, later.earliestNs);
    }
    boolean isShort = earliestNs < Times.plus(latestNs, -log.window.durationNs());
    for (long entry = first; entry < sureFrom; entry++) {
      if (mayBeInside(log, entry, earliestNs)) {
        range.add(entry, entry + 1, !isShort && isInside(log, entry, latestNs));
      }
    }
  }

  private void weighEach(WindowRange range, int window, long first, long sureFrom, long sureEnd) {
    WindowLog log = owner.logs[window];
    Set<Long> provedEarlier = new HashSet<>();
    for (int place = step.place - 1;
        place >= 0 && owner.steps.get(place).timeNs + owner.worstErrorNs > step.earliestNs;
        place--) {
      WindowStep earlier = owner.steps.get(place);
      if (earlier.hasEntered(window) && earlier.precedes(step)) {
        provedEarlier.add(earlier.ends[window] - 1);
      }
    }
    long own = step.ends[window] - (step.hasEntered(window) ? 1 : 0);
    // An entry has no step here if it was judged before this one's source was known.
    LongPredicate isEarlier =
        entry -> log.latestNs(entry) <= step.earliestNs || provedEarlier.contains(entry);
    LongStream.concat(LongStream.range(first, sureFrom), LongStream.range(sureEnd, own))
        .filter(entry -> mayBeInside(log, entry, step.earliestNs))
        .forEach(entry ->
            range.add(
                entry, entry + 1, isEarlier.test(entry) && isInside(log, entry, step.latestNs)));
    laterRacers()
        .filter(later -> later.hasEntered(window) && !later.equals(follower))
        .forEach(later -> range.add(later.ends[window] - 1, later.ends[window], false));
  }

  private static boolean mayBeInside(WindowLog log, long entry, long earliestNs) {
    return log.latestNs(entry) >= Times.plus(earliestNs, -log.window.durationNs());
  }

  private static boolean isInside(WindowLog log, long entry, long latestNs) {
    return log.earliestNs(entry) >= Times.plus(latestNs, -log.window.durationNs());
  }
}
