package io.slicewatch.engine.races;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Binary;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Expr.VariableRef;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognises the expressions of which running totals and their limits are made. */
final class Formulas {
  private static final Set<Operator> INEQUALITIES =
      EnumSet.of(
          Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER, Operator.GREATER_OR_EQUAL);

  /** Something that is added to a total, or taken from it. */
  record Term(Expr value, boolean isAdded) {}

  private Formulas() {}

  /** Whether an expression has a part of some kind. */
  static boolean reads(@Nullable Expr expr, Class<? extends Expr> kind) {
    return reads(expr, kind::isInstance);
  }

  static boolean reads(@Nullable Expr expr, Predicate<Expr> isWanted) {
    List<Expr> parts = new ArrayList<>();
    if (expr != null) {
      expr.forEach(parts::add);
    }
    return parts.stream().anyMatch(isWanted);
  }

  /** Whether the line that is taken, or the values that it sets, depend on a kind of part. */
  static boolean effectReads(Transition line, Class<? extends Expr> kind) {
    return reads(line.guard(), kind)
        || line.assignments().stream().anyMatch(set -> reads(set.value(), kind));
  }

  /** Whether an expression's value follows from the event alone. */
  static boolean isOfEvent(@Nullable Expr expr) {
    return !reads(expr, VariableRef.class) && !reads(expr, Expr.Time.class);
  }

  /**
   * Whether a guard holds on one side of a plane in the space of the variables: it is one linear
   * inequality, and perhaps conditions on the event.
   */
  static boolean isThreshold(Expr guard) {
    List<Expr> rest = conjuncts(guard).filter(part -> !isOfEvent(part)).toList();
    return rest.size() == 1
        && rest.getFirst() instanceof Binary comparison
        && INEQUALITIES.contains(comparison.operator())
        && isLinear(comparison.left())
        && isLinear(comparison.right());
  }

  /** The part of a guard that is about the event alone, or null if there is none. */
  static @Nullable Expr conditionOnEvent(@Nullable Expr guard) {
    return conjuncts(guard)
        .filter(Formulas::isOfEvent)
        .reduce((left, right) -> new Binary(Operator.AND, left, right, FieldType.BOOL))
        .orElse(null);
  }

  /** Whether a guard has each of another's conditions, so that it holds only if that one does. */
  static boolean implies(@Nullable Expr guard, @Nullable Expr other) {
    return conjuncts(guard).toList().containsAll(conjuncts(other).toList());
  }

  private static Stream<Expr> conjuncts(@Nullable Expr guard) {
    return guard instanceof Binary both && both.operator() == Operator.AND
        ? Stream.concat(conjuncts(both.left()), conjuncts(both.right()))
        : Stream.ofNullable(guard);
  }

  private static boolean isLinear(Expr expr) {
    return switch (expr) {
      case VariableRef _ -> true;
      case Expr.Negate negate -> isLinear(negate.operand());
      case Binary sum when isSum(sum) -> isLinear(sum.left()) && isLinear(sum.right());
      case Binary product when product.operator() == Operator.MULTIPLY ->
          (isOfEvent(product.left()) && isLinear(product.right()))
              || (isOfEvent(product.right()) && isLinear(product.left()));
      default -> isOfEvent(expr);
    };
  }

  private static boolean isSum(Binary binary) {
    return binary.operator() == Operator.ADD || binary.operator() == Operator.SUBTRACT;
  }

  /**
   * Returns what an assignment adds to its variable, or null unless that follows from the event.
   *
   * @param isZero whether the variable is known to be 0, so that the value need not mention it
   */
  static @Nullable List<Term> increment(Transition.Assignment assignment, boolean isZero) {
    List<Term> terms = new ArrayList<>();
    addTerms(assignment.value(), true, terms);
    boolean keepsOld = terms.remove(new Term(assignment.variable(), true));
    return (keepsOld || isZero) && terms.stream().allMatch(term -> isOfEvent(term.value))
        ? terms
        : null;
  }

  /** Whether an assignment adds one field of its variable's type to that, or takes it away. */
  static boolean addsOneField(Transition.Assignment assignment) {
    List<Term> terms = increment(assignment, false);
    return terms != null
        && terms.size() == 1
        && terms.getFirst().value instanceof Expr.FieldRef field
        && field.type() == assignment.variable().type();
  }

  private static void addTerms(Expr expr, boolean isAdded, List<Term> terms) {
    if (expr instanceof Binary sum && isSum(sum)) {
      addTerms(sum.left(), isAdded, terms);
      addTerms(sum.right(), isAdded == (sum.operator() == Operator.ADD), terms);
    } else {
      terms.add(new Term(expr, isAdded));
    }
  }
}
