package io.slicewatch.engine;

import io.slicewatch.rules.program.Frame;

/** What decides an instance's next step, in a form that can be reused, and stepped as a copy. */
public final class StepState {
  /** The state of a binding that has no instance. */
  public static final int ABSENT = -1;

  /** The state of an instance that overflowed. */
  public static final int FROZEN = -2;

  /** Holds the variables. */
  public final Frame frame = new Frame();

  public int state;
  public long deadlineNs;

  /** How far the time at which the state was entered, and so the deadline, may be off. */
  public int errorNs;

  /** How far a step's time that a variable holds may be off. */
  public int storedErrorNs;
}
