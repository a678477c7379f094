package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The exact arithmetic inside a rounding function. Unlike the rest of a step it allocates, which
 * only rules that round pay for.
 */
public final class Fraction {
  private static final Fraction UNDEFINED = new Fraction(BigDecimal.ZERO, BigDecimal.ZERO);

  private static final int MOST_OPEN_INPUTS = 4;

  private final BigDecimal numerator;

  /** Zero once something has been divided by zero. */
  private final BigDecimal denominator;

  private Fraction(BigDecimal numerator, BigDecimal denominator) {
    this.numerator = numerator;
    this.denominator = denominator;
  }

  /** The values that a rounding function's arithmetic starts from, left to right. */
  public static List<Expr> inputs(Expr.Round round) {
    List<Expr> inputs = new ArrayList<>();
    addInputs(round.operand(), inputs);
    return inputs;
  }

  private static void addInputs(Expr expr, List<Expr> inputs) {
    switch (expr) {
      case Expr.Abs abs -> addInputs(abs.operand(), inputs);
      case Expr.Negate negate -> addInputs(negate.operand(), inputs);
      case Expr.Binary binary -> {
        addInputs(binary.left(), inputs);
        addInputs(binary.right(), inputs);
      }
      default -> inputs.add(expr);
    }
  }

  /**
   * Returns an int, or a decimal in millionths, or nothing on an overflow.
   *
   * @param inputs the values of {@link #inputs}, in the same units
   */
  public static OptionalLong round(Expr.Round round, long[] inputs) {
    return round(round, inputs, _ -> {});
  }

  /** Does the same, and reports the sign of each divisor. */
  static OptionalLong round(Expr.Round round, long[] inputs, IntConsumer signs) {
    Fraction exact = of(round.operand(), LongStream.of(inputs).iterator(), signs);
    if (exact.denominator.signum() == 0) {
      return OptionalLong.empty();
    }
    BigInteger units =
        exact
            .numerator
            .divide(exact.denominator, round.places(), round.rounding().mode())
            .setScale(scaleOf(round))
            .unscaledValue();
    boolean fits =
        units.bitLength() < Long.SIZE
            && (round.type() == FieldType.INT || Values.isDecimal(units.longValue()));
    return fits ? OptionalLong.of(units.longValue()) : OptionalLong.empty();
  }

  /**
   * Returns the least and the greatest result, given each input's least and greatest value. Gives
   * nothing if some values may overflow, or that is not known.
   *
   * <p>While no divisor changes its sign, the result moves only one way with each input. So it is
   * enough to try the ends.
   */
  public static Optional<LongSummaryStatistics> range(Expr.Round round, long[] lows, long[] highs) {
    int[] open = IntStream.range(0, lows.length).filter(i -> lows[i] != highs[i]).toArray();
    List<Expr> parts = new ArrayList<>();
    round.operand().forEach(parts::add);
    if (open.length > MOST_OPEN_INPUTS || parts.stream().anyMatch(Expr.Abs.class::isInstance)) {
      return Optional.empty();
    }
    LongSummaryStatistics results = new LongSummaryStatistics();
    Set<List<Integer>> signsOfCorners = new HashSet<>();
    for (int corner = 0; corner < 1 << open.length; corner++) {
      long[] inputs = lows.clone();
      for (int i = 0; i < open.length; i++) {
        inputs[open[i]] = ((corner >> i & 1) == 0 ? lows : highs)[open[i]];
      }
      List<Integer> signs = new ArrayList<>();
      OptionalLong result = round(round, inputs, signs::add);
      signsOfCorners.add(signs);
      if (result.isEmpty() || signsOfCorners.size() > 1) {
        return Optional.empty();
      }
      results.accept(result.getAsLong());
    }
    return Optional.of(results);
  }

  private static Fraction of(Expr expr, PrimitiveIterator.OfLong inputs, IntConsumer signs) {
    return switch (expr) {
      case Expr.Abs abs -> of(abs.operand(), inputs, signs).abs();
      case Expr.Negate negate -> of(negate.operand(), inputs, signs).negate();
      case Expr.Binary binary -> {
        Fraction left = of(binary.left(), inputs, signs);
        Fraction right = of(binary.right(), inputs, signs);
        yield switch (binary.operator()) {
          case ADD -> left.plus(right);
          case SUBTRACT -> left.plus(right.negate());
          case MULTIPLY -> left.times(right);
          case DIVIDE -> {
            signs.accept(right.numerator.signum() * right.denominator.signum());
            yield left.times(right.inverse());
          }
          default -> throw new IllegalArgumentException(binary.operator() + " gives no number");
        };
      }
      default -> new Fraction(BigDecimal.valueOf(inputs.nextLong(), scaleOf(expr)), BigDecimal.ONE);
    };
  }

  private static int scaleOf(Expr expr) {
    return expr.type() == FieldType.DECIMAL ? Values.DECIMAL_PLACES : 0;
  }

  private Fraction negate() {
    return new Fraction(numerator.negate(), denominator);
  }

  private Fraction abs() {
    return new Fraction(numerator.abs(), denominator.abs());
  }

  private Fraction inverse() {
    return denominator.signum() == 0 ? UNDEFINED : new Fraction(denominator, numerator);
  }

  private Fraction plus(Fraction other) {
    return new Fraction(
        numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
        denominator.multiply(other.denominator));
  }

  private Fraction times(Fraction other) {
    return new Fraction(
        numerator.multiply(other.numerator), denominator.multiply(other.denominator));
  }
}
