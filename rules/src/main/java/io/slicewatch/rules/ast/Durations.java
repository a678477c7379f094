package io.slicewatch.rules.ast;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells how long a stretch of time a rule can measure from one event: by timers that follow each
 * other, by windows and look-ups, and by times that it keeps in variables. It errs towards longer.
 */
public final class Durations {
  /** Stands for any length, as of timers that go round or that a field sets. */
  public static final long ENDLESS = Long.MAX_VALUE;

  private final Rule rule;
  private final Dates dates;

  /** For each state, the longest run of timers from it, or -1 until it is reached. */
  private final long[] runsNs;

  private Durations(Rule rule) {
    this.rule = rule;
    this.dates = Dates.of(rule);
    this.runsNs = rule.states().stream().mapToLong(_ -> -1).toArray();
  }

  public static long longestNs(Rule rule) {
    Durations durations = new Durations(rule);
    long timersNs = 0;
    long keptNs = rule.windows().stream().mapToLong(Window::durationNs).max().orElse(0);
    for (int state = 0; state < rule.states().size(); state++) {
      timersNs = Math.max(timersNs, durations.runFrom(state));
      for (Transition line : rule.states().get(state).transitions()) {
        keptNs = Math.max(keptNs, durations.measuredIn(line));
      }
    }
    // A time may be kept with a margin, compared with another, and come from a timer's step.
    long ownNs = sum(timersNs, sum(keptNs, durations.greatestMarginNs()));
    return rule.lookups().stream().mapToLong(Lookup::durationNs).reduce(ownNs, Durations::sum);
  }

  private long runFrom(int index) {
    if (runsNs[index] < 0) {
      runsNs[index] = ENDLESS;
      State state = rule.states().get(index);
      long nextNs = 0;
      for (Transition line : state.after()) {
        nextNs = Math.max(nextNs, line.target() < 0 ? 0 : runFrom(line.target()));
      }
      runsNs[index] =
          switch (state.deadline()) {
            case null -> 0;
            case Deadline.After after -> sum(after.durationNs(), nextNs);
            case Deadline.At(Expr at) -> sum(isDate(at) ? 0 : reachNs(at), nextNs);
          };
    }
    return runsNs[index];
  }

  private boolean isDate(Expr expr) {
    return partsOf(expr).stream().allMatch(part -> dates.shift(part) == 0);
  }

  /** The longest that a line's guard compares a kept time with. */
  private long measuredIn(Transition line) {
    Expr guard = line.guard();
    return guard == null
        ? 0
        : partsOf(guard).stream()
            .filter(this::readsKeptTime)
            .mapToLong(part ->
                part instanceof Expr.Binary comparison
                        && comparison.type() != comparison.left().type()
                    ? sum(reachNs(comparison.left()), reachNs(comparison.right()))
                    : part instanceof Expr.In ? ENDLESS : 0)
            .max()
            .orElse(0);
  }

  /** The furthest that a variable is set from the time. A kept time may only be copied. */
  private long greatestMarginNs() {
    return rule.states().stream()
        .flatMap(state -> state.transitions().stream())
        .flatMap(line -> line.assignments().stream())
        .map(Transition.Assignment::value)
        .filter(value -> !(value instanceof Expr.VariableRef))
        .mapToLong(
            value -> readsKeptTime(value) ? ENDLESS : dates.shift(value) == 0 ? 0 : reachNs(value))
        .max()
        .orElse(0);
  }

  private boolean readsKeptTime(Expr expr) {
    return partsOf(expr).stream()
        .anyMatch(part -> part instanceof Expr.VariableRef && dates.shift(part) != 0);
  }

  /** The most that an expression adds to the times in it. */
  private long reachNs(Expr expr) {
    return switch (expr) {
      case Expr.Time _ -> 0;
      case Expr.VariableRef _ when dates.shift(expr) != 0 -> 0;
      case Expr.IntLiteral literal -> Math.abs(Math.max(literal.value(), -ENDLESS));
      case Expr.Binary binary
          when binary.operator() == Expr.Operator.ADD
              || binary.operator() == Expr.Operator.SUBTRACT ->
          sum(reachNs(binary.left()), reachNs(binary.right()));
      default -> ENDLESS;
    };
  }

  private static List<Expr> partsOf(Expr expr) {
    List<Expr> parts = new ArrayList<>();
    expr.forEach(parts::add);
    return parts;
  }

  static long sum(long oneNs, long otherNs) {
    return oneNs + Math.min(otherNs, ENDLESS - oneNs);
  }
}
