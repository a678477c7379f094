package io.slicewatch.engine.judge;

import io.slicewatch.engine.Times;

/**
 * The values from one end to the other, both included. Texts are numbered, and bools are 0 or 1.
 */
public record Range(long low, long high) {
  public static final Range ANY = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
  static final Range NEVER = of(Long.MAX_VALUE);

  public static Range of(long value) {
    return new Range(value, value);
  }

  /** Reads the two ends that an array has at an index. */
  static Range at(long[] words, int index) {
    return new Range(words[index], words[index + 1]);
  }

  void put(long[] words, int index) {
    words[index] = low;
    words[index + 1] = high;
  }

  boolean isEmpty() {
    return low > high;
  }

  boolean isExact() {
    return low == high;
  }

  boolean covers(Range other) {
    return low <= other.low && other.high <= high;
  }

  public boolean meets(Range other) {
    return low <= other.high && other.low <= high;
  }

  Range within(long least, long most) {
    return new Range(Math.max(low, least), Math.min(high, most));
  }

  public Range hull(Range other) {
    return new Range(Math.min(low, other.low), Math.max(high, other.high));
  }

  /** Each end stops at the end of the longs. */
  Range plus(long amount) {
    return new Range(Times.plus(low, amount), Times.plus(high, amount));
  }
}
