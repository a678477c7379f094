package io.slicewatch.simulator.oracle;

import io.slicewatch.simulator.load.TenantHistory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Converts between the scale of the true trace and the cluster's time, by the accepted events whose
 * stamps were not lifted far, nor made around a fault of their source, and by the guesses that lost
 * time. Rough answers are enough here: they decide only where a gap begins and where the judged
 * time ends.
 */
final class TimeScale {
  private final TenantHistory history;
  private final TreeMap<Long, Long> aheadByTruth = new TreeMap<>();
  private final TreeMap<Long, Long> aheadByGuess = new TreeMap<>();
  private final TreeMap<Long, Long> aheadByStamp = new TreeMap<>();

  TimeScale(List<TrueEvent> trace, TenantHistory history, boolean isTrueTime) {
    this.history = history;
    if (isTrueTime) {
      aheadByGuess.putAll(history.aheadNsByStep());
      aheadByTruth.putAll(aheadByGuess);
    }
    for (TrueEvent event : trace) {
      long earlyNs = event.timeNs() - event.earliestNs();
      if (event.isAccepted()
          && !history.mayBeLost(event.emission())
          && event.latestNs() - event.timeNs() <= earlyNs) {
        aheadByTruth.put(event.timeNs(), event.stampNs() - event.timeNs());
        aheadByStamp.put(event.stampNs(), event.stampNs() - event.timeNs());
      }
    }
  }

  long toClusterTime(long trueNs) {
    return trueNs == Long.MIN_VALUE || trueNs == Long.MAX_VALUE
        ? trueNs
        : trueNs + nearest(aheadByTruth, trueNs);
  }

  /**
   * Converts one end of a lost event's bounds. For a while after a guess, sources that have taken
   * it and sources that have not are on different scales. A newcomer has only the guess's.
   */
  long toClusterTime(TrueEvent lost, long endNs) {
    long guessedNs = nearest(aheadByGuess, lost.timeNs());
    boolean isNewcomers = lost.timeNs() < history.firstContactNs(lost.emission().client());
    boolean readsTheGuess =
        aheadByGuess.floorKey(lost.timeNs()) != null
            && (isNewcomers
                || Math.abs(lost.emission().readingNs() - lost.timeNs() - guessedNs)
                    <= lost.widthNs());
    return readsTheGuess ? endNs + guessedNs : toClusterTime(endNs);
  }

  /** The earliest cluster time of a lost event that was dated by a guess of the time. */
  long firstLossByGuessNs(List<TrueEvent> events) {
    long firstNs = Long.MAX_VALUE;
    for (TrueEvent event : events) {
      Long datedNs = event.isAccepted() ? null : history.timeByGuessNs(event.emission());
      if (datedNs != null) {
        firstNs = Math.min(firstNs, datedNs - (event.timeNs() - event.earliestNs()));
      }
    }
    return firstNs;
  }

  long toTrueTime(long clusterNs) {
    return clusterNs - nearest(aheadByStamp, clusterNs);
  }

  private static long nearest(NavigableMap<Long, Long> ahead, long timeNs) {
    Map.Entry<Long, Long> entry = ahead.floorEntry(timeNs);
    entry = entry == null ? ahead.firstEntry() : entry;
    return entry == null ? 0 : entry.getValue();
  }
}
