package io.slicewatch.engine.races;

import io.slicewatch.rules.ast.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries every order that the clocks and tags allow, of a few racing events and the timers among
 * them. Orders that have taken the same events and come to the same scenario go on as one, so n
 * events take about n 2^n steps and not n factorial.
 */
final class Orders {
  /** More events than this in one race are not tried. A set of them is the bits of a long. */
  static final int MOST_EVENTS = 60;

  /** A race of up to this many gets {@link #MANY_STEPS}. A larger one must be nearly a chain. */
  static final int FEW_EVENTS = 8;

  private static final int MANY_STEPS = 200_000;
  private static final int FEW_STEPS = 2000;
  private static final int MOST_SCENARIOS = 512;

  /** A computed timer that starts itself may widen one scenario for ever. */
  private static final int MOST_WIDENINGS = 4;

  /** Where timers start timers, each scenario costs steps for as long as the doubt lasts. */
  private static final int MOST_RUNNING_SCENARIOS = 48;

  /**
   * A timer that may fire before any event adds a scenario with each, whose deadline is its own.
   */
  private static final int MOST_BESIDE_AN_OPEN_TIMER = 16;

  /**
   * What the orders of a race come to.
   *
   * @param during the scenarios that there may be at any point of the race, with repeats
   * @param alwaysFailing the bits of the events that fail in every order
   */
  record Outcome(
      List<Scenario> after, List<Scenario> during, long alwaysFailing, boolean isTried) {}

  private final ScenarioSteps steps;
  private final int mostScenarios;
  private int stepsLeft;

  Orders(ScenarioSteps steps) {
    this.steps = steps;
    this.mostScenarios = steps.timersStartTimers ? MOST_RUNNING_SCENARIOS : MOST_SCENARIOS;
  }

  /**
   * Takes some events, which are in the trace's order, in every order. Returns null if there are
   * too many to try.
   */
  @Nullable Outcome tryAll(List<Scenario> before, List<SliceEvent> events) {
    if (before.isEmpty() || events.size() > MOST_EVENTS) {
      return null;
    }
    stepsLeft = events.size() <= FEW_EVENTS ? MANY_STEPS : FEW_STEPS;
    long[] earlier = earlierSets(events);
    long alwaysFailing = -1;
    List<Scenario> during = new ArrayList<>();
    TreeMap<Long, ScenarioSet> byTaken = new TreeMap<>();
    List<Scenario> scenarios = before;
    for (long taken = 0; Long.bitCount(taken) < events.size(); ) {
      during.addAll(scenarios);
      long byNs = soonestEndNs(events, taken);
      long firstLeftNs = events.get(Long.numberOfTrailingZeros(~taken)).timeNs();
      for (int i = 0; i < events.size(); i++) {
        if ((taken >>> i & 1) == 0 && (earlier[i] & ~taken) == 0) {
          ScenarioSet after = byTaken.computeIfAbsent(taken | 1L << i, _ -> new ScenarioSet());
          alwaysFailing &=
              take(scenarios, asMet(events, i, taken), byNs, firstLeftNs, after) ? -1 : ~(1L << i);
        }
      }
      Map.Entry<Long, ScenarioSet> next = byTaken.pollFirstEntry();
      taken = next.getKey();
      scenarios = fewer(next.getValue().list());
      if (stepsLeft < 0 || scenarios.size() > mostScenarios) {
        return null;
      }
    }
    return new Outcome(scenarios, during, alwaysFailing, true);
  }

  private SliceEvent asMet(List<SliceEvent> events, int index, long taken) {
    if (taken >>> index == 0) {
      return events.get(index);
    }
    IntStream later = IntStream.range(index + 1, events.size()).filter(i -> (taken >>> i & 1) != 0);
    return steps.overtaken(events.get(index), later.mapToObj(events::get));
  }

  /** The next event comes by this time, or else one that is left would come too late. */
  private static long soonestEndNs(List<SliceEvent> events, long taken) {
    long endNs = Long.MAX_VALUE;
    for (int i = 0; i < events.size(); i++) {
      endNs = (taken >>> i & 1) == 0 ? Math.min(endNs, events.get(i).span().lastNs()) : endNs;
    }
    return endNs;
  }

  /** If scenarios are too many, forgets their variables, and if need be when their timers fire. */
  private List<Scenario> fewer(List<Scenario> scenarios) {
    List<Scenario> vaguer =
        scenarios.size() > MOST_BESIDE_AN_OPEN_TIMER ? likeOpenTimers(scenarios) : scenarios;
    vaguer = steps.rule.levels().length == 1 ? withoutCovered(vaguer) : vaguer;
    if (vaguer.size() > mostScenarios) {
      vaguer = blurred(vaguer, InstanceState::withoutVariables);
    }
    if (vaguer.size() > mostScenarios) {
      vaguer = blurred(vaguer, InstanceState::withOpenTimer);
    }
    return vaguer;
  }

  /**
   * Joins each scenario to one that differs only in not knowing its variables. An unknown total may
   * end its instance at any event, and each of those would start a known total of its own.
   */
  private static List<Scenario> withoutCovered(List<Scenario> scenarios) {
    List<Scenario> unknown =
        scenarios.stream().filter(each -> each.own().variables() == null).toList();
    UnaryOperator<Scenario> joining =
        each -> {
          Scenario vague = each.with(each.top(), each.own().withoutVariables());
          return unknown.stream().anyMatch(vague::resembles) ? vague : each;
        };
    return unknown.isEmpty() ? scenarios : ScenarioSet.map(scenarios, joining);
  }

  /** Forgets when a state's timer fires, at each level where that is not known in some order. */
  private static List<Scenario> likeOpenTimers(List<Scenario> scenarios) {
    List<Scenario> vaguer = scenarios;
    for (int level = 0; level <= scenarios.getFirst().top(); level++) {
      int at = level;
      BitSet states = new BitSet();
      scenarios.stream()
          .map(each -> each.instances()[at])
          .filter(InstanceState::hasOpenTimer)
          .forEach(open -> states.set(open.state()));
      UnaryOperator<InstanceState> blur =
          each -> each.isLive() && states.get(each.state()) ? each.withOpenTimer() : each;
      vaguer =
          states.isEmpty()
              ? vaguer
              : ScenarioSet.map(vaguer, each -> each.with(at, blur.apply(each.instances()[at])));
    }
    return vaguer;
  }

  /** Leaves alone a level on which all agree, such as a child that ignores its parent's race. */
  private static List<Scenario> blurred(
      List<Scenario> scenarios, UnaryOperator<InstanceState> blur) {
    List<Scenario> vaguer = scenarios;
    for (int level = 0; level <= scenarios.getFirst().top(); level++) {
      int at = level;
      InstanceState first = scenarios.getFirst().instances()[at];
      if (!scenarios.stream().allMatch(each -> first.covers(each.instances()[at]))) {
        vaguer = ScenarioSet.map(vaguer, each -> each.with(at, blur.apply(each.instances()[at])));
      }
    }
    return vaguer;
  }

  /** For each event, the bits of those that are known to come before it. */
  private static long[] earlierSets(List<SliceEvent> events) {
    long[] earlier = new long[events.size()];
    for (int later = 0; later < earlier.length; later++) {
      for (int i = 0; i < later; i++) {
        earlier[later] |= events.get(i).precedes(events.get(later)) ? 1L << i : 0;
      }
    }
    return earlier;
  }

  /** Whether an event fails in each of some scenarios, whenever it came. */
  boolean alwaysFails(List<Scenario> scenarios, SliceEvent event) {
    stepsLeft = MANY_STEPS;
    return !scenarios.isEmpty()
        && take(scenarios, event, event.span().lastNs(), event.timeNs(), new ScenarioSet())
        && stepsLeft >= 0;
  }

  /** Whether an event overflows in one of some scenarios, at any moment at which it may come. */
  boolean mayOverflow(List<Scenario> scenarios, SliceEvent event) {
    stepsLeft = MANY_STEPS;
    return steps.overflowsInAny(event, meeting(scenarios, event, event.span().lastNs()));
  }

  /**
   * Collects what an event that comes by a time makes of some scenarios, and tells whether it
   * failed in all.
   *
   * @param firstLeftNs the earliest stamp of the events that have yet to come
   */
  private boolean take(
      List<Scenario> scenarios, SliceEvent event, long byNs, long firstLeftNs, ScenarioSet after) {
    boolean alwaysFails = true;
    for (Scenario met : meeting(scenarios, event, byNs)) {
      stepsLeft--;
      for (Scenario outcome : steps.event(met, event, Math.min(firstLeftNs, met.deadlineNs()))) {
        alwaysFails &= outcome.failures().size() > met.failures().size();
        after.add(outcome);
      }
    }
    return alwaysFails;
  }

  /** The scenarios that an event can meet by a time: a timer in its span may have fired or not. */
  private List<Scenario> meeting(List<Scenario> scenarios, SliceEvent event, long byNs) {
    Span span = event.span();
    if (scenarios.stream().allMatch(each -> each.earliestTimerNs() >= byNs)) {
      return scenarios;
    }
    ScenarioSet met = new ScenarioSet();
    Deque<Scenario> waiting = new ArrayDeque<>(fireBefore(scenarios, span.firstNs()));
    stepsLeft = waiting.isEmpty() ? -1 : stepsLeft;
    for (int added = 0; !waiting.isEmpty() && stepsLeft-- >= 0; ) {
      Scenario scenario = waiting.remove();
      if (!met.add(scenario)) {
        continue;
      } else if (met.size() > MOST_SCENARIOS || ++added > MOST_WIDENINGS * MOST_SCENARIOS) {
        stepsLeft = -1;
      }
      for (int level = 0; level <= scenario.top(); level++) {
        Moment due = scenario.instances()[level].deadline();
        if (due.possible().firstNs() < byNs) {
          // If it overtakes the event, then the two race.
          Span racing = due.timeNs() >= event.timeNs() ? due.racing().hull(span) : due.racing();
          for (Scenario fired : fire(scenario, level, racing)) {
            waiting.add(fired.with(level, steps.enteredBy(fired.instances()[level], byNs)));
          }
        }
      }
    }
    return met.list();
  }

  /**
   * Fires the timers that are sure to fire before a time. The result is empty, which stands for
   * knowing nothing, if that makes too many scenarios.
   */
  List<Scenario> fireBefore(List<Scenario> scenarios, long timeNs) {
    List<Scenario> reached = scenarios;
    while (reached.stream().anyMatch(each -> each.overdueNs() < timeNs)) {
      ScenarioSet next = new ScenarioSet();
      for (Scenario scenario : reached) {
        int level = scenario.firstOverdue();
        Moment due = scenario.instances()[level].deadline();
        (due.possible().lastNs() < timeNs ? fire(scenario, level, due.racing()) : List.of(scenario))
            .forEach(next::add);
      }
      reached = fewer(next.list());
      reached = reached.size() > MOST_SCENARIOS ? List.of() : reached;
    }
    return reached;
  }

  /** A failure at an unknown moment is not noted, since it can stand for no particular one. */
  private List<Scenario> fire(Scenario scenario, int level, Span racing) {

    InstanceState instance = scenario.instances()[level];
    State written = steps.rule.written().states().get(steps.rule.writtenState(instance.state()));
    // Unknown values let a timer take any line, and the moments of later timers would multiply.
    boolean mayMultiply =
        instance.variables() == null && steps.timersStartTimers && written.after().size() > 1;
    if (!instance.hasOpenTimer() && !mayMultiply) {
      return steps.timer(scenario, level, instance.deadline(), racing);
    }
    return steps.timer(scenario, level, instance.deadline().orEarlier(), racing).stream()
        .map(after -> after.withFailures(scenario.failures()))
        .toList();
  }

  /**
   * Covers whatever some events did by a time, without trying their orders: each instance that they
   * reach may be in any state, with any values. If even those are too many the scenarios are none,
   * which stands for knowing nothing from then on.
   */
  Outcome anythingAfter(List<Scenario> before, List<SliceEvent> events, long byNs) {
    List<Scenario> scenarios = ScenarioSet.map(before, Scenario::withoutFailures);
    for (int level = 0; !scenarios.isEmpty() && level <= scenarios.getFirst().top(); level++) {
      int at = level;
      if (events.stream().anyMatch(event -> steps.reaches(event, at))
          && before.stream().anyMatch(each -> mayChange(each.instances()[at], at, events, byNs))) {
        List<Scenario> rest =
            ScenarioSet.map(scenarios, each -> each.with(at, InstanceState.ABSENT));
        List<InstanceState> any = anyInstance(level, byNs);
        scenarios =
            rest.size() * any.size() > MOST_SCENARIOS
                ? List.of()
                : rest.stream().flatMap(each -> any.stream().map(i -> each.with(at, i))).toList();
      }
    }
    return new Outcome(scenarios, scenarios, 0, false);
  }

  private boolean mayChange(InstanceState instance, int level, List<SliceEvent> events, long byNs) {
    return instance.due().firstNs() <= byNs
        || events.stream().anyMatch(event -> steps.mayChange(event, level, instance));
  }

  private List<InstanceState> anyInstance(int level, long byNs) {
    byte[] variables = steps.rule.variables().count() == 0 ? InstanceState.NO_VARIABLES : null;
    List<InstanceState> any = new ArrayList<>(List.of(InstanceState.ABSENT));
    Endings.states(steps.rule.asOf(byNs), level).stream()
        .forEach(state -> any.add(steps.enteredBy(state, variables, byNs)));
    return any;
  }
}
