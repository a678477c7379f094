package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.HashIndex;

/** The engine's own rows, as the rings need them. Keys are those of a rule's whole binding. */
public interface EngineRows {
  boolean hasAny(int rule);

  /**
   * Returns the index of a rule that {@link #hasAny}, by the hashes of its rows' keys in a mask
   * that one of its events binds.
   */
  HashIndex index(int rule, int mask);

  /** The hash is that of the keys, as {@link io.slicewatch.engine.Binding#hash} gives it. */
  boolean mayHave(int rule, int hash);

  boolean has(int rule, byte[] key, int at);

  /** Brings into the cache what it takes to add rows with the first so many of some hashes. */
  void fetch(int rule, int[] hashes, int count);

  /** Gives a row to an instance whose binding has none. */
  void add(RingInstance instance);

  /** Reads an instance, or returns false if there is none or it has overflowed. */
  boolean read(int rule, byte[] key, int at, RingInstance into);

  /** Removes an instance that has just been read. */
  void remove(int rule, byte[] key, int at);

  /** Runs a task that adds rows which nobody is using. They go to disk if memory is full. */
  void addIdle(Runnable adding);
}
