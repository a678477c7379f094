package io.slicewatch.engine;

/**
 * A stretch of positions. Both ends are included and are compared as unsigned numbers.
 *
 * @param first the lowest position in the range
 * @param last the highest position in the range
 */
public record PositionRange(long first, long last) implements Comparable<PositionRange> {
  /** Every position. */
  public static final PositionRange ALL = new PositionRange(0, -1L);

  public PositionRange {
    if (Long.compareUnsigned(first, last) > 0) {
      throw new IllegalArgumentException("empty range %016x..%016x".formatted(first, last));
    }
  }

  /** Returns part {@code index} of the whole space cut into {@code parts} equal ranges. */
  public static PositionRange part(int index, int parts) {
    if (index < 0 || index >= parts) {
      throw new IllegalArgumentException("no part " + index + " of " + parts);
    }
    // Cuts fall between first keys, so that no key is split until its load asks for it.
    long first = (((long) index << 32) / parts) << 32;
    long next = (((index + 1L) << 32) / parts) << 32;
    return new PositionRange(first, next - 1);
  }

  public boolean contains(long position) {
    return Long.compareUnsigned(position - first, last - first) <= 0;
  }

  public boolean contains(PositionRange other) {
    return contains(other.first) && contains(other.last);
  }

  public boolean overlaps(long otherFirst, long otherLast) {
    return Long.compareUnsigned(otherFirst, last) <= 0
        && Long.compareUnsigned(first, otherLast) <= 0;
  }

  /** The least range that contains this one and another. */
  public PositionRange span(PositionRange other) {
    return new PositionRange(
        Long.compareUnsigned(first, other.first) < 0 ? first : other.first,
        Long.compareUnsigned(last, other.last) > 0 ? last : other.last);
  }

  public boolean overlaps(PositionRange other) {
    return overlaps(other.first, other.last);
  }

  /** Returns the positions of this range that are below {@code position}. */
  public PositionRange below(long position) {
    requireCut(position);
    return new PositionRange(first, position - 1);
  }

  /** Returns the positions of this range from {@code position} on. */
  public PositionRange from(long position) {
    requireCut(position);
    return new PositionRange(position, last);
  }

  /** Tells whether {@code next} starts right after this range. */
  public boolean precedes(PositionRange next) {
    return last != -1L && last + 1 == next.first;
  }

  /** Joins this range with the one that starts right after it. */
  public PositionRange join(PositionRange next) {
    if (!precedes(next)) {
      throw new IllegalArgumentException(this + " is not followed by " + next);
    }
    return new PositionRange(first, next.last);
  }

  private void requireCut(long position) {
    if (position == first || !contains(position)) {
      throw new IllegalArgumentException("%016x does not cut %s".formatted(position, this));
    }
  }

  @Override
  public int compareTo(PositionRange other) {
    int byFirst = Long.compareUnsigned(first, other.first);
    return byFirst != 0 ? byFirst : Long.compareUnsigned(last, other.last);
  }

  @Override
  public String toString() {
    return "%016x-%016x".formatted(first, last);
  }
}
