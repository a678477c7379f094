package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;

/**
 * Decides how much of the verdict log to keep. Beyond the operator's {@link Retention}, verdicts
 * take no more of a disk than they leave free for events, after a reserve.
 */
final class Trimming {
  /** Twice what lanes need free to accept events. */
  private static final long RESERVE_BYTES = 512L << 20;

  /** With less free than this, new verdicts wait for the trim, so that lanes never have to. */
  private static final long CROWDED_BYTES = 384L << 20;

  /** Entries that hold no verdict are trimmed once this many lead the log. */
  private static final long IDLE_ENTRIES = 1 << 16;

  private final Log log;
  private final Runs runs;
  private long bytesNotYetFreed;
  private boolean isCutByDisk;

  Trimming(Log log, Runs runs) {
    this.log = log;
    this.runs = runs;
  }

  /** The most that the fuller of the log's two disks allows. */
  long diskLimitBytes() {
    long shared = runs.bytes() / 2 + bytesNotYetFreed / 2 + (log.freeBytes() - RESERVE_BYTES) / 2;
    return Math.max(Retention.LEAST_BYTES, shared);
  }

  boolean mustWaitForRoom() {
    return log.freeBytes() < CROWDED_BYTES && runs.bytes() > Retention.LEAST_BYTES * 3 / 2;
  }

  /** Files are deleted a second or two after a trim, and must not be counted as lost till then. */
  void trimmed(long bytes) {
    bytesNotYetFreed += bytes;
  }

  /** The offset from which the log should be kept. Call it twice a second. */
  long keptFrom(long trimOffset, Retention retention, long nowNs) {
    long diskLimitBytes = diskLimitBytes();
    bytesNotYetFreed -= bytesNotYetFreed / 4;
    isCutByDisk = false;
    long bytes = runs.bytes();
    long keptFrom = trimOffset;
    long firstVerdict = log.committedEnd();
    for (Run run : runs.all()) {
      boolean isUnwanted =
          nowNs - run.storedNs() > retention.ageNs() || bytes > retention.maxBytes();
      if (!isUnwanted && bytes <= diskLimitBytes) {
        firstVerdict = run.firstOffset();
        break;
      }
      isCutByDisk |= !isUnwanted;
      bytes -= run.bytes();
      keptFrom = run.end();
    }
    return firstVerdict - keptFrom > IDLE_ENTRIES ? firstVerdict : keptFrom;
  }

  /** Whether the last {@link #keptFrom} dropped verdicts that the operator wants kept. */
  boolean isCutByDisk() {
    return isCutByDisk;
  }
}
