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

  private final LargePage memory;
  private final long firstPrint;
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

  /** Packs some entries, at least one, whose prints differ from a first in only so many bits. */
  PrintRun(long firstPrint, int bits, long[] entries, int from, int to, Scratch scratch) {
    this.size = to - from;
    this.firstPrint = firstPrint;
    int bucketBits = Math.min(bits, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(size));
    int buckets = 1 << bucketBits;
    this.restBits = bits - bucketBits;
    long slots = sort(entries, from, to, buckets, scratch) & SLOT_MASK;
    this.slotBits = Long.SIZE - Long.numberOfLeadingZeros(slots);
    this.width = restBits + slotBits;
    this.laneCount = WINDOW_BITS / width;
    this.lanes = ((1L << (laneCount * width)) - 1) / ((1L << width) - 1);
    this.restsInAWindow = rest(-1) * lanes;
    int countBytes = Math.ceilDiv(buckets, 1 << COUNT_SHIFT) * Integer.BYTES;
    int markBytes = bytesFor((long) buckets + size);
    this.memory = LargePage.unaligned(countBytes + markBytes + bytesFor((long) size * width));
    this.counts = memory.address;
    this.marks = counts + countBytes;
    this.rests = marks + markBytes;
    for (int group = 1; group << COUNT_SHIFT < buckets; group++) {
      Memory.putInt(
          counts + (long) group * Integer.BYTES, scratch.ends[(group << COUNT_SHIFT) - 1]);
    }
    pack(scratch.sorted);
  }

  /** Whole words, and room for two windows after the end. */
  private static int bytesFor(long bits) {
    return Math.toIntExact(bits / Long.SIZE + 3) * Long.BYTES;
  }

  /** Puts entries in order of their buckets, and returns all their bits or-ed together. */
  private long sort(long[] entries, int from, int to, int buckets, Scratch scratch) {
    if (scratch.sorted.length < size) {
      scratch.sorted = new long[size + size / 2];
      scratch.ends = new int[scratch.sorted.length + 1];
    }
    long[] sorted = scratch.sorted;
    int[] ends = scratch.ends;
    int shift = SLOT_BITS + restBits;
    Arrays.fill(ends, 0, buckets, 0);
    long all = 0;
    for (int i = from; i < to; i++) {
      all |= entries[i];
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
    return all;
  }

  /** Each word is stored again for each entry, since a branch on its end could not be predicted. */
  private void pack(long[] sorted) {
    long markWord = 0;
    long lastMark = 0;
    long restWord = 0;
    long bit = 0;
    for (int i = 0; i < size; i++, bit += width) {
      long print = (sorted[i] >>> SLOT_BITS) - firstPrint;
      long mark = (print >>> restBits) + 1 + i;
      markWord = (markWord & (((mark ^ lastMark) - Long.SIZE) >> 63)) | 1L << mark;
      lastMark = mark;
      Memory.putLong(marks + (mark >>> 6 << 3), markWord);
      restWord |= (rest(print) | (sorted[i] & SLOT_MASK)) << (bit & 7);
      Memory.putLong(rests + (bit >>> 3), restWord);
      restWord >>>= ((bit & 7) + width) & -Byte.SIZE;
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
    return counts + ((print - firstPrint) >>> (restBits + COUNT_SHIFT)) * Integer.BYTES;
  }

  /** About where {@link #startOf} reads. */
  long marksAddress(long print, int before) {
    return marks + ((((print - firstPrint) >>> restBits) + before) >>> 3);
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
