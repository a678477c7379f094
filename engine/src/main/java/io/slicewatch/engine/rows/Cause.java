package io.slicewatch.engine.rows;

import io.slicewatch.engine.Sources;

/** What made a row change, in 48 bits: a source, one of the rule's triggers, and a state. */
final class Cause {
  /** The source of a change that a timer made. */
  static final int TIMER = Sources.MAX_SOURCES;

  static final long MASK = (1L << 48) - 1;

  private Cause() {}

  static long of(int source, int trigger, int state) {
    return (long) source << 24 | (long) trigger << 12 | state;
  }

  /** Adds a state to a cause whose state is 0. */
  static long in(long cause, int state) {
    return cause | state;
  }

  static int source(long cause) {
    return (int) (cause >>> 24);
  }

  static int trigger(long cause) {
    return (int) (cause >>> 12) & 0xFFF;
  }

  static int state(long cause) {
    return (int) cause & 0xFFF;
  }
}
