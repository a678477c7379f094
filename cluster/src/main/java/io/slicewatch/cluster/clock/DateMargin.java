package io.slicewatch.cluster.clock;

import io.slicewatch.engine.Evidence;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an event would have failed on any date within a margin. It needs only the event, so
 * it knows nothing of variables, or of rules whose instances depend on the date.
 */
final class DateMargin {
  private static final BigDecimal GREATEST = BigDecimal.valueOf(Long.MAX_VALUE);

  /** All that a number may be. */
  private record Range(BigDecimal least, BigDecimal most) {
    static Range of(BigDecimal value) {
      return new Range(value, value);
    }

    boolean hasZero() {
      return least.signum() <= 0 && most.signum() >= 0;
    }

    Range widened(BigDecimal by) {
      return new Range(least.subtract(by), most.add(by));
    }

    /** Takes an operation that is monotonic in each operand. */
    Range with(Range other, BinaryOperator<BigDecimal> operation) {
      List<BigDecimal> corners =
          Stream.of(least, most)
              .flatMap(own -> Stream.of(other.least, other.most).map(x -> operation.apply(own, x)))
              .sorted()
              .toList();
      return new Range(corners.getFirst(), corners.getLast());
    }
  }

  private final Range time;
  private final Map<String, String> fields;

  private DateMargin(Range time, Map<String, String> fields) {
    this.time = time;
    this.fields = fields;
  }

  static boolean failsThroughout(Rule rule, Evidence.Event event, long timeNs, long marginNs) {
    List<Expr.Binary> comparisons = Dates.thatAloneDecide(rule, event.event());
    Range time = Range.of(BigDecimal.valueOf(timeNs)).widened(BigDecimal.valueOf(marginNs));
    return comparisons != null
        && comparisons.stream().allMatch(new DateMargin(time, event.fields())::isSettled);
  }

  private boolean isSettled(Expr.Binary comparison) {
    Range left = rangeOf(comparison.left());
    Range right = rangeOf(comparison.right());
    return left != null && right != null && !left.with(right, BigDecimal::subtract).hasZero();
  }

  /** Returns null if it is not known, or may not fit. */
  private @Nullable Range rangeOf(Expr expr) {
    Range range =
        switch (expr) {
          case Expr.Time _ -> time;
          case Expr.IntLiteral literal -> Range.of(BigDecimal.valueOf(literal.value()));
          case Expr.DecimalLiteral literal -> Range.of(BigDecimal.valueOf(literal.millionths(), 6));
          case Expr.FieldRef field -> numberIn(fields.get(field.name()));
          case Expr.Round round -> {
            Range exact = rangeOf(round.operand());
            yield exact == null ? null : exact.widened(BigDecimal.valueOf(1, round.places()));
          }
          case Expr.Binary binary -> resultOf(binary);
          default -> null;
        };
    return range == null || range.least.abs().max(range.most.abs()).compareTo(GREATEST) > 0
        ? null
        : range;
  }

  private @Nullable Range resultOf(Expr.Binary binary) {
    Range left = rangeOf(binary.left());
    Range right = rangeOf(binary.right());
    if (left == null || right == null) {
      return null;
    }
    return switch (binary.operator()) {
      case ADD -> left.with(right, BigDecimal::add);
      case SUBTRACT -> left.with(right, BigDecimal::subtract);
      case MULTIPLY -> left.with(right, BigDecimal::multiply);
      case DIVIDE ->
          right.hasZero() ? null : left.with(right, (a, b) -> a.divide(b, MathContext.DECIMAL128));
      default -> null;
    };
  }

  private static @Nullable Range numberIn(@Nullable String text) {
    return text != null && text.matches("-?[0-9]+(\\.[0-9]+)?")
        ? Range.of(new BigDecimal(text))
        : null;
  }
}
