package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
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

  private static final long NEVER_NS = Long.MIN_VALUE / 4;
  private static final int MOST_LAPSES = 256;

  /**
   * A stretch in which nothing watched, as when the process had no CPU.
   *
   * @param totalNs the total at its end
   */
  private record Lapse(long fromNs, long untilNs, long totalNs) {}

  private final LongSupplier monotonicNs;
  private final LongSupplier unslewedNs;
  private final IntSupplier unseenPpm;
  private long readNs;
  private long measuredNs;
  private boolean hasLooked;
  private long lookedNs;
  private long leadNs;
  private long totalNs;

  private long watchedUntilNs = NEVER_NS;

  /** Oldest first. The first has all the time that is too old to be told apart. */
  private final List<Lapse> lapses = new ArrayList<>();

  Slews(LongSupplier monotonicNs, LongSupplier unslewedNs, IntSupplier unseenPpm) {
    this.monotonicNs = monotonicNs;
    this.unslewedNs = unslewedNs;
    this.unseenPpm = unseenPpm;
    this.readNs = monotonicNs.getAsLong();
    this.measuredNs = readNs;
  }

  /** Call this several times a second. */
  void watch() {
    long unused = look();
    long nowNs = monotonicNs.getAsLong();
    if (nowNs - watchedUntilNs > OVERDUE_NS) {
      addLapse(new Lapse(watchedUntilNs, nowNs, totalNs));
    }
    watchedUntilNs = nowNs;
    long sinceNs = nowNs - measuredNs;
    if (nowNs - readNs > OVERDUE_NS && sinceNs >= MEASURES_APART_NS) {
      long movedNs = (long) (unseenPpm.getAsInt() / 1e6 * sinceNs);
      totalNs += Math.max(0, movedNs - Protocol.driftNs(sinceNs) / 2);
      measuredNs = nowNs;
    }
  }

  private void addLapse(Lapse lapse) {
    lapses.add(lapse);
    if (lapses.size() > MOST_LAPSES) {
      Lapse second = lapses.remove(1);
      lapses.set(0, new Lapse(NEVER_NS, second.untilNs, second.totalNs));
    }
  }

  /** Returns the most slew there was between two moments, but for what was seen after a total. */
  long mostBetweenNs(long fromNs, long untilNs, long untilTotalNs) {
    long unwatchedNs = lapses.isEmpty() ? untilNs - fromNs : 0;
    long totalBeforeNs = lapses.isEmpty() ? 0 : lapses.get(0).totalNs;
    for (Lapse lapse : lapses) {
      unwatchedNs += Math.max(0, Math.min(untilNs, lapse.untilNs) - Math.max(fromNs, lapse.fromNs));
      totalBeforeNs = lapse.untilNs <= fromNs ? lapse.totalNs : totalBeforeNs;
    }
    return ClockHistory.mostSlewNs(unwatchedNs) + Math.max(0, untilTotalNs - totalBeforeNs);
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
