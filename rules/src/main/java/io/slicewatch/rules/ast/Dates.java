package io.slicewatch.rules.ast;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a rule reads dates: whether its verdicts would change if the time of every event
 * were shifted alike. {@code at expires} does, and {@code time - started > 5s} does not.
 */
public final class Dates {
  /** The variables that hold an event's time, plus or minus something. */
  private final BitSet instants = new BitSet();

  /** Those of them that may also hold something else, such as a date or the time until one. */
  private final BitSet mixed = new BitSet();

  private Dates() {}

  public static boolean areReadBy(Rule rule) {
    Dates dates = of(rule);
    return linesOf(rule).stream().anyMatch(dates::areReadIn) || dates.setDeadlineOf(rule);
  }

  /**
   * Returns the comparisons through which alone the date bears on what an event does. Returns null
   * if that event can change an instance, or if the date can.
   */
  public static @Nullable List<Expr.Binary> thatAloneDecide(Rule rule, String event) {
    Dates dates = of(rule);
    Set<String> writers = new HashSet<>();
    linesOf(rule).stream()
        .filter(line -> !line.assignments().isEmpty() || line.target() != Transition.STAY)
        .forEach(line -> line.triggers().forEach(trigger -> writers.add(trigger.event())));
    if (writers.contains(event) || dates.setDeadlineOf(rule)) {
      return null;
    }
    List<Expr.Binary> comparisons = new ArrayList<>();
    for (Transition line : linesOf(rule).stream().filter(dates::areReadIn).toList()) {
      List<String> events = line.triggers().stream().map(Trigger::event).toList();
      if (events.isEmpty() || !Collections.disjoint(events, writers)) {
        return null;
      } else if (events.contains(event) && line.guard() != null) {
        line.guard()
            .forEach(part -> {
              Expr test = part instanceof Expr.In in ? in.asComparisons() : part;
              if (test instanceof Expr.Binary binary
                  && (binary.type() != binary.left().type() || part instanceof Expr.In)
                  && !binary.operator().isArithmetic()
                  && dates.areReadAmong(binary::forEach)) {
                comparisons.add(binary);
              }
            });
      }
    }
    return comparisons;
  }

  static Dates of(Rule rule) {
    Dates dates = new Dates();
    dates.findInstants(linesOf(rule));
    linesOf(rule).stream()
        .flatMap(line -> line.assignments().stream())
        .filter(
            each -> dates.shift(each.value()) != 1 && !isUnsetMark(each.value(), each.variable()))
        .forEach(each -> dates.mixed.set(each.variable().index()));
    dates.mixed.and(dates.instants);
    return dates;
  }

  private static List<Transition> linesOf(Rule rule) {
    return rule.states().stream().flatMap(state -> state.transitions().stream()).toList();
  }

  private boolean areReadIn(Transition line) {
    return areReadAmong(line::forEachExpr);
  }

  private boolean areReadAmong(Consumer<Consumer<Expr>> visit) {
    List<Expr> parts = new ArrayList<>();
    visit.accept(parts::add);
    return parts.stream()
        .anyMatch(part -> comparesWithDate(part) || scalesInstant(part) || isMixed(part));
  }

  private boolean isMixed(Expr expr) {
    return expr instanceof Expr.VariableRef variable && mixed.get(variable.index());
  }

  private boolean setDeadlineOf(Rule rule) {
    return rule.states().stream()
        .anyMatch(s ->
            s.deadline() instanceof Deadline.At at
                && (shift(at.timeNs()) != 1 || areReadAmong(at.timeNs()::forEach)));
  }

  /** Whether a rule depends on the times of events at all, and not only on their order. */
  public static boolean isTimeReadBy(Rule rule) {
    List<Expr> parts = new ArrayList<>();
    rule.states()
        .forEach(state -> state.transitions().forEach(line -> line.forEachExpr(parts::add)));
    return parts.stream().anyMatch(Expr.Time.class::isInstance)
        || rule.hasWindowsOrLookups()
        || rule.states().stream().anyMatch(state -> state.deadline() != null);
  }

  private void findInstants(List<Transition> lines) {
    for (int known = -1; known != instants.cardinality(); ) {
      known = instants.cardinality();
      lines.stream()
          .flatMap(line -> line.assignments().stream())
          .filter(assignment -> shift(assignment.value()) != 0)
          .forEach(assignment -> instants.set(assignment.variable().index()));
    }
  }

  private boolean comparesWithDate(Expr expr) {
    return expr instanceof Expr.Binary binary
        && binary.type() != binary.left().type()
        && shift(binary.left()) != shift(binary.right())
        && !isUnsetMark(binary.left(), binary.right())
        && !isUnsetMark(binary.right(), binary.left());
  }

  /** What {@code floor(time / 1d)} gives depends on where the days begin. */
  private boolean scalesInstant(Expr expr) {
    return switch (expr) {
      case Expr.Round round -> shift(round.operand()) != 0;
      case Expr.Abs abs -> shift(abs.operand()) != 0;
      case Expr.In in -> shift(in.operand()) != 0;
      case Expr.Binary binary
          when binary.operator() == Expr.Operator.MULTIPLY
              || binary.operator() == Expr.Operator.DIVIDE ->
          shift(binary.left()) != 0 || shift(binary.right()) != 0;
      default -> false;
    };
  }

  /** A variable's first value, such as 0, stands for "never" and not for a date. */
  static boolean isUnsetMark(Expr expr, Expr comparedWith) {
    return expr instanceof Expr.IntLiteral literal
        && literal.value() <= 0
        && comparedWith instanceof Expr.VariableRef;
  }

  /** Returns how many times over a value moves when every event's time does. */
  int shift(Expr expr) {
    return switch (expr) {
      case Expr.Time _ -> 1;
      case Expr.VariableRef variable -> instants.get(variable.index()) ? 1 : 0;
      case Expr.Negate negate -> -shift(negate.operand());
      case Expr.Binary sum when sum.operator() == Expr.Operator.ADD ->
          shift(sum.left()) + shift(sum.right());
      case Expr.Binary rest when rest.operator() == Expr.Operator.SUBTRACT ->
          shift(rest.left()) - shift(rest.right());
      default -> 0;
    };
  }
}
