package io.slicewatch.cluster.map;

/**
 * Offsets of a log whose entries an operator has given up. None of them is ever used again, so a
 * reader that stands among them knows that it has missed something, and exactly where to go on.
 *
 * @param atNs every one of those entries was written before this time
 */
public record Loss(long fromOffset, long endOffset, long atNs) {
  /** More than any segment holds. After 9,000 of these, an offset is still exact in a double. */
  public static final long LEAP = 1_000_000_000_000L;
}
