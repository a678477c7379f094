package io.slicewatch.rules.program;

import io.slicewatch.rules.Handover;
import io.slicewatch.rules.Handover.Fate;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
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
   * Makes a rule that has been replaced forget the instances that it {@linkplain Handover hands
   * over}.
   *
   * @param last the last of the texts that were joined into the rule
   * @param handovers by the time from which each holds
   */
  static Rule replaced(Rule rule, Rule last, NavigableMap<Long, Handover> handovers) {
    List<State> states = new ArrayList<>();
    for (State state : rule.states()) {
      State written = last.states().get(states.size());
      List<Transition> on = withEnds(states.size(), state.on(), written.on(), handovers);
      List<Transition> after = withEnds(states.size(), state.after(), written.after(), handovers);
      states.add(new State(state.name(), on, state.deadline(), after, state.place()));
    }
    return states.equals(rule.states()) ? rule : rule.withStates(states);
  }

  private static List<Transition> withEnds(
      int state,
      List<Transition> joined,
      List<Transition> written,
      NavigableMap<Long, Handover> handovers) {
    List<Transition> lines = new ArrayList<>();
    for (int i = 0; i < joined.size(); i++) {
      Transition line = joined.get(i);
      for (Fate fate : List.of(Fate.ENDS, Fate.ENDS_SILENTLY)) {
        NavigableMap<Long, Optional<List<Trigger>>> periods = new TreeMap<>();
        for (Map.Entry<Long, Handover> each : handovers.entrySet()) {
          Optional<List<Trigger>> ending = triggers(state, written.get(i), each.getValue(), fate);
          if (periods.isEmpty() || !periods.lastEntry().getValue().equals(ending)) {
            periods.put(each.getKey(), ending);
          }
        }
        periods.forEach((fromNs, ending) ->
            ending.ifPresent(triggers ->
                lines.add(end(line, fate, triggers, fromNs, periods.higherKey(fromNs)))));
      }
      lines.add(line);
    }
    return List.copyOf(lines);
  }

  /** Those on which a line has a fate, which for a timer's are none, unless it never has. */
  private static Optional<List<Trigger>> triggers(
      int state, Transition line, Handover handover, Fate fate) {
    List<Trigger> triggers =
        line.triggers().stream().filter(each -> handover.fate(state, line, each) == fate).toList();
    boolean has =
        line.triggers().isEmpty() ? handover.fate(state, line, null) == fate : !triggers.isEmpty();
    return has ? Optional.of(triggers) : Optional.empty();
  }

  private static Transition end(
      Transition line, Fate fate, List<Trigger> triggers, long fromNs, @Nullable Long untilNs) {
    Expr rest = line.guard();
    if (untilNs != null) {
      Expr isBefore = new Expr.Not(isFrom(untilNs));
      rest = rest == null ? isBefore : and(isBefore, rest);
    }
    return new Transition(
        triggers,
        rest == null ? isFrom(fromNs) : and(isFrom(fromNs), rest),
        List.of(),
        fate == Fate.ENDS_SILENTLY ? null : line.failure(),
        Transition.DONE,
        line.place());
  }

  private static Expr isFrom(long timeNs) {
    return new Expr.InForce(timeNs);
  }

  private static Expr and(Expr left, Expr right) {
    return new Expr.Binary(Operator.AND, left, right, FieldType.BOOL);
  }
}
