package io.slicewatch.engine.races;

import io.slicewatch.engine.races.SliceReplay.Stretch;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts off the replay of a short race until its outcome is needed, which for most is never.
 *
 * <p>What other orders make of a binding matters only when its trace fails, or when a gap may have
 * met it. Until then its events are kept as {@linkplain RacedBinding#pending pending}. A {@link
 * SliceReplay} comes to the same however its events are cut into stretches, so no verdict depends
 * on what was put off. Once every timer that any order could have started has run out, all orders
 * agree, and the events are forgotten untried.
 *
 * <p>That needs a rule in which every instance times out, and none can freeze.
 */
final class Postponement {
  /** Every order of so many is tried, so a replay would leave no timer open. */
  static final int MOST_EVENTS = 5;

  /**
   * What to keep in place of a replay.
   *
   * @param kept null if all orders have come to agree
   * @param dueNs when to look at it again if no event comes
   */
  record Outcome(@Nullable RacedBinding kept, long dueNs) {
    static final Outcome OVER = new Outcome(null, Timer.NEVER);
  }

  private final ScenarioSteps steps;

  /** By trigger, the durations of the timers that it can start. */
  private final long[][] durationsNs;

  /** The parameters of a whole binding's nearest parent, or -1 if it has none. */
  private final int parentMask;

  private Postponement(ScenarioSteps steps) {
    RuleVersion rule = steps.rule;
    int[] levels = rule.levels();
    this.steps = steps;
    this.parentMask = levels.length == 1 ? -1 : levels[levels.length - 2];
    this.durationsNs = new long[rule.written().triggers().size()][];
    Arrays.setAll(durationsNs, trigger -> durationsNs(rule, trigger).distinct().toArray());
  }

  /** Returns null if a rule's replays cannot be put off. */
  static @Nullable Postponement of(ScenarioSteps steps) {
    RuleVersion rule = steps.rule;
    boolean timesOut =
        IntStream.range(1, rule.stateCount()).mapToObj(rule::timer).allMatch(Postponement::onlyEnds)
            && rule.routes().stream()
                .flatMap(Postponement::lines)
                .noneMatch(line -> line.target() == 0 || restsAtStart(line));
    boolean isPlain =
        rule.rule().states().stream()
            .flatMap(state -> state.transitions().stream())
            .noneMatch(Postponement::computes);
    return timesOut && isPlain && !rule.hasWindowsOrLookups() ? new Postponement(steps) : null;
  }

  private static boolean onlyEnds(Timer timer) {
    return timer.exists()
        && !timer.isComputed()
        && Arrays.stream(timer.lines()).allMatch(line -> line.target() == Line.DONE);
  }

  private static boolean restsAtStart(Line line) {
    return line.state() == 0 && line.target() == Line.STAY && line.sets();
  }

  /** Whether a line may overflow, or reads the time, which is only known within a bound. */
  private static boolean computes(Transition line) {
    List<Expr> parts = new ArrayList<>();
    line.forEachExpr(parts::add);
    return parts.stream().anyMatch(part -> part instanceof Expr.Time || Expr.hasArithmetic(part))
        || line.assignments().stream()
            .anyMatch(set ->
                set.value().type() != set.variable().type()
                    && set.variable().type() == FieldType.DECIMAL);
  }

  private static Stream<Line> lines(Route route) {
    return IntStream.range(0, route.rule().stateCount())
        .mapToObj(route::lines)
        .flatMap(Arrays::stream);
  }

  private static LongStream durationsNs(RuleVersion rule, int trigger) {
    return rule.routes().stream()
        .filter(route -> route.trigger() == trigger)
        .flatMap(Postponement::lines)
        .filter(line -> line.target() > 0)
        .mapToLong(line -> rule.timer(line.target()).durationNs());
  }

  /**
   * Takes a whole binding through a stretch that no gap bears on. Returns null if it must be
   * replayed.
   *
   * @param shown its events after the cut, also those past the stretch
   */
  @Nullable Outcome take(RacedBinding start, List<SliceEvent> shown, Stretch stretch) {
    List<SliceEvent> events = new ArrayList<>(start.pending());
    // A timer has run out once no event that is left can have come before it.
    long passedNs = Math.min(stretch.untilNs(), stretch.horizonNs());
    for (SliceEvent event : shown) {
      if (event.timeNs() <= stretch.untilNs()) {
        events.add(event);
      } else {
        passedNs = Math.min(passedNs, event.span().firstNs() - 1);
      }
    }
    Scenario trace = start.doubt() == null ? traceAfter(start.trace(), events) : null;
    if (trace == null) {
      return null;
    }
    InstanceState own = trace.own();
    boolean mayFail = own.isLive() && mayFail(steps.rule.timer(own.state()));
    if (mayFail && own.deadlineNs() <= stretch.untilNs()) {
      return null;
    }
    long dueNs = mayFail ? own.deadlineNs() : nextNs(start.trace(), events, own, passedNs);
    return dueNs == Timer.NEVER
        ? Outcome.OVER
        : new Outcome(new RacedBinding(start.trace(), null, events), dueNs);
  }

  private static boolean mayFail(Timer timer) {
    for (Line line : timer.lines()) {
      if (line.fails()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns null unless the events are a few plain steps, with no timer among them in any order.
   */
  private @Nullable Scenario traceAfter(Scenario start, List<SliceEvent> events) {
    if (events.isEmpty() || events.size() > MOST_EVENTS) {
      return null;
    }
    long firstTimerNs = start.earliestTimerNs();
    long lastEventNs = Long.MIN_VALUE;
    Scenario trace = start;
    for (SliceEvent event : events) {
      boolean stepsParent = parentMask != -1 && (event.route().mask() & ~parentMask) == 0;
      if (event.isLost()
          || steps.isObserver(event)
          || stepsParent
          || steps.closelyFollowsChange(event)) {
        return null;
      }
      for (long durationNs : durationsNs[event.trigger()]) {
        firstTimerNs = Math.min(firstTimerNs, event.timerStart().plus(durationNs).firstNs());
      }
      lastEventNs = Math.max(lastEventNs, event.span().lastNs());
      trace = steps.asRows(trace, event);
    }
    return lastEventNs < firstTimerNs && !trace.hasFailed() ? trace : null;
  }

  /**
   * The next time at which the orders may come to agree, or never if they have. A gap that has
   * begun by then must hear of it. Timers only end instances, so it is not while the trace has one.
   */
  private long nextNs(Scenario start, List<SliceEvent> events, InstanceState own, long passedNs) {
    long fromNs = Math.max(passedNs + 1, own.isLive() ? own.due().lastNs() : Long.MIN_VALUE);
    long nextNs = Timer.NEVER;
    long lastEventNs = Long.MIN_VALUE;
    for (InstanceState instance : start.instances()) {
      nextNs = sooner(nextNs, instance.due().lastNs(), fromNs);
    }
    for (SliceEvent event : events) {
      lastEventNs = Math.max(lastEventNs, event.span().lastNs());
      for (long durationNs : durationsNs[event.trigger()]) {
        nextNs = sooner(nextNs, event.timerStart().plus(durationNs).lastNs(), fromNs);
      }
    }
    // With no timer at all, an event is still needed while another may race with it.
    return sooner(nextNs, nextNs == Timer.NEVER ? lastEventNs : nextNs, passedNs + 1);
  }

  private static long sooner(long timeNs, long otherNs, long fromNs) {
    return otherNs >= fromNs ? Math.min(timeNs, otherNs) : timeNs;
  }
}
