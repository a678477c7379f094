package io.slicewatch.engine.gaps;

import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.program.Arithmetic;
import io.slicewatch.rules.program.Fraction;
import io.slicewatch.wire.FieldType;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the expressions of one step over ranges of values. Where every input is exact, so is
 * the result. A condition narrows what it compares: after {@code if n >= last set last = n} with an
 * unknown {@code n}, {@code last} is still known not to have fallen.
 */
public final class IntervalEvaluator {
  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  /** An int beyond this is beyond every decimal, and one within it can be scaled to millionths. */
  private static final long LARGE_INT = 2_000_000_000_000L;

  /** What is known of the names in an expression. A field that is left out could be anything. */
  public record Facts(Value[] variables, Map<String, Value> fields) {}

  /** The facts if a condition holds, and if it does not. Null stands for "cannot be". */
  public record Branches(@Nullable Facts ifTrue, @Nullable Facts ifFalse) {
    private static final Branches NEITHER = new Branches(null, null);

    boolean isDecided() {
      return (ifTrue == null) != (ifFalse == null);
    }

    Branches negated() {
      return new Branches(/* ifTrue= */ ifFalse, /* ifFalse= */ ifTrue);
    }
  }

  private final Value timeNs;
  private final Value placeNs;
  private boolean mayOverflow;

  public IntervalEvaluator(Value timeNs) {
    this(timeNs, timeNs);
  }

  /** {@code placeNs} is the step's time in the trace, which decides whether an edit is in force. */
  public IntervalEvaluator(Value timeNs, Value placeNs) {
    this.timeNs = timeNs;
    this.placeNs = placeNs;
  }

  /**
   * Whether anything evaluated so far overflowed whatever the unknown values were. One that only
   * some values would overflow does not count: a gap is taken to hold none of those.
   */
  public boolean mayOverflow() {
    return mayOverflow;
  }

  /** Returns the value if it does not overflow, or null if it must. */
  public @Nullable Value value(Expr expr, Facts facts) {
    return switch (expr) {
      case Expr.Literal literal -> Value.of(literal);
      case Expr.FieldRef field -> facts.fields.getOrDefault(field.name(), Value.any(field.type()));
      case Expr.VariableRef variable -> facts.variables[variable.index()];
      case Expr.Time _ -> timeNs;
      case Expr.InForce edit ->
          Value.between(
              placeNs.low() >= edit.fromNs() ? 1 : 0, placeNs.high() >= edit.fromNs() ? 1 : 0);
      case Expr.Round round -> rounded(round, facts);
      case Expr.During during -> shown(during, facts);
      case Expr.Abs abs -> size(abs, facts);
      case Expr.In in -> value(in.asComparisons(), facts);
      case Expr.Like like -> {
        Value text = requireNonNull(value(like.operand(), facts));
        yield text.isExact() ? Value.of(like.accepts(text.text()) ? 1 : 0) : Value.EITHER;
      }
      case Expr.Negate negate when negate.saturates() ->
          saturating(Operator.SUBTRACT, new Expr.IntLiteral(0), negate.operand(), facts);
      case Expr.Binary binary when binary.saturates() ->
          saturating(binary.operator(), binary.left(), binary.right(), facts);
      case Expr.Negate negate ->
          arithmetic(Operator.SUBTRACT, new Expr.IntLiteral(0), negate.operand(), facts);
      case Expr.Binary binary when binary.operator().isArithmetic() ->
          arithmetic(binary.operator(), binary.left(), binary.right(), facts);
      case Expr.Binary _, Expr.Not _ -> {
        Branches branches = test(expr, facts);
        if (branches.ifTrue == null) {
          yield branches.ifFalse == null ? null : Value.FALSE;
        }
        yield branches.ifFalse == null ? Value.TRUE : Value.EITHER;
      }
    };
  }

  /** Does the same for a variable of a type, which may widen an int. */
  public @Nullable Value valueAs(FieldType type, Expr expr, Facts facts) {
    return type == FieldType.DECIMAL && expr.type() == FieldType.INT
        ? arithmetic(Operator.ADD, new Expr.DecimalLiteral(0), expr, facts)
        : value(expr, facts);
  }

  public Branches test(Expr condition, @Nullable Facts facts) {
    if (facts == null) {
      return Branches.NEITHER;
    }
    return switch (condition) {
      case Expr.Not not -> test(not.operand(), facts).negated();
      case Expr.Binary binary -> test(binary.operator(), binary.left(), binary.right(), facts);
      default -> equal(condition, new Expr.BoolLiteral(true), facts);
    };
  }

  private Branches test(Operator operator, Expr left, Expr right, Facts facts) {
    return switch (operator) {
      case AND -> {
        Branches first = test(left, facts);
        Branches second = test(right, first.ifTrue);
        yield new Branches(second.ifTrue, join(first.ifFalse, second.ifFalse));
      }
      case OR -> {
        Branches first = test(left, facts);
        Branches second = test(right, first.ifFalse);
        yield new Branches(join(first.ifTrue, second.ifTrue), second.ifFalse);
      }
      case EQUAL -> equal(left, right, facts);
      case NOT_EQUAL -> equal(left, right, facts).negated();
      case LESS -> less(left, right, facts);
      case GREATER -> less(right, left, facts);
      case LESS_OR_EQUAL -> less(right, left, facts).negated();
      case GREATER_OR_EQUAL -> less(left, right, facts).negated();
      case ADD, SUBTRACT, MULTIPLY, DIVIDE -> throw new IllegalArgumentException("not a condition");
    };
  }

  private Branches less(Expr left, Expr right, Facts facts) {
    Value a = comparable(left, right, facts);
    Value b = a == null ? null : comparable(right, left, facts);
    if (a == null || b == null) {
      return Branches.NEITHER;
    }
    Facts ifTrue = null;
    if (a.low() < b.high()) {
      ifTrue = narrow(facts, left, right, Value.between(a.low(), Math.min(a.high(), b.high() - 1)));
      ifTrue = narrow(ifTrue, right, left, Value.between(Math.max(b.low(), a.low() + 1), b.high()));
    }
    Facts ifFalse = null;
    if (a.high() >= b.low()) {
      ifFalse = narrow(facts, left, right, Value.between(Math.max(a.low(), b.low()), a.high()));
      ifFalse = narrow(ifFalse, right, left, Value.between(b.low(), Math.min(b.high(), a.high())));
    }
    return new Branches(ifTrue, ifFalse);
  }

  private Branches equal(Expr left, Expr right, Facts facts) {
    Value a = comparable(left, right, facts);
    Value b = a == null ? null : comparable(right, left, facts);
    if (a == null || b == null) {
      return Branches.NEITHER;
    }
    if (a.isExact() && b.isExact()) {
      return a.equals(b) ? new Branches(facts, null) : new Branches(null, facts);
    }
    long low = Math.max(a.low(), b.low());
    long high = Math.min(a.high(), b.high());
    if (low > high) {
      return new Branches(null, facts);
    }
    Value both = a.isExact() ? a : b.isExact() ? b : Value.between(low, high);
    Facts ifTrue = narrow(narrow(facts, left, right, both), right, left, both);
    if (left.type() == FieldType.KEY || left.type() == FieldType.TEXT) {
      return new Branches(ifTrue, facts);
    }
    return new Branches(
        ifTrue, narrow(narrow(facts, left, right, without(a, b)), right, left, without(b, a)));
  }

  /** Takes an exact number off an end of a range. */
  private static Value without(Value range, Value number) {
    if (range.isExact() || !number.isExact()) {
      return range;
    }
    return Value.between(
        range.low() + (range.low() == number.low() ? 1 : 0),
        range.high() - (range.high() == number.low() ? 1 : 0));
  }

  /** Returns a value on the scale of what it is compared with. */
  private @Nullable Value comparable(Expr expr, Expr other, Facts facts) {
    Value value = value(expr, facts);
    if (value == null || !isScaled(expr, other)) {
      return value;
    }
    return Value.between(
        Math.clamp(value.low(), -LARGE_INT, LARGE_INT) * 1_000_000,
        Math.clamp(value.high(), -LARGE_INT, LARGE_INT) * 1_000_000);
  }

  private static boolean isScaled(Expr expr, Expr other) {
    return expr.type() == FieldType.INT && other.type() == FieldType.DECIMAL;
  }

  private static Facts narrow(Facts facts, Expr expr, Expr comparedWith, Value narrower) {
    if (isScaled(expr, comparedWith)) {
      return facts;
    }
    if (expr instanceof Expr.VariableRef variable
        && !narrower.equals(facts.variables[variable.index()])) {
      Value[] variables = facts.variables.clone();
      variables[variable.index()] = narrower;
      return new Facts(variables, facts.fields);
    }
    if (expr instanceof Expr.FieldRef field && !narrower.equals(facts.fields.get(field.name()))) {
      Map<String, Value> fields = new HashMap<>(facts.fields);
      fields.put(field.name(), narrower);
      return new Facts(facts.variables, fields);
    }
    return facts;
  }

  private static @Nullable Facts join(@Nullable Facts left, @Nullable Facts right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    Map<String, Value> fields = new HashMap<>(left.fields);
    fields.keySet().retainAll(right.fields.keySet());
    fields.replaceAll((name, value) -> value.join(right.fields.getOrDefault(name, value)));
    return new Facts(World.join(left.variables, right.variables), fields);
  }

  /**
   * Exact if its inputs are. Otherwise a range, which is any value if an input is unbounded. Only
   * if two trials both overflow does it count as an overflow.
   */
  private @Nullable Value rounded(Expr.Round round, Facts facts) {
    List<Expr> inputs = Fraction.inputs(round);
    long[][] trials = new long[2][inputs.size()];
    long[][] ends = new long[2][inputs.size()];
    boolean isExact = true;
    boolean isBounded = true;
    for (int i = 0; i < inputs.size(); i++) {
      Value input = value(inputs.get(i), facts);
      if (input == null) {
        return null;
      }
      long distinct = (long) Math.pow(3, inputs.indexOf(inputs.get(i)));
      trials[0][i] = Math.clamp(distinct, input.low(), input.high());
      trials[1][i] = Math.clamp(-7 * distinct, input.low(), input.high());
      ends[0][i] = input.low();
      ends[1][i] = input.high();
      isExact &= input.isExact();
      Value any = Value.any(inputs.get(i).type());
      isBounded &= input.low() > any.low() && input.high() < any.high();
    }
    OptionalLong result = Fraction.round(round, trials[0]);
    mayOverflow |= result.isEmpty() && Fraction.round(round, trials[1]).isEmpty();
    Value exact = result.isPresent() ? Value.of(result.getAsLong()) : null;
    if (isExact || !isBounded) {
      return isExact ? exact : Value.any(round.type());
    }
    return Fraction.range(round, ends[0], ends[1])
        .map(results -> Value.between(results.getMin(), results.getMax()))
        .orElse(Value.any(round.type()));
  }

  private @Nullable Value size(Expr.Abs abs, Facts facts) {
    Value of = value(abs.operand(), facts);
    if (of == null || (of.high() == Long.MIN_VALUE && !abs.saturates())) {
      mayOverflow |= of != null;
      return null;
    }
    long low = Math.max(of.low(), -Long.MAX_VALUE);
    long high = Math.max(of.high(), low);
    return Value.between(Math.max(0, Math.max(low, -high)), Math.max(high, -low));
  }

  /** The text that a part of an edited message adds. */
  private Value shown(Expr.During during, Facts facts) {
    if (timeNs.high() < during.fromNs() || timeNs.low() >= during.untilNs()) {
      return Value.of("");
    }
    Value part = value(during.part(), facts);
    boolean isKnown =
        part != null
            && part.isExact()
            && during.includes(timeNs.low())
            && during.includes(timeNs.high());
    return isKnown ? Value.of(requireNonNull(part).show(during.part().type())) : Value.EITHER;
  }

  /** A result that stops at the ends of the ints is least and greatest at its operands' ends. */
  private @Nullable Value saturating(Operator operator, Expr left, Expr right, Facts facts) {
    Value a = value(left, facts);
    Value b = a == null ? null : value(right, facts);
    if (a == null || b == null) {
      return null;
    }
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int corner = 0; corner < 4; corner++) {
      long x = (corner & 1) == 0 ? a.low() : a.high();
      long y = (corner & 2) == 0 ? b.low() : b.high();
      long result = Arithmetic.saturating(operator, x, left.type(), y, right.type());
      low = Math.min(low, result);
      high = Math.max(high, result);
    }
    return Value.between(low, high);
  }

  private @Nullable Value arithmetic(Operator operator, Expr left, Expr right, Facts facts) {
    Value a = value(left, facts);
    Value b = a == null ? null : value(right, facts);
    if (a == null || b == null) {
      return null;
    }
    FieldType type = left.type() == FieldType.INT ? right.type() : FieldType.DECIMAL;
    boolean multiplies = operator == Operator.MULTIPLY;
    if (!multiplies && type == FieldType.INT && isModest(a) && isModest(b)) {
      return operator == Operator.ADD
          ? Value.between(a.low() + b.low(), a.high() + b.high())
          : Value.between(a.low() - b.high(), a.high() - b.low());
    }
    BigInteger[] x = ends(a, !multiplies && isScaled(left, right));
    BigInteger[] y = ends(b, !multiplies && isScaled(right, left));
    if (!multiplies) {
      return operator == Operator.ADD
          ? fit(x[0].add(y[0]), x[1].add(y[1]), type)
          : fit(x[0].subtract(y[1]), x[1].subtract(y[0]), type);
    }
    BigInteger low = x[0].multiply(y[0]);
    BigInteger high = low;
    for (int corner = 1; corner < 4; corner++) {
      BigInteger product = x[corner & 1].multiply(y[corner >> 1]);
      low = low.min(product);
      high = high.max(product);
    }
    if (left.type() == FieldType.INT || right.type() == FieldType.INT) {
      return fit(low, high, type);
    }
    // A product of two decimals has twelve places, and overflows unless the last six are zero.
    boolean hasExtraPlaces = low.equals(high) && low.mod(MILLION).signum() != 0;
    mayOverflow |= hasExtraPlaces;
    return hasExtraPlaces ? null : fit(low.divide(MILLION), high.divide(MILLION), type);
  }

  /** Whether a range is too near zero for a sum of two such to overflow. */
  private static boolean isModest(Value value) {
    return value.low() > Long.MIN_VALUE / 2 && value.high() < Long.MAX_VALUE / 2;
  }

  private static BigInteger[] ends(Value value, boolean toMillionths) {
    BigInteger scale = toMillionths ? MILLION : BigInteger.ONE;
    return new BigInteger[] {
      BigInteger.valueOf(value.low()).multiply(scale),
      BigInteger.valueOf(value.high()).multiply(scale)
    };
  }

  private @Nullable Value fit(BigInteger low, BigInteger high, FieldType type) {
    BigInteger fittingLow = low.max(BigInteger.valueOf(Value.any(type).low()));
    BigInteger fittingHigh = high.min(BigInteger.valueOf(Value.any(type).high()));
    mayOverflow |= fittingLow.compareTo(fittingHigh) > 0;
    return fittingLow.compareTo(fittingHigh) > 0
        ? null
        : Value.between(fittingLow.longValue(), fittingHigh.longValue());
  }
}
