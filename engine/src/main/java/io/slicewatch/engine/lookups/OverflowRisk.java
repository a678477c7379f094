package io.slicewatch.engine.lookups;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells from a rule's text how large its events' numbers must be before it can overflow. An
 * overflow stops an instance for good, so doubt about such a rule does not end with its timers.
 */
final class OverflowRisk {
  /** A total is taken to be no larger than so many of the largest numbers make it. */
  private static final int STEPS = 1024;

  private static final double MILLION = 1e6;

  private final Rule rule;
  private final List<Transition> lines;
  private final double largest;
  private final double[] variables;

  private OverflowRisk(Rule rule, double largest) {
    this.rule = rule;
    this.lines = rule.states().stream().flatMap(state -> state.transitions().stream()).toList();
    this.largest = largest;
    this.variables = rule.variables().stream().mapToDouble(each -> size(each.initial())).toArray();
  }

  /** The least size of a number that is a risk. It is 0 if any is, and infinite if none is. */
  static double leastSize(Rule rule) {
    int safe = -1;
    int risky = Long.SIZE;
    while (risky - safe > 1) {
      int bits = (safe + risky) / 2;
      if (new OverflowRisk(rule, Math.scalb(1.0, bits)).exists()) {
        risky = bits;
      } else {
        safe = bits;
      }
    }
    return risky == Long.SIZE ? Double.POSITIVE_INFINITY : safe < 0 ? 0 : Math.scalb(1.0, safe);
  }

  /** The size of an int, or of a decimal that is given in millionths. */
  static double size(long number, FieldType type) {
    return Math.abs((double) number) / (type == FieldType.DECIMAL ? MILLION : 1);
  }

  private boolean exists() {
    boolean hasGrown = true;
    for (int step = 0; step < STEPS && hasGrown; step++) {
      double[] next = variables.clone();
      for (Transition line : lines) {
        line.assignments()
            .forEach(set ->
                next[set.variable().index()] =
                    Math.max(next[set.variable().index()], size(set.value())));
      }
      hasGrown = !Arrays.equals(next, variables);
      System.arraycopy(next, 0, variables, 0, next.length);
    }
    List<Expr> computed = new ArrayList<>();
    for (Transition line : lines) {
      line.forEachExpr(part -> {
        if (canOverflow(part)) {
          computed.add(part);
        }
      });
      line.assignments().stream()
          .filter(set -> set.value().type() != set.variable().type())
          .forEach(set -> computed.add(set.variable()));
    }
    // Only the result of a rounding has to fit.
    for (Expr part : List.copyOf(computed)) {
      if (part instanceof Expr.Round round) {
        round.operand().forEach(computed::remove);
      }
    }
    return !computed.stream().allMatch(this::fits);
  }

  /** A product of two decimals may have too many places, whatever its size. */
  private boolean fits(Expr part) {
    boolean addsPlaces =
        part instanceof Expr.Binary product
            && product.operator() == Operator.MULTIPLY
            && product.left().type() == FieldType.DECIMAL
            && product.right().type() == FieldType.DECIMAL;
    return !addsPlaces
        && size(part) < (part.type() == FieldType.DECIMAL ? MILLION * MILLION : Long.MAX_VALUE);
  }

  private static boolean canOverflow(Expr part) {
    return switch (part) {
      case Expr.Binary binary -> binary.type() != FieldType.BOOL && !binary.saturates();
      case Expr.Abs abs -> !abs.saturates();
      case Expr.Negate negate -> !negate.saturates();
      case Expr.Round _ -> true;
      default -> false;
    };
  }

  private double size(Expr part) {
    return switch (part) {
      case Expr.IntLiteral literal -> size(literal.value(), FieldType.INT);
      case Expr.DecimalLiteral literal -> size(literal.millionths(), FieldType.DECIMAL);
      case Expr.VariableRef variable -> variables[variable.index()];
      case Expr.FieldRef field -> sizeOfField(field);
      case Expr.Time _ -> Long.MAX_VALUE;
      case Expr.Abs abs -> size(abs.operand());
      case Expr.Negate negate -> size(negate.operand());
      case Expr.Round round -> size(round.operand()) + 1;
      case Expr.Binary binary when binary.operator() == Operator.MULTIPLY ->
          size(binary.left()) * size(binary.right());
      case Expr.Binary binary when binary.operator() == Operator.DIVIDE ->
          binary.right() instanceof Expr.Literal
              ? size(binary.left()) / size(binary.right())
              : Double.POSITIVE_INFINITY;
      case Expr.Binary binary when binary.type() != FieldType.BOOL ->
          size(binary.left()) + size(binary.right());
      default -> 0;
    };
  }

  private double sizeOfField(Expr.FieldRef field) {
    return Window.isExcess(field)
        ? 0
        : rule.windows().stream().anyMatch(window -> window.isReadIn(field))
            ? STEPS * largest
            : largest;
  }
}
