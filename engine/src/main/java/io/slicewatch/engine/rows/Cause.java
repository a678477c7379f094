package io.slicewatch.engine.rows;

import io.slicewatch.engine.Sources;

/** What made a row change, in 48 bits: a source (28), a trigger (10) and a state (10). */
final class Cause {
  /** The source of a change that a timer made. */
  static final int TIMER = Sources.MAX_SOURCES;

  static final long MASK = (1L << 48) - 1;

  private Cause() {}

  static long of(int source, int trigger, int state) {
    return (long) source << 20 | (long) trigger << 10 | state;
  }

  /** Adds a state to a cause whose state is 0. */
  static long in(long cause, int state) {
    return cause | state;
  }

  static int source(long cause) {
    return (int) (cause >>> 20);
  }

  static int trigger(long cause) {
    return (int) (cause >>> 10) & 0x3FF;
  }

  static int state(long cause) {
    return (int) cause & 0x3FF;
  }
}
