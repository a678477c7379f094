package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.LargePage;
import io.slicewatch.engine.memory.Memory;
import java.util.Arrays;

/**
 * Some of a {@link TileDirectory}'s entries, packed off the heap. One can be voided, and none
 * added. An <em>entry</em> is a row's print above its tile's slot.
 *
 * <p>The prints have the same top bits. Their next bits choose one of about as many buckets as
 * there are entries, and only the rest is stored. This is Elias and Fano's code, which takes under
 * 3 bits an entry to say where the buckets start.
 *
 * <pre>
 * memory  = counts, marks, rests
 * counts  = for every 32nd bucket, how many entries come before it (4)
 * marks   = for each bucket a 0 bit, and then a 1 bit for each of its entries
 * rests   = for each entry, the rest of its print above its slot, or above 0 if it is void
 * </pre>
 */
final class PrintRun {
  /** With a print's bits these make 56, so an entry is read and written as one word. */
  static final int SLOT_BITS = 22;

  static final long SLOT_MASK = (1L << SLOT_BITS) - 1;

  private static final int COUNT_SHIFT = 5;

  /** A word that starts at any bit has so many that can be read at once. */
  private static final int WINDOW_BITS = 57;

  private static final long WINDOW = (1L << WINDOW_BITS) - 1;

  /** The arrays in which entries are put in order. */
  static final class Scratch {
    private long[] sorted = {};
    private int[] ends = {};
  }

  /** How many entries it has, void ones included. */
  final int size;

  int voids;

  private final LargePage memory;
  private final long firstPrint;
  private final int bucketBits;
  private final int restBits;
  private final int slotBits;
  private final int width;

  /** How many entries a window has, the lowest bit of each, and all bits of their prints. */
  private final int laneCount;

  private final long lanes;
  private final long restsInAWindow;

  private final long counts;
  private final long marks;
  private final long rests;

  /** Makes one with no bit set. */
  private PrintRun(long firstPrint, int bucketBits, int restBits, int slotBits, int size) {
    this.size = size;
    this.firstPrint = firstPrint;
    this.bucketBits = bucketBits;
    this.restBits = restBits;
    this.slotBits = slotBits;
    this.width = restBits + slotBits;
    this.laneCount = WINDOW_BITS / width;
    this.lanes = ((1L << (laneCount * width)) - 1) / ((1L << width) - 1);
    this.restsInAWindow = rest(-1) * lanes;
    int countBytes = (groups() + 1) * Integer.BYTES;
    int markBytes = bytesFor((1L << bucketBits) + size);
    this.memory = LargePage.unaligned(countBytes + markBytes + bytesFor((long) size * width));
    this.counts = memory.address;
    this.marks = counts + countBytes;
    this.rests = marks + markBytes;
  }

  /** Packs some entries, at least one, whose prints differ from a first in only so many bits. */
  static PrintRun of(long firstPrint, int bits, long[] entries, int from, int to, Scratch scratch) {
    int bucketBits = Math.min(bits, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(to - from));
    PrintRun run =
        new PrintRun(
            firstPrint, bucketBits, bits - bucketBits, slotBits(entries, from, to), to - from);
    run.sort(entries, from, to, scratch);
    for (int group = 1; group < run.groups(); group++) {
      Memory.putInt(run.countAt(group), scratch.ends[(group << COUNT_SHIFT) - 1]);
    }
    run.pack(scratch.sorted);
    return run;
  }

  private static int slotBits(long[] entries, int from, int to) {
    long all = 0;
    for (int i = from; i < to; i++) {
      all |= entries[i];
    }
    return Long.SIZE - Long.numberOfLeadingZeros(all & SLOT_MASK);
  }

  private int groups() {
    return Math.ceilDiv(1 << bucketBits, 1 << COUNT_SHIFT);
  }

  private long countAt(long group) {
    return counts + group * Integer.BYTES;
  }

  /** Whether some entries are few, and fit its layout, so that {@link #with} can add them. */
  boolean suits(long[] entries, int count) {
    return 4 * count < size
        && 32 * voids < size
        && size + count < 2 << bucketBits
        && slotBits(entries, 0, count) <= slotBits;
  }

  /** Returns a copy with more entries, which it sorts. The bits between them are copied whole. */
  PrintRun with(long[] entries, int count) {
    PrintRun run = new PrintRun(firstPrint, bucketBits, restBits, slotBits, size + count);
    run.voids = voids;
    Arrays.sort(entries, 0, count);
    BitCopier marksOut = new BitCopier(marks, run.marks);
    BitCopier restsOut = new BitCopier(rests, run.rests);
    for (int i = 0; i < count; i++) {
      long print = entries[i] >>> SLOT_BITS;
      long bucket = (print - firstPrint) >>> restBits;
      long index = startOf(print, Memory.getInt(countAddress(print)));
      marksOut.copyUpTo(bucket + 1 + index);
      marksOut.write(1, 1);
      restsOut.copyUpTo(index * width);
      restsOut.write(rest(print) | (entries[i] & SLOT_MASK), width);
      Memory.putInt(run.countAt((bucket >>> COUNT_SHIFT) + 1), i + 1);
    }
    marksOut.copyUpTo((1L << bucketBits) + size);
    restsOut.copyUpTo((long) size * width);
    for (int group = 1, added = 0; group < groups(); group++) {
      added = Math.max(added, Memory.getInt(run.countAt(group)));
      Memory.putInt(run.countAt(group), Memory.getInt(countAt(group)) + added);
    }
    return run;
  }

  /** Copies bits in order, with others put between them. */
  private static final class BitCopier {
    private static final int STEP_BITS = WINDOW_BITS - 1;

    private final long from;
    private long copied;
    private long to;

    /** The bits of the byte at {@link #to} that have been written. */
    private long pending;

    private int pendingBits;

    BitCopier(long from, long to) {
      this.from = from;
      this.to = to;
    }

    void copyUpTo(long end) {
      for (; end - copied > STEP_BITS; copied += STEP_BITS) {
        write(window(from, copied) & ((1L << STEP_BITS) - 1), STEP_BITS);
      }
      write(window(from, copied) & ((1L << (end - copied)) - 1), (int) (end - copied));
      copied = end;
    }

    /** The word is stored each time, since a branch on its end could not be predicted. */
    void write(long value, int bits) {
      long word = pending | value << pendingBits;
      Memory.putLong(to, word);
      int all = pendingBits + bits;
      to += all >>> 3;
      pending = word >>> (all & -Byte.SIZE);
      pendingBits = all & 7;
    }
  }

  /** Whole words, and room for two windows after the end. */
  private static int bytesFor(long bits) {
    return Math.toIntExact(bits / Long.SIZE + 3) * Long.BYTES;
  }

  /** Puts entries in order of their buckets. */
  private void sort(long[] entries, int from, int to, Scratch scratch) {
    int buckets = 1 << bucketBits;
    if (scratch.sorted.length < size) {
      scratch.sorted = new long[size + size / 2];
      scratch.ends = new int[scratch.sorted.length + 1];
    }
    long[] sorted = scratch.sorted;
    int[] ends = scratch.ends;
    int shift = SLOT_BITS + restBits;
    Arrays.fill(ends, 0, buckets, 0);
    for (int i = from; i < to; i++) {
      ends[(int) (entries[i] >>> shift) & (buckets - 1)]++;
    }
    for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
      int count = ends[bucket];
      ends[bucket] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      sorted[ends[(int) (entries[i] >>> shift) & (buckets - 1)]++] = entries[i];
    }
  }

  private void pack(long[] sorted) {
    long markWord = 0;
    long lastMark = 0;
    BitCopier restsOut = new BitCopier(0, rests);
    for (int i = 0; i < size; i++) {
      long print = (sorted[i] >>> SLOT_BITS) - firstPrint;
      long mark = (print >>> restBits) + 1 + i;
      markWord = (markWord & (((mark ^ lastMark) - Long.SIZE) >> 63)) | 1L << mark;
      lastMark = mark;
      Memory.putLong(marks + (mark >>> 6 << 3), markWord);
      restsOut.write(rest(print) | (sorted[i] & SLOT_MASK), width);
    }
  }

  private long rest(long print) {
    return (print & ((1L << restBits) - 1)) << slotBits;
  }

  private static long window(long address, long bit) {
    return Memory.getLong(address + (bit >>> 3)) >>> (bit & 7);
  }

  private long restAt(long index) {
    return window(rests, index * width) & ((1L << width) - 1);
  }

  /** Copies the entries that are not void to an array from an index on, and returns their end. */
  int unpack(long[] into, int from) {
    int to = from;
    long slotMask = (1L << slotBits) - 1;
    for (int index = 0, word = 0; index < size; word++) {
      for (long ones = Memory.getLong(marks + (long) word * Long.BYTES);
          ones != 0;
          ones &= ones - 1, index++) {
        long bucket = (long) word * Long.SIZE + Long.numberOfTrailingZeros(ones) - 1 - index;
        long rest = restAt(index);
        long slot = rest & slotMask;
        into[to] = (firstPrint | bucket << restBits | rest >>> slotBits) << SLOT_BITS | slot;
        to += (int) (-slot >>> 63);
      }
    }
    return to;
  }

  /** The first link of a look-up: where to read how many entries come before a print's group. */
  long countAddress(long print) {
    return countAt((print - firstPrint) >>> (restBits + COUNT_SHIFT));
  }

  /** Where {@link #startOf} reads. */
  long marksAddress(long print, int before) {
    return marks + (((((print - firstPrint) >>> restBits) & (-1L << COUNT_SHIFT)) + before) >>> 3);
  }

  long entryAddress(int index) {
    return rests + (((long) index * width) >>> 3);
  }

  /** The second link: the index at which the entries of a print's bucket start. */
  int startOf(long print, int before) {
    long bucket = (print - firstPrint) >>> restBits;
    int skipped = (int) bucket & ((1 << COUNT_SHIFT) - 1);
    long mark = bucket - skipped + before;
    // Half of the look-ups need a second window, so that takes no branch.
    int passed = Long.bitCount(~window(marks, mark) & WINDOW);
    int needsMore = (passed - 1 - skipped) >> 31;
    skipped -= passed & needsMore;
    mark += WINDOW_BITS & needsMore;
    long zeros = ~window(marks, mark) & WINDOW;
    while (Long.bitCount(zeros) <= skipped) {
      skipped -= Long.bitCount(zeros);
      mark += WINDOW_BITS;
      zeros = ~window(marks, mark) & WINDOW;
    }
    return (int) (mark + Long.numberOfTrailingZeros(Long.expand(1L << skipped, zeros)) - bucket);
  }

  /** The third link, with no branch: returns 0 for most prints that {@link #find} would not. */
  int oneIfMayHave(long print, int start) {
    long mark = ((print - firstPrint) >>> restBits) + 1 + start;
    long entries = Long.numberOfTrailingZeros(~window(marks, mark));
    long wanted = rest(print) * lanes;
    long bit = (long) start * width;
    long first = (window(rests, bit) ^ wanted) & restsInAWindow;
    long second = (window(rests, bit + (long) laneCount * width) ^ wanted) & restsInAWindow;
    long equal = (((first - lanes) & ~first) | ((second - lanes) & ~second)) & lanes << (width - 1);
    return (int) ((-equal | (2L * laneCount - entries)) >>> 63);
  }

  /**
   * Returns the index of an entry that has a print, void or not, or -1. It starts at an entry of
   * the print's bucket, or at the end of that.
   */
  int find(long print, int from) {
    long firstMark = ((print - firstPrint) >>> restBits) + 1;
    long wanted = rest(print) >>> slotBits;
    for (int index = from; (window(marks, firstMark + index) & 1) != 0; index++) {
      if (restAt(index) >>> slotBits == wanted) {
        return index;
      }
    }
    return -1;
  }

  /** It is 0 for a void entry. */
  int slotAt(int index) {
    return (int) restAt(index) & ((1 << slotBits) - 1);
  }

  void voidAt(int index) {
    voids++;
    long bit = (long) index * width;
    long address = rests + (bit >>> 3);
    Memory.putLong(address, Memory.getLong(address) & ~(((1L << slotBits) - 1) << (bit & 7)));
  }

  long memoryBytes() {
    return memory.heldBytes();
  }

  void free() {
    memory.free();
  }
}
