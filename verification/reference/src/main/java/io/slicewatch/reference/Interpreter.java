package io.slicewatch.reference;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.LingeringStates;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of one rule, written to be read beside docs/reference/semantics.md and for nothing
 * else. It scans every instance for every event, and shares only the syntax tree with the engine.
 */
public final class Interpreter {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private record Instance(int state, List<Object> variables, long deadlineNs, boolean overflowed) {}

  /** What a step leaves, which is nothing after {@code done}, and whether a copy is kept. */
  private record Step(@Nullable Instance result, boolean keepsCopy) {}

  private final Rule rule;
  private final Set<Set<String>> levels;
  private final Map<Map<String, String>, Instance> instances = new LinkedHashMap<>();
  private final List<Finding> findings = new ArrayList<>();
  private final List<Finding> suspects = new ArrayList<>();
  private final List<Transition> linesTaken = new ArrayList<>();
  private final TreeMap<Long, Rule> adjustments = new TreeMap<>();
  private final TreeMap<Long, HandoverSteps> handovers = new TreeMap<>();
  private final WindowValues windows = new WindowValues();
  private @Nullable Map<String, String> slice;
  private Rule withLingering;
  private long windowsLingerUntilNs = Long.MIN_VALUE;

  public Interpreter(Rule rule) {
    this(rule, new HashSet<>());
    levels.add(Set.copyOf(rule.parameters()));
    for (Transition line : rule.states().getFirst().on()) {
      line.triggers().forEach(trigger -> levels.add(trigger.fieldByParameter().keySet()));
    }
  }

  private Interpreter(Rule rule, Set<Set<String>> levels) {
    this.rule = rule;
    this.withLingering = rule;
    this.levels = levels;
  }

  /**
   * Returns every verdict of a whole trace, sorted.
   *
   * @param emitted each source's events in its emission order
   * @param untilNs deadlines up to and including this fire, as do those up to the last event
   */
  public static List<Finding> check(RuleSet rules, List<TraceEvent> emitted, long untilNs) {
    List<TraceEvent> trace = LookupValues.addTo(TraceEvent.inTraceOrder(emitted), rules);
    List<Finding> findings = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      Interpreter interpreter = new Interpreter(rule);
      trace.stream().filter(event -> !failsItsCondition(rules, event)).forEach(interpreter::apply);
      interpreter.advance(trace.isEmpty() ? untilNs : Math.max(untilNs, trace.getLast().timeNs()));
      findings.addAll(interpreter.findings());
    }
    Collections.sort(findings);
    return findings;
  }

  /** Whether its declaration's {@code if} is false for an event, so that no rule sees it. */
  public static boolean failsItsCondition(RuleSet rules, TraceEvent event) {
    EventDeclaration declared = rules.declarations().get(event.type());
    Expr condition = declared == null ? null : declared.condition();
    try {
      return condition != null && !new Evaluator(event.fields(), List.of(), 0).holds(condition);
    } catch (ArithmeticException overflow) {
      return false;
    }
  }

  /** An interpreter that keeps only one binding and those inside it, which decide its verdicts. */
  public static Interpreter ofSlice(Rule rule, Map<String, String> binding) {
    Interpreter interpreter = new Interpreter(rule);
    interpreter.slice = binding;
    return interpreter;
  }

  /** An interpreter with the same instances, and no findings yet. */
  public Interpreter copy() {
    Interpreter copy = new Interpreter(rule, levels);
    copy.instances.putAll(instances);
    copy.adjustments.putAll(adjustments);
    copy.handovers.putAll(handovers);
    copy.windows.addAll(windows);
    copy.slice = slice;
    copy.windowsLingerUntilNs = windowsLingerUntilNs;
    copy.withLingering = withLingering;
    return copy;
  }

  /** Drops from {@link #state} what windows hold that no step after a time can read. */
  void trimWindows(long timeNs) {
    windows.forget(rule, timeNs);
  }

  /** A value that is equal for two interpreters of a rule exactly when their instances are. */
  public Object state() {
    return List.of(Map.copyOf(instances), windows.state());
  }

  /**
   * Applies the next event of a trace that is in order, with its effective times and its {@link
   * LookupValues}.
   */
  public void apply(TraceEvent event) {
    advance(event.timeNs() - 1);
    for (Trigger trigger : triggersOf(event)) {
      applyBeforeTimers(event, trigger);
    }
  }

  /** The ways in which an event reaches the rule, each of which acts as an event of its own. */
  public List<Trigger> triggersOf(TraceEvent event) {
    List<Trigger> found = new ArrayList<>(2);
    for (Trigger trigger : rule.turns()) {
      if (trigger.event().equals(event.type())
          && !LookupValues.hides(event, rule)
          && (slice == null || contains(slice, event.binding(trigger)))) {
        found.add(trigger);
      }
    }
    return found;
  }

  /** The bindings that have an instance. */
  public Set<Map<String, String>> bindings() {
    return Collections.unmodifiableSet(instances.keySet());
  }

  /** The deadline of each instance that has one. */
  public Map<Map<String, String>, Long> deadlines() {
    Map<Map<String, String>, Long> deadlines = new LinkedHashMap<>();
    instances.forEach((binding, instance) -> deadlines.put(binding, instance.deadlineNs));
    deadlines.values().removeIf(deadlineNs -> deadlineNs == NO_DEADLINE);
    return deadlines;
  }

  /** Fires the deadline of one instance, whatever other deadlines are pending. */
  public void fire(Map<String, String> binding) {
    instances.computeIfPresent(binding, this::timeOut);
  }

  /** Every line that a step has taken, in order. */
  public List<Transition> linesTaken() {
    return Collections.unmodifiableList(linesTaken);
  }

  /**
   * Returns the live instances that the next event matches and whose state names it, and the
   * binding that it would create. Earlier deadlines fire, and the event is not applied.
   */
  public Set<Map<String, String>> concernedBy(TraceEvent event) {
    advance(event.timeNs() - 1);
    Set<Map<String, String>> concerned = new HashSet<>();
    for (Trigger trigger : rule.triggers()) {
      if (trigger.event().equals(event.type())) {
        instances.forEach((binding, instance) -> {
          if (contains(binding, event.binding(trigger))
              && !instance.overflowed
              && !lines(instance, trigger, event.timeNs()).isEmpty()) {
            concerned.add(binding);
          }
        });
      }
    }
    Interpreter after = new Interpreter(rule);
    after.instances.putAll(instances);
    after.windows.addAll(windows);
    after.withLingering = withLingering;
    after.apply(event);
    after.instances.keySet().stream()
        .filter(binding -> !instances.containsKey(binding))
        .forEach(concerned::add);
    return concerned;
  }

  /** Applies an event in one way, and leaves pending any deadline that is before it. */
  public void applyBeforeTimers(TraceEvent event, Trigger trigger) {
    Map<String, String> binding = event.binding(trigger);
    boolean copies = levels.contains(binding.keySet()) && !instances.containsKey(binding);
    Map<String, Object> fields = windows.take(rule, event, trigger);
    Instance original = copies ? largestInside(binding, event.timeNs()) : null;
    if (event.timeNs() <= windowsLingerUntilNs
        && largestInside(binding, event.timeNs()) == null
        && !instances.containsKey(binding)
        && windows.heldAny(rule, binding, handovers.firstKey())) {
      followWindows(binding, trigger, new Evaluator(fields, fresh().variables, event.timeNs()));
    }
    for (Map<String, String> other : matching(binding)) {
      instances.compute(
          other,
          (_, old) ->
              old == null ? null : step(other, old, trigger, fields, event.timeNs()).result);
    }
    if (original != null) {
      Step step = step(binding, original, trigger, fields, event.timeNs());
      if (step.keepsCopy && step.result != null) {
        instances.put(binding, step.result);
      }
    }
  }

  /**
   * A replaced text tries a key that has windows and no instance in each state, for one suspect.
   */
  private void followWindows(Map<String, String> binding, Trigger trigger, Evaluator values) {
    for (State state : textAt(values.timeNs()).states()) {
      List<Expr> failure = failureByWindow(state, trigger, values);
      if (failure != null) {
        String message = failure.stream().map(values::text).collect(Collectors.joining());
        findings.add(new Finding(true, rule.name(), binding, values.timeNs(), message));
        suspects.add(findings.getLast());
        return;
      }
    }
  }

  private @Nullable List<Expr> failureByWindow(State state, Trigger trigger, Evaluator values) {
    boolean hasRead = false;
    try {
      for (Transition line : state.on()) {
        Expr guard = line.guard();
        if (line.triggers().contains(trigger)) {
          hasRead |= rule.windows().stream().anyMatch(window -> window.isReadIn(guard));
          if (guard == null || values.holds(guard)) {
            return hasRead ? line.failure() : null;
          }
        }
      }
      return null;
    } catch (ArithmeticException overflow) {
      return null;
    }
  }

  /** Fires every deadline up to and including this time. */
  public void advance(long timeNs) {
    // Timers of different instances never affect each other, so their order does not matter.
    instances
        .entrySet()
        .removeIf(entry -> {
          Instance now = entry.getValue();
          while (now != null && now.deadlineNs != NO_DEADLINE && now.deadlineNs <= timeNs) {
            now = timeOut(entry.getKey(), now);
          }
          if (now != null) {
            entry.setValue(now);
          }
          return now == null;
        });
  }

  /**
   * From a time on, instances follow a text with other messages or limits, or longer timers. Call
   * this before the first event.
   */
  public void adjustFrom(long timeNs, Rule text) {
    adjustments.put(timeNs, text);
  }

  /**
   * From a time on, another text has the rule's name. No fresh instance is made, and those that are
   * {@linkplain HandoverSteps handed over} are forgotten. This shares the product's decision, which
   * {@code EditsKeepTheirPromiseTest} checks without it.
   *
   * @param hasPast whether that text has missed events
   */
  public void replaceFrom(long timeNs, Rule next, boolean hasPast) {
    if (handovers.isEmpty()) {
      withLingering = LingeringStates.addTo(textAt(timeNs), next);
      long longestNs = Math.max(Durations.longestNs(rule), Durations.longestNs(next));
      windowsLingerUntilNs = hasPast ? later(timeNs, longestNs) : Long.MIN_VALUE;
    }
    HandoverSteps.add(handovers, timeNs, textAt(timeNs), next, hasPast);
  }

  /** Those of the findings that are failures of a lingering instance, and so only suspects. */
  public List<Finding> suspects() {
    return Collections.unmodifiableList(suspects);
  }

  public List<Finding> findings() {
    return Collections.unmodifiableList(findings);
  }

  private Rule textAt(long timeNs) {
    Map.Entry<Long, Rule> adjusted = adjustments.floorEntry(timeNs);
    return adjusted == null ? rule : adjusted.getValue();
  }

  private State stateAt(long timeNs, Instance instance) {
    return stateAt(timeNs, instance.state);
  }

  private State stateAt(long timeNs, int state) {
    return (state < rule.states().size() ? textAt(timeNs) : withLingering).states().get(state);
  }

  private @Nullable Instance timeOut(Map<String, String> binding, Instance due) {
    return step(binding, due, null, Map.of(), due.deadlineNs).result;
  }

  private List<Map<String, String>> matching(Map<String, String> binding) {
    if (binding.size() == rule.parameters().size()) {
      return instances.containsKey(binding) ? List.of(binding) : List.of();
    }
    return instances.keySet().stream().filter(other -> contains(other, binding)).toList();
  }

  private static boolean contains(Map<String, String> outer, Map<String, String> inner) {
    return outer.entrySet().containsAll(inner.entrySet());
  }

  private @Nullable Instance largestInside(Map<String, String> binding, long timeNs) {
    Instance largest = null;
    int largestSize = 0;
    for (Set<String> level : levels) {
      Map<String, String> inner = new HashMap<>(binding);
      inner.keySet().retainAll(level);
      if (inner.size() > largestSize && instances.containsKey(inner)) {
        largest = instances.get(inner);
        largestSize = inner.size();
      }
    }
    return largest != null || handovers.floorKey(timeNs) != null ? largest : fresh();
  }

  private Instance fresh() {
    Evaluator literals = new Evaluator(Map.of(), List.of(), 0);
    List<Object> values = rule.variables().stream().map(v -> literals.value(v.initial())).toList();
    return new Instance(0, values, NO_DEADLINE, false);
  }

  private List<Transition> lines(Instance instance, Trigger trigger, long timeNs) {
    return stateAt(timeNs, instance).on().stream()
        .filter(line -> line.triggers().contains(trigger))
        .toList();
  }

  /** Takes an event, or with no trigger the deadline. */
  private Step step(
      Map<String, String> binding,
      Instance old,
      @Nullable Trigger trigger,
      Map<String, Object> fields,
      long timeNs) {
    if (old.overflowed) {
      return new Step(old, false);
    }
    Evaluator before = new Evaluator(fields, old.variables, timeNs);
    List<Transition> lines =
        trigger == null ? stateAt(timeNs, old).after() : lines(old, trigger, timeNs);
    try {
      for (Transition line : lines) {
        Expr guard = line.guard();
        if (guard == null || before.holds(guard)) {
          linesTaken.add(line);
          boolean lingers = lingers(old, trigger, timeNs);
          return take(asTaken(line, trigger, old.state, timeNs), binding, old, before, lingers);
        }
      }
      return new Step(old, false);
    } catch (ArithmeticException overflow) {
      findings.add(new Finding(false, rule.name(), binding, timeNs, ""));
      return new Step(new Instance(old.state, old.variables, NO_DEADLINE, true), true);
    }
  }

  /** What is left of a line once the rule has been replaced. */
  private Transition asTaken(Transition line, @Nullable Trigger trigger, int state, long timeNs) {
    Map.Entry<Long, HandoverSteps> handover = handovers.floorEntry(timeNs);
    return handover == null ? line : handover.getValue().asTaken(state, line, trigger);
  }

  private boolean lingers(Instance instance, @Nullable Trigger trigger, long timeNs) {
    Map.Entry<Long, HandoverSteps> handover = handovers.floorEntry(timeNs);
    String event = trigger == null ? HandoverSteps.TIMER : trigger.event();
    return handover != null && handover.getValue().lingers(stateAt(timeNs, instance).name(), event);
  }

  private Step take(
      Transition line,
      Map<String, String> binding,
      Instance old,
      Evaluator before,
      boolean lingers) {
    List<Object> variables = new ArrayList<>(old.variables);
    for (Transition.Assignment assignment : line.assignments()) {
      Expr.VariableRef variable = assignment.variable();
      variables.set(variable.index(), before.valueAs(assignment.value(), variable.type()));
    }
    Step step =
        switch (line.target()) {
          case Transition.DONE -> new Step(null, false);
          case Transition.STAY ->
              line.assignments().isEmpty()
                  ? new Step(old, false)
                  : new Step(new Instance(old.state, variables, old.deadlineNs, false), true);
          default -> {
            long deadlineNs = deadlineNs(line, variables, before.timeNs());
            yield new Step(new Instance(line.target(), variables, deadlineNs, false), true);
          }
        };
    List<Expr> failure = line.failure();
    if (failure != null) {
      String message = failure.stream().map(before::text).collect(Collectors.joining());
      findings.add(new Finding(true, rule.name(), binding, before.timeNs(), message));
      if (lingers) {
        suspects.add(findings.getLast());
      }
    }
    return step;
  }

  private long deadlineNs(Transition entering, List<Object> variables, long entryNs) {
    State state = stateAt(entryNs, entering.target());
    return switch (state.deadline()) {
      case null -> NO_DEADLINE;
      case Deadline.After after -> fixedDeadlineNs(entering.target(), entryNs, after);
      case Deadline.At at -> {
        long waitNs = entering.triggers().isEmpty() ? Deadline.MIN_WAIT_AFTER_TIMER_NS : 0;
        long computedNs = (Long) new Evaluator(Map.of(), variables, entryNs).value(at.timeNs());
        yield Math.max(computedNs, later(entryNs, waitNs));
      }
    };
  }

  /** An edit that lengthens a timer by its deadline puts that off, from the same entry. */
  private long fixedDeadlineNs(int state, long entryNs, Deadline.After timer) {
    long deadlineNs = later(entryNs, timer.durationNs());
    return stateAt(deadlineNs, state).deadline() instanceof Deadline.After then
            && !then.equals(timer)
        ? fixedDeadlineNs(state, entryNs, then)
        : deadlineNs;
  }

  private static long later(long timeNs, long durationNs) {
    return timeNs > NO_DEADLINE - durationNs ? NO_DEADLINE : timeNs + durationNs;
  }
}
