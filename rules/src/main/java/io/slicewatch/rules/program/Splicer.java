package io.slicewatch.rules.program;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.LingeringStates;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes what rule changes do to live instances into the rule's own lines, as conditions on the
 * time of the step. The result is an ordinary machine with the same variables and triggers, whose
 * own states come first. So rows, the scout and the reasoning about gaps need to know nothing of
 * edits, and a step gives the same result whenever it is run.
 */
final class Splicer {
  private Splicer() {}

  /**
   * Joins texts whose lines differ only in messages and in the guards of failing lines. Timers keep
   * their first durations, for {@link LongerTimers} to add to.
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
              line.resolves(),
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
   * Makes a rule that has been replaced forget the instances that it {@linkplain HandoverSteps
   * hands over}, and follow those that linger.
   *
   * @param last the last of the texts that were joined into the rule, with any {@link
   *     LingeringStates} states
   * @param handovers by the time from which each holds
   */
  static Rule replaced(Rule rule, Rule last, NavigableMap<Long, HandoverSteps> handovers) {
    List<State> states = new ArrayList<>();
    for (State written : last.states()) {
      int index = states.size();
      State state = index < rule.states().size() ? rule.states().get(index) : written;
      List<Transition> on = withFates(index, state.on(), written.on(), handovers);
      List<Transition> after = withFates(index, state.after(), written.after(), handovers);
      states.add(new State(state.name(), on, state.deadline(), after, state.place()));
    }
    return states.equals(rule.states()) ? rule : rule.withStates(states);
  }

  private static List<Transition> withFates(
      int state,
      List<Transition> joined,
      List<Transition> written,
      NavigableMap<Long, HandoverSteps> handovers) {
    List<Transition> lines = new ArrayList<>();
    for (int i = 0; i < joined.size(); i++) {
      NavigableMap<Long, Map<Transition, List<Trigger>>> periods = new TreeMap<>();
      for (Map.Entry<Long, HandoverSteps> each : handovers.entrySet()) {
        Map<Transition, List<Trigger>> fates = fates(state, written.get(i), each.getValue());
        if (periods.isEmpty() || !periods.lastEntry().getValue().equals(fates)) {
          periods.put(each.getKey(), fates);
        }
      }
      periods.forEach((fromNs, fates) ->
          fates.forEach((fate, triggers) ->
              lines.add(during(fate, triggers, fromNs, periods.higherKey(fromNs)))));
      lines.add(joined.get(i));
    }
    return List.copyOf(lines);
  }

  /** The other lines that a line becomes, each with its triggers, which for a timer's are none. */
  private static Map<Transition, List<Trigger>> fates(
      int state, Transition line, HandoverSteps handover) {
    Map<Transition, List<Trigger>> fates = new LinkedHashMap<>();
    if (line.triggers().isEmpty()) {
      fates.put(handover.asTaken(state, line, null), List.of());
    }
    for (Trigger trigger : line.triggers()) {
      fates
          .computeIfAbsent(handover.asTaken(state, line, trigger), _ -> new ArrayList<>())
          .add(trigger);
    }
    fates.remove(line);
    return fates;
  }

  /** A line that is taken only from a time on, and before any other. */
  static Transition during(
      Transition line, List<Trigger> triggers, long fromNs, @Nullable Long untilNs) {
    Expr rest = line.guard();
    if (untilNs != null) {
      Expr isBefore = new Expr.Not(isFrom(untilNs));
      rest = rest == null ? isBefore : and(isBefore, rest);
    }
    return new Transition(
        List.copyOf(triggers),
        rest == null ? isFrom(fromNs) : and(isFrom(fromNs), rest),
        line.assignments(),
        line.failure(),
        line.resolves(),
        line.target(),
        line.place());
  }

  private static Expr isFrom(long timeNs) {
    return new Expr.InForce(timeNs);
  }

  private static Expr and(Expr left, Expr right) {
    return new Expr.Binary(Operator.AND, left, right, FieldType.BOOL);
  }
}
