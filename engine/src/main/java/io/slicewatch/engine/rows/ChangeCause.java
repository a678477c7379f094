package io.slicewatch.engine.rows;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Sources;

/**
 * What made a row change, in 48 bits: the {@link ErrorGrade} of its time (4), a source (24), a
 * trigger (10) and a state (10).
 */
final class ChangeCause {
  /** The source of a change that a timer made. */
  static final int TIMER = Sources.MAX_SOURCES;

  static final long MASK = (1L << 48) - 1;

  private static final int SOURCE_BITS = 24;
  private static final int GRADE_SHIFT = 20 + SOURCE_BITS;

  private ChangeCause() {}

  /** Joins a source and a grade into what {@link #of} takes as an origin. */
  static int origin(int source, int grade) {
    return grade << SOURCE_BITS | source;
  }

  static int grade(long cause) {
    return (int) (cause >>> GRADE_SHIFT);
  }

  /** Gives a cause another grade. */
  static long graded(long cause, int grade) {
    return (cause & ((1L << GRADE_SHIFT) - 1)) | (long) grade << GRADE_SHIFT;
  }

  static long of(int origin, int trigger, int state) {
    return (long) origin << 20 | (long) trigger << 10 | state;
  }

  /** Adds a state to a cause whose state is 0. */
  static long in(long cause, int state) {
    return cause | state;
  }

  static int source(long cause) {
    return (int) (cause >>> 20) & Sources.MAX_SOURCES;
  }

  static int trigger(long cause) {
    return (int) (cause >>> 10) & 0x3FF;
  }

  static int state(long cause) {
    return (int) cause & 0x3FF;
  }
}
