package io.slicewatch.engine.races;

import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries every order that the clocks and tags allow, of a few racing events and the timers among
 * them. Orders that have taken the same events and come to the same scenario go on as one, so n
 * events take about n 2^n steps and not n factorial.
 */
final class Orders {
  /** More events than this in one race are not tried. */
  static final int MOST_EVENTS = 16;

  /** A race of up to this many gets {@link #MANY_STEPS}. A larger one must be nearly a chain. */
  private static final int FEW_EVENTS = 8;

  private static final int MANY_STEPS = 200_000;
  private static final int FEW_STEPS = 2000;
  private static final int MOST_SCENARIOS = 512;

  /** The scenarios after some of a race's events, which are given as bits, have been taken. */
  record Stage(int taken, List<Scenario> scenarios) {
    /** Stands for any of the events of a race that was not tried. */
    static final int UNTRIED = -1;
  }

  private final ScenarioSteps steps;
  private int stepsLeft;

  Orders(ScenarioSteps steps) {
    this.steps = steps;
  }

  /**
   * Returns the scenarios that some events can lead to, or null if there are too many to try.
   *
   * @param span contains all the events, and is when any of them is taken to have failed
   * @param stages receives the scenarios on the way
   */
  @Nullable List<Scenario> tryAll(
      List<Scenario> before, List<SliceEvent> events, Span span, List<Stage> stages) {
    stepsLeft = events.size() <= FEW_EVENTS ? MANY_STEPS : FEW_STEPS;
    int[] earlier = earlierSets(events);
    TreeMap<Integer, ScenarioSet> byTaken = new TreeMap<>();
    byTaken.put(0, new ScenarioSet());
    before.forEach(byTaken.firstEntry().getValue()::add);
    while (true) {
      Map.Entry<Integer, ScenarioSet> entry = byTaken.pollFirstEntry();
      int taken = entry.getKey();
      List<Scenario> scenarios = entry.getValue().list();
      stages.add(new Stage(taken, scenarios));
      if (stepsLeft < 0 || scenarios.size() > MOST_SCENARIOS) {
        return null;
      } else if (Integer.bitCount(taken) == events.size()) {
        return scenarios;
      }
      for (int i = 0; i < events.size(); i++) {
        if ((taken >>> i & 1) == 0 && (earlier[i] & ~taken) == 0) {
          ScenarioSet after = byTaken.computeIfAbsent(taken | 1 << i, _ -> new ScenarioSet());
          for (Scenario met : meeting(scenarios, events.get(i).span())) {
            stepsLeft--;
            steps.event(met, events.get(i), span).forEach(after::add);
          }
        }
      }
    }
  }

  /** For each event, the bits of those that are known to come before it. */
  private static int[] earlierSets(List<SliceEvent> events) {
    int[] earlier = new int[events.size()];
    for (int later = 0; later < earlier.length; later++) {
      for (int i = 0; i < later; i++) {
        earlier[later] |= events.get(i).precedes(events.get(later)) ? 1 << i : 0;
      }
    }
    return earlier;
  }

  /** Whether an event that changes nothing fails in each of some scenarios, whenever it came. */
  boolean alwaysFails(List<Scenario> scenarios, SliceEvent observer) {
    stepsLeft = MANY_STEPS;
    List<Scenario> met = meeting(scenarios, observer.span());
    return stepsLeft >= 0
        && !met.isEmpty()
        && met.stream()
            .flatMap(each ->
                steps.event(each.withFailures(List.of()), observer, observer.span()).stream())
            .noneMatch(after -> after.failures().isEmpty());
  }

  /** The scenarios that an event in a span can meet: a timer in that span may have fired or not. */
  private List<Scenario> meeting(List<Scenario> scenarios, Span span) {
    if (scenarios.stream().allMatch(each -> each.earliestTimerNs() >= span.lastNs())) {
      return scenarios;
    }
    ScenarioSet met = new ScenarioSet();
    Deque<Scenario> waiting = new ArrayDeque<>(fire(scenarios, Long.MAX_VALUE, span.firstNs()));
    while (!waiting.isEmpty() && stepsLeft-- >= 0) {
      Scenario scenario = waiting.remove();
      if (!met.add(scenario)) {
        continue;
      } else if (met.list().size() > MOST_SCENARIOS) {
        stepsLeft = -1;
      }
      for (int level = 0; level <= scenario.top(); level++) {
        InstanceState instance = scenario.instances()[level];
        Span due = instance.due();
        if (due.firstNs() < span.lastNs()) {
          Span fired = new Span(due.firstNs(), Math.min(due.lastNs(), span.lastNs()));
          fire(scenario, level, fired, waiting);
        }
      }
    }
    return met.list();
  }

  /**
   * Fires the timers that may be due by one time and are sure to fire before another. The result is
   * empty, which stands for knowing nothing, if that makes too many scenarios.
   */
  List<Scenario> fire(List<Scenario> scenarios, long dueByNs, long beforeNs) {
    ScenarioSet settled = new ScenarioSet();
    Deque<Scenario> waiting = new ArrayDeque<>(scenarios);
    while (!waiting.isEmpty()) {
      if (waiting.size() + settled.list().size() > 2 * MOST_SCENARIOS) {
        return List.of();
      }
      Scenario scenario = waiting.remove();
      int level = scenario.top();
      while (level >= 0 && !isSure(scenario.instances()[level].due(), dueByNs, beforeNs)) {
        level--;
      }
      if (level < 0) {
        settled.add(scenario);
      } else {
        int before = waiting.size() + 1;
        fire(scenario, level, scenario.instances()[level].due(), waiting);
        if (waiting.size() > before) {
          waiting = new ArrayDeque<>(ScenarioSet.distinct(waiting));
        }
      }
    }
    return settled.list();
  }

  static boolean isSure(Span due, long dueByNs, long beforeNs) {
    return due.firstNs() <= dueByNs && due.lastNs() < beforeNs;
  }

  /** A failure at an unknown moment is not noted, since it can stand for no particular one. */
  private void fire(Scenario scenario, int level, Span when, Deque<Scenario> outcomes) {
    InstanceState instance = scenario.instances()[level];
    // With unknown values each timer may take any line, and the moments would multiply.
    boolean isOpen = instance.hasOpenTimer() || instance.variables() == null;
    steps.timer(
        scenario,
        level,
        isOpen ? new Span(Long.MIN_VALUE, when.lastNs()) : when,
        after -> outcomes.add(isOpen ? after.withFailures(scenario.failures()) : after));
  }

  /**
   * Returns scenarios that cover whatever some events did by a time, without trying them: each
   * instance that they reach may be in any state, with any values. If even those are too many the
   * list is empty, which stands for knowing nothing from then on.
   */
  List<Scenario> anythingAfter(List<Scenario> before, List<SliceEvent> events, long byNs) {
    List<Scenario> scenarios = before.stream().map(each -> each.withFailures(List.of())).toList();
    for (int level = 0; !scenarios.isEmpty() && level <= scenarios.getFirst().top(); level++) {
      int at = level;
      if (events.stream().anyMatch(event -> steps.reaches(event, at))) {
        scenarios =
            ScenarioSet.distinct(
                scenarios.stream().map(each -> each.with(at, InstanceState.ABSENT)).toList());
        List<InstanceState> any = anyInstance(level, byNs);
        if (scenarios.size() * any.size() > MOST_SCENARIOS) {
          return List.of();
        }
        scenarios =
            scenarios.stream().flatMap(each -> any.stream().map(i -> each.with(at, i))).toList();
      }
    }
    return scenarios;
  }

  private List<InstanceState> anyInstance(int level, long byNs) {
    byte[] variables = steps.rule.variables().count() == 0 ? InstanceState.NO_VARIABLES : null;
    List<InstanceState> any = new ArrayList<>(List.of(InstanceState.ABSENT));
    reachableStates(level).stream()
        .filter(state -> state > 0 || steps.commutation.canRestAtStart())
        .forEach(state -> any.add(steps.enteredBy(state, variables, byNs)));
    return any;
  }

  private BitSet reachableStates(int level) {
    RuleVersion rule = steps.rule;
    BitSet reached = new BitSet();
    Deque<Integer> waiting = new ArrayDeque<>(List.of(0));
    while (!waiting.isEmpty()) {
      int state = waiting.remove();
      if (state >= 0 && !reached.get(state)) {
        reached.set(state);
        rule.rule().states().get(state).after().stream()
            .map(Transition::target)
            .forEach(waiting::add);
        IntStream.range(0, rule.rule().triggers().size())
            .mapToObj(rule::route)
            .filter(route -> (route.mask() & ~rule.levels()[level]) == 0)
            .flatMap(route -> Arrays.stream(route.lines(state)))
            .map(Line::target)
            .forEach(waiting::add);
      }
    }
    return reached;
  }
}
