package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.Log.LogDisk;
import io.slicewatch.cluster.services.DiskRoom;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Decides how much of the verdict log to keep. Beyond the operator's {@link Retention}, verdicts
 * take no more of a disk than {@linkplain DiskRoom#shareOfVerdicts their share}.
 */
final class Trimming {
  /**
   * A shard that restarts repeats the verdicts since its checkpoint, which may be 18 minutes old.
   * So expired verdicts stay in the log until they are this old, unless their room is needed. Until
   * then they can be withdrawn too.
   */
  private static final long REPLAYED_NS = TimeUnit.MINUTES.toNanos(20);

  /** Entries that hold no verdict are trimmed once this many lead the log. */
  private static final long IDLE_ENTRIES = 1 << 16;

  /** The log gets this long to move to a roomier disk, before a short one costs any verdict. */
  private static final int PATIENCE_TICKS = 20;

  /** A disk that has cost verdicts is known to be short for this long after. */
  private static final int REMEMBERED_TICKS = 120;

  /**
   * What should leave the log.
   *
   * @param expiredEnd the offset before which readers should get nothing
   * @param forAge the offset before which nothing is wanted
   * @param forRoom the one before which all would have to go, for the rest to fit in the limit
   * @param oldestStoredNs what was stored before this time is too old
   */
  record Cut(long expiredEnd, long forAge, long forRoom, long limitBytes, long oldestStoredNs) {}

  private final Log log;
  private final VerdictRuns runs;
  private long bytesNotYetFreed;
  private boolean isCutByDisk;
  private int shortTicks;
  private int ticksSinceCut = REMEMBERED_TICKS;

  Trimming(Log log, VerdictRuns runs) {
    this.log = log;
    this.runs = runs;
  }

  /** The most that the fuller of the log's two disks allows. */
  long diskLimitBytes() {
    return log.openDisks().stream().mapToLong(this::limitBytesOf).min().orElseThrow();
  }

  /**
   * A disk is charged only for what it holds. But the log can lose only its start, so a disk that
   * holds more than its share also costs the older verdicts that lie elsewhere.
   */
  private long limitBytesOf(LogDisk disk) {
    long heldBytes = bytesOn(disk);
    long excessBytes = heldBytes - disk.room().shareOfVerdicts(heldBytes + bytesNotYetFreed);
    long limitBytes = runs.bytes() - excessBytes;
    for (Iterator<Bundles.Place> places = runs.places().iterator();
        excessBytes > 0 && places.hasNext(); ) {
      Bundles.Place place = places.next();
      if (disk.holdsOffset().test(place.entry())) {
        excessBytes -= place.span().bytes();
      } else {
        limitBytes -= place.span().bytes();
      }
    }
    return limitBytes;
  }

  private long bytesOn(LogDisk disk) {
    return runs.places()
        .filter(place -> disk.holdsOffset().test(place.entry()))
        .mapToLong(place -> place.span().bytes())
        .sum();
  }

  /** The free room that keeps the log clear of its limit, with a quarter to spare. */
  long wantedFreeBytes() {
    return DiskRoom.VERDICT_RESERVE_BYTES + runs.bytes() * 5 / 4;
  }

  /** Whether new verdicts must wait for the trim, so that lanes never have to. */
  boolean mustWaitForRoom() {
    return log.openDisks().stream()
        .anyMatch(
            disk -> !disk.room().takesVerdicts() && bytesOn(disk) > Retention.LEAST_BYTES * 3 / 2);
  }

  /** Files are deleted a second or two after a trim, and must not be counted as lost till then. */
  void trimmed(long bytes) {
    bytesNotYetFreed += bytes;
  }

  /** Call it twice a second. */
  Cut cut(long trimOffset, Retention retention, long nowNs) {
    long diskLimitBytes = diskLimitBytes();
    shortTicks = runs.bytes() > diskLimitBytes ? shortTicks + 1 : 0;
    if (shortTicks <= PATIENCE_TICKS && ticksSinceCut >= REMEMBERED_TICKS) {
      diskLimitBytes = Long.MAX_VALUE;
    }
    bytesNotYetFreed -= bytesNotYetFreed / 4;
    isCutByDisk = false;
    long limitBytes = Math.min(diskLimitBytes, retention.maxBytes());
    long bytes = runs.bytes();
    long oldestStoredNs = nowNs - retention.ageNs();
    long expiredEnd =
        runs.whole().stream()
            .takeWhile(run -> run.storedNs() < oldestStoredNs || run.end() <= runs.expiredEnd())
            .mapToLong(VerdictRun::end)
            .max()
            .orElse(0);
    long forAge = trimOffset;
    long forRoom = trimOffset;
    long firstWanted = Math.min(log.committedEnd(), runs.bundles().firstEntry());
    for (VerdictRun run : runs.whole()) {
      boolean isExpired = run.end() <= expiredEnd;
      boolean isOld = isExpired && (run.storedNs() < nowNs - REPLAYED_NS || bytes > limitBytes);
      firstWanted = isOld ? firstWanted : Math.min(firstWanted, run.firstOffset());
      boolean isUnwanted = isOld || bytes > retention.maxBytes();
      if (!isUnwanted && bytes <= diskLimitBytes) {
        break;
      }
      isCutByDisk |= !isUnwanted;
      bytes -= run.bytes();
      forRoom = run.end();
      forAge = isOld ? run.end() : forAge;
    }
    ticksSinceCut = isCutByDisk ? 0 : Math.min(REMEMBERED_TICKS, ticksSinceCut + 1);
    forAge = firstWanted - forAge > IDLE_ENTRIES ? firstWanted : forAge;
    return new Cut(expiredEnd, forAge, Math.max(forAge, forRoom), limitBytes, oldestStoredNs);
  }

  /** Whether the last {@link #cut} dropped verdicts that the operator wants kept. */
  boolean isCutByDisk() {
    return isCutByDisk;
  }
}
