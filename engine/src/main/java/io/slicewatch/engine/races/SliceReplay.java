package io.slicewatch.engine.races;

import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.races.Orders.Stage;
import io.slicewatch.engine.races.RacedBinding.Doubt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays one binding's events ahead of the rows, in the trace's order and in every other that the
 * clocks allow, and finds the failures that some order avoids.
 *
 * <p>The events that change instances are cut into <em>groups</em>, each as short as it can be with
 * no event in it that races, to any effect, with a later one. Most are one event. A failure in the
 * trace's order stands if every scenario has a failure of its own whose span overlaps it, and each
 * of those stands for only one. Observers stay out of the groups, because a shard may get only some
 * of them, and are judged afterwards by {@link Observers}.
 *
 * <p>What it finds depends on the slice alone, and not on where it starts and stops.
 */
final class SliceReplay {
  /**
   * A stretch to play.
   *
   * @param horizonNs every event that is not given truly happened after this
   */
  record Stretch(long cutNs, long untilNs, long horizonNs) {}

  /** A failure in the trace's order that has yet to be judged. */
  private record Failure(long timeNs, Span span, @Nullable SliceEvent event) {}

  /** A failing step, which is a deadline if it has no event. Several may share an instant. */
  record Step(long timeNs, @Nullable SliceEvent event) {}

  /** The stretch's failures that are only suspects. */
  final List<Step> suspects = new ArrayList<>();

  private final ScenarioSteps steps;
  private final Orders orders;
  private final Stretch stretch;
  private final List<SliceEvent> writers = new ArrayList<>();
  private final BitSet triggers = new BitSet();
  private final Observers observers;
  private final TimerStarts timerStarts;
  private final Deque<Failure> unjudged = new ArrayDeque<>();

  /** For each writer, a time before which neither it nor any later one happened. */
  private final long[] floorsNs;

  private Scenario trace;
  private @Nullable Doubt doubt;
  private int next;
  private long lastStepNs = Long.MIN_VALUE;
  private long latestNs = Long.MIN_VALUE;
  private RacedBinding kept;
  private int keptWriters;
  private long undecidedNs = Long.MAX_VALUE;
  private boolean hasRaced;
  private boolean isPastObservers;

  /** Whether the doubt has gone past the stretch, where a new child may yet have to copy it. */
  private boolean isPastChildren;

  /** Plays a binding from what was kept, given its events after the cut. */
  SliceReplay(ScenarioSteps steps, RacedBinding start, List<SliceEvent> events, Stretch stretch) {
    this.steps = steps;
    this.orders = new Orders(steps);
    this.stretch = stretch;
    this.trace = start.trace();
    this.doubt = start.doubt();
    this.kept = start;
    this.observers = new Observers(steps, orders, stretch, trace);
    writers.addAll(start.pending());
    for (SliceEvent event : events) {
      if (steps.commutation.isObserver(event.trigger())) {
        observers.add(event, writers.size());
      } else {
        writers.add(event);
      }
    }
    this.timerStarts = new TimerStarts(steps.commutation, writers);
    this.floorsNs = new long[writers.size() + 1];
    floorsNs[writers.size()] = Times.plus(stretch.horizonNs, 1);
    for (int i = writers.size() - 1; i >= 0; i--) {
      floorsNs[i] = Math.min(floorsNs[i + 1], writers.get(i).span().firstNs());
      triggers.set(writers.get(i).trigger());
    }
    play();
  }

  /**
   * The time of the first failure that cannot be judged without seeing further, if there is one.
   */
  long undecidedNs() {
    return undecidedNs;
  }

  /** Whether the order of anything in the slice made a difference. */
  boolean hasRaced() {
    return hasRaced || !suspects.isEmpty();
  }

  /** What to go on from when the rule's cut is at the end of the stretch. */
  RacedBinding kept() {
    List<SliceEvent> pending =
        writers.subList(keptWriters, writers.size()).stream()
            .filter(event -> event.timeNs() <= stretch.untilNs)
            .toList();
    return new RacedBinding(kept.trace(), kept.doubt(), pending);
  }

  private void play() {
    observers.passed(List.of(), List.of(), scenarios());
    boolean isKnown = true;
    while (isKnown) {
      keep();
      settle();
      judge();
      settle();
      long eventNs = next < writers.size() ? writers.get(next).timeNs() : Long.MAX_VALUE;
      long deadlineNs = trace.deadlineNs();
      if (Math.min(eventNs, deadlineNs) > stretch.untilNs
          && (unjudged.isEmpty() || unjudged.getFirst().timeNs > stretch.untilNs)
          && floorsNs[next] > observers.neededNs()) {
        break;
      }
      isKnown = deadlineNs < eventNs ? takeDeadline() : takeGroup();
    }
    keep();
    unjudged.forEach(failure -> undecided(failure.timeNs));
    failUnplayed();
    observers.judge(floorsNs[next], event -> suspect(event.timeNs(), event), this::undecided);
  }

  private List<Scenario> scenarios() {
    return doubt == null ? List.of(trace) : doubt.scenarios();
  }

  /** Remembers this point, if nothing after the stretch can need an earlier one. */
  private void keep() {
    if (unjudged.isEmpty()
        && !isPastObservers
        && !isPastChildren
        && lastStepNs <= stretch.untilNs
        && latestNs < observers.floorNs()) {
      long floorNs = Math.min(floorsNs[next], observers.floorNs());
      Doubt rest = settled(Math.min(floorNs, Times.plus(stretch.untilNs, 1)));
      kept = new RacedBinding(trace, rest, List.of());
      keptWriters = next;
    }
  }

  /** Fires the scenarios' timers, and passes a later observer only to judge a failure. */
  private void settle() {
    long floorNs = floorsNs[next];
    isPastObservers |= !unjudged.isEmpty() && floorNs > observers.floorNs();
    long beforeNs = isPastObservers ? floorNs : Math.min(floorNs, observers.floorNs());
    isPastChildren = isPastChildren || (isParent() && changesAfterStretch(beforeNs));
    doubt = settled(beforeNs);
  }

  private boolean isParent() {
    return trace.top() < steps.rule.levels().length - 1;
  }

  /** Whether settling the doubt up to a time does more than settling it to the stretch's end. */
  private boolean changesAfterStretch(long beforeNs) {
    Doubt atEnd = beforeNs > stretch.untilNs ? settled(stretch.untilNs + 1) : null;
    return atEnd != null
        && ((atEnd.leastUntilNs() > stretch.untilNs && atEnd.leastUntilNs() < beforeNs)
            || timers(atEnd.scenarios()).anyMatch(due -> Orders.isSure(due, dueByNs(), beforeNs)));
  }

  private static Stream<Span> timers(List<Scenario> scenarios) {
    return scenarios.stream()
        .flatMap(scenario -> Arrays.stream(scenario.instances()))
        .map(InstanceState::due);
  }

  /** A scenario's timer that may be due by this time comes before the trace's next. */
  private long dueByNs() {
    return Math.max(latestNs, Times.plus(trace.earliestTimerNs(), -1));
  }

  /** The doubt once the timers have fired that come before the trace's next, and before a time. */
  private @Nullable Doubt settled(long floorNs) {
    if (doubt == null) {
      return null;
    }
    List<Scenario> fired = orders.fire(doubt.scenarios(), dueByNs(), floorNs);
    // Forgetting a failure lets scenarios merge. That waits for the timers that may have fired by
    // then, or else it would matter whether the horizon was far enough for them to fire first.
    long timerNs =
        timers(fired)
            .mapToLong(Span::firstNs)
            .filter(firstNs -> firstNs != Long.MIN_VALUE)
            .reduce(trace.earliestTimerNs(), Math::min);
    long unjudgedNs = unjudged.stream().mapToLong(f -> f.span.firstNs()).min().orElse(floorNs);
    long neededNs = Math.min(Math.min(floorNs, timerNs), unjudgedNs);
    Doubt rest =
        doubt.with(ScenarioSet.distinct(fired.stream().map(s -> s.forgetting(neededNs)).toList()));
    return unjudged.isEmpty() && floorNs > rest.leastUntilNs() && rest.agreesWith(trace, 0)
        ? null
        : rest;
  }

  /** Judges the failures for which the scenarios have gone far enough. */
  private void judge() {
    while (!unjudged.isEmpty()) {
      Failure failure = unjudged.getFirst();
      Doubt current = Objects.requireNonNull(doubt);
      List<Scenario> spared =
          current.scenarios().stream().filter(s -> s.failureIn(failure.span) < 0).toList();
      if (spared.isEmpty() && !current.scenarios().isEmpty()) {
        doubt =
            current.with(current.scenarios().stream().map(s -> s.reporting(failure.span)).toList());
      } else if (spared.isEmpty() || spared.stream().anyMatch(s -> isPast(s, failure.span))) {
        suspect(failure.timeNs, failure.event);
      } else {
        return;
      }
      unjudged.removeFirst();
    }
  }

  /** Whether a scenario has taken every step that could fail in a span. */
  private boolean isPast(Scenario scenario, Span span) {
    InstanceState own = scenario.own();
    return floorsNs[next] > span.lastNs()
        && (own.hasOpenTimer() || own.due().firstNs() > span.lastNs());
  }

  /** Fires the trace's next timer, and tells whether enough was known to. */
  private boolean takeDeadline() {
    long deadlineNs = trace.deadlineNs();
    Span due = trace.due();
    if (due.lastNs() > stretch.horizonNs) {
      return false;
    }
    if (doubt == null && due.lastNs() >= floorsNs[next]) {
      startDoubt();
    }
    follow(steps.timerAsRows(trace), deadlineNs, due, null);
    return true;
  }

  /** Takes the next group of writers, and tells whether enough was known to. */
  private boolean takeGroup() {
    if (next == writers.size()) {
      return false;
    }
    int end = next + 1;
    Span span = writers.get(next).span();
    for (int member = next; member < end; member++) {
      span = span.hull(writers.get(member).span());
      if (span.lastNs() > stretch.horizonNs) {
        return false;
      } else if (end - next <= Orders.MOST_EVENTS) {
        // Once an event may come after a racer, the state that it meets is no longer known.
        boolean isAlone = member == next && lastRacer(member, true) == member;
        int last = isAlone ? member : lastRacer(member, false);
        end = Math.min(Math.max(end, last + 1), next + Orders.MOST_EVENTS + 1);
      }
    }
    List<SliceEvent> group = writers.subList(next, end);
    if (doubt == null
        && (group.size() > 1
            || timerStarts.isPreceded(next)
            || timerStarts.outlasts(next)
            || trace.earliestTimerNs() < span.lastNs()
            || steps.dependsOnClock(trace, group.getFirst()))) {
      startDoubt();
    }
    List<Stage> stages = new ArrayList<>();
    List<Scenario> before = scenarios();
    doubt = doubt == null ? null : tryOrders(doubt, group, span, stages);
    for (SliceEvent event : group) {
      while (trace.deadlineNs() < event.timeNs()) {
        follow(steps.timerAsRows(trace), trace.deadlineNs(), trace.due(), null);
      }
      observers.reach(next++);
      follow(steps.asRows(trace, event), event.timeNs(), span, event);
      observers.reached(trace);
    }
    if (doubt == null) {
      stages = List.of(new Stage(0, before), new Stage(1, scenarios()));
    }
    observers.passed(group, stages, scenarios());
    return true;
  }

  private Doubt tryOrders(Doubt before, List<SliceEvent> group, Span span, List<Stage> stages) {
    List<SliceEvent> widened = new ArrayList<>();
    long restartedByNs = before.restartedByNs();
    for (int i = next; i < next + group.size(); i++) {
      widened.add(timerStarts.widened(i, restartedByNs));
      if (timerStarts.outlasts(i)) {
        restartedByNs = Math.max(restartedByNs, writers.get(i).span().lastNs());
      }
    }
    List<Scenario> after =
        group.size() > Orders.MOST_EVENTS || span.firstNs() <= before.untriedUntilNs()
            ? null
            : orders.tryAll(before.scenarios(), widened, span, stages);
    if (after != null) {
      return new Doubt(after, before.untriedUntilNs(), restartedByNs);
    }
    long byNs = Math.max(before.untriedUntilNs(), span.lastNs());
    List<Scenario> anything = orders.anythingAfter(before.scenarios(), group, byNs);
    stages.clear();
    stages.add(new Stage(0, before.scenarios()));
    stages.add(new Stage(Stage.UNTRIED, anything));
    return new Doubt(anything, group.size() > 1 ? byNs : before.untriedUntilNs(), restartedByNs);
  }

  /** The index of the last writer that races to some effect with this one, or else its own. */
  private int lastRacer(int index, boolean isNext) {
    SliceEvent event = writers.get(index);
    BitSet rivals = rivals(event, isNext);
    if (timerStarts.isPreceded(index) || timerStarts.outlasts(index)) {
      // With bounds this uneven, one of two like events may have kept the other's timer from
      // firing.
      int family = steps.commutation.timerFamily(event.trigger());
      triggers.stream()
          .filter(other -> steps.commutation.timerFamily(other) == family)
          .forEach(rivals::set);
    }
    long missedNs = lastMissedDeadlineNs(event);
    List<SliceEvent> followers = new ArrayList<>(List.of(event));
    int last = index;
    for (int i = index + 1;
        i < writers.size()
            && floorsNs[i] < event.span().lastNs()
            && (!rivals.isEmpty() || floorsNs[i] <= missedNs);
        i++) {
      SliceEvent later = writers.get(i);
      if (followers.stream().anyMatch(follower -> follower.precedes(later))) {
        if (!Sources.isOrdered(later.incarnation())
            || followers.stream().noneMatch(known -> known.incarnation() == later.incarnation())) {
          followers.add(later);
        }
      } else if (rivals.get(later.trigger()) || later.span().firstNs() <= missedNs) {
        last = i;
        if (last - next >= Orders.MOST_EVENTS) {
          break;
        }
      }
    }
    return last;
  }

  /**
   * The latest that a running timer can fire, of those that are sure to fire before an event. A
   * later writer that may have come by then races with the event even if the two commute, since
   * taking the event first would fire the timer.
   */
  private long lastMissedDeadlineNs(SliceEvent event) {
    long missedNs = Long.MIN_VALUE;
    for (Scenario scenario : scenarios()) {
      for (InstanceState instance : scenario.instances()) {
        long dueNs = instance.due().lastNs();
        if (dueNs < event.span().firstNs()) {
          missedNs = Math.max(missedNs, dueNs);
        }
      }
    }
    return missedNs;
  }

  /** The triggers whose order with this one matters. Only the next writer's state is known. */
  private BitSet rivals(SliceEvent event, boolean isNext) {
    BitSet rivals = new BitSet();
    for (int other = triggers.nextSetBit(0); other >= 0; other = triggers.nextSetBit(other + 1)) {
      rivals.set(other, !steps.commutes(event, other, isNext ? scenarios() : List.of()));
    }
    return rivals;
  }

  private void startDoubt() {
    doubt = new Doubt(List.of(trace), Long.MIN_VALUE, Long.MIN_VALUE);
  }

  /** Moves the trace on by a step, whose failure must be judged if there is doubt. */
  private void follow(Scenario after, long timeNs, Span span, @Nullable SliceEvent event) {
    if (doubt != null && !after.failures().isEmpty()) {
      unjudged.add(new Failure(timeNs, span, event));
    }
    hasRaced |= doubt != null;
    trace = after.failures().isEmpty() ? after : after.withFailures(List.of());
    lastStepNs = timeNs;
    latestNs = Math.max(latestNs, span.lastNs());
  }

  /** Follows the trace through what is left of the stretch, where any failure has to wait. */
  private void failUnplayed() {
    Scenario rest = trace;
    for (int i = next; ; i++) {
      long eventNs = i < writers.size() ? writers.get(i).timeNs() : Long.MAX_VALUE;
      for (long dueNs; (dueNs = rest.deadlineNs()) < eventNs && dueNs <= stretch.untilNs; ) {
        rest = undecidedIfFailing(steps.timerAsRows(rest), dueNs);
      }
      observers.reach(i);
      if (eventNs > stretch.untilNs) {
        return;
      }
      rest = undecidedIfFailing(steps.asRows(rest, writers.get(i)), eventNs);
      observers.reached(rest);
    }
  }

  private Scenario undecidedIfFailing(Scenario after, long timeNs) {
    if (!after.failures().isEmpty()) {
      undecided(timeNs);
    }
    return after.withFailures(List.of());
  }

  private boolean isInStretch(long timeNs) {
    return timeNs > stretch.cutNs && timeNs <= stretch.untilNs;
  }

  private void undecided(long timeNs) {
    undecidedNs = isInStretch(timeNs) ? Math.min(undecidedNs, timeNs) : undecidedNs;
  }

  private void suspect(long timeNs, @Nullable SliceEvent event) {
    if (isInStretch(timeNs)) {
      suspects.add(new Step(timeNs, event));
    }
  }
}
