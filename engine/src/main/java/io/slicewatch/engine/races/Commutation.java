package io.slicewatch.engine.races;

import io.slicewatch.engine.Glimpse;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.FieldType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a rule's text which of its events leave an instance the same in either order, so that
 * their races need not be followed. There are three ways:
 *
 * <ul>
 *   <li>Both are <em>observers</em>, which may fail but change nothing.
 *   <li>They are of one trigger whose effect reads no field, so they cannot be told apart.
 *   <li>Both are <em>sums</em> in the instance's state: unless a threshold makes one fail, it only
 *       adds amounts that follow from the event, and perhaps restarts the timer. Their order
 *       decides no more than who crosses the threshold, which {@link Margins} weighs at a failure.
 * </ul>
 */
final class Commutation {
  static final int NO_TIMER = -1;

  private static final int NOT_A_SUM = -1;

  private final RuleVersion rule;

  /** Without the edits that apply in place, which change no more than literals and messages. */
  private final Rule text;

  private final BitSet observers = new BitSet();
  private final BitSet fieldless = new BitSet();
  private final BitSet timeReaders = new BitSet();
  private final BitSet steeredByTime = new BitSet();
  private final BitSet variableReaders = new BitSet();

  /** By trigger and state, the state that a sum leaves the instance in. */
  private final int[][] sumTargets;

  private final int[] timerFamilies;

  Commutation(RuleVersion rule) {
    this.rule = rule;
    this.text = rule.written();
    this.sumTargets = new int[text.triggers().size()][rule.stateCount()];
    this.timerFamilies = timerFamilies(text);
    for (int trigger = 0; trigger < sumTargets.length; trigger++) {
      List<Transition> lines = new ArrayList<>();
      for (int state = 0; state < rule.stateCount(); state++) {
        lines.addAll(lines(trigger, state));
        sumTargets[trigger][state] = sumTarget(trigger, state);
        if (isSteeredByTime(lines(trigger, state))) {
          steeredByTime.set(trigger);
        }
      }
      observers.set(
          trigger,
          lines.stream().allMatch(on -> on.target() == Line.STAY && on.assignments().isEmpty()));
      fieldless.set(
          trigger, lines.stream().noneMatch(on -> Formulas.effectReads(on, Expr.FieldRef.class)));
      timeReaders.set(
          trigger, lines.stream().anyMatch(on -> Formulas.reads(on.guard(), Expr.Time.class)));
      variableReaders.set(
          trigger,
          lines.stream().anyMatch(on -> Formulas.reads(on.guard(), Expr.VariableRef.class)));
    }
  }

  private static int[] timerFamilies(Rule text) {
    int[] families = new int[text.triggers().size()];
    Arrays.fill(families, NO_TIMER);
    for (int state = 0; state < text.states().size(); state++) {
      int timed = state;
      List<Integer> entering =
          text.states().stream()
              .flatMap(from -> from.on().stream())
              .filter(line -> line.target() == timed && text.states().get(timed).deadline() != null)
              .flatMap(line -> line.triggers().stream())
              .map(text.triggers()::indexOf)
              .toList();
      for (int trigger : entering) {
        int old = families[trigger];
        Arrays.setAll(families, i -> old != NO_TIMER && families[i] == old ? timed : families[i]);
        families[trigger] = timed;
      }
    }
    return families;
  }

  /** The same number for triggers that can start the same timer, or {@link #NO_TIMER}. */
  int timerFamily(int trigger) {
    return timerFamilies[trigger];
  }

  private static boolean isSteeredByTime(List<Transition> lines) {
    List<Transition> rest =
        lines.stream().dropWhile(on -> !Formulas.reads(on.guard(), Expr.Time.class)).toList();
    if (rest.isEmpty()) {
      return false;
    }
    Transition first = rest.getFirst();
    boolean mayBeIgnored = rest.stream().allMatch(on -> on.guard() != null);
    return (mayBeIgnored && (first.target() != Line.STAY || !first.assignments().isEmpty()))
        || rest.stream()
            .anyMatch(on ->
                on.target() != first.target() || !on.assignments().equals(first.assignments()));
  }

  /**
   * Whether a guard on {@code time} decides what becomes of an instance, and not only if it fails.
   */
  boolean isSteeredByTime(int trigger) {
    return steeredByTime.get(trigger);
  }

  boolean isSteeredByTime() {
    return !steeredByTime.isEmpty();
  }

  boolean isObserver(int trigger) {
    return observers.get(trigger);
  }

  /** Whether what a trigger does, messages apart, follows from its keys and time. */
  boolean isFieldless(int trigger) {
    return fieldless.get(trigger);
  }

  /** Whether one of a trigger's guards reads {@code time}. */
  boolean testsTime(int trigger) {
    return timeReaders.get(trigger);
  }

  boolean testsVariables(int trigger) {
    return variableReaders.get(trigger);
  }

  boolean hasGuardsOnTimeOrVariables() {
    return !timeReaders.isEmpty() || !variableReaders.isEmpty();
  }

  /** Whether the order of two triggers' events matters in no state. */
  boolean alwaysCommute(int trigger, int other) {
    return trigger == other
        ? observers.get(trigger) || fieldless.get(trigger)
        : observers.get(trigger) && observers.get(other);
  }

  boolean commute(int trigger, int other, int state) {
    return alwaysCommute(trigger, other)
        || state == Glimpse.FROZEN
        || (isSum(trigger, state)
            && sumTargets[trigger][state] == sumTargets[other][state]
            && !leadsToWhereItMatters(trigger, other, state)
            && !leadsToWhereItMatters(other, trigger, state));
  }

  /**
   * Whether a sum that crosses its threshold enters a state in which another trigger has an effect.
   */
  private boolean leadsToWhereItMatters(int sum, int other, int state) {
    int usual = sumTargets[sum][state];
    return Stream.concat(lines(sum, state).stream(), lines(sum, usual).stream())
        .map(Transition::target)
        .anyMatch(target -> target >= 0 && target != usual && !lines(other, target).isEmpty());
  }

  boolean isSum(int trigger, int state) {
    return state >= 0 && sumTargets[trigger][state] != NOT_A_SUM;
  }

  /** Whether some triggers all commute in a state, and in each state that they can lead to. */
  boolean keepCommuting(int[] triggers, int fromState) {
    BitSet seen = new BitSet();
    Deque<Integer> waiting = new ArrayDeque<>(List.of(fromState));
    while (!waiting.isEmpty()) {
      int state = waiting.remove();
      if (seen.get(state)) {
        continue;
      }
      seen.set(state);
      // A deadline may move the instance on before the events come.
      text.states().get(state).after().forEach(line -> waiting.add(Math.max(0, line.target())));
      for (int trigger : triggers) {
        if (!Arrays.stream(triggers).allMatch(other -> commute(trigger, other, state))) {
          return false;
        }
        for (Transition line : lines(trigger, state)) {
          // An instance that has ended starts afresh, or as a copy of a parent in any state.
          if (line.target() == Line.DONE && rule.levels().length > 1) {
            return false;
          }
          waiting.add(line.target() == Line.STAY ? state : Math.max(0, line.target()));
        }
      }
    }
    return true;
  }

  /** A sum's lines as they would be with no threshold. */
  List<Transition> additions(int trigger, int state) {
    List<Transition> additions = new ArrayList<>();
    for (Transition line : lines(trigger, state)) {
      if (line.failure() == null || Formulas.isOfEvent(line.guard())) {
        Expr guard = Formulas.conditionOnEvent(line.guard());
        additions.add(
            new Transition(
                line.triggers(), guard, line.assignments(), null, line.target(), line.place()));
      }
    }
    return additions;
  }

  private List<Transition> lines(int trigger, int state) {
    Trigger named = text.triggers().get(trigger);
    return text.states().get(state).on().stream()
        .filter(on -> on.triggers().contains(named))
        .toList();
  }

  private int sumTarget(int trigger, int state) {
    if (rule.route(trigger).mask() != rule.fullMask() || !hasOnlyThresholds(trigger, state)) {
      return NOT_A_SUM;
    }
    List<Transition> additions = additions(trigger, state);
    if (additions.stream()
        .allMatch(on -> staysIn(on, state) && increments(on, /* isFresh= */ false) != null)) {
      return state;
    }
    return state == 0 ? openedSumTarget(trigger, additions) : NOT_A_SUM;
  }

  private boolean staysIn(Transition line, int state) {
    return line.target() == Line.STAY
        || (line.target() == state && !rule.timer(state).isComputed());
  }

  /** Whether the variables decide only if a trigger fails, and do so by thresholds. */
  private boolean hasOnlyThresholds(int trigger, int state) {
    List<Transition> lines = lines(trigger, state);
    for (int i = 0; i < lines.size(); i++) {
      Expr guard = lines.get(i).guard();
      if (guard == null || Formulas.isOfEvent(guard)) {
        continue;
      }
      List<Transition> rest = lines.subList(i + 1, lines.size());
      boolean failsOtherwise =
          !rest.isEmpty() && rest.getFirst().guard() == null && rest.getFirst().failure() != null;
      if (!Formulas.isThreshold(guard) || (lines.get(i).failure() == null && !failsOtherwise)) {
        return false;
      }
    }
    return true;
  }

  /** Recognises a first event that starts the total to which it would otherwise have added. */
  private int openedSumTarget(int trigger, List<Transition> opening) {
    int target = opening.getFirst().target();
    if (target <= 0
        || opening.size() != 1
        || canRestAtStart()
        || sumTarget(trigger, target) != target) {
      return NOT_A_SUM;
    }
    List<Transition> later = additions(trigger, target);
    return !later.isEmpty()
            && opening.getFirst().guard() == null
            && later.getFirst().guard() == null
            && Objects.equals(
                increments(opening.getFirst(), /* isFresh= */ true),
                increments(later.getFirst(), /* isFresh= */ false))
        ? target
        : NOT_A_SUM;
  }

  /** Whether a stored instance can be in the first state. */
  boolean canRestAtStart() {
    return text.states().stream()
            .flatMap(state -> state.transitions().stream())
            .anyMatch(line -> line.target() == 0)
        || text.states().getFirst().on().stream()
            .anyMatch(line -> line.target() == Line.STAY && !line.assignments().isEmpty());
  }

  /** What a line adds to each variable that it sets, or null if it does anything else to one. */
  private @Nullable Map<Integer, List<Formulas.Term>> increments(Transition line, boolean isFresh) {
    Map<Integer, List<Formulas.Term>> byVariable = new HashMap<>();
    for (Transition.Assignment assignment : line.assignments()) {
      int variable = assignment.variable().index();
      FieldType type = rule.variables().type(variable);
      boolean isZero = isFresh && rule.variables().initialNumber(variable) == 0;
      List<Formulas.Term> terms = Formulas.increment(assignment, isZero);
      if (terms == null || (type != FieldType.INT && type != FieldType.DECIMAL)) {
        return null;
      }
      byVariable.put(variable, terms);
    }
    return byVariable;
  }
}
