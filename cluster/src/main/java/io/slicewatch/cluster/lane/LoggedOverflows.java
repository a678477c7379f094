package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.Gap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The latest stretches that a lane has logged as mass losses by overflow.
 *
 * <p>What such a loss costs the shards is its starts. At each, every key with an event nearby
 * leaves the sieve, and that is most of the traffic where some keys are busy. Under backpressure
 * thousands of sources overflow in turn. So a piece that starts inside what is logged already is
 * given a round start, which it shares with the pieces of all lanes.
 *
 * <p>An earlier notice then stands for some of the piece's drops, and can be dismissed alone. So it
 * must be one that names the same source, or like the piece several: what an operator knows of one
 * source says nothing of another.
 */
final class LoggedOverflows {
  private static final int MOST_SOURCES = 256;

  private OverflowStretches all = new OverflowStretches();
  private final SequencedMap<String, OverflowStretches> bySource =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Whether all of some types are known to overflow from one time to another. */
  boolean cover(Collection<String> types, long fromNs, long untilNs) {
    return all.cover(types, fromNs, Math.max(fromNs, untilNs));
  }

  /** The source to log a piece under. One that joins another source's loss is of several. */
  String sourceFor(String source, Collection<String> types, long fromNs) {
    OverflowStretches own = bySource.get(source);
    boolean goesOn = own != null && own.reach(types, fromNs);
    return goesOn || !all.reach(types, fromNs) ? source : Gap.SEVERAL_SOURCES;
  }

  /**
   * Takes a piece that is about to be logged, and returns the start to log it with. Earlier notices
   * cover whatever a later start leaves out.
   */
  long add(String source, Collection<String> types, long fromNs, long untilNs, long frontierNs) {
    OverflowStretches own = bySource.computeIfAbsent(source, _ -> new OverflowStretches());
    long startNs = fromNs;
    if (fromNs > frontierNs) {
      startNs =
          own.reach(types, fromNs)
              ? own.startOf(types, fromNs, frontierNs)
              : all.earlierStartOf(types, fromNs, frontierNs);
    }
    long coveredNs = Math.min(fromNs, startNs);
    all.add(types, coveredNs, untilNs);
    own.add(types, coveredNs, untilNs);
    if (bySource.size() > MOST_SOURCES) {
      bySource.pollFirstEntry();
    }
    return startNs;
  }

  /** A gap that has been dismissed stands for no loss that is logged later. */
  void forget() {
    all = new OverflowStretches();
    bySource.clear();
  }
}
