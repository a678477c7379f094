package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.services.DiskRoom;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link LogOwner} can do while it leads. No callback runs after it has resigned. */
public interface Log extends CommittedLog {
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

  /** The least {@link DiskRoom#freeBytes} of the two disks. */
  long freeBytes();

  /** One of the two disks that the log is written to. Older entries may lie on others. */
  record LogDisk(DiskRoom room, LongPredicate holdsOffset) {}

  default List<LogDisk> openDisks() {
    return List.of(new LogDisk(new DiskRoom(freeBytes(), 0), _ -> true));
  }

  /** Whether either of the two disks is such. */
  default boolean anyDisk(Predicate<DiskRoom> isSuch) {
    return openDisks().stream().map(LogDisk::room).anyMatch(isSuch);
  }

  /** Whether the backup still follows this primary, as of half a second ago. */
  boolean isInTouch();

  /** How many more standby connections the backup has room for. */
  default int standbyRoom() {
    return Integer.MAX_VALUE;
  }

  /** The end that the log last lost, if it has ever gone on from a restored disk. */
  default @Nullable Loss lastLoss() {
    return null;
  }

  /** The offset after the last entry that may have been lost with its disks, or 0. */
  default long lostEnd() {
    return 0;
  }
}
