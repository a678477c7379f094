package io.slicewatch.engine.order;

import io.slicewatch.engine.PositionRange;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * Finds the ranges that hold a position. They overlap while shards move and may leave holes, so the
 * space is cut into pieces at every end of a range, and each piece lists the ranges over it.
 */
final class RangeIndex {
  static final int SEVERAL_OR_NONE = -1;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  /** Where each piece starts, with the top bit flipped so that signed order is position order. */
  private final long[] starts;

  private final int[][] rangesByPiece;

  /** For each value of a position's top bits, the first piece that it can be in. */
  private final int[] firstPiece;

  /** For each such value, the one range that has those positions, or {@link #SEVERAL_OR_NONE}. */
  private final short[] onlyRange;

  private final int shift;

  RangeIndex(List<PositionRange> ranges) {
    TreeSet<Long> cuts = new TreeSet<>(List.of(Long.MIN_VALUE));
    for (PositionRange range : ranges) {
      cuts.add(range.first() ^ Long.MIN_VALUE);
      cuts.add((range.last() + 1) ^ Long.MIN_VALUE);
    }
    starts = cuts.stream().mapToLong(Long::longValue).toArray();
    rangesByPiece = new int[starts.length][];
    Arrays.fill(rangesByPiece, new int[0]);
    for (int range = 0; range < ranges.size(); range++) {
      int first = search(ranges.get(range).first(), 0, starts.length - 1);
      int last = search(ranges.get(range).last(), first, starts.length - 1);
      for (int piece = first; piece <= last; piece++) {
        int[] longer = Arrays.copyOf(rangesByPiece[piece], rangesByPiece[piece].length + 1);
        longer[longer.length - 1] = range;
        rangesByPiece[piece] = longer;
      }
    }
    int topBits = Math.min(16, 7 + Integer.SIZE - Integer.numberOfLeadingZeros(starts.length));
    shift = Long.SIZE - topBits;
    firstPiece = new int[(1 << topBits) + 1];
    for (int top = 0; top < 1 << topBits; top++) {
      firstPiece[top] = search((long) top << shift, 0, starts.length - 1);
    }
    firstPiece[1 << topBits] = starts.length - 1;
    onlyRange = new short[1 << topBits];
    for (int top = 0; top < onlyRange.length; top++) {
      int[] over = rangesByPiece[firstPiece[top]];
      boolean isOnePiece = pieceOf((long) top << shift | -1L >>> topBits) == firstPiece[top];
      boolean isOne = isOnePiece && over.length == 1 && over[0] <= Short.MAX_VALUE;
      onlyRange[top] = (short) (isOne ? over[0] : SEVERAL_OR_NONE);
    }
  }

  /** The one range of all positions with the same top half as this one, if that is quickly seen. */
  int onlyRangeAround(long position) {
    return onlyRange[(int) (position >>> shift)];
  }

  int pieceOf(long position) {
    int top = (int) (position >>> shift);
    return search(position, firstPiece[top], firstPiece[top + 1]);
  }

  /** The piece of all positions with the same top half as this one, or -1 if a cut parts them. */
  int pieceAround(long position) {
    int piece = pieceOf(position | LOW_HALF);
    return starts[piece] <= ((position & ~LOW_HALF) ^ Long.MIN_VALUE) ? piece : -1;
  }

  /** Indexes in the list of ranges. The caller must not change the array. */
  int[] rangesOver(int piece) {
    return rangesByPiece[piece];
  }

  private int search(long position, int first, int last) {
    long flipped = position ^ Long.MIN_VALUE;
    int low = first;
    int high = last;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (starts[middle] <= flipped) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
