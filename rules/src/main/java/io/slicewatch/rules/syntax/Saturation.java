package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.wire.FieldType;
import java.util.BitSet;
import java.util.List;

/**
 * Marks the arithmetic that saturates and so never overflows: every int operation on a time or a
 * duration, and every one in a deadline. Times and durations are {@code time}, literals with a
 * unit, what is computed from these, and the variables that any line gives such a value.
 *
 * <p>A product alone would not do. Once {@code expires_ms * 1ms} has stopped at the end of time,
 * adding a minute of grace to it would overflow.
 */
final class Saturation {
  private final BitSet timeVariables = new BitSet();

  private Saturation(Rule rule) {
    for (int i = 0; i < rule.variables().size(); i++) {
      timeVariables.set(i, isTime(rule.variables().get(i).initial()));
    }
    List<Assignment> assignments =
        rule.states().stream()
            .flatMap(state -> state.transitions().stream())
            .flatMap(line -> line.assignments().stream())
            .toList();
    for (int known = -1; known != timeVariables.cardinality(); ) {
      known = timeVariables.cardinality();
      for (Assignment assignment : assignments) {
        if (isTime(assignment.value())) {
          timeVariables.set(assignment.variable().index());
        }
      }
    }
  }

  private Saturation() {}

  static Rule mark(Rule rule) {
    return rule.withStates(rule.states().stream().map(new Saturation(rule)::mark).toList());
  }

  /** Does the same for an expression that reads no variable. */
  static Expr markOfFields(Expr expr) {
    return new Saturation().mark(expr, false);
  }

  private State mark(State state) {
    return new State(
        state.name(),
        state.on().stream().map(this::mark).toList(),
        state.deadline() instanceof Deadline.At at
            ? new Deadline.At(mark(at.timeNs(), true))
            : state.deadline(),
        state.after().stream().map(this::mark).toList(),
        state.place());
  }

  private Transition mark(Transition line) {
    return new Transition(
        line.triggers(),
        line.guard() == null ? null : mark(line.guard(), false),
        line.assignments().stream()
            .map(set -> new Assignment(set.variable(), mark(set.value(), false)))
            .toList(),
        line.failure(),
        line.resolves(),
        line.target(),
        line.place());
  }

  /** With {@code feedsTime}, the value goes into a deadline or into arithmetic on a time. */
  private Expr mark(Expr expr, boolean feedsTime) {
    boolean saturates = expr.type() == FieldType.INT && (feedsTime || isTime(expr));
    return switch (expr) {
      case Expr.Not not -> new Expr.Not(mark(not.operand(), false));
      case Expr.In in -> new Expr.In(mark(in.operand(), false), in.options());
      case Expr.Abs abs -> new Expr.Abs(mark(abs.operand(), saturates), abs.type(), saturates);
      case Expr.Negate negate ->
          new Expr.Negate(mark(negate.operand(), saturates), negate.type(), saturates);
      case Expr.Binary binary ->
          new Expr.Binary(
              binary.operator(),
              mark(binary.left(), saturates),
              mark(binary.right(), saturates),
              binary.type(),
              saturates);
      default -> expr;
    };
  }

  private boolean isTime(Expr expr) {
    return expr.type() == FieldType.INT
        && switch (expr) {
          case Expr.Time _ -> true;
          case Expr.IntLiteral literal -> literal.isDuration();
          case Expr.VariableRef variable -> timeVariables.get(variable.index());
          case Expr.Abs abs -> isTime(abs.operand());
          case Expr.Negate negate -> isTime(negate.operand());
          case Expr.Binary binary -> isTime(binary.left()) || isTime(binary.right());
          default -> false;
        };
  }
}
