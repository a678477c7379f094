package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.ShapePart;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shape whose keys have about one length, in pages, oldest first.
 *
 * <pre>
 * 12  each stamp: a time, and its origin. The first time's top bit says that the row has ended
 *  8  each number
 *     the packed keys
 * </pre>
 *
 * So a row with a UUID for its key and two stamps takes 41 bytes.
 */
final class RowRing {
  static final int STAMP_BYTES = 12;

  /** Keys up to this length are padded to four bytes, and longer ones by up to an eighth. */
  private static final int SHORT_KEY_BYTES = 65;

  private static final int LEAST_KEY_BYTES = 9;

  final RowShape shape;
  final RingPart[] parts;
  final int fullMask;
  final int numbersAt;
  final int keyAt;
  final int keyBytes;
  final int rowBytes;

  /** The stamps from which timers count. */
  final int[] timedStamps;

  /** The masks of the events that reach these rows and lack one of their keys. */
  final int[] parentMasks;

  /** The shape's ring for keys of another length. */
  final @Nullable RowRing sibling;

  @Nullable RingPage first;
  @Nullable RingPage last;
  int pages;

  /** How many rows have not ended. Some of them may have expired. */
  long rows;

  RowRing(RowShape shape, int keyBytes, @Nullable RowRing sibling, RingCuts cuts) {
    this.shape = shape;
    this.sibling = sibling;
    this.fullMask = shape.family.fullMask();
    this.numbersAt = shape.stamps * STAMP_BYTES;
    this.keyAt = numbersAt + shape.numbers * Long.BYTES;
    this.keyBytes = keyBytes;
    this.rowBytes = keyAt + keyBytes;
    this.timedStamps =
        Arrays.stream(shape.parts)
            .filter(part -> part.durationNs() > 0)
            .mapToInt(ShapePart::entered)
            .distinct()
            .sorted()
            .toArray();
    this.parentMasks = shape.family.parentMasks();
    this.parts = new RingPart[shape.parts.length];
    Arrays.setAll(parts, i -> new RingPart(this, shape.parts[i], cuts));
  }

  /** Returns the room for keys of a length. It is exact for a UUID. */
  static int keyBytesFor(int length) {
    int step = length <= SHORT_KEY_BYTES ? 4 : Integer.highestOneBit(length) / 8;
    return Math.max(LEAST_KEY_BYTES, ((length + step - 2) & -step) + 1);
  }

  static boolean hasEnded(long row) {
    return Memory.getLong(row) < 0;
  }

  static void markEnded(long row) {
    Memory.putLong(row, Memory.getLong(row) | Long.MIN_VALUE);
  }

  static long timeNs(long row, int stamp) {
    return Memory.getLong(row + (long) stamp * STAMP_BYTES) & Long.MAX_VALUE;
  }

  static int origin(long row, int stamp) {
    return Memory.getInt(row + (long) stamp * STAMP_BYTES + Long.BYTES);
  }

  long number(long row, int number) {
    return Memory.getLong(row + numbersAt + (long) number * Long.BYTES);
  }

  /** Reads a row's words, as a {@link io.slicewatch.engine.paths.RowImage} has them. */
  void read(long row, long[] words) {
    int stamps = shape.stamps;
    for (int stamp = 0; stamp < stamps; stamp++) {
      words[2 * stamp] = timeNs(row, stamp);
      words[2 * stamp + 1] = origin(row, stamp);
    }
    for (int number = 0; number < shape.numbers; number++) {
      words[2 * stamps + number] = number(row, number);
    }
  }

  void write(long row, long[] words) {
    int stamps = shape.stamps;
    for (int stamp = 0; stamp < stamps; stamp++) {
      Memory.putLong(row + (long) stamp * STAMP_BYTES, words[2 * stamp]);
      Memory.putInt(row + (long) stamp * STAMP_BYTES + Long.BYTES, (int) words[2 * stamp + 1]);
    }
    for (int number = 0; number < shape.numbers; number++) {
      Memory.putLong(row + numbersAt + (long) number * Long.BYTES, words[2 * stamps + number]);
    }
  }

  /** Whether a row's timers count from the times that some words have. */
  boolean hasTimers(long row, long[] words) {
    for (int stamp : timedStamps) {
      if (timeNs(row, stamp) != words[2 * stamp]) {
        return false;
      }
    }
    return true;
  }

  /** Returns those of some members whose instances in a row have not expired. */
  long liveMembers(long row, long members) {
    long live = 0;
    for (RingPart part : parts) {
      live |= part.isLive(row) ? part.bit : 0;
    }
    return live & members;
  }

  /** Whether no row of a page has a live instance. */
  boolean isSpent(RingPage page) {
    for (RingPart part : parts) {
      if (!part.isSpent(page)) {
        return false;
      }
    }
    return true;
  }

  /** Puts a page before another, or with none at the end. */
  void link(RingPage page, @Nullable RingPage next) {
    page.previous = next == null ? last : next.previous;
    page.next = next;
    join(page.previous, page);
    join(page, next);
    pages++;
  }

  void unlink(RingPage page) {
    for (RingPart part : parts) {
      part.replaceFirstPage(page, page.next != null ? page.next : page.previous);
    }
    join(page.previous, page.next);
    pages--;
  }

  private void join(@Nullable RingPage left, @Nullable RingPage right) {
    if (left == null) {
      first = right;
    } else {
      left.next = right;
    }
    if (right == null) {
      last = left;
    } else {
      right.previous = left;
    }
  }
}
