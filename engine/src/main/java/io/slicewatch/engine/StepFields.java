package io.slicewatch.engine;

/**
 * An event's fields with the values of a rule's windows appended, as that rule's lines read them.
 */
public interface StepFields {
  /** The caller must not change the array. */
  byte[] fields();
}
