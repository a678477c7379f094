package io.slicewatch.engine.rings;

/** Tells whether something that is due is left to expire in the rings. */
public interface ExpiryFilter<T> {
  /** Takes an instance and its deadline, or a ring's part and a row's address. */
  boolean test(T due, long value);
}
