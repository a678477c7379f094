package io.slicewatch.rules.ast;

/** How a state's deadline follows from the step that enters the state. */
public sealed interface Deadline {
  /** The least that a state with an {@link At} deadline waits when a timer enters it. */
  long MIN_WAIT_AFTER_TIMER_NS = 1_000_000;

  /** The time of entry plus a fixed duration. A sum past {@link Long#MAX_VALUE} stops there. */
  record After(long durationNs) implements Deadline {}

  /**
   * The value of an int expression over the time of entry and the variables as the entering step
   * left them. If it overflows, that step overflows. A value before the time of entry is raised to
   * it. When a timer enters the state the value is raised to {@link #MIN_WAIT_AFTER_TIMER_NS} past
   * the entry, so that no cycle of timers can stop time.
   */
  record At(Expr timeNs) implements Deadline {}
}
