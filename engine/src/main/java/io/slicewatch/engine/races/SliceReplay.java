package io.slicewatch.engine.races;

import io.slicewatch.engine.races.Orders.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plays one binding's events ahead of the rows, in the trace's order and in every other that the
 * clocks allow, and finds the failures that some order avoids.
 *
 * <p>It makes two kinds of move. One takes the next group of {@link Writers}. The other lets true
 * time pass a moment at which something falls due, if no writer that is left can have come by then.
 * Which move is next, and what it does, follows from the slice alone. The stretch decides only
 * after which move to stop, so no verdict depends on where an engine pauses or how far it can see.
 *
 * <p>A failure in the trace's order stands if its event fails in every order, or if every scenario
 * has a failure that may have happened at the same time. Each of those stands for only one. Events
 * that change nothing make no moves, because a shard may get only some of them, and are judged
 * afterwards by {@link Observers}.
 */
final class SliceReplay {
  /**
   * A stretch to play.
   *
   * @param horizonNs every event that is not given truly happened after this
   */
  record Stretch(long cutNs, long untilNs, long horizonNs) {
    boolean holds(long timeNs) {
      return timeNs > cutNs && timeNs <= untilNs;
    }
  }

  /** A failing step, which is a deadline if it has no event. Several may share an instant. */
  record Step(long timeNs, @Nullable SliceEvent event) {
    /** Stands for a step that an earlier stretch has answered for. */
    static final Step EARLIER = new Step(Long.MIN_VALUE, null);
  }

  /** A failing step, and the times in the trace of its group's first and last events. */
  record Tried(Step step, Span group) {}

  /** A failure, and the latest true time of the moves from its own until it was judged. */
  record Matched(Step step, long byNs) {}

  /** A failing sum or observer, and the totals that earlier races may have left for it instead. */
  record OtherTotals(Step step, List<InstanceState> met) {}

  /** A replay takes sums in the trace's order, so {@link Margins} must weigh these too. */
  final List<OtherTotals> otherTotals = new ArrayList<>();

  /** The stretch's failures that are only suspects. */
  final List<Step> suspects = new ArrayList<>();

  /** The stretch's failures in groups whose every order was tried. */
  final List<Tried> tried = new ArrayList<>();

  /** The stretch's failures that stand since each other order has one, perhaps at another step. */
  final List<Matched> matched = new ArrayList<>();

  /** The stretch's failures and dropped events that meet another instance in some other order. */
  final List<Step> meetingOthers = new ArrayList<>();

  /**
   * The stretch's <em>settlements</em>. At each of these times, the orders that gave the binding
   * different instances are about to agree, or have just come to. Only gaps need them.
   */
  final List<Long> settlementsNs = new ArrayList<>();

  /** The time of the stretch's first observer that overflows in some order, if any does. */
  long frozenNs = Long.MAX_VALUE;

  private final boolean findsSettlements;
  private final ScenarioSteps steps;
  private final Orders orders;
  private final Stretch stretch;
  private final List<SliceEvent> slice;
  private final Writers writers;
  private final Observers observers;

  /** The step of each of {@link Doubt#unjudged}. */
  private final List<Matched> unjudged = new ArrayList<>();

  private Scenario trace;
  private @Nullable Doubt doubt;
  private int next;

  /** The scenarios on the way of the last move, or null after the last of all. */
  private @Nullable List<Scenario> during = List.of();

  /** The time in the trace of the latest step taken. */
  private long lastStepNs = Long.MIN_VALUE;

  /** An event that truly happened at or after this came after all the moves so far. */
  private long reachedNs = Long.MIN_VALUE;

  private RacedBinding kept;
  private int keptWriters;
  private long undecidedNs = Long.MAX_VALUE;
  private boolean hasRaced;
  private boolean differedBeforeMove;
  private @Nullable Doubt doubtBeforeMove;

  /** Gets ready to {@link #play} a binding from what was kept, given its events after the cut. */
  SliceReplay(
      ScenarioSteps steps,
      RacedBinding start,
      List<SliceEvent> events,
      Stretch stretch,
      boolean findsSettlements) {
    this.findsSettlements = findsSettlements;
    this.steps = steps;
    this.orders = new Orders(steps);
    this.stretch = stretch;
    this.trace = start.trace();
    this.doubt = start.doubt();
    this.kept = start;
    List<SliceEvent> given = new ArrayList<>(start.pending());
    given.addAll(events);
    this.slice = Links.trace(given, this::isLink, stretch.horizonNs);
    List<SliceEvent> all = new ArrayList<>(slice);
    all.subList(0, start.pending().size()).removeIf(this::isLink);
    List<SliceEvent> changing = new ArrayList<>(all);
    changing.removeIf(steps::isObserver);
    this.writers = new Writers(steps, trace.top(), changing, stretch.horizonNs);
    this.observers = new Observers(steps, orders, writers, stretch, trace, all);
    if (doubt != null) {
      hasRaced = true;
      doubt.unjudged().forEach(_ -> unjudged.add(new Matched(Step.EARLIER, Long.MIN_VALUE)));
    }
  }

  /**
   * The time of the first failure that cannot be judged without seeing further, if there is one.
   */
  long undecidedNs() {
    return undecidedNs;
  }

  /** Whether the order of anything in the slice made a difference, or would under a gap. */
  boolean hasRaced() {
    return hasRaced
        || !suspects.isEmpty()
        || !meetingOthers.isEmpty()
        || frozenNs != Long.MAX_VALUE;
  }

  /** What to go on from when the rule's cut is at the end of the stretch. */
  RacedBinding kept() {
    List<SliceEvent> pending = new ArrayList<>();
    int passed = 0;
    for (SliceEvent event : slice) {
      passed += steps.isObserver(event) ? 0 : 1;
      if (passed > keptWriters && event.timeNs() <= stretch.untilNs && !event.isSpread()) {
        pending.add(event);
      }
    }
    return new RacedBinding(kept.trace(), kept.doubt(), Links.needed(pending, this::isLink));
  }

  private boolean isLink(SliceEvent event) {
    return steps.isObserver(event) && !event.isSpread();
  }

  /**
   * Makes moves until {@link ScenarioSteps#work} has reached a limit, and tells whether it has come
   * to the end. Only then may its results be read.
   */
  boolean play(long mostWork) {
    for (; during != null; during = move()) {
      if (steps.work >= mostWork) {
        return false;
      }
      observers.passed(next, reachedNs, during, trace, doubtOrTrace());
      if (lastStepNs <= stretch.untilNs && reachedNs <= observers.laterFloorNs()) {
        kept = new RacedBinding(trace, doubt, List.of());
        keptWriters = next;
      }
    }
    unjudged.forEach(each -> undecided(each.step.timeNs));
    failUnplayed();
    meetUnplayed();
    observers.judge(
        Math.min(nextDueNs(), writers.floorNs(next)),
        event -> suspect(new Step(event.timeNs(), event)),
        (event, before) -> {
          noteMeeting(new Step(event.timeNs(), event));
          noteTotals(event, before);
        },
        timeNs -> frozenNs = Math.min(frozenNs, timeNs),
        this::undecided);
    return true;
  }

  private Doubt doubtOrTrace() {
    return doubt == null ? Doubt.of(trace) : doubt;
  }

  private boolean ownDiffers() {
    return doubt != null && doubt.differs(trace, Scenario::own);
  }

  private boolean meetsOthers(SliceEvent event) {
    return doubtOrTrace().offersOthers(trace, steps.metBy(event), event.span());
  }

  /** The stretch's writers that are left are all of one group, which may be a settlement. */
  private void meetUnplayed() {
    for (int i = next; writers.timeNs(i) <= stretch.untilNs; i++) {
      SliceEvent event = writers.events.get(i);
      if (event.isLost() && meetsOthers(event)) {
        noteMeeting(new Step(event.timeNs(), event));
      }
      if (findsSettlements && meetsOthers(event)) {
        undecided(event.timeNs());
      }
    }
  }

  private void noteTotals(SliceEvent event, List<Scenario> before) {
    Commutation commutation = steps.commutation;
    int trigger = event.trigger();
    if (before.size() < 2
        || !stretch.holds(event.timeNs())
        || !commutation.testsVariables(trigger)) {
      return;
    }
    List<InstanceState> met =
        before.stream()
            .map(steps::met)
            .filter(each -> each.isLive() && each.variables() != null)
            .filter(
                each -> commutation.isObserver(trigger) || commutation.isSum(trigger, each.state()))
            .toList();
    if (!met.isEmpty()) {
      otherTotals.add(new OtherTotals(new Step(event.timeNs(), event), met));
    }
  }

  private void noteMeeting(Step step) {
    if (stretch.holds(step.timeNs)) {
      meetingOthers.add(step);
    }
  }

  /** Makes the next move if it is needed and can be made, and returns the scenarios on its way. */
  private @Nullable List<Scenario> move() {
    long dueNs = nextDueNs();
    long floorNs = writers.floorNs(next);
    boolean isNeeded =
        Math.min(Math.min(dueNs, trace.deadlineNs()), writers.timeNs(next)) <= stretch.untilNs
            || Math.min(dueNs, floorNs) <= observers.neededNs()
            || unjudged.stream().anyMatch(each -> stretch.holds(each.step.timeNs));
    differedBeforeMove = ownDiffers();
    doubtBeforeMove = doubt;
    if (!isNeeded) {
      return null;
    } else if (dueNs < floorNs) {
      pass(dueNs);
      return List.of();
    }
    int end = writers.groupEnd(next, doubt == null ? List.of(trace) : doubt.scenarios());
    return end == Writers.UNKNOWN ? null : takeGroup(writers.events.subList(next, end));
  }

  private long nextDueNs() {
    return Math.min(trace.overdueNs(), doubt == null ? Long.MAX_VALUE : doubt.nextChangeNs(trace));
  }

  /** Lets a true time pass, by which every writer that is left had yet to happen. */
  private void pass(long timeNs) {
    if (doubt != null) {
      doubt = doubt.withScenarios(orders.fireBefore(doubt.scenarios(), timeNs + 1));
    }
    while (trace.overdueNs() <= timeNs) {
      fireInTrace(trace.firstOverdue());
    }
    reachedNs = Math.max(reachedNs, timeNs + 1);
    judge(timeNs, timeNs);
    doubt = doubt == null ? null : doubt.passing(timeNs, trace).settledAgainst(trace);
    if (findsSettlements && differedBeforeMove && !ownDiffers()) {
      // It counts as a step, so that what is kept never lies past a later stretch's settlement.
      lastStepNs = Math.max(lastStepNs, timeNs);
      if (stretch.holds(lastStepNs)) {
        settlementsNs.add(lastStepNs + 1);
      }
    }
  }

  private List<Scenario> takeGroup(List<SliceEvent> group) {
    Span span = group.stream().map(SliceEvent::span).reduce(Span::hull).orElseThrow();
    SliceEvent first = group.getFirst();
    reachedNs = Math.max(reachedNs, span.lastNs());
    if (doubt == null
        && group.size() == 1
        && trace.earliestTimerNs() >= span.lastNs()
        && !steps.dependsOnClock(trace, first)) {
      // What a lost event does in its own place is for the reasoning about gaps.
      boolean hasOtherEffect = first.isLost() || steps.closelyFollowsChange(first);
      List<Scenario> ifTaken = hasOtherEffect ? steps.inAnyRace(trace, first) : List.of();
      takeInTrace(first);
      return ifTaken;
    }
    hasRaced = true;
    List<Boolean> metOthers = group.stream().map(this::meetsOthers).toList();
    List<Scenario> before = doubtOrTrace().scenarios();
    Outcome outcome = tryOrders(group, span);
    for (int i = 0; i < group.size(); i++) {
      SliceEvent event = group.get(i);
      boolean fails = takeInTrace(event);
      if (metOthers.get(i) && (fails || event.isLost())) {
        noteMeeting(new Step(event.timeNs(), event));
      }
      if (i == 0 && fails && metOthers.getFirst()) {
        noteTotals(event, before);
      }
      if (fails && stretch.holds(event.timeNs()) && outcome.isTried()) {
        Span times = new Span(first.timeNs(), group.getLast().timeNs());
        tried.add(new Tried(new Step(event.timeNs(), event), times));
      }
      if (fails && (outcome.alwaysFailing() >>> i & 1) != 0) {
        doubt = Objects.requireNonNull(doubt).reporting(new Failure(event.timeNs(), event.span()));
      } else if (fails) {
        awaitJudgment(new Step(event.timeNs(), event), event.span());
      }
    }
    judge(Long.MIN_VALUE, span.lastNs());
    doubt = Objects.requireNonNull(doubt).settledAgainst(trace);
    int met = findsSettlements && !ownDiffers() ? metOthers.indexOf(true) : -1;
    if (met >= 0 && stretch.holds(group.get(met).timeNs())) {
      settlementsNs.add(group.get(met).timeNs());
    }
    return outcome.during();
  }

  /** Takes a group in every scenario. */
  private Outcome tryOrders(List<SliceEvent> group, Span span) {
    Doubt before = doubtOrTrace();
    long untriedUntilNs = before.untriedUntilNs();
    Outcome outcome =
        span.firstNs() <= untriedUntilNs ? null : orders.tryAll(before.scenarios(), group);
    if (outcome == null) {
      long byNs = Math.max(untriedUntilNs, span.lastNs());
      outcome = orders.anythingAfter(before.scenarios(), group, byNs);
      untriedUntilNs = group.size() > 1 ? byNs : untriedUntilNs;
    }
    doubt = new Doubt(outcome.after(), before.unjudged(), untriedUntilNs);
    return outcome;
  }

  /** Takes the next writer as the rows do, and tells whether it failed. */
  private boolean takeInTrace(SliceEvent event) {
    while (trace.deadlineNs() < event.timeNs()) {
      fireInTrace(trace.firstDue());
    }
    next++;
    return follow(steps.asRows(trace, event), event.timeNs());
  }

  private void fireInTrace(int level) {
    InstanceState due = trace.instances()[level];
    if (follow(steps.timerAsRows(trace, level), due.deadlineNs()) && doubt != null) {
      if (differedBeforeMove) {
        noteMeeting(new Step(due.deadlineNs(), null));
      }
      Doubt before = Objects.requireNonNullElse(doubtBeforeMove, doubt);
      awaitJudgment(new Step(due.deadlineNs(), null), before.racingWith(due.deadline()));
    }
  }

  private boolean follow(Scenario after, long timeNs) {
    trace = after.withoutFailures();
    lastStepNs = Math.max(lastStepNs, timeNs);
    return after.hasFailed();
  }

  private void awaitJudgment(Step step, Span span) {
    List<Failure> failures = new ArrayList<>(Objects.requireNonNull(doubt).unjudged());
    failures.add(new Failure(step.timeNs, span));
    doubt = doubt.withUnjudged(failures);
    unjudged.add(new Matched(step, Long.MIN_VALUE));
  }

  /**
   * Judges failures in order, as far as that can be done when a true time has passed.
   *
   * @param movedNs the last move had truly happened by then
   */
  private void judge(long passedNs, long movedNs) {
    unjudged.replaceAll(each -> new Matched(each.step, Math.max(each.byNs, movedNs)));
    while (doubt != null && !unjudged.isEmpty()) {
      Failure failure = doubt.unjudged().getFirst();
      if (doubt.failsThroughout(failure)) {
        doubt = doubt.reporting(failure);
        if (stretch.holds(unjudged.getFirst().step.timeNs)) {
          matched.add(unjudged.getFirst());
        }
      } else if (failure.lastNs() <= passedNs && doubt.isAvoided(failure)) {
        suspect(unjudged.getFirst().step);
      } else {
        return;
      }
      doubt = doubt.withUnjudged(doubt.unjudged().subList(1, unjudged.size()));
      unjudged.removeFirst();
    }
  }

  /** Follows the trace through what is left of the stretch, where any failure has to wait. */
  private void failUnplayed() {
    Scenario rest = trace;
    for (int i = next; undecidedNs > Math.min(rest.deadlineNs(), writers.timeNs(i)); ) {
      long timeNs = Math.min(rest.deadlineNs(), writers.timeNs(i));
      if (timeNs > stretch.untilNs) {
        return;
      }
      rest =
          timeNs == writers.timeNs(i)
              ? steps.asRows(rest, writers.events.get(i++))
              : steps.timerAsRows(rest, rest.firstDue());
      if (rest.hasFailed()) {
        undecided(timeNs);
        rest = rest.withoutFailures();
      }
    }
  }

  private void undecided(long timeNs) {
    undecidedNs = stretch.holds(timeNs) ? Math.min(undecidedNs, timeNs) : undecidedNs;
  }

  private void suspect(Step step) {
    if (stretch.holds(step.timeNs)) {
      suspects.add(step);
    }
  }
}
