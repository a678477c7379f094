package io.slicewatch.engine.memory;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps 32-bit hashes to non-zero 32-bit values. Equal hashes may repeat: the caller compares keys.
 *
 * <p>The index is a row of blocks of {@link Buckets}. A hash's high bits pick the block, by
 * multiplication, so any number of blocks will do. An entry holds the hash beside the value, so
 * resizing reads no row.
 *
 * <p>The textbook table doubles, which leaves it about half full on average and stops the world.
 * This one is rebuilt at 75% full to be 53% full, a block at a time as changes follow. Hashes keep
 * their order across blocks, so one cursor tells which of the two rows of blocks holds a hash.
 * Shrinking is the same walk.
 *
 * <p>Entries can be {@linkplain #freeze frozen}. They are then in no bucket, so a caller that does
 * not find what it wants there must {@link #thaw} the hash. Replacing and removing need no thaw.
 */
public final class HashIndex {
  private static final int GROW_AT = Buckets.SLOTS * 3 / 4;
  private static final int REBUILT_AT = Buckets.SLOTS * 17 / 32;
  private static final int SHRINK_AT = Buckets.SLOTS * 3 / 8;

  /** A large index is rebuilt more slowly, or a turn's changes would take many times as long. */
  private static final int FEW_BLOCKS = 1024;

  private static final int CHANGES_PER_BLOCK = 16;

  private final Slabs slabs;
  private int changes;
  private IndexBlocks blocks;

  /** The blocks being filled by a rebuild. */
  private IndexBlocks rebuilt;

  /** How many of {@code blocks} a rebuild has emptied. */
  private int drained;

  /** How many entries are in buckets. */
  private int size;

  private @Nullable FrozenIndex frozen;
  private @Nullable HashBits filter;

  /** Outside these sizes there is resizing to do. */
  private long minQuietSize;

  private long maxQuietSize;
  private int settled;

  public HashIndex(Slabs slabs) {
    this.slabs = slabs;
    this.blocks = new IndexBlocks(slabs, 0);
    this.rebuilt = blocks;
  }

  public int size() {
    return frozen == null ? size : size + frozen.size();
  }

  /** Returns a hash's home bucket, which is good until the index changes. */
  public long home(int hash) {
    int at = blocks.blockOf(hash);
    return at < drained ? rebuiltHome(hash) : Buckets.home(blocks.address(at), hash);
  }

  /** Does the same for the first so many of some hashes. */
  public void homes(int[] hashes, int count, long[] into) {
    blocks.homes(hashes, count, into);
    for (int i = 0; drained > 0 && i < count; i++) {
      // Which row of blocks has a hash cannot be predicted.
      long ifRebuilt = ((long) blocks.blockOf(hashes[i]) - drained) >> 63;
      into[i] ^= (into[i] ^ rebuiltHome(hashes[i])) & ifRebuilt;
    }
  }

  /** Returns the first {@linkplain Buckets slot} with a hash, or 0. It is good until a change. */
  public long find(int hash) {
    return Buckets.find(home(hash), hash);
  }

  /** Tells whether any entry has this hash, frozen or not. */
  public boolean mayHave(int hash) {
    return find(hash) != 0 || isFrozen(hash);
  }

  /**
   * Returns a filter that has every hash here, and is quicker to ask. It is null if the index is
   * large or partly frozen, and is good until the next call.
   */
  public @Nullable HashBits filter() {
    if (frozen != null || size > HashBits.MOST_HASHES) {
      filter = null;
    } else if (filter == null || filter.isCrowded()) {
      finishResizing();
      filter = new HashBits(size);
      long[] pairs = slabs.scratch();
      for (int block = 0; block < blocks.length; block++) {
        for (int i = Buckets.list(blocks.address(block), pairs) - 1; i >= 0; i--) {
          filter.add((int) (pairs[i] >>> 32));
        }
      }
    }
    return filter;
  }

  /** Returns the next slot with the same hash, or 0. */
  public long findNext(int hash, long slot) {
    return Buckets.findNext(home(hash), hash, slot);
  }

  public void add(int hash, int value) {
    if (blocks.length == 0) {
      start();
    }
    if (filter != null) {
      filter.add(hash);
    }
    long leftOut = Buckets.add(home(hash), hash, value);
    if (leftOut != Buckets.NOTHING) {
      relieveCrowdedBlock();
      add((int) (leftOut >>> 32), (int) leftOut);
    } else if (++size > maxQuietSize) {
      resizeInStep();
    }
  }

  /** Changes a value that is present. */
  public void replace(int hash, int value, int newValue) {
    long slot = slot(hash, value);
    if (slot != 0) {
      Buckets.replace(slot, newValue);
    } else {
      removeFrozen(hash);
      add(hash, newValue);
    }
  }

  /** Removes a value that is present. */
  public void remove(int hash, int value) {
    long slot = slot(hash, value);
    if (slot != 0) {
      removeAt(slot, hash);
    } else {
      removeFrozen(hash);
    }
  }

  /** Removes the entry that {@link #find} has just found. */
  public void removeAt(long slot, int hash) {
    removeInPlace(slot, hash);
    if (size < minQuietSize) {
      resizeInStep();
    }
  }

  /** Removes an entry, and leaves every other in its slot until {@link #resizeAfter}. */
  public void removeInPlace(long slot, int hash) {
    Buckets.remove(slot, hash);
    size--;
  }

  /** Does the resizing that so many such removals have left undone. */
  public void resizeAfter(int removals) {
    for (int left = removals; left > 0 && size < minQuietSize; left--) {
      resizeInStep();
    }
  }

  /**
   * Freezes the entries whose values are idle, if there are at least so many, but for any whose
   * hash is frozen already. It takes a pass over the whole index.
   */
  public void freeze(IntPredicate isIdle, int minCount, Pages pages) {
    finishResizing();
    long[] idle = new long[Math.min(size, 3 * minCount) + Buckets.SLOTS];
    int count = 0;
    for (int i = 0; i < blocks.length; i++) {
      if (count + Buckets.SLOTS > idle.length) {
        idle = Arrays.copyOf(idle, 2 * idle.length);
      }
      count = listInOrder(blocks.address(i), isIdle, idle, count);
    }
    if (count < minCount) {
      return;
    }
    if (frozen == null) {
      frozen = new FrozenIndex(slabs, pages);
    }
    frozen.addAll(idle, count);
    // These go in order of hash. A rebuild that began midway would be too small for the rest.
    for (int i = 0; i < count; i++) {
      if (idle[i] != Buckets.NOTHING) {
        int hash = (int) (idle[i] >>> 32);
        Buckets.remove(slot(hash, (int) idle[i]), hash);
        size--;
      }
    }
    finishResizing();
  }

  public boolean hasFrozen() {
    return frozen != null;
  }

  public boolean isFrozen(int hash) {
    return frozen != null && frozen.contains(hash);
  }

  /** Reads the first of the two places in memory that {@link #isFrozen} needs, or both. */
  public long touchFrozen(int hash, boolean both) {
    return frozen == null ? 0 : frozen.touch(hash, both);
  }

  /** Moves the frozen entry with this hash to its bucket and returns its value, or returns 0. */
  public int thaw(int hash) {
    int value = frozen == null ? 0 : frozen.take(hash);
    if (value != 0) {
      add(hash, value);
    }
    return value;
  }

  /** Moves an entry that is present to its bucket, if it is not there. This reads no disk. */
  public void thaw(int hash, int value) {
    replace(hash, value, value);
  }

  /** Does a little of what returns memory, for when the index is not changing. */
  public void tidy() {
    if (frozen != null && frozen.size() > 0) {
      frozen.tidy();
    } else {
      clearFrozen();
    }
    if (size == 0) {
      clearBuckets();
      return;
    }
    for (int i = Math.min(16, blocks.length); i > 0; i--) {
      if (size < minQuietSize) {
        resizeSomewhat();
      }
      settled = settled + 1 < blocks.length ? settled + 1 : 0;
      if (settled >= drained) {
        blocks.settle(settled);
      }
    }
  }

  public void clear() {
    clearFrozen();
    clearBuckets();
  }

  private void clearFrozen() {
    if (frozen != null) {
      frozen.free();
      frozen = null;
    }
  }

  private void clearBuckets() {
    if (blocks.length > 0) {
      blocks.freeBefore(blocks.length);
      rebuilt.freeBefore(rebuilt.length);
      rebuilt = new IndexBlocks(slabs, 0);
      finishRebuild();
    }
    size = 0;
  }

  private void removeFrozen(int hash) {
    if (frozen == null || !frozen.remove(hash)) {
      throw new IllegalStateException("a row is missing from its index");
    }
  }

  /** Adds some of a block's pairs to a list, in unsigned order, and returns the list's new end. */
  private int listInOrder(long block, IntPredicate isWanted, long[] into, int start) {
    long[] pairs = slabs.scratch();
    int end = start;
    for (int i = Buckets.list(block, pairs) - 1; i >= 0; i--) {
      into[end] = pairs[i] ^ Long.MIN_VALUE;
      end += isWanted.test((int) pairs[i]) ? 1 : 0;
    }
    Arrays.sort(into, start, end);
    for (int i = start; i < end; i++) {
      into[i] ^= Long.MIN_VALUE;
    }
    return end;
  }

  /** Returns 0 if the value is in no bucket. */
  public long slot(int hash, int value) {
    long slot = find(hash);
    while (slot != 0 && Buckets.value(slot) != value) {
      slot = findNext(hash, slot);
    }
    return slot;
  }

  private void start() {
    startRebuild(1);
    rebuilt.startUpTo(0);
    finishRebuild();
  }

  private void finishResizing() {
    while (size < minQuietSize) {
      resizeSomewhat();
    }
  }

  private void resizeInStep() {
    if (blocks.length < FEW_BLOCKS || ++changes % CHANGES_PER_BLOCK == 0) {
      resizeSomewhat();
    }
  }

  private void resizeSomewhat() {
    if (rebuilt.length == 0) {
      startRebuild(size / REBUILT_AT + 1);
    }
    drainOneBlock();
  }

  /** Chance alone overfills a block about once in 10^8, so this may take its time. */
  private void relieveCrowdedBlock() {
    if (rebuilt.length == 0) {
      startRebuild(2 * blocks.length);
    }
    if (rebuilt.length / 64 > size / REBUILT_AT) {
      throw collisions();
    }
    while (rebuilt.length != 0) {
      drainOneBlock();
    }
  }

  private void startRebuild(int blockCount) {
    rebuilt = new IndexBlocks(slabs, blockCount);
    minQuietSize = Long.MAX_VALUE;
    maxQuietSize = -1;
  }

  private void drainOneBlock() {
    int lastHash = (int) Math.ceilDiv((drained + 1L) << 32, blocks.length) - 1;
    rebuilt.startUpTo(rebuilt.blockOf(lastHash));
    long[] pairs = slabs.scratch();
    for (int i = Buckets.list(blocks.address(drained), pairs) - 1; i >= 0; i--) {
      int hash = (int) (pairs[i] >>> 32);
      if (Buckets.add(rebuiltHome(hash), hash, (int) pairs[i]) != Buckets.NOTHING) {
        throw collisions();
      }
    }
    blocks.freeBefore(++drained);
    if (drained == blocks.length) {
      finishRebuild();
    }
  }

  private void finishRebuild() {
    blocks = rebuilt;
    rebuilt = new IndexBlocks(slabs, 0);
    drained = 0;
    minQuietSize = (blocks.length - 1L) * SHRINK_AT;
    maxQuietSize = (long) blocks.length * GROW_AT;
  }

  private long rebuiltHome(int hash) {
    return Buckets.home(rebuilt.address(rebuilt.blockOf(hash)), hash);
  }

  private static IllegalStateException collisions() {
    return new IllegalStateException("too many keys have nearly the same hash");
  }
}
