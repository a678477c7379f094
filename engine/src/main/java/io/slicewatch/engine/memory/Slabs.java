package io.slicewatch.engine.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hands out aligned blocks of 4 KiB, by number, from slabs of memory.
 *
 * <p>The first slabs are small, so that a small engine is cheap. The rest are huge pages. The
 * lowest free block is always taken, and owners {@linkplain #settle settle} blocks that are left
 * high up after a peak, so the top slabs empty and go back to the system.
 */
public final class Slabs implements AutoCloseable {
  public static final int BLOCK_BYTES = 4096;

  /** A <em>run</em> is a power of two of blocks, aligned, and up to this size. */
  public static final int MOST_RUN_BYTES = 64 * BLOCK_BYTES;

  static final int SLAB_SHIFT = 9;
  private static final int SLAB_BLOCKS = 1 << SLAB_SHIFT;
  private static final int[] SMALL_SLAB_BLOCKS = {8, 32, 128};

  /** Memory, and what keeps it alive or frees it early. */
  private static final class Slab {
    private @Nullable MemorySegment collected;
    private Cleaner.@Nullable Cleanable mapped;
    private int usedBlocks;
  }

  /** Starts its thread only once some engine is large. */
  private static final class Unmapper {
    private static final Cleaner CLEANER = Cleaner.create();
  }

  private final BitSet used = new BitSet();

  /** By size, the runs that have been found in use, and have had no block freed since. */
  private final @Nullable BitSet[] busyRuns = new BitSet[shiftOf(MOST_RUN_BYTES) + 1];

  private final long[] scratch = new long[BLOCK_BYTES / Long.BYTES];
  private long[] bases = new long[4];
  private @Nullable Slab[] slabs = new Slab[4];
  private int lowestFree;
  private int usedBlocks;
  private long heldBytes;

  /** Returns a block with whatever it last held. */
  public int allocate() {
    int block = used.nextClearBit(lowestFree);
    while ((block & (SLAB_BLOCKS - 1)) >= blocksOf(block >>> SLAB_SHIFT)) {
      block = used.nextClearBit((block | (SLAB_BLOCKS - 1)) + 1);
    }
    slab(block >>> SLAB_SHIFT).usedBlocks++;
    used.set(block);
    usedBlocks++;
    lowestFree = block + 1;
    return block;
  }

  /** Returns the first of all the blocks of a full-sized slab, which are freed one by one. */
  int allocateSlab() {
    int index = SMALL_SLAB_BLOCKS.length;
    while (slab(index).usedBlocks > 0) {
      index++;
    }
    slab(index).usedBlocks = SLAB_BLOCKS;
    used.set(index << SLAB_SHIFT, (index + 1) << SLAB_SHIFT);
    usedBlocks += SLAB_BLOCKS;
    return index << SLAB_SHIFT;
  }

  /** Returns the first block of the lowest free run of a size. */
  public int allocateRun(int bytes) {
    int shift = shiftOf(bytes);
    if (shift == 0) {
      return allocate();
    }
    BitSet busy = Objects.requireNonNullElseGet(busyRuns[shift], BitSet::new);
    busyRuns[shift] = busy;
    int blocks = 1 << shift;
    for (int run = busy.nextClearBit(0); ; run = busy.nextClearBit(run)) {
      int first = run << shift;
      int nextUsed = used.nextSetBit(first);
      busy.set(run);
      if ((first & (SLAB_BLOCKS - 1)) + blocks <= blocksOf(first >>> SLAB_SHIFT)
          && (nextUsed < 0 || nextUsed >= first + blocks)) {
        slab(first >>> SLAB_SHIFT).usedBlocks += blocks;
        used.set(first, first + blocks);
        usedBlocks += blocks;
        return first;
      }
    }
  }

  private static int shiftOf(int runBytes) {
    return Integer.numberOfTrailingZeros(runBytes / BLOCK_BYTES);
  }

  public void free(int block) {
    freeRun(block, BLOCK_BYTES);
  }

  public void freeRun(int first, int bytes) {
    int blocks = bytes / BLOCK_BYTES;
    slab(first >>> SLAB_SHIFT).usedBlocks -= blocks;
    used.clear(first, first + blocks);
    usedBlocks -= blocks;
    lowestFree = Math.min(lowestFree, first);
    for (int shift = 1; shift < busyRuns.length; shift++) {
      BitSet busy = busyRuns[shift];
      if (busy != null) {
        busy.clear(first >>> shift, ((first + blocks - 1) >>> shift) + 1);
      }
    }
  }

  public long address(int block) {
    return bases[block >>> SLAB_SHIFT] + (long) (block & (SLAB_BLOCKS - 1)) * BLOCK_BYTES;
  }

  /** Moves a block's contents lower if it alone could keep a slab, and returns its number. */
  public int settle(int block) {
    return settleRun(block, BLOCK_BYTES);
  }

  /** Does the same for a run, if there is a free one that is lower. */
  public int settleRun(int first, int bytes) {
    if (first >>> SLAB_SHIFT <= SMALL_SLAB_BLOCKS.length + ((usedBlocks * 9L / 8) >>> SLAB_SHIFT)) {
      return first;
    }
    int other = allocateRun(bytes);
    if (other < first) {
      Memory.copy(address(first), address(other), bytes);
    }
    freeRun(Math.max(first, other), bytes);
    return Math.min(first, other);
  }

  /**
   * Gives empty slabs back to the system, but for one that the next blocks will come from. Tells
   * whether there were any.
   */
  public boolean trim() {
    long heldBefore = heldBytes;
    boolean keepOne = true;
    for (int i = 0; i < slabs.length; i++) {
      Slab slab = slabs[i];
      if (slab != null && slab.usedBlocks == 0) {
        if (!keepOne) {
          release(i, slab);
        }
        keepOne = false;
      }
    }
    return heldBytes < heldBefore;
  }

  /** Returns a block's worth of space on the heap, for any brief use. */
  long[] scratch() {
    return scratch;
  }

  /** Returns the size of the blocks that are in use. */
  public long usedBytes() {
    return (long) usedBlocks * BLOCK_BYTES;
  }

  /** Returns the memory taken from the system. */
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public void close() {
    for (int i = 0; i < slabs.length; i++) {
      Slab slab = slabs[i];
      if (slab != null) {
        release(i, slab);
      }
    }
  }

  private static int blocksOf(int slab) {
    return slab < SMALL_SLAB_BLOCKS.length ? SMALL_SLAB_BLOCKS[slab] : SLAB_BLOCKS;
  }

  private Slab slab(int index) {
    Slab slab = index < slabs.length ? slabs[index] : null;
    return slab != null ? slab : acquire(index);
  }

  private Slab acquire(int index) {
    if (index >= slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * index);
      bases = Arrays.copyOf(bases, 2 * index);
    }
    Slab slab = new Slab();
    int bytes = blocksOf(index) * BLOCK_BYTES;
    if (Memory.HAS_HUGE_PAGES && bytes == HugePages.BYTES) {
      long address = HugePages.take();
      slab.mapped = Unmapper.CLEANER.register(slab, () -> HugePages.giveBack(address));
      bases[index] = address;
    } else {
      slab.collected = Arena.ofAuto().allocate(bytes, BLOCK_BYTES);
      bases[index] = slab.collected.address();
    }
    slabs[index] = slab;
    heldBytes += bytes;
    return slab;
  }

  private void release(int index, Slab slab) {
    if (slab.mapped != null) {
      slab.mapped.clean();
    }
    slabs[index] = null;
    bases[index] = 0;
    heldBytes -= (long) blocksOf(index) * BLOCK_BYTES;
  }
}
