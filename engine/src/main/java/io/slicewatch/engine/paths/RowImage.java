package io.slicewatch.engine.paths;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;

/** A row that has been read out of its page, to be stepped and written back. It is reusable. */
public final class RowImage {
  /** Each member remembers up to three steps. */
  public static final int MOST_WORDS = 2 * 3 * RuleFamily.MOST_MEMBERS + RuleFamily.MOST_VARIABLES;

  // A move's new values wait beyond the row: up to three stamps, numbers, and words that make way.
  static final int NEW_STAMPS = MOST_WORDS;
  static final int NEW_NUMBERS = NEW_STAMPS + 2 * 3;
  static final int SPARE = NEW_NUMBERS + RuleFamily.MOST_VARIABLES;

  private static final int GRADE_SHIFT = 24;
  private static final int SLOT_SHIFT = GRADE_SHIFT + ErrorGrade.BITS;

  /** It must be set before the row is used: to {@link RuleFamily#empty} if there is no row. */
  @SuppressWarnings("NullAway.Init")
  public RowShape shape;

  /**
   * Stamp s has its time, which is not negative, at 2s, and its {@link #origin} in the low half of
   * the next word. The numbers follow the stamps.
   */
  public final long[] words = new long[SPARE + MOST_WORDS];

  /** Joins a step's source, the {@link ErrorGrade} of its time, and its event's slot. */
  public static int origin(int source, int grade, int slot) {
    return slot << SLOT_SHIFT | grade << GRADE_SHIFT | source;
  }

  public static int source(int origin) {
    return origin & Sources.MAX_SOURCES;
  }

  public static int grade(int origin) {
    return origin >>> GRADE_SHIFT & ((1 << ErrorGrade.BITS) - 1);
  }

  public static int slot(int origin) {
    return origin >>> SLOT_SHIFT;
  }

  /** Returns a part's deadline, or {@link Timer#NEVER}. */
  public long deadlineNs(ShapePart part) {
    return part.durationNs() == 0
        ? Timer.NEVER
        : Timer.fixedDeadlineNs(words[2 * part.entered()], part.durationNs());
  }

  /** How far a stamp's time may be off, and so a deadline that counts from it. */
  public int errorNs(int stamp) {
    return ErrorGrade.errorNs(grade((int) words[2 * stamp + 1]));
  }

  private long earliestNs(int stamp) {
    return words[2 * stamp] - errorNs(stamp);
  }

  /** No part can truly be due before the time that this returns. */
  public long firstDeadlineNs() {
    long[] shortestNs = shape.shortestNs;
    if (shortestNs.length == 0) {
      return Timer.NEVER;
    }
    // Nearly all rows have one or two stamps, and a loop would take twice as long for those.
    int last = shortestNs.length - 1;
    long firstNs = Math.min(earliestNs(0) + shortestNs[0], earliestNs(last) + shortestNs[last]);
    for (int stamp = 1; stamp < last; stamp++) {
      firstNs = Math.min(firstNs, earliestNs(stamp) + shortestNs[stamp]);
    }
    return firstNs;
  }

  /** Gives a frame a part's variables. */
  public void loadVariables(ShapePart part, Frame into) {
    Variables variables = shape.family.rule(part.member()).variables();
    int[] numbers = part.numberByVariable();
    for (int i = 0; i < numbers.length; i++) {
      into.setNumber(
          i, numbers[i] < 0 ? variables.initialNumber(i) : words[2 * shape.stamps + numbers[i]]);
    }
  }
}
