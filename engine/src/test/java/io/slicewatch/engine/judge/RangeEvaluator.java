package io.slicewatch.engine.judge;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one step's expressions over ranges. Each result covers every exact one. */
final class RangeEvaluator {
  private static final int PLACES = 6;

  private record Ratio(BigDecimal over, BigDecimal under) {}

  private final Machine machine;
  private final Range time;
  private final boolean restsOnLoss;

  /** Whether some exact evaluation so far overflows. */
  boolean mayOverflow;

  /** What was lost is taken to cause no overflow, so {@code restsOnLoss} excuses inexact ones. */
  RangeEvaluator(Machine machine, Range time, boolean restsOnLoss) {
    this.machine = machine;
    this.time = time;
    this.restsOnLoss = restsOnLoss;
  }

  /** Returns the parts of some scopes in which a condition may have this value. */
  List<long[]> assume(Expr condition, boolean holds, List<long[]> scopes) {
    return scopes.isEmpty()
        ? scopes
        : switch (condition) {
          case Expr.Not not -> assume(not.operand(), !holds, scopes);
          case Expr.In in -> assume(in.asComparisons(), holds, scopes);
          case Expr.Like like -> scopes.stream().filter(each -> mayBe(like, holds, each)).toList();
          case Expr.Binary binary -> assumeBinary(binary, holds, scopes);
          default -> equal(condition, new Expr.BoolLiteral(holds), scopes);
        };
  }

  private boolean mayBe(Expr.Like like, boolean holds, long[] scope) {
    Range number = value(like.operand(), scope);
    String text = number.isExact() ? machine.text(number.low()) : null;
    return text == null || like.accepts(text) == holds;
  }

  private List<long[]> assumeBinary(Expr.Binary test, boolean holds, List<long[]> scopes) {
    Expr left = test.left();
    Expr right = test.right();
    return switch (test.operator()) {
      case AND, OR -> {
        boolean goesOn = test.operator() == Expr.Operator.AND;
        List<long[]> second = assume(right, holds, assume(left, goesOn, scopes));
        yield holds == goesOn ? second : either(assume(left, holds, scopes), second);
      }
      case EQUAL, NOT_EQUAL ->
          holds == (test.operator() == Expr.Operator.EQUAL)
              ? equal(left, right, scopes)
              : either(below(left, 1, right, scopes), below(right, 1, left, scopes));
      case LESS -> holds ? below(left, 1, right, scopes) : below(right, 0, left, scopes);
      case LESS_OR_EQUAL -> holds ? below(left, 0, right, scopes) : below(right, 1, left, scopes);
      case GREATER -> holds ? below(right, 1, left, scopes) : below(left, 0, right, scopes);
      default -> holds ? below(right, 0, left, scopes) : below(left, 1, right, scopes);
    };
  }

  /** Each operator could double the scopes, so more than a few are joined. */
  private static List<long[]> either(List<long[]> some, List<long[]> others) {
    if (some.isEmpty() || others.isEmpty()) {
      return some.isEmpty() ? others : some;
    }
    List<long[]> all = new ArrayList<>(some);
    all.addAll(others);
    if (all.size() <= 4) {
      return all;
    }
    long[] hull = all.getFirst().clone();
    for (long[] scope : all) {
      for (int i = 0; i < hull.length; i += 2) {
        Range.at(hull, i).hull(Range.at(scope, i)).put(hull, i);
      }
    }
    return List.of(hull);
  }

  private List<long[]> equal(Expr left, Expr right, List<long[]> scopes) {
    return below(left, 0, right, below(right, 0, left, scopes));
  }

  /** Narrows scopes to where {@code left + by <= right}. */
  private List<long[]> below(Expr left, int by, Expr right, List<long[]> scopes) {
    FieldType type = right.type() == FieldType.DECIMAL ? right.type() : left.type();
    List<long[]> kept = new ArrayList<>(scopes.size());
    for (long[] scope : scopes) {
      Range small = valueAs(type, left, scope);
      Range large = valueAs(type, right, scope);
      if (small.low() < large.high() || (by == 0 && small.low() == large.high())) {
        long[] half = narrow(scope, left, type, small.within(Long.MIN_VALUE, large.high() - by));
        kept.add(narrow(half, right, type, large.within(small.low() + by, Long.MAX_VALUE)));
      }
    }
    return kept;
  }

  private long[] narrow(long[] scope, Expr name, FieldType type, Range to) {
    int index =
        switch (name) {
          case Expr.VariableRef variable -> 2 * variable.index();
          case Expr.FieldRef field -> machine.indexOf(field);
          default -> -1;
        };
    boolean isWidened = type == FieldType.DECIMAL && name.type() != type;
    if (index < 0 || isWidened || to.covers(Range.at(scope, index))) {
      return scope;
    }
    long[] narrower = scope.clone();
    to.put(narrower, index);
    return narrower;
  }

  /** An int that is too large for a decimal comes out just too large. */
  private Range valueAs(FieldType type, Expr expr, long[] scope) {
    Range value = value(expr, scope);
    long most = Machine.MILLION * Machine.MILLION;
    return type == FieldType.DECIMAL && expr.type() == FieldType.INT
        ? new Range(
            Math.clamp(value.low(), -most, most) * Machine.MILLION,
            Math.clamp(value.high(), -most, most) * Machine.MILLION)
        : value;
  }

  /** The value as a variable of a type keeps it. */
  Range stored(FieldType type, Expr expr, long[] scope) {
    Range value = valueAs(type, expr, scope);
    Range any = Machine.any(type);
    if (any.covers(value)) {
      return value;
    }
    overflows(value.isExact());
    return new Range(
        Math.clamp(value.low(), any.low(), any.high()),
        Math.clamp(value.high(), any.low(), any.high()));
  }

  Range value(Expr expr, long[] scope) {
    return switch (expr) {
      case Expr.IntLiteral literal -> Range.of(literal.value());
      case Expr.Literal literal -> Range.of(machine.number(literal));
      case Expr.FieldRef field -> Range.at(scope, machine.indexOf(field));
      case Expr.VariableRef variable -> Range.at(scope, 2 * variable.index());
      case Expr.Time _ -> time;
      case Expr.Negate(Expr of, FieldType type, boolean saturates) ->
          arithmetic(
              new Expr.Binary(Expr.Operator.SUBTRACT, new Expr.IntLiteral(0), of, type, saturates),
              scope);
      case Expr.Abs(Expr of, FieldType type, boolean saturates) -> {
        Range plain = value(of, scope);
        Range negated =
            plain.low() < 0 ? value(new Expr.Negate(of, type, saturates), scope) : plain;
        yield plain
            .hull(negated)
            .within(Math.max(0, Math.max(plain.low(), negated.low())), Long.MAX_VALUE);
      }
      case Expr.Round round -> rounded(round, scope);
      case Expr.Binary binary when binary.operator().isArithmetic() -> arithmetic(binary, scope);
      case Expr.Binary _, Expr.Not _, Expr.In _, Expr.Like _ ->
          new Range(
              assume(expr, false, List.of(scope)).isEmpty() ? 1 : 0,
              assume(expr, true, List.of(scope)).isEmpty() ? 0 : 1);
      case Expr.During _, Expr.InForce _ ->
          throw new IllegalArgumentException("only written rules are judged");
    };
  }

  private void overflows(boolean isExact) {
    mayOverflow |= isExact || !restsOnLoss;
  }

  private Range arithmetic(Expr.Binary expr, long[] scope) {
    Range left = value(expr.left(), scope);
    Range right = value(expr.right(), scope);
    boolean isExact = left.isExact() && right.isExact();
    if (expr.type() == FieldType.INT && expr.operator() != Expr.Operator.MULTIPLY) {
      boolean adds = expr.operator() == Expr.Operator.ADD;
      boolean isChecked = !expr.saturates() && (isExact || !restsOnLoss);
      return new Range(
          sum(left.low(), adds, adds ? right.low() : right.high(), isChecked),
          sum(left.high(), adds, adds ? right.high() : right.low(), isChecked));
    }
    Range result = null;
    for (int corner = 0; corner < (isExact ? 1 : 4); corner++) {
      BigDecimal a = exactly(corner < 2 ? left.low() : left.high(), expr.left().type());
      BigDecimal b = exactly(corner % 2 == 0 ? right.low() : right.high(), expr.right().type());
      BigDecimal exact =
          switch (expr.operator()) {
            case ADD -> a.add(b);
            case SUBTRACT -> a.subtract(b);
            default -> a.multiply(b);
          };
      if (exact.scale() > PLACES && (!isExact || exact.stripTrailingZeros().scale() > PLACES)) {
        overflows(isExact);
      }
      Range one = fit(exact, expr.type(), !expr.saturates() && (isExact || !restsOnLoss));
      result = result == null ? one : result.hull(one);
    }
    return result == null ? Range.ANY : result;
  }

  private long sum(long left, boolean adds, long right, boolean isChecked) {
    long sum = adds ? left + right : left - right;
    if (((adds ? right ^ sum : left ^ right) & (left ^ sum)) >= 0) {
      return sum;
    }
    mayOverflow |= isChecked;
    return left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  private static BigDecimal exactly(long number, FieldType type) {
    return BigDecimal.valueOf(number, type == FieldType.DECIMAL ? PLACES : 0);
  }

  private Range fit(BigDecimal exact, FieldType type, boolean isChecked) {
    Range any = Machine.any(type);
    BigDecimal units = type == FieldType.DECIMAL ? exact.movePointRight(PLACES) : exact;
    BigDecimal fitting =
        units.max(BigDecimal.valueOf(any.low())).min(BigDecimal.valueOf(any.high()));
    mayOverflow |= isChecked && fitting.compareTo(units) != 0;
    return new Range(
        fitting.setScale(0, RoundingMode.FLOOR).longValueExact(),
        fitting.setScale(0, RoundingMode.CEILING).longValueExact());
  }

  /** Only exact operands are rounded. Knowing nothing is always safe. */
  private Range rounded(Expr.Round round, long[] scope) {
    Ratio exact = ratio(round.operand(), scope);
    if (exact == null) {
      overflows(false);
      return Machine.any(round.type());
    }
    return fit(
        exact.over.divide(exact.under, round.places(), round.rounding().mode()),
        round.type(),
        true);
  }

  private @Nullable Ratio ratio(Expr expr, long[] scope) {
    if (expr instanceof Expr.Negate negate) {
      Ratio of = ratio(negate.operand(), scope);
      return of == null ? null : new Ratio(of.over.negate(), of.under);
    } else if (expr instanceof Expr.Abs abs) {
      Ratio of = ratio(abs.operand(), scope);
      return of == null ? null : new Ratio(of.over.abs(), of.under.abs());
    } else if (expr instanceof Expr.Binary binary) {
      Ratio left = ratio(binary.left(), scope);
      Ratio right = ratio(binary.right(), scope);
      return left == null || right == null ? null : ratio(left, binary.operator(), right);
    }
    Range value = value(expr, scope);
    return value.isExact() ? new Ratio(exactly(value.low(), expr.type()), BigDecimal.ONE) : null;
  }

  private @Nullable Ratio ratio(Ratio a, Expr.Operator operator, Ratio b) {
    BigDecimal common = a.under.multiply(b.under);
    BigDecimal left = a.over.multiply(b.under);
    BigDecimal right = b.over.multiply(a.under);
    if (operator == Expr.Operator.DIVIDE && right.signum() == 0) {
      overflows(true);
      return null;
    }
    return switch (operator) {
      case ADD -> new Ratio(left.add(right), common);
      case SUBTRACT -> new Ratio(left.subtract(right), common);
      case MULTIPLY -> new Ratio(a.over.multiply(b.over), common);
      default -> new Ratio(left, right);
    };
  }
}
