package io.slicewatch.engine.lookups;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;

/**
 * Tells from a rule's text how large or many its numbers must be before it can overflow. An
 * overflow stops an instance for good, so doubt about such a rule does not end with its timers.
 */
final class OverflowRisk {
  /** A number is a risk if so many steps with it may overflow. */
  private static final int STEPS = 1024;

  /** A total is a risk unless it has room for at least so many more. */
  private static final int SPARE_STEPS = STEPS / 4;

  private static final double MILLION = 1e6;

  private final Rule rule;
  private final List<Transition> lines;
  private final List<Assignment> assignments;

  /** The variables that can grow with each step. */
  private final BitSet totals = new BitSet();

  private final double riskyNumber;
  private final double riskyTotal;
  private final Map<List<Double>, Boolean> byNumberAndSteps = new HashMap<>();

  /** The sizes that are being tried. */
  private double largest;

  private double window;
  private double[] variables = {};

  OverflowRisk(Rule rule) {
    this.rule = rule;
    this.lines = rule.states().stream().flatMap(state -> state.transitions().stream()).toList();
    this.assignments = lines.stream().flatMap(line -> line.assignments().stream()).toList();
    start(1, 0, SPARE_STEPS);
    double[] before = variables;
    grow(SPARE_STEPS);
    for (int i = 0; i < variables.length; i++) {
      totals.set(i, variables[i] > before[i] || !Double.isFinite(variables[i]));
    }
    this.riskyNumber = leastRisky(size -> start(size, 0, STEPS));
    double total = leastRisky(size -> start(safeNumber(), size, SPARE_STEPS));
    this.riskyTotal = Math.min(total, Long.MAX_VALUE) / 2;
  }

  /** The least size that is a risk. It is 0 if any is, and infinite if none is. */
  private double leastRisky(DoubleConsumer trial) {
    int safe = -1;
    int risky = Long.SIZE;
    while (risky - safe > 1) {
      int bits = (safe + risky) / 2;
      trial.accept(Math.scalb(1.0, bits));
      if (exists()) {
        risky = bits;
      } else {
        safe = bits;
      }
    }
    return risky == Long.SIZE ? Double.POSITIVE_INFINITY : safe < 0 ? 0 : Math.scalb(1.0, safe);
  }

  private double safeNumber() {
    return Math.min(riskyNumber, Long.MAX_VALUE);
  }

  /** The size of an int, or of a decimal that is given in millionths. */
  static double size(long number, FieldType type) {
    return Math.abs((double) number) / (type == FieldType.DECIMAL ? MILLION : 1);
  }

  boolean isInNumber(double size) {
    return size >= riskyNumber;
  }

  boolean isInWindow(long value, FieldType type) {
    return size(value, type) >= riskyTotal;
  }

  boolean isInVariables(Frame instance) {
    for (int i = totals.nextSetBit(0); i >= 0; i = totals.nextSetBit(i + 1)) {
      if (size(instance.number(i), rule.variables().get(i).type()) >= riskyTotal) {
        return true;
      }
    }
    return false;
  }

  /** Whether so many events, with numbers up to a size, may overflow totals that were no risk. */
  boolean isInEvents(long events, double size) {
    // Each part of a binding has a count of its own, and each event can set off every timer.
    double steps =
        Math.scalb((double) events, rule.parameters().size())
            * (rule.triggers().size() + rule.states().size());
    return steps > SPARE_STEPS
        && byNumberAndSteps.computeIfAbsent(
            List.of(roundedUp(size), roundedUp(steps)),
            key -> isInSteps(key.getLast(), key.getFirst()));
  }

  private static double roundedUp(double size) {
    return Math.scalb(2.0, Math.max(0, Math.getExponent(size)));
  }

  /** Only sums are followed this far. A total that grows in another way is a risk. */
  private boolean isInSteps(double steps, double size) {
    start(safeNumber(), riskyTotal, SPARE_STEPS);
    window += steps * size;
    largest = size;
    double[] after = variables.clone();
    totals.stream().forEach(total -> variables[total] = 0);
    for (Assignment set : assignments) {
      if (readsTotal(set.value())) {
        if (!addsTo(set.variable(), set.value())) {
          return true;
        }
        after[set.variable().index()] += steps * size(set.value());
      }
    }
    variables = after;
    largest = safeNumber();
    grow(variables.length);
    return exists();
  }

  private boolean addsTo(Expr total, Expr value) {
    return value.equals(total)
        || (value instanceof Expr.Binary sum
            && (sum.operator() == Operator.ADD || sum.operator() == Operator.SUBTRACT)
            && ((addsTo(total, sum.left()) && !readsTotal(sum.right()))
                || (addsTo(total, sum.right()) && !readsTotal(sum.left()))));
  }

  private boolean readsTotal(Expr value) {
    List<Expr> parts = new ArrayList<>();
    value.forEach(parts::add);
    return parts.stream()
        .anyMatch(part -> part instanceof Expr.VariableRef named && totals.get(named.index()));
  }

  /** Tries some steps with numbers of a size, from totals and windows of another. */
  private void start(double number, double total, int steps) {
    largest = number;
    window = total + steps * number;
    variables = rule.variables().stream().mapToDouble(each -> size(each.initial())).toArray();
    totals.stream().forEach(i -> variables[i] += total);
    grow(steps);
  }

  private void grow(int steps) {
    boolean hasGrown = true;
    for (int step = 0; step < steps && hasGrown; step++) {
      double[] next = variables.clone();
      for (Assignment set : assignments) {
        next[set.variable().index()] = Math.max(next[set.variable().index()], size(set.value()));
      }
      hasGrown = !Arrays.equals(next, variables);
      variables = next;
    }
  }

  private boolean exists() {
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
            ? this.window
            : largest;
  }
}
