package io.slicewatch.engine;

import io.slicewatch.wire.Protocol;

/**
 * An error bound rounded up to a power of two, so that it fits four bits. An instance keeps the
 * grade of the event that started its timer, which says how far its deadline may be off either way.
 */
public final class ErrorGrade {
  public static final int BITS = 4;

  /** The grade of a time that has no error. */
  public static final int EXACT = 0;

  /** Grade g is 2^(g + 15) ns, so the last is just over {@link Protocol#MAX_ERROR_NS}. */
  private static final int SHIFT = 15;

  /**
   * About 2 ms, which covers every healthy clock. Racing events of one grade cannot move each
   * other's deadlines, so they need no closer look.
   */
  private static final int LEAST = 6;

  private ErrorGrade() {}

  /** Returns the least grade that covers an error of at most {@link Protocol#MAX_ERROR_NS}. */
  public static int of(int errorNs) {
    return errorNs == 0
        ? EXACT
        : Math.max(LEAST, Integer.SIZE - Integer.numberOfLeadingZeros(errorNs - 1) - SHIFT);
  }

  /** Returns the error that a grade stands for. */
  public static int errorNs(int grade) {
    return grade == EXACT ? 0 : 1 << (grade + SHIFT);
  }
}
