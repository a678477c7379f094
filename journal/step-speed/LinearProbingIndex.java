package io.slicewatch.engine.memory;

import java.util.Arrays;

/**
 * Maps 32-bit hashes to non-zero 32-bit values. Equal hashes may repeat: the caller compares keys.
 *
 * <p>The index is a row of blocks. A hash's high bits pick the block, by multiplication, so any
 * number of blocks will do; its low bits pick a slot there, and probing is linear within the block.
 * A slot holds the hash beside the value, so resizing reads no row.
 *
 * <p>The textbook table doubles, which leaves it under half full on average and stops the world.
 * This one is rebuilt at 75% full to be 60% full, one block for each change that follows. Hashes
 * keep their order across blocks, so one cursor tells which of the two rows of blocks holds a hash.
 * Shrinking is the same walk.
 */
public final class LinearProbingIndex {
  private static final int SLOTS = Slabs.BLOCK_BYTES / Long.BYTES;
  private static final long IN_BLOCK = Slabs.BLOCK_BYTES - 1;
  private static final int GROW_AT = SLOTS * 3 / 4;
  private static final int REBUILT_AT = SLOTS * 3 / 5;
  private static final int SHRINK_AT = SLOTS * 3 / 8;
  private static final int[] NO_BLOCKS = {};

  private final Slabs slabs;
  private int[] blocks = NO_BLOCKS;

  /** The blocks being filled by a rebuild, of which {@code started} exist so far. */
  private int[] rebuilt = NO_BLOCKS;

  private int started;

  /** How many of {@code blocks} a rebuild has emptied. */
  private int drained;

  private int size;
  private int settled;

  public LinearProbingIndex(Slabs slabs) {
    this.slabs = slabs;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns the slot where the search for a hash starts. The index must not be empty. */
  public long home(int hash) {
    int at = blockOf(hash, blocks.length);
    return slotIn(at < drained ? rebuilt[blockOf(hash, rebuilt.length)] : blocks[at], hash);
  }

  /** Returns the first slot with this hash, or 0. It is good until the index changes. */
  public long first(int hash) {
    return size == 0 ? 0 : search(home(hash), hash);
  }

  /** Returns the next slot with the same hash, or 0. */
  public static long next(long slot, int hash) {
    return isHome(after(slot), hash) ? 0 : search(after(slot), hash);
  }

  /** Returns the first slot with this hash from a slot on, or 0. */
  public static long search(long from, int hash) {
    long slot = from;
    do {
      long entry = Memory.getLong(slot);
      if (entry == 0) {
        return 0;
      }
      if ((int) (entry >>> 32) == hash) {
        return slot;
      }
      slot = after(slot);
    } while (!isHome(slot, hash));
    return 0;
  }

  public static int value(long slot) {
    return (int) Memory.getLong(slot);
  }

  public void add(int hash, int value) {
    if (blocks.length == 0) {
      blocks = new int[] {emptyBlock()};
    }
    while (!insert(home(hash), entry(hash, value))) {
      relieveCrowdedBlock();
    }
    size++;
    resizeSomewhat();
  }

  /** Changes a value that is present. */
  public void replace(int hash, int value, int newValue) {
    Memory.putLong(slotOf(hash, value), entry(hash, newValue));
  }

  /** Removes a value that is present, and shifts later entries back so that no tombstone stays. */
  public void remove(int hash, int value) {
    long hole = slotOf(hash, value);
    Memory.putLong(hole, 0);
    for (long slot = after(hole); ; slot = after(slot)) {
      long entry = Memory.getLong(slot);
      if (entry == 0) {
        break;
      }
      long fromHome = (slot - (entry >>> 32) * Long.BYTES) & IN_BLOCK;
      if (fromHome >= ((slot - hole) & IN_BLOCK)) {
        Memory.putLong(hole, entry);
        Memory.putLong(slot, 0);
        hole = slot;
      }
    }
    size--;
    resizeSomewhat();
  }

  /** Does a little of what returns memory, for when the index is not changing. */
  public void tidy() {
    if (size == 0) {
      clear();
      return;
    }
    for (int i = Math.min(16, blocks.length); i > 0; i--) {
      resizeSomewhat();
      settled = settled + 1 < blocks.length ? settled + 1 : 0;
      if (settled >= drained) {
        blocks[settled] = slabs.settle(blocks[settled]);
      }
    }
  }

  public void clear() {
    Arrays.stream(blocks, drained, blocks.length).forEach(slabs::free);
    Arrays.stream(rebuilt, 0, started).forEach(slabs::free);
    adopt(NO_BLOCKS);
    size = 0;
  }

  private void resizeSomewhat() {
    if (rebuilt.length != 0) {
      drainOneBlock();
    } else if (size > (long) blocks.length * GROW_AT
        || size < (long) (blocks.length - 1) * SHRINK_AT) {
      rebuilt = new int[size / REBUILT_AT + 1];
    }
  }

  /** Chance alone fills a block about once in 10^10, so this may take its time. */
  private void relieveCrowdedBlock() {
    if (rebuilt.length == 0) {
      rebuilt = new int[2 * blocks.length];
    }
    if (rebuilt.length / 64 > size / REBUILT_AT) {
      throw collisions();
    }
    while (rebuilt.length != 0) {
      drainOneBlock();
    }
  }

  private void drainOneBlock() {
    int lastHash = (int) Math.ceilDiv((drained + 1L) << 32, blocks.length) - 1;
    for (int needed = blockOf(lastHash, rebuilt.length); started <= needed; started++) {
      rebuilt[started] = emptyBlock();
    }
    long base = slabs.address(blocks[drained]);
    for (int i = 0; i < SLOTS; i++) {
      long entry = Memory.getLong(base + (long) i * Long.BYTES);
      int hash = (int) (entry >>> 32);
      if (entry != 0 && !insert(slotIn(rebuilt[blockOf(hash, rebuilt.length)], hash), entry)) {
        throw collisions();
      }
    }
    slabs.free(blocks[drained++]);
    if (drained == blocks.length) {
      adopt(rebuilt);
    }
  }

  private void adopt(int[] newBlocks) {
    blocks = newBlocks;
    rebuilt = NO_BLOCKS;
    started = 0;
    drained = 0;
  }

  private static boolean insert(long home, long entry) {
    long slot = home;
    while (Memory.getLong(slot) != 0) {
      slot = after(slot);
      if (slot == home) {
        return false;
      }
    }
    Memory.putLong(slot, entry);
    return true;
  }

  private long slotOf(int hash, int value) {
    long wanted = entry(hash, value);
    long home = home(hash);
    long slot = home;
    while (Memory.getLong(slot) != wanted) {
      slot = after(slot);
      if (slot == home) {
        throw new IllegalStateException("a row is missing from its index");
      }
    }
    return slot;
  }

  private static boolean isHome(long slot, int hash) {
    return ((slot ^ (long) hash * Long.BYTES) & IN_BLOCK) == 0;
  }

  private int emptyBlock() {
    int block = slabs.allocate();
    Memory.zero(slabs.address(block), Slabs.BLOCK_BYTES);
    return block;
  }

  private long slotIn(int block, int hash) {
    return slabs.address(block) + (long) (hash & (SLOTS - 1)) * Long.BYTES;
  }

  private static int blockOf(int hash, int blockCount) {
    return (int) ((Integer.toUnsignedLong(hash) * blockCount) >>> 32);
  }

  private static long after(long slot) {
    return (slot & ~IN_BLOCK) | ((slot + Long.BYTES) & IN_BLOCK);
  }

  private static long entry(int hash, int value) {
    return (long) hash << 32 | Integer.toUnsignedLong(value);
  }

  private static IllegalStateException collisions() {
    return new IllegalStateException("hundreds of keys have nearly the same hash");
  }
}
