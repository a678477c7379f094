package io.slicewatch.cluster.feed;

import io.slicewatch.engine.PositionRange;
import java.util.Map;
import java.util.TreeMap;

/** The union of some ranges of positions. */
final class CoveredPositions {
  /** By first position. No two overlap or touch. */
  private final TreeMap<Long, PositionRange> ranges = new TreeMap<>(Long::compareUnsigned);

  void add(PositionRange range) {
    PositionRange joined = range;
    long afterLast = range.last() == PositionRange.ALL.last() ? range.last() : range.last() + 1;
    for (Map.Entry<Long, PositionRange> near = ranges.floorEntry(afterLast);
        near != null && touch(near.getValue(), joined);
        near = ranges.floorEntry(afterLast)) {
      PositionRange other = near.getValue();
      ranges.remove(other.first());
      joined =
          new PositionRange(
              other.contains(joined.first()) || other.precedes(joined)
                  ? other.first()
                  : joined.first(),
              other.contains(joined.last()) || joined.precedes(other)
                  ? other.last()
                  : joined.last());
    }
    ranges.put(joined.first(), joined);
  }

  private static boolean touch(PositionRange one, PositionRange other) {
    return one.overlaps(other) || one.precedes(other) || other.precedes(one);
  }

  boolean contains(PositionRange range) {
    Map.Entry<Long, PositionRange> around = ranges.floorEntry(range.first());
    return around != null && around.getValue().contains(range);
  }
}
