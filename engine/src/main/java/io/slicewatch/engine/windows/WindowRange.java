package io.slicewatch.engine.windows;

import io.slicewatch.engine.gaps.Value;
import io.slicewatch.rules.ast.Window;

/** The least and the greatest value that a window may have, from runs of its entries. */
final class WindowRange {
  private static final int HALF = Integer.SIZE;

  private final WindowLog log;
  private final Window.Kind kind;

  /** The ends. For a sum they are the low halves, and for a min they are complements. */
  private long least;

  private long most;
  private long leastHigh;
  private long mostHigh;
  private boolean hasSure;
  private boolean hasPossible;
  private boolean isOpen;

  WindowRange(WindowLog log) {
    this.log = log;
    this.kind = log.window.kind();
    least = kind.mayBeAbsent() ? Long.MIN_VALUE : 0;
    most = least;
  }

  /** Takes in some entries that are surely in the window, or only may be. */
  void add(long from, long end, boolean isSure) {
    if (from >= end) {
      return;
    }
    hasSure |= isSure;
    hasPossible = true;
    switch (kind) {
      case COUNT -> {
        least += isSure ? end - from : 0;
        most += end - from;
      }
      case SUM -> {
        for (int high = 0; high <= 2; high += 2) {
          long highHalves = log.total(from, end, high);
          long lowHalves = log.total(from, end, high + 1);
          if (isSure || high == 2) {
            leastHigh += highHalves;
            least += lowHalves;
          }
          if (isSure || high == 0) {
            mostHigh += highHalves;
            most += lowHalves;
          }
        }
      }
      case MIN, MAX -> {
        long greatest = log.greatest(from, end);
        least = isSure ? Math.max(least, greatest) : least;
        most = Math.max(most, greatest);
      }
    }
  }

  /** Allows for any number of other events, with any values. */
  void open() {
    isOpen = true;
  }

  /** The range of the window's value, if it is present. */
  Value value() {
    Value any = Value.any(log.window.type());
    long top = isOpen ? Long.MAX_VALUE : most;
    return switch (kind) {
      case COUNT -> Value.between(least, top);
      case SUM -> isOpen ? any : Value.between(fitted(leastHigh, least), fitted(mostHigh, most));
      case MAX ->
          isAbsent()
              ? Value.of(0)
              : Value.between(Math.max(any.low(), least), Math.min(any.high(), top));
      case MIN ->
          isAbsent()
              ? Value.of(0)
              : Value.between(Math.max(any.low(), ~top), Math.min(any.high(), ~least));
    };
  }

  /**
   * The range of the second of {@link Window#fields}. More events are taken to overflow nothing.
   */
  Value second() {
    if (kind != Window.Kind.SUM) {
      return Value.between(hasSure ? 1 : 0, isAbsent() ? 0 : 1);
    }
    return Value.between(excess(leastHigh, least), excess(mostHigh, most));
  }

  private boolean isAbsent() {
    return !hasPossible && !isOpen;
  }

  private long fitted(long high, long low) {
    long excess = excess(high, low);
    return excess != 0 ? excess : (high << HALF) + low;
  }

  /** The end of the type that a total is past, or 0 if it fits. */
  private long excess(long high, long low) {
    Value any = Value.any(log.window.type());
    long top = high + (low >> HALF);
    long total = top != (int) top ? 0 : (high << HALF) + low;
    if (top > Integer.MAX_VALUE || total > any.high()) {
      return any.high();
    }
    return top < Integer.MIN_VALUE || total < any.low() ? any.low() : 0;
  }
}
