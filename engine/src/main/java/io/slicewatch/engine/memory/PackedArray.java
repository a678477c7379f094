package io.slicewatch.engine.memory;

import java.util.Arrays;

/** Numbers of one width, under 64 bits, with nothing between them. It is filled, and then read. */
final class PackedArray {
  private static final int WORD_SHIFT = 6;
  private static final int BLOCK_WORDS = Slabs.BLOCK_BYTES / Long.BYTES;
  private static final int BLOCK_SHIFT = Integer.numberOfTrailingZeros(BLOCK_WORDS);

  private final Slabs slabs;
  private final int width;
  private final long mask;
  private int[] blocks = new int[1];
  private long[] addresses = new long[1];
  private int firstBlock;
  private int blockCount;
  private int settled;
  private int words;
  private int takenWords;

  /** What has been appended since the last whole word, or what is left of the last one taken. */
  private long pending;

  private int pendingBits;

  PackedArray(Slabs slabs, int width) {
    this.slabs = slabs;
    this.width = width;
    this.mask = (1L << width) - 1;
  }

  void append(long number) {
    pending |= number << pendingBits;
    pendingBits += width;
    if (pendingBits >= Long.SIZE) {
      appendWord(pending);
      pendingBits -= Long.SIZE;
      pending = number >>> (width - pendingBits);
    }
  }

  /** Ends the filling. A word is added, because a number is always read from two. */
  void seal() {
    appendWord(pending);
    appendWord(0);
    pending = 0;
    pendingBits = 0;
  }

  long get(int index) {
    long bit = (long) index * width;
    int word = (int) (bit >>> WORD_SHIFT);
    long high = Memory.getLong(address(word + 1)) << 1 << ~bit;
    return (Memory.getLong(address(word)) >>> bit | high) & mask;
  }

  /** Clears some bits of a number. */
  void clear(int index, long bits) {
    long bit = (long) index * width;
    long low = address((int) (bit >>> WORD_SHIFT));
    long high = address((int) (bit >>> WORD_SHIFT) + 1);
    Memory.putLong(low, Memory.getLong(low) & ~(bits << bit));
    Memory.putLong(high, Memory.getLong(high) & ~(bits >>> 1 >>> ~bit));
  }

  /** Reads the numbers in order, once each, and frees the blocks that it has passed. */
  long takeNext() {
    if (pendingBits >= width) {
      long number = pending & mask;
      pending >>>= width;
      pendingBits -= width;
      return number;
    }
    freeBlocksBefore(takenWords >>> BLOCK_SHIFT);
    long word = Memory.getLong(address(takenWords++));
    long number = (pending | word << pendingBits) & mask;
    pending = word >>> (width - pendingBits);
    pendingBits += Long.SIZE - width;
    return number;
  }

  void free() {
    freeBlocksBefore(blockCount);
  }

  /** {@linkplain Slabs#settle Settles} the next few blocks, going round. */
  void settleSome() {
    for (int i = Math.min(16, blockCount); i > 0; i--) {
      settled = settled + 1 < blockCount ? settled + 1 : 0;
      blocks[settled] = slabs.settle(blocks[settled]);
      addresses[settled] = slabs.address(blocks[settled]);
    }
  }

  private void freeBlocksBefore(int end) {
    for (; firstBlock < end; firstBlock++) {
      slabs.free(blocks[firstBlock]);
    }
  }

  private void appendWord(long word) {
    if (words % BLOCK_WORDS == 0) {
      addBlock();
    }
    Memory.putLong(address(words++), word);
  }

  private void addBlock() {
    if (blockCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * blockCount);
      addresses = Arrays.copyOf(addresses, 2 * blockCount);
    }
    blocks[blockCount] = slabs.allocate();
    addresses[blockCount] = slabs.address(blocks[blockCount]);
    blockCount++;
  }

  private long address(int word) {
    return addresses[word >>> BLOCK_SHIFT] + (long) (word & (BLOCK_WORDS - 1)) * Long.BYTES;
  }
}
