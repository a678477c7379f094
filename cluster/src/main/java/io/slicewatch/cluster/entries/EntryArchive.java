package io.slicewatch.cluster.entries;

import java.util.function.Supplier;

/** Keeps a lane's committed entries for longer than its log does. */
public interface EntryArchive {
  /**
   * Takes a committed entry. A failover applies some again, and those are passed over.
   *
   * @param startNs no earlier entry holds an event later than this
   * @param head gives the lane's state before the entry
   */
  void add(long offset, byte[] entry, long startNs, Supplier<byte[]> head);

  /** No entry may follow for a long time, so none is held back any longer. */
  void release();
}
