package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.IntervalEvaluator;
import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.Variables;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tries the guards of a parent's event on a whole {@link Group}, by the least and the greatest that
 * its members have of each number. A price that is above every order's limit then costs one test.
 */
final class GroupGuards {
  /** The members may take different lines, or some may overflow. */
  static final int UNDECIDED = -1;

  private final Route route;
  private final IntervalEvaluator intervalEvaluator;
  private final Map<String, Value> fields;

  GroupGuards(Route route, EventBlock block, int event) {
    this.route = route;
    this.intervalEvaluator = new IntervalEvaluator(Value.of(block.timeNs(event)));
    this.fields =
        Value.ofFields(
            route.stepType(), block.stepBytes(event, route), block.stepOffset(event, route), false);
  }

  /** Returns the index of the line that every member takes, or the number of lines for none. */
  int lineOfAll(Group group, Line[] lines) {
    if (lines[0].mayBeLarge()) {
      return UNDECIDED;
    }
    IntervalEvaluator.Facts facts = new IntervalEvaluator.Facts(variablesOf(group), fields);
    for (int line = 0; line < lines.length; line++) {
      Expr guard = lines[line].source().guard();
      Value holds = guard == null ? Value.TRUE : valueIfNoneOverflows(guard, facts);
      if (!Value.FALSE.equals(holds)) {
        return Value.TRUE.equals(holds) ? line : UNDECIDED;
      }
    }
    return lines.length;
  }

  private Value[] variablesOf(Group group) {
    Variables declared = route.rule().variables();
    Value[] values = new Value[declared.count()];
    for (int variable = 0, number = 0; variable < values.length; variable++) {
      values[variable] =
          declared.isText(variable) ? Value.any(declared.type(variable)) : group.range(number++);
    }
    return values;
  }

  private @Nullable Value valueIfNoneOverflows(Expr guard, IntervalEvaluator.Facts facts) {
    List<Expr> parts = new ArrayList<>();
    guard.forEach(parts::add);
    return parts.stream().allMatch(part -> alwaysFits(part, facts))
        ? intervalEvaluator.value(guard, facts)
        : null;
  }

  /** A rounding may divide by zero, and a product of decimals may have too many places. */
  private boolean alwaysFits(Expr part, IntervalEvaluator.Facts facts) {
    if (part.type() == FieldType.BOOL || !Expr.hasArithmetic(part)) {
      return true;
    } else if (part instanceof Expr.Round || isProductOfDecimals(part)) {
      return false;
    }
    Value value = intervalEvaluator.value(part, facts);
    Value all = Value.any(part.type());
    return value != null && value.low() > all.low() && value.high() < all.high();
  }

  private static boolean isProductOfDecimals(Expr part) {
    return part instanceof Expr.Binary product
        && product.operator() == Expr.Operator.MULTIPLY
        && product.left().type() == FieldType.DECIMAL
        && product.right().type() == FieldType.DECIMAL;
  }
}
