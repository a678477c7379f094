package io.slicewatch.rules.ast;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Tells whether a rule reads dates: whether its verdicts would change if the time of every event
 * were shifted alike. {@code at expires} does, and {@code time - started > 5s} does not.
 */
public final class Dates {
  /** The variables that hold an event's time, plus or minus something. */
  private final BitSet instants = new BitSet();

  private Dates() {}

  public static boolean areReadBy(Rule rule) {
    List<Transition> lines =
        rule.states().stream().flatMap(state -> state.transitions().stream()).toList();
    Dates dates = new Dates();
    dates.findInstants(lines);
    List<Expr> parts = new ArrayList<>();
    lines.forEach(line -> line.forEachExpr(parts::add));
    return parts.stream()
            .anyMatch(part -> dates.comparesWithDate(part) || dates.scalesInstant(part))
        || rule.states().stream()
            .anyMatch(s -> s.deadline() instanceof Deadline.At at && dates.shift(at.timeNs()) != 1);
  }

  /** Whether a rule depends on the times of events at all, and not only on their order. */
  public static boolean isTimeReadBy(Rule rule) {
    List<Expr> parts = new ArrayList<>();
    rule.states()
        .forEach(state -> state.transitions().forEach(line -> line.forEachExpr(parts::add)));
    return parts.stream().anyMatch(Expr.Time.class::isInstance)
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
        && !isUnsetMark(binary.left())
        && !isUnsetMark(binary.right());
  }

  /** What {@code floor(time / 1d)} gives depends on where the days begin. */
  private boolean scalesInstant(Expr expr) {
    return switch (expr) {
      case Expr.Round round -> shift(round.operand()) != 0;
      case Expr.Binary binary
          when binary.operator() == Expr.Operator.MULTIPLY
              || binary.operator() == Expr.Operator.DIVIDE ->
          shift(binary.left()) != 0 || shift(binary.right()) != 0;
      default -> false;
    };
  }

  /** A variable's first value, such as 0, stands for "never" and not for a date. */
  private static boolean isUnsetMark(Expr expr) {
    return expr instanceof Expr.IntLiteral literal && literal.value() <= 0;
  }

  /** Returns how many times over a value moves when every event's time does. */
  private int shift(Expr expr) {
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
