package io.slicewatch.cluster.feed;

import java.util.Comparator;

/**
 * A place in a lane's log, which may be inside an entry.
 *
 * @param record how many events and notices of the entry at {@code offset} come before it. That
 *     count depends on the entry alone, so a place holds for every feed, range and program
 */
public record LanePlace(long offset, int record) implements Comparable<LanePlace> {
  private static final Comparator<LanePlace> ORDER =
      Comparator.comparingLong(LanePlace::offset).thenComparingInt(LanePlace::record);

  /** The start of an entry. */
  public static LanePlace before(long offset) {
    return new LanePlace(offset, 0);
  }

  public boolean isInsideEntry() {
    return record > 0;
  }

  /** The first entry of which nothing comes before this place. */
  public long untouchedOffset() {
    return isInsideEntry() ? offset + 1 : offset;
  }

  @Override
  public int compareTo(LanePlace other) {
    return ORDER.compare(this, other);
  }
}
