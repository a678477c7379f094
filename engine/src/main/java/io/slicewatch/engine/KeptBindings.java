package io.slicewatch.engine;

import io.slicewatch.rules.program.ColumnFrame;

/** The bindings of one rule about which something is kept, besides an instance. */
public interface KeptBindings {
  /**
   * Returns false only if the binding with this mask and {@link Binding#hash} is not one, nor with
   * {@code orLarger} is any that contains it.
   */
  boolean mayHave(int mask, int keysHash, boolean orLarger);

  /** Marks as {@link ColumnFrame#ALONE} those of the first so many for which that is true. */
  default void mark(int mask, int[] keysHashes, int count, boolean orLarger, int[] marks) {
    for (int i = 0; i < count; i++) {
      marks[i] |= mayHave(mask, keysHashes[i], orLarger) ? ColumnFrame.ALONE : 0;
    }
  }
}
