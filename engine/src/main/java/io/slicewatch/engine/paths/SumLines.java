package io.slicewatch.engine.paths;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Line;
import io.slicewatch.wire.FieldType;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the form of one event's lines in one state lets {@link Sums} conclude. It evaluates nothing.
 *
 * <p>A number is <em>linear</em> if it is a variable, a field or a constant, to which constants and
 * fields are added, and which is multiplied by whole constants. A comparison of two such numbers
 * that has one outcome at every corner of a box of values has it throughout the box. Each of its
 * operations also has its largest result at a corner.
 */
final class SumLines {
  /** What a guard comes to once every edit is in force. */
  private enum Form {
    TRUE,
    FALSE,
    ONE_COMPARISON,
    OTHER
  }

  /** Whether each guard is at most one linear comparison, and at most one field is read. */
  final boolean areThresholds;

  /** The time of the last edit of a guard. */
  long fromNs = Long.MIN_VALUE;

  /** Whether some line {@linkplain #adds adds} to a variable. */
  boolean hasTotal;

  private final Set<String> fields = new HashSet<>();
  private final BitSet adding = new BitSet();

  SumLines(Line[] lines) {
    boolean isEach = !lines[0].limitsPlaces();
    for (Line line : lines) {
      Transition source = line.source();
      isEach &= SieveObstacles.ofLine(source) == null;
      isEach &= source.guard() == null || formOf(source.guard()) != Form.OTHER;
      boolean stays = line.target() == Line.STAY || line.target() == line.state();
      adding.set(
          line.number(),
          line.isSimple()
              && stays
              && source.assignments().stream()
                  .allMatch(set -> isLinear(set.value()) && addsTo(set.variable(), set.value())));
      hasTotal |= line.sets() && adds(line);
    }
    this.areThresholds = isEach && fields.size() <= 1;
  }

  /** The field that guards and additions read, if any. */
  @Nullable String field() {
    return fields.isEmpty() ? null : fields.iterator().next();
  }

  /** Whether a line stays in its state, and adds to variables only what follows from the event. */
  boolean adds(Line line) {
    return adding.get(line.number());
  }

  private Form formOf(Expr guard) {
    return switch (guard) {
      case Expr.InForce edit -> {
        fromNs = Math.max(fromNs, edit.fromNs());
        yield Form.TRUE;
      }
      case Expr.Not not -> {
        Form inner = formOf(not.operand());
        yield inner == Form.TRUE ? Form.FALSE : inner == Form.FALSE ? Form.TRUE : inner;
      }
      case Expr.Binary both ->
          switch (both.operator()) {
            case AND -> formOfEither(both, Form.FALSE);
            case OR -> formOfEither(both, Form.TRUE);
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                isLinear(both.left()) && isLinear(both.right()) ? Form.ONE_COMPARISON : Form.OTHER;
            default -> Form.OTHER;
          };
      default -> Form.OTHER;
    };
  }

  /** The form of an {@code and} or an {@code or}, whose left side may be {@code decisive}. */
  private Form formOfEither(Expr.Binary both, Form decisive) {
    Form left = formOf(both.left());
    if (left == decisive || left == Form.OTHER) {
      return left;
    }
    Form right = formOf(both.right());
    if (left != Form.ONE_COMPARISON) {
      return right;
    }
    return right == Form.TRUE || right == Form.FALSE ? left : Form.OTHER;
  }

  private boolean isLinear(Expr number) {
    if (number.type() != FieldType.INT && number.type() != FieldType.DECIMAL) {
      return false;
    }
    return switch (number) {
      case Expr.Literal _, Expr.VariableRef _ -> true;
      case Expr.FieldRef field -> {
        fields.add(field.name());
        yield true;
      }
      case Expr.Binary both ->
          !both.saturates()
              && (isPlainOperand(both.left(), both) || isPlainOperand(both.right(), both))
              && isLinear(both.left())
              && isLinear(both.right());
      default -> false;
    };
  }

  /** Whether an operand is a whole constant factor, or a constant or field that is added. */
  private static boolean isPlainOperand(Expr operand, Expr.Binary of) {
    return switch (of.operator()) {
      case MULTIPLY -> operand instanceof Expr.IntLiteral;
      case ADD, SUBTRACT ->
          operand instanceof Expr.Literal
              || (operand instanceof Expr.FieldRef && operand.type() == of.type());
      default -> false;
    };
  }

  /** Whether a linear value is a variable plus something that reads none. */
  private static boolean addsTo(Expr.VariableRef variable, Expr value) {
    if (!(value instanceof Expr.Binary both) || both.operator() == Operator.MULTIPLY) {
      return value.equals(variable);
    }
    return (addsTo(variable, both.left()) && isLeafOfEvent(both.right()))
        || (both.operator() == Operator.ADD
            && isLeafOfEvent(both.left())
            && addsTo(variable, both.right()));
  }

  private static boolean isLeafOfEvent(Expr operand) {
    return operand instanceof Expr.Literal || operand instanceof Expr.FieldRef;
  }
}
