package io.slicewatch.cluster.log;

import java.util.List;
import java.util.function.Consumer;

/** What a {@link LogOwner} can do while it leads. No callback runs after it has resigned. */
public interface Log {
  /** Where a log's owner may keep files that it needs no longer than its term. */
  static String scratchFolder(int log) {
    return "log/" + log + "/scratch";
  }

  /**
   * Starts to write an entry to both copies, and returns its offset. {@link LogOwner#apply} gets it
   * once it is committed. The array must not change.
   */
  long append(byte[] entry);

  /** Bytes appended and not yet committed. The owner keeps this bounded. */
  long uncommittedBytes();

  /** The least free space on the two disks. */
  long freeBytes();

  /** Whether the backup still follows this primary, as of half a second ago. */
  boolean isInTouch();

  /** Whether the log goes on from a restored disk, and nothing has been committed since. */
  default boolean mayHaveLostEntries() {
    return false;
  }

  /** That of the open {@link io.slicewatch.cluster.map.Segment}. */
  default long doubtfulEnd() {
    return 0;
  }

  /** The offset after the last committed entry. */
  long committedEnd();

  /**
   * Reads committed entries from an offset on, from whichever node holds them: about {@code
   * maxBytes}, and at least one. It gives none if they cannot be had now; ask again later.
   */
  void read(long offset, int maxBytes, Consumer<List<byte[]>> done);
}
