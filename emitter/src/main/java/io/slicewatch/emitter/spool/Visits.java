package io.slicewatch.emitter.spool;

/**
 * The lanes that may have a source open. It is stored as one word, so that a move is never half
 * recorded. Each stay on a lane is a <em>visit</em>, with a number of its own.
 *
 * @param lane the lane that takes the source's records, or {@link Spool#NO_LANE}
 * @param otherLane a lane that takes none, because the source is moving to it or has left it; or
 *     {@link Spool#NO_LANE}
 */
public record Visits(int lane, int number, int otherLane, int otherNumber) {
  /** The greatest lane that fits. */
  public static final int MAX_LANE = Short.MAX_VALUE;

  private static final int MASK = 0xFFFF;

  public static Visits first(int lane) {
    return new Visits(lane, 0, Spool.NO_LANE, 0);
  }

  static Visits of(long word) {
    return new Visits(
        (short) word,
        (int) (word >> 16) & MASK,
        ((int) (word >> 32) & MASK) - 1,
        (int) (word >>> 48));
  }

  long word() {
    return (lane & MASK) | (long) number << 16 | (otherLane + 1L) << 32 | (long) otherNumber << 48;
  }

  /** Adds a lane to move to, under a number that neither of the last two visits had. */
  public Visits approaching(int next) {
    int last = (short) (otherNumber - number) > 0 ? otherNumber : number;
    return new Visits(lane, number, next, (last + 1) & MASK);
  }

  /** The same visit on another lane, since its own is gone. No other lane knows its number. */
  public Visits resumedOn(int next) {
    return new Visits(next, number, otherLane, otherNumber);
  }

  public Visits swapped() {
    return new Visits(otherLane, otherNumber, lane, number);
  }

  public Visits withoutOther() {
    return new Visits(lane, number, Spool.NO_LANE, otherNumber);
  }
}
