package io.slicewatch.engine;

/** The bindings of one rule about which something is kept, besides an instance. */
public interface KeptBindings {
  /**
   * Returns false only if the binding with this mask and {@link Binding#hash} is not one, nor with
   * {@code orLarger} is any that contains it.
   */
  boolean mayHave(int mask, int keysHash, boolean orLarger);
}
