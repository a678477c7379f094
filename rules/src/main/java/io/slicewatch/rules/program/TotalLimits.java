package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Works out from a rule's text how large the numbers around its running totals may be, if no order
 * of racing additions is to overflow.
 *
 * <p>A <em>total</em> is a variable that some line adds to. Say that each stays under a size in the
 * trace's order, and that the amounts which race add up to under twice that. Then it is under three
 * times that size in any order. The size is the largest power of two, up to an eighth of the type's
 * limit, at which all arithmetic on such totals fits. Their decimal places are limited likewise.
 */
final class TotalLimits {
  /** The limit of a value that is not a constant and multiplies a total. */
  private static final double MOST_FACTOR = 128;

  private static final double MILLION = 1e6;

  /** The most that a number can be in size, and its most decimal places. */
  private record Extent(double size, int places, boolean fits) {}

  /** A value that must be under a size. That of an amount is shared among all that race. */
  private record Limit(Expr value, double size, boolean isAmount) {}

  private final BitSet totals = new BitSet();
  private double size;
  private int places = Values.DECIMAL_PLACES;

  TotalLimits(Rule rule) {
    List<Transition> lines = rule.states().stream().flatMap(state -> state.on().stream()).toList();
    for (Transition line : lines) {
      line.assignments().stream()
          .filter(set -> set.value() instanceof Expr.Binary)
          .filter(set -> terms(set.value()).contains(set.variable()))
          .forEach(set -> totals.set(set.variable().index()));
    }
    if (!totals.isEmpty()) {
      fit(lines);
    }
  }

  private void fit(List<Transition> lines) {
    size = 0;
    while (places > 0 && !allFit(lines, _ -> {})) {
      places--;
    }
    size = limit(FieldType.INT);
    while (size > 0 && !allFit(lines, _ -> {})) {
      size = size * MILLION < 1 ? 0 : size / 2;
    }
  }

  /** Returns the limits of a step that tries some lines, or null if they involve no total. */
  @Nullable ValueLimit of(List<Transition> lines, EventSchema event) {
    Map<Expr, List<Limit>> byValue = new LinkedHashMap<>();
    if (!totals.isEmpty()) {
      allFit(lines, each -> byValue.computeIfAbsent(each.value, _ -> new ArrayList<>()).add(each));
    }
    if (lines.stream().allMatch(on -> on.target() == Line.STAY && on.assignments().isEmpty())
        && lines.stream().anyMatch(this::dividesByTotal)) {
      // No size keeps a divisor from passing 0. A step that changes its instance is replayed.
      return new ValueLimit(ExprNode.compile(new Expr.IntLiteral(0), event), 0, false, 1, null);
    }
    ValueLimit first = null;
    for (List<Limit> limits : byValue.values()) {
      Expr value = limits.getFirst().value;
      boolean isDecimal = value.type() == FieldType.DECIMAL;
      double least = limits.stream().mapToDouble(Limit::size).min().orElseThrow();
      first =
          new ValueLimit(
              ExprNode.compile(value, event),
              isDecimal ? least * MILLION : least,
              limits.stream().anyMatch(Limit::isAmount),
              isDecimal ? Math.powExact(10L, Values.DECIMAL_PLACES - places) : 1,
              first);
    }
    return first;
  }

  /** Whether the arithmetic on totals in some lines fits, given the limits that it reports. */
  private boolean allFit(List<Transition> lines, Consumer<Limit> limits) {
    boolean fits = true;
    for (Transition line : lines) {
      fits &= line.guard() == null || fits(line.guard(), limits);
      for (Transition.Assignment set : line.assignments()) {
        List<Expr> amounts = terms(set.value());
        amounts.removeIf(this::readsTotal);
        if (totals.get(set.variable().index())) {
          double most = sizeFor(set.variable().type());
          limits.accept(new Limit(set.variable(), most, false));
          amounts.forEach(each -> limits.accept(new Limit(each, 2 * most / amounts.size(), true)));
          fits &= !terms(set.value()).contains(set.variable()) || fits(set.value(), limits);
        }
      }
    }
    return fits;
  }

  private boolean fits(Expr expr, Consumer<Limit> limits) {
    return switch (expr) {
      case Expr.Not not -> fits(not.operand(), limits);
      case Expr.Binary both when !both.operator().isArithmetic() -> {
        boolean leftFits = fits(both.left(), limits);
        yield fits(both.right(), limits) && leftFits;
      }
      case Expr.In in -> fits(in.operand(), limits);
      case Expr.VariableRef _ -> true;
      default -> !readsTotal(expr) || extent(expr, 0, /* isExact= */ false, limits).fits;
    };
  }

  /**
   * Bounds a number.
   *
   * @param most its limit, if it is no constant and reads no total
   * @param isExact whether it is inside a rounding function, where only the result must fit
   */
  private Extent extent(Expr number, double most, boolean isExact, Consumer<Limit> limits) {
    int ownPlaces = number.type() == FieldType.DECIMAL ? places : 0;
    return switch (number) {
      case Expr.IntLiteral whole -> new Extent(Math.abs((double) whole.value()), 0, true);
      case Expr.DecimalLiteral decimal -> {
        BigDecimal value = BigDecimal.valueOf(decimal.millionths(), Values.DECIMAL_PLACES).abs();
        int scale = value.stripTrailingZeros().scale();
        yield new Extent(value.doubleValue(), Math.max(0, scale), true);
      }
      case Expr.VariableRef total when readsTotal(total) -> {
        limits.accept(new Limit(total, sizeFor(total.type()), false));
        yield new Extent(3 * sizeFor(total.type()), ownPlaces, true);
      }
      case Expr.Negate minus when isExact || readsTotal(minus) ->
          extent(minus.operand(), most, isExact, limits);
      case Expr.Abs abs when isExact || readsTotal(abs) ->
          extent(abs.operand(), most, isExact, limits);
      case Expr.Binary both when isExact || readsTotal(both) ->
          extentOfOperation(both, isExact, limits);
      case Expr.Round round when readsTotal(round) -> {
        Extent exact = extent(round.operand(), most, /* isExact= */ true, limits);
        yield new Extent(
            exact.size + 1, round.places(), exact.fits && exact.size + 1 < limit(round.type()));
      }
      default -> {
        limits.accept(new Limit(number, most, false));
        yield new Extent(most, ownPlaces, true);
      }
    };
  }

  /** A divisor that is not a constant is taken to be at least 1 in size. */
  private Extent extentOfOperation(Expr.Binary both, boolean isExact, Consumer<Limit> limits) {
    double most = both.operator() == Operator.MULTIPLY ? MOST_FACTOR : sizeFor(both.type());
    Extent left = extent(both.left(), most, isExact, limits);
    Extent right = extent(both.right(), most, isExact, limits);
    double result =
        switch (both.operator()) {
          case MULTIPLY -> left.size * right.size;
          case DIVIDE -> both.right() instanceof Expr.Literal ? left.size / right.size : left.size;
          default -> left.size + right.size;
        };
    int digits = isSum(both) ? Math.max(left.places, right.places) : left.places + right.places;
    boolean fits = result < limit(both.type()) && digits <= Values.DECIMAL_PLACES;
    return new Extent(
        result, digits, left.fits && right.fits && (fits || isExact || both.saturates()));
  }

  private boolean dividesByTotal(Transition line) {
    List<Expr> parts = new ArrayList<>();
    line.forEachExpr(parts::add);
    return parts.stream()
        .anyMatch(part ->
            part instanceof Expr.Binary both
                && both.operator() == Operator.DIVIDE
                && readsTotal(both.right()));
  }

  private boolean readsTotal(Expr number) {
    List<Expr> parts = new ArrayList<>();
    number.forEach(parts::add);
    return parts.stream()
        .anyMatch(part -> part instanceof Expr.VariableRef named && totals.get(named.index()));
  }

  private double sizeFor(FieldType type) {
    return Math.min(size, limit(type) / 8);
  }

  private static double limit(FieldType type) {
    return type == FieldType.INT ? 0x1p63 : MILLION * MILLION;
  }

  private static boolean isSum(Expr.Binary both) {
    return both.operator() == Operator.ADD || both.operator() == Operator.SUBTRACT;
  }

  private static List<Expr> terms(Expr number) {
    if (number instanceof Expr.Binary sum && isSum(sum)) {
      List<Expr> terms = terms(sum.left());
      terms.addAll(terms(sum.right()));
      return terms;
    }
    return new ArrayList<>(List.of(number));
  }
}
