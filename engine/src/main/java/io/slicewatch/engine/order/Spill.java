package io.slicewatch.engine.order;

import java.util.function.Consumer;

/** Scratch storage for input that waits too long for memory. It need not survive a crash. */
public interface Spill {
  /** Stores a page, which will not change, and returns a handle for it. */
  long write(byte[] page);

  /** Fetches a page, at once or later. The inbox checks it for damage. */
  void read(long handle, int length, Consumer<byte[]> done);

  /** Says that a page will not be read again. */
  void free(long handle);
}
