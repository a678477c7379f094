package io.slicewatch.reference;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates expressions with unbounded numbers, and then asks whether each result fits. */
record Evaluator(Map<String, Object> fields, List<Object> variables, long timeNs) {
  private static final BigDecimal DECIMAL_LIMIT = BigDecimal.TEN.pow(12);
  private static final BigDecimal LEAST_INT = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal GREATEST_INT = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final int DECIMAL_PLACES = 6;

  /**
   * Returns a String, a Long, a BigDecimal or a Boolean.
   *
   * @throws ArithmeticException on overflow
   */
  Object value(Expr expr) {
    return switch (expr) {
      case Expr.IntLiteral literal -> literal.value();
      case Expr.DecimalLiteral literal -> BigDecimal.valueOf(literal.millionths(), DECIMAL_PLACES);
      case Expr.BoolLiteral literal -> literal.value();
      case Expr.TextLiteral literal -> literal.value();
      case Expr.FieldRef read -> TraceEvent.valueIn(fields, read.field());
      case Expr.Abs abs -> fit(number(abs.operand()).abs(), abs.type(), abs.saturates());
      case Expr.In in -> in.options().stream().anyMatch(option -> equal(in.operand(), option));
      case Expr.Like like -> regex(like.pattern().value()).matcher(text(like.operand())).matches();
      case Expr.VariableRef variable -> variables.get(variable.index());
      case Expr.Time _ -> timeNs;
      case Expr.Negate negate ->
          fit(number(negate.operand()).negate(), negate.type(), negate.saturates());
      case Expr.Round round -> {
        Ratio exact = ratio(round.operand());
        BigDecimal rounded =
            exact.over.divide(exact.under, round.places(), round.rounding().mode());
        yield fit(rounded, round.type(), false);
      }
      case Expr.During _, Expr.InForce _ ->
          throw new IllegalArgumentException("only written rules are interpreted");
      case Expr.Not not -> !holds(not.operand());
      case Expr.Binary binary -> binary(binary);
    };
  }

  boolean holds(Expr expr) {
    return (Boolean) value(expr);
  }

  /** The value as a variable of this type would keep it. */
  Object valueAs(Expr expr, FieldType type) {
    return type == FieldType.DECIMAL ? fit(number(expr), type, false) : value(expr);
  }

  /** The value as a message shows it. */
  String text(Expr expr) {
    Object value = value(expr);
    return value instanceof BigDecimal decimal
        ? decimal.stripTrailingZeros().toPlainString()
        : value.toString();
  }

  private Object binary(Expr.Binary binary) {
    Expr left = binary.left();
    Expr right = binary.right();
    return switch (binary.operator()) {
      case MULTIPLY -> fit(number(left).multiply(number(right)), binary.type(), binary.saturates());
      case DIVIDE -> throw new IllegalArgumentException("a division is not rounded");
      case ADD -> fit(number(left).add(number(right)), binary.type(), binary.saturates());
      case SUBTRACT -> fit(number(left).subtract(number(right)), binary.type(), binary.saturates());
      case EQUAL -> equal(left, right);
      case NOT_EQUAL -> !equal(left, right);
      case LESS -> compare(left, right) < 0;
      case LESS_OR_EQUAL -> compare(left, right) <= 0;
      case GREATER -> compare(left, right) > 0;
      case GREATER_OR_EQUAL -> compare(left, right) >= 0;
      case AND -> holds(left) && holds(right);
      case OR -> holds(left) || holds(right);
    };
  }

  private static Pattern regex(String wildcards) {
    String regex =
        Pattern.compile("\\\\?(.)", Pattern.DOTALL)
            .matcher(wildcards)
            .replaceAll(one ->
                switch (one.group()) {
                  case "*" -> ".*";
                  case "?" -> ".";
                  default -> Matcher.quoteReplacement(Pattern.quote(one.group(1)));
                });
    return Pattern.compile(regex, Pattern.DOTALL);
  }

  private record Ratio(BigDecimal over, BigDecimal under) {}

  /** The exact value of what a function rounds. */
  private Ratio ratio(Expr expr) {
    if (expr instanceof Expr.Negate negate) {
      Ratio operand = ratio(negate.operand());
      return new Ratio(operand.over.negate(), operand.under);
    }
    if (expr instanceof Expr.Abs abs) {
      Ratio operand = ratio(abs.operand());
      return new Ratio(operand.over.abs(), operand.under.abs());
    }
    if (!(expr instanceof Expr.Binary binary)) {
      return new Ratio(number(expr), BigDecimal.ONE);
    }
    Ratio a = ratio(binary.left());
    Ratio b = ratio(binary.right());
    BigDecimal common = a.under.multiply(b.under);
    BigDecimal left = a.over.multiply(b.under);
    BigDecimal right = b.over.multiply(a.under);
    if (binary.operator() == Expr.Operator.DIVIDE && right.signum() == 0) {
      throw new ArithmeticException("division by zero");
    }
    return switch (binary.operator()) {
      case ADD -> new Ratio(left.add(right), common);
      case SUBTRACT -> new Ratio(left.subtract(right), common);
      case MULTIPLY -> new Ratio(a.over.multiply(b.over), common);
      default -> new Ratio(left, right);
    };
  }

  private boolean equal(Expr left, Expr right) {
    boolean numeric = left.type() == FieldType.INT || left.type() == FieldType.DECIMAL;
    return numeric ? compare(left, right) == 0 : value(left).equals(value(right));
  }

  private int compare(Expr left, Expr right) {
    return number(left).compareTo(number(right));
  }

  private BigDecimal number(Expr expr) {
    Object value = value(expr);
    return value instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) value;
  }

  private static Object fit(BigDecimal exact, FieldType type, boolean saturates) {
    if (saturates) {
      return exact.max(LEAST_INT).min(GREATEST_INT).longValueExact();
    } else if (type == FieldType.INT) {
      return exact.longValueExact();
    }
    if (exact.abs().compareTo(DECIMAL_LIMIT) >= 0
        || exact.stripTrailingZeros().scale() > DECIMAL_PLACES) {
      throw new ArithmeticException(exact + " is not a decimal");
    }
    return exact;
  }
}
