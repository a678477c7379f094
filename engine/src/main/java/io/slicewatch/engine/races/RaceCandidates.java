package io.slicewatch.engine.races;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.races.Slices.Match;
import java.util.List;

/**
 * Some events of one key, latest first, among which to look for those that may race with another.
 *
 * <p>A busy key has thousands within one bound of each other. A search passes over those that the
 * key's own bounds put out of reach, and over each run from the other event's own source.
 */
final class RaceCandidates {
  static final int NONE = -1;

  private final EventBlock block;
  private final Sources sources;
  private final List<Match> matches;

  /** For each, the earliest that it or any later event may have happened. */
  private final long[] floorsNs;

  /** For each, the latest that it or any earlier event may have happened. */
  private final long[] ceilingsNs;

  /** For each, the index of the next that has another source. */
  private final int[] runEnds;

  RaceCandidates(EventBlock block, Sources sources, List<Match> matches) {
    int count = matches.size();
    this.block = block;
    this.sources = sources;
    this.matches = matches;
    this.floorsNs = new long[count];
    this.ceilingsNs = new long[count];
    this.runEnds = new int[count];
    for (int i = 0; i < count; i++) {
      floorsNs[i] = Math.min(i == 0 ? Long.MAX_VALUE : floorsNs[i - 1], block.earliestNs(event(i)));
    }
    for (int i = count - 1; i >= 0; i--) {
      boolean isLast = i == count - 1;
      ceilingsNs[i] =
          Math.max(isLast ? Long.MIN_VALUE : ceilingsNs[i + 1], block.latestNs(event(i)));
      runEnds[i] = !isLast && source(i + 1) == source(i) ? runEnds[i + 1] : i + 1;
    }
  }

  Match get(int index) {
    return matches.get(index);
  }

  /** Returns the index of the first that may race with an event, or {@link #NONE}. */
  int first(int event) {
    int low = 0;
    for (int high = matches.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (floorsNs[middle] > block.latestNs(event)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return from(low, event);
  }

  /** Does the same from an index on. */
  int from(int index, int event) {
    boolean isOwn =
        index < matches.size()
            && source(index) == block.source(event)
            && Sources.isOrdered(sources.incarnation(source(index)));
    int next = isOwn ? runEnds[index] : index;
    return next < matches.size() && ceilingsNs[next] >= block.earliestNs(event) ? next : NONE;
  }

  private int event(int index) {
    return matches.get(index).event();
  }

  private int source(int index) {
    return block.source(event(index));
  }
}
