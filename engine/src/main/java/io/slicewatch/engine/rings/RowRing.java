package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.RowImage;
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
  final int familyId;
  final int stamps;
  final int numbers;
  final int fullMask;
  final int numbersAt;
  final int keyAt;
  final int keyBytes;
  final int rowBytes;

  /** The stamps from which timers count. */
  final int[] timedStamps;

  /** The masks of the events that reach these rows and lack one of their keys. */
  final int[] parentMasks;

  /** Of the rows that have not ended. */
  final RowSums sums;

  /** The shape's ring for keys of another length. */
  final @Nullable RowRing sibling;

  @Nullable RingPage first;
  @Nullable RingPage last;
  int pages;

  /** The size of its pages. */
  long bytes;

  /** How many rows have not ended. Some of them may have expired. */
  long rows;

  RowRing(RowShape shape, int keyBytes, @Nullable RowRing sibling, RingCuts cuts) {
    this.shape = shape;
    this.sibling = sibling;
    this.familyId = shape.family.id;
    this.stamps = shape.stamps;
    this.numbers = shape.numbers;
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
    this.sums = new RowSums(this);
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

  /**
   * Reads a row's words, as a {@link RowImage} has them. Nearly all rows have one or two stamps and
   * at most one number, and a loop would take twice as long for those.
   */
  void read(long row, long[] words) {
    readStamp(row, words, 0);
    if (stamps > 1) {
      readStamp(row, words, 1);
    }
    if (numbers > 0) {
      words[2 * stamps] = number(row, 0);
    }
    if (stamps > 2 || numbers > 1) {
      readRest(row, words);
    }
  }

  private void readRest(long row, long[] words) {
    for (int stamp = 2; stamp < stamps; stamp++) {
      readStamp(row, words, stamp);
    }
    for (int number = 1; number < numbers; number++) {
      words[2 * stamps + number] = number(row, number);
    }
  }

  private static void readStamp(long row, long[] words, int stamp) {
    words[2 * stamp] = timeNs(row, stamp);
    words[2 * stamp + 1] = origin(row, stamp);
  }

  /** Writes a row's words, and returns a bit for each error grade among them. */
  int write(long row, long[] words) {
    int grades = writeStamp(row, words, 0);
    if (stamps > 1) {
      grades |= writeStamp(row, words, 1);
    }
    if (numbers > 0) {
      Memory.putLong(row + numbersAt, words[2 * stamps]);
    }
    return stamps > 2 || numbers > 1 ? grades | writeRest(row, words) : grades;
  }

  private int writeRest(long row, long[] words) {
    int grades = 0;
    for (int stamp = 2; stamp < stamps; stamp++) {
      grades |= writeStamp(row, words, stamp);
    }
    for (int number = 1; number < numbers; number++) {
      Memory.putLong(row + numbersAt + (long) number * Long.BYTES, words[2 * stamps + number]);
    }
    return grades;
  }

  private static int writeStamp(long row, long[] words, int stamp) {
    int origin = (int) words[2 * stamp + 1];
    Memory.putLong(row + (long) stamp * STAMP_BYTES, words[2 * stamp]);
    Memory.putInt(row + (long) stamp * STAMP_BYTES + Long.BYTES, origin);
    return 1 << RowImage.grade(origin);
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
    bytes += page.bytes;
  }

  void unlink(RingPage page) {
    for (RingPart part : parts) {
      part.replaceFirstPage(page, page.next != null ? page.next : page.previous);
    }
    join(page.previous, page.next);
    pages--;
    bytes -= page.bytes;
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
