package io.slicewatch.engine.rings;

/** Tells whether an instance that is due may expire in the rings, unseen by the engine. */
public interface ExpiryFilter<T> {
  /** Takes an instance and its deadline, or a ring's part and a row's address. */
  boolean test(T due, long value);
}
