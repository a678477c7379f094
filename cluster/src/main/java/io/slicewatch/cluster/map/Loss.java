package io.slicewatch.cluster.map;

/**
 * Offsets of a log whose entries an operator has given up. None of them is ever used again, so a
 * reader that stands among them knows that it has missed something, and exactly where to go on.
 *
 * @param atNs every one of those entries was written before this time
 */
public record Loss(long fromOffset, long endOffset, long atNs) {
  /** More than any segment holds. */
  private static final long LEAP = 1_000_000_000_000L;

  /**
   * Where a log goes on after it has lost the end of a segment. No log takes an entry in each
   * microsecond, so the time is past every offset that was used, also after an earlier restore of
   * the same copy. It stays exact in a double until the year 2255.
   */
  public static long offsetAfter(long segmentStart, long nowNs) {
    long nowMicros = nowNs / 1000;
    return nowMicros > segmentStart ? nowMicros : segmentStart + LEAP;
  }
}
