package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.Gap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The latest stretches that a lane has logged as mass losses by overflow.
 *
 * <p>What such a loss costs the shards is its starts. At each, every key with an event nearby
 * leaves the sieve, and that is most of the traffic where some keys are busy. Under backpressure
 * thousands of sources overflow in turn. So a piece that starts inside what is logged already is
 * given a round start, which it shares with the pieces of all lanes.
 *
 * <p>If that start is later than its own, an earlier notice stands for some of the piece's drops,
 * and can be dismissed alone. So it must be one that names the same source, or several: what an
 * operator knows of one source says nothing of another.
 */
final class LoggedOverflows {
  /** Suspects are sampled by a loss's size, so news of that is put off by no more than this. */
  private static final long MOST_AHEAD_NS = TimeUnit.SECONDS.toNanos(8);

  private static final int MOST_SOURCES = 256;

  private OverflowStretches all = new OverflowStretches();
  private final SequencedMap<String, OverflowStretches> bySource =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Whether all of some types are overflowing at a time. */
  boolean reach(Collection<String> types, long timeNs) {
    return all.reach(types, timeNs);
  }

  /**
   * Takes a piece that is about to be logged, and returns the start to log it with. Earlier notices
   * cover whatever a later start leaves out.
   */
  long add(String source, Collection<String> types, long fromNs, long untilNs, long frontierNs) {
    long startNs = fromNs > frontierNs ? startOf(source, types, fromNs, frontierNs) : fromNs;
    long coveredNs = Math.min(fromNs, startNs);
    all.add(types, coveredNs, untilNs);
    bySource.computeIfAbsent(source, _ -> new OverflowStretches()).add(types, coveredNs, untilNs);
    if (bySource.size() > MOST_SOURCES) {
      bySource.pollFirstEntry();
    }
    return startNs;
  }

  private long startOf(String source, Collection<String> types, long fromNs, long frontierNs) {
    for (String named : List.of(Gap.SEVERAL_SOURCES, source)) {
      OverflowStretches covering = bySource.get(named);
      if (covering != null && covering.reach(types, fromNs)) {
        return covering.startOf(types, fromNs, frontierNs, frontierNs + MOST_AHEAD_NS);
      }
    }
    return all.startOf(types, fromNs, frontierNs, fromNs);
  }

  /** A gap that has been dismissed stands for no loss that is logged later. */
  void forget() {
    all = new OverflowStretches();
    bySource.clear();
  }
}
