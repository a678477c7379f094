package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Adds up how far a time daemon has sped up or slowed down the monotonic clock, beyond what the
 * error bounds already allow for its drift. It compares that clock with one that no daemon adjusts.
 * Nothing else would show a slew that is undone between two readings of the cluster's clock.
 *
 * <p>A process may be unable to read such a clock. It then measures the monotonic clock's rate,
 * which costs CPU, and so only while readings are overdue.
 */
final class Slews {
  private static final long SHORTEST_NS = 50_000_000;

  /** A look that takes longer was interrupted. */
  private static final long PROMPT_NS = 10_000;

  /** Readings come about once a second, and chrony spreads a slew over at least that long. */
  private static final long OVERDUE_NS = 1_500_000_000;

  private static final long MEASURES_APART_NS = 200_000_000;

  private final LongSupplier monotonicNs;
  private final LongSupplier unslewedNs;
  private final IntSupplier unseenPpm;
  private long readNs;
  private long measuredNs;
  private boolean hasLooked;
  private long lookedNs;
  private long leadNs;
  private long totalNs;

  // The latest unbroken run of calls to watch, and the total as it began.
  private long watchedFromNs;
  private long watchedUntilNs;
  private long totalBeforeNs;

  Slews(LongSupplier monotonicNs, LongSupplier unslewedNs, IntSupplier unseenPpm) {
    this.monotonicNs = monotonicNs;
    this.unslewedNs = unslewedNs;
    this.unseenPpm = unseenPpm;
    this.readNs = monotonicNs.getAsLong();
    this.measuredNs = readNs;
    this.watchedUntilNs = readNs - 2 * OVERDUE_NS;
  }

  /** Call this several times a second. */
  void watch() {
    long unused = look();
    long nowNs = monotonicNs.getAsLong();
    if (nowNs - watchedUntilNs > OVERDUE_NS) {
      watchedFromNs = nowNs;
      totalBeforeNs = totalNs;
    }
    watchedUntilNs = nowNs;
    long sinceNs = nowNs - measuredNs;
    if (nowNs - readNs > OVERDUE_NS && sinceNs >= MEASURES_APART_NS) {
      long movedNs = (long) (unseenPpm.getAsInt() / 1e6 * sinceNs);
      totalNs += Math.max(0, movedNs - Protocol.driftNs(sinceNs) / 2);
      measuredNs = nowNs;
    }
  }

  /** Returns the most slew there was from a moment on, but for what was seen after some total. */
  long mostSinceNs(long monotonicNs, long untilTotalNs) {
    return ClockHistory.mostSlewNs(watchedFromNs - monotonicNs)
        + Math.max(0, untilTotalNs - totalBeforeNs);
  }

  /** Returns the last moment at which the clock's rate was measured, or a reading came. */
  long measuredNs() {
    return measuredNs;
  }

  /** Returns the total at a reading of the cluster's clock, which has just come. */
  long atReading() {
    watch();
    readNs = monotonicNs.getAsLong();
    measuredNs = readNs;
    return totalNs;
  }

  /** Returns the total so far. */
  long look() {
    long startNs = monotonicNs.getAsLong();
    if (hasLooked && startNs - lookedNs < SHORTEST_NS) {
      return totalNs;
    }
    long newLeadNs = startNs - unslewedNs.getAsLong();
    if (monotonicNs.getAsLong() - startNs <= PROMPT_NS) {
      long allowedNs = Protocol.driftNs(startNs - lookedNs) / 2 + PROMPT_NS;
      totalNs += hasLooked ? Math.max(0, Math.abs(newLeadNs - leadNs) - allowedNs) : 0;
      hasLooked = true;
      lookedNs = startNs;
      leadNs = newLeadNs;
    }
    return totalNs;
  }
}
