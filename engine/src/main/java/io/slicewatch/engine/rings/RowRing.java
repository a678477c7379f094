package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.paths.RowColumns;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.rules.program.Layout;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shape whose keys have about one length, in pages, oldest first.
 *
 * <pre>
 * 12  the first stamp: a time, whose top bit says that the row has ended, and its origin
 *  9  each other stamp: its time less the first's, and its origin. In a <em>far</em> ring, 12
 *  8  each number
 *     the packed keys: the wide members' if the shape has one, and otherwise the family's own
 * </pre>
 *
 * So a row with a UUID for its key and two stamps within nine minutes takes 38 bytes.
 */
final class RowRing {
  /** The room for the distance between two times, unless the ring is far. */
  private static final int NEAR_BITS = 40;

  /** Keys up to this length are padded to four bytes, and longer ones by up to an eighth. */
  private static final int SHORT_KEY_BYTES = 65;

  private static final int LEAST_KEY_BYTES = 9;

  /**
   * How rows came to a ring. Those that come back from tiles have old times, and among new ones
   * they would have every page searched for deadlines in every pass.
   */
  enum Inflow {
    STEPPED,
    WANTED,
    DUE
  }

  /** Its number among its store's rings, from 1. */
  final int id;

  final RowShape shape;
  final RingPart[] parts;
  final int familyId;
  final int stamps;
  final int numbers;

  /** The parameters whose keys a row stores, and those of them that are the family's own. */
  final int keyMask;

  final int ownMask;
  final boolean isWide;
  final int numbersAt;
  final int keyAt;
  final int keyBytes;
  final int rowBytes;
  final boolean isFar;
  final Inflow inflow;

  /** No row lives longer. It is {@code Long.MAX_VALUE} if a part has no timer. */
  final long longestTimerNs;

  /** The stamps from which timers count. */
  final int[] timedStamps;

  /** The masks of the events that reach these rows and lack one of their keys. */
  final int[] parentMasks;

  /** Of the rows that have not ended. */
  final RowSums sums;

  /** The shape's ring for keys of another length, for far stamps or for another inflow. */
  final @Nullable RowRing sibling;

  private final int distanceBits;
  private final int stampBytes;

  @Nullable RingPage first;
  @Nullable RingPage last;
  int pages;

  /** The size of its pages. */
  long bytes;

  /** How many rows have not ended. Some of them may have expired. */
  long rows;

  /** How many rows it has ever been given. */
  long admitted;

  /** How many uses its pages had before they were dropped, since the evictor last looked. */
  long usesOfDroppedPages;

  /** Its uses in a second, for each row of its shape in any ring. */
  double usesPerRowOfShape;

  /** Whether any of its pages has ever had sums of its own. */
  boolean hasPageSums;

  RowRing(
      int id,
      RowShape shape,
      int keyBytes,
      boolean isFar,
      Inflow inflow,
      @Nullable RowRing sibling,
      RingCuts cuts) {
    this.id = id;
    this.shape = shape;
    this.sibling = sibling;
    this.familyId = shape.family.id;
    this.stamps = shape.stamps;
    this.numbers = shape.numbers;
    this.isWide = isWide(shape);
    this.keyMask = isWide ? shape.family.wideMask() : shape.family.fullMask();
    this.ownMask = isWide ? 1 << shape.family.ownParameter() : keyMask;
    this.isFar = isFar;
    this.inflow = inflow;
    this.longestTimerNs =
        Arrays.stream(shape.parts)
            .mapToLong(part -> part.durationNs() == 0 ? Long.MAX_VALUE : part.durationNs())
            .max()
            .orElseThrow();
    this.distanceBits = isFar ? Long.SIZE : NEAR_BITS;
    this.stampBytes = distanceBits / Byte.SIZE + Integer.BYTES;
    this.numbersAt = Long.BYTES + Integer.BYTES + (stamps - 1) * stampBytes;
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
    this.parentMasks = parentMasks(shape);
    this.sums = new RowSums(this);
    this.parts = new RingPart[shape.parts.length];
    Arrays.setAll(parts, i -> new RingPart(this, shape.parts[i], cuts));
  }

  static int[] parentMasks(RowShape shape) {
    return isWide(shape) || shape.family.wide == 0 ? shape.family.parentMasks() : new int[0];
  }

  static boolean isWide(RowShape shape) {
    return (shape.members & shape.family.wide) != 0;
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

  /** Whether a row's times are too far apart for a ring that is not far. */
  static boolean hasFarStamps(RowImage row) {
    long[] words = row.words;
    int stamps = row.shape.stamps;
    return stamps > 1 && (isFarFromFirst(words, 1) || (stamps > 2 && isAnyFar(words, stamps)));
  }

  /** The same for any of some rows. */
  static boolean hasFarStamps(RowColumns rows, int from, int to) {
    long far = 0;
    for (int stamp = 1; stamp < rows.shape.stamps; stamp++) {
      long[] firstNs = rows.words[0];
      long[] timesNs = rows.words[2 * stamp];
      for (int i = from; i < to; i++) {
        far |= farBits(timesNs[i] - firstNs[i]);
      }
    }
    return far != 0;
  }

  private static long farBits(long distanceNs) {
    return (distanceNs + (1L << (NEAR_BITS - 1))) >>> NEAR_BITS;
  }

  private static boolean isAnyFar(long[] words, int stamps) {
    int stamp = 2;
    while (stamp < stamps && !isFarFromFirst(words, stamp)) {
      stamp++;
    }
    return stamp < stamps;
  }

  private static boolean isFarFromFirst(long[] words, int stamp) {
    return farBits(words[2 * stamp] - words[0]) != 0;
  }

  long timeNs(long row, int stamp) {
    long firstNs = Memory.getLong(row) & Long.MAX_VALUE;
    return stamp == 0 ? firstNs : firstNs + distanceNs(row, stamp);
  }

  /** A distance is the top of the word that ends where its origin starts. */
  private long distanceNs(long row, int stamp) {
    return Memory.getLong(row + (long) stamp * stampBytes) >> (Long.SIZE - distanceBits);
  }

  int origin(long row, int stamp) {
    return Memory.getInt(row + Long.BYTES + (long) stamp * stampBytes);
  }

  long number(long row, int number) {
    return Memory.getLong(row + numbersAt + (long) number * Long.BYTES);
  }

  /**
   * Reads a row's words, as a {@link RowImage} has them. Nearly all rows have one or two stamps and
   * at most one number, and a loop would take twice as long for those.
   */
  void read(long row, long[] words) {
    words[0] = timeNs(row, 0);
    words[1] = origin(row, 0);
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

  /** Does the same for the rows at some addresses. */
  void read(long[] at, RowColumns into) {
    long[][] words = into.words;
    readFirstStamps(at, words[0], words[1], into.count);
    for (int stamp = 1; stamp < stamps; stamp++) {
      readStamps(at, stamp, words, into.count);
    }
    for (int number = 0; number < numbers; number++) {
      readNumbers(at, number, words[2 * stamps + number], into.count);
    }
  }

  private void readFirstStamps(long[] at, long[] timesNs, long[] origins, int count) {
    for (int i = 0; i < count; i++) {
      long row = at[i];
      timesNs[i] = timeNs(row, 0);
      origins[i] = origin(row, 0);
    }
  }

  private void readStamps(long[] at, int stamp, long[][] words, int count) {
    long[] firstNs = words[0];
    long[] timesNs = words[2 * stamp];
    long[] origins = words[2 * stamp + 1];
    for (int i = 0; i < count; i++) {
      long row = at[i];
      timesNs[i] = firstNs[i] + distanceNs(row, stamp);
      origins[i] = origin(row, stamp);
    }
  }

  private void readNumbers(long[] at, int number, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = number(at[i], number);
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

  private void readStamp(long row, long[] words, int stamp) {
    words[2 * stamp] = words[0] + distanceNs(row, stamp);
    words[2 * stamp + 1] = origin(row, stamp);
  }

  /** Writes a row's words, and returns a bit for each error grade among them. */
  int write(long row, long[] words) {
    Memory.putLong(row, words[0]);
    Memory.putInt(row + Long.BYTES, (int) words[1]);
    int grades = 1 << RowImage.grade((int) words[1]);
    if (stamps > 1) {
      grades |= writeStamp(row, words, 1);
    }
    if (numbers > 0) {
      Memory.putLong(row + numbersAt, words[2 * stamps]);
    }
    return stamps > 2 || numbers > 1 ? grades | writeRest(row, words) : grades;
  }

  /** Writes the words of some rows to their addresses. */
  void write(long[] at, RowColumns rows, int from, int to) {
    long[][] words = rows.words;
    writeFirstStamps(at, words[0], words[1], from, to);
    for (int stamp = 1; stamp < stamps; stamp++) {
      writeStamps(at, stamp, words, from, to);
    }
    for (int number = 0; number < numbers; number++) {
      writeNumbers(at, numbersAt + number * Long.BYTES, words[2 * stamps + number], from, to);
    }
  }

  private static void writeFirstStamps(
      long[] at, long[] timesNs, long[] origins, int from, int to) {
    for (int i = from; i < to; i++) {
      Memory.putLong(at[i], timesNs[i]);
      Memory.putInt(at[i] + Long.BYTES, (int) origins[i]);
    }
  }

  private void writeStamps(long[] at, int stamp, long[][] words, int from, int to) {
    long[] firstNs = words[0];
    long[] timesNs = words[2 * stamp];
    long[] origins = words[2 * stamp + 1];
    int originAt = Long.BYTES + stamp * stampBytes;
    int distanceAt = originAt - (distanceBits >>> 3);
    for (int i = from; i < to; i++) {
      Memory.putLong(at[i] + distanceAt, timesNs[i] - firstNs[i]);
      Memory.putInt(at[i] + originAt, (int) origins[i]);
    }
  }

  private static void writeNumbers(long[] at, int offset, long[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      Memory.putLong(at[i] + offset, values[i]);
    }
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

  /** The origin takes the top of the distance's word, unless the ring is far. */
  private int writeStamp(long row, long[] words, int stamp) {
    int origin = (int) words[2 * stamp + 1];
    long originAt = row + Long.BYTES + (long) stamp * stampBytes;
    Memory.putLong(originAt - (distanceBits >>> 3), words[2 * stamp] - words[0]);
    Memory.putInt(originAt, origin);
    return 1 << RowImage.grade(origin);
  }

  /** Whether a row is a family's, for its own keys. */
  boolean hasKey(long row, RuleFamily family, byte[] key, int at, int length) {
    return familyId == family.id
        && matches(row, isWide ? keysLength(row, ownMask - 1) : 0, key, at, length);
  }

  /** Whether a row stores just these keys. */
  boolean stores(long row, byte[] keys, int at, int length) {
    return matches(row, 0, keys, at, length);
  }

  private boolean matches(long row, int offset, byte[] keys, int at, int length) {
    return offset + length <= keyBytes && Memory.matches(row + keyAt + offset, keys, at, length);
  }

  /** Returns the length of the first of a row's keys: one for each bit of a mask. */
  int keysLength(long row, int mask) {
    int offset = 0;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      long key = row + keyAt + offset;
      offset += Keys.length(Memory.getByte(key), Memory.getByte(key + 1));
    }
    return offset;
  }

  /** Returns how the keys that a row stores give its positions. */
  Layout layout() {
    long members = isWide ? shape.members & shape.family.wide : shape.members;
    return shape.family.rule(Long.numberOfTrailingZeros(members)).layout();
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
