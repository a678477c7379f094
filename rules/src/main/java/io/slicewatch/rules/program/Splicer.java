package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes what rule changes do to live instances into the rule's own lines, as conditions on the
 * time of the step. The result is an ordinary machine with the same states, variables and triggers.
 * So rows, the scout and the reasoning about gaps need to know nothing of edits, and a step gives
 * the same result whenever it is run.
 */
final class Splicer {
  private Splicer() {}

  /**
   * Joins texts that differ only in messages and in the guards of failing lines.
   *
   * @param texts by the time from which each is in force
   */
  static Rule join(NavigableMap<Long, Rule> texts) {
    Rule first = texts.firstEntry().getValue();
    if (texts.size() == 1) {
      return first;
    }
    List<State> states = new ArrayList<>();
    for (int index = 0; index < first.states().size(); index++) {
      int at = index;
      State state = first.states().get(at);
      List<Transition> on = joinLines(texts, rule -> rule.states().get(at).on());
      List<Transition> after = joinLines(texts, rule -> rule.states().get(at).after());
      states.add(new State(state.name(), on, state.deadline(), after, state.place()));
    }
    return first.withStates(states);
  }

  private static List<Transition> joinLines(
      NavigableMap<Long, Rule> texts, Function<Rule, List<Transition>> linesOf) {
    List<Transition> joined = new ArrayList<>();
    for (Transition line : linesOf.apply(texts.firstEntry().getValue())) {
      Function<Rule, Transition> same = rule -> linesOf.apply(rule).get(joined.size());
      joined.add(
          new Transition(
              line.triggers(),
              line.guard() == null ? null : guard(periods(texts, rule -> same.apply(rule).guard())),
              line.assignments(),
              line.failure() == null
                  ? null
                  : message(periods(texts, rule -> same.apply(rule).failure())),
              line.target(),
              line.place()));
    }
    return List.copyOf(joined);
  }

  /** The values that a part of a line has had, by the time from which it had each. */
  private static <T> NavigableMap<Long, T> periods(
      NavigableMap<Long, Rule> texts, Function<Rule, @Nullable T> part) {
    TreeMap<Long, T> periods = new TreeMap<>();
    texts.forEach((fromNs, rule) -> {
      T value = Objects.requireNonNull(part.apply(rule));
      if (periods.isEmpty() || !periods.lastEntry().getValue().equals(value)) {
        periods.put(periods.isEmpty() ? Long.MIN_VALUE : fromNs, value);
      }
    });
    return periods;
  }

  /** Halves the periods at each level, so that a thousand edits cost a step ten comparisons. */
  private static Expr guard(NavigableMap<Long, Expr> periods) {
    if (periods.size() == 1) {
      return periods.firstEntry().getValue();
    }
    long middleNs = List.copyOf(periods.keySet()).get(periods.size() / 2);
    Expr later = and(isFrom(middleNs), guard(periods.tailMap(middleNs, true)));
    Expr earlier = and(new Expr.Not(isFrom(middleNs)), guard(periods.headMap(middleNs, false)));
    return new Expr.Binary(Operator.OR, later, earlier, FieldType.BOOL);
  }

  private static List<Expr> message(NavigableMap<Long, List<Expr>> periods) {
    if (periods.size() == 1) {
      return periods.firstEntry().getValue();
    }
    List<Expr> parts = new ArrayList<>();
    for (Map.Entry<Long, List<Expr>> period : periods.entrySet()) {
      long untilNs = Objects.requireNonNullElse(periods.higherKey(period.getKey()), Long.MAX_VALUE);
      period.getValue().forEach(part -> parts.add(new Expr.During(period.getKey(), untilNs, part)));
    }
    return List.copyOf(parts);
  }

  /**
   * Makes a rule that has been replaced forget, from a time on, each instance that would enter its
   * state again. An event's {@code fail} goes with it, since the new text judges that event. A
   * timer's is reported first, since the new text has no such timer.
   *
   * <p>Users never see the states of a one-line form, so there an arrow back to an earlier state
   * ends the instance too, after its {@code fail}. That leaves a form no cycle at all.
   */
  static Rule replacedFrom(Rule rule, long timeNs) {
    List<State> states = new ArrayList<>();
    for (State state : rule.states()) {
      List<Transition> on = withEnds(rule, states.size(), state.on(), timeNs);
      List<Transition> after = withEnds(rule, states.size(), state.after(), timeNs);
      states.add(new State(state.name(), on, state.deadline(), after, state.place()));
    }
    return states.equals(rule.states()) ? rule : rule.withStates(states);
  }

  private static List<Transition> withEnds(
      Rule rule, int state, List<Transition> written, long timeNs) {
    List<Transition> lines = new ArrayList<>();
    for (Transition line : written) {
      boolean reenters = line.target() == state;
      if (reenters || (rule.outline() != null && line.target() >= 0 && line.target() < state)) {
        Expr guard = line.guard() == null ? isFrom(timeNs) : and(isFrom(timeNs), line.guard());
        List<Expr> failure = reenters && !line.triggers().isEmpty() ? null : line.failure();
        lines.add(
            new Transition(
                line.triggers(), guard, List.of(), failure, Transition.DONE, line.place()));
      }
      lines.add(line);
    }
    return List.copyOf(lines);
  }

  private static Expr isFrom(long timeNs) {
    return new Expr.InForce(timeNs);
  }

  private static Expr and(Expr left, Expr right) {
    return new Expr.Binary(Operator.AND, left, right, FieldType.BOOL);
  }
}
