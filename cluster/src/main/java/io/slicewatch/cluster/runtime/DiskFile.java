package io.slicewatch.cluster.runtime;

import java.util.function.Consumer;

/** An open file. Operations take effect, and call back, in the order in which they were asked. */
public interface DiskFile {
  /** The length once every operation asked so far has run. */
  long size();

  /**
   * Writes in the background, perhaps not before the next operation on this handle. The array must
   * not change until a later one calls back.
   */
  void write(long position, byte[] bytes, int offset, int length);

  /** Calls back when every earlier write and truncation is durable. */
  void sync(Runnable done);

  /** Reads up to {@code length} bytes: fewer only at the end of the file. */
  void read(long position, int length, Consumer<byte[]> done);

  /** Reads what will not be wanted again soon, and so need not be cached. */
  default void readOnce(long position, int length, Consumer<byte[]> done) {
    read(position, length, done);
  }

  void truncate(long size);

  /** Closes the file after the operations asked so far. */
  void close();
}
