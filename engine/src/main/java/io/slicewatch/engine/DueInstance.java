package io.slicewatch.engine;

/** A view of an instance whose deadline is near. It is good only during the call that shows it. */
public interface DueInstance {
  long deadlineNs();

  /** How far the deadline may be off, either way. See {@link ErrorGrade}. */
  int errorNs();

  /** The parameters that the instance binds. */
  int mask();

  /** What {@link Binding#hash} gives for the part of its binding in a mask. */
  int hash(int mask);

  Binding binding();
}
