package io.slicewatch.engine.memory;

import java.lang.foreign.Arena;

/**
 * Maps 32-bit hashes to non-zero 32-bit values. Equal hashes may repeat: the caller compares keys.
 *
 * <p>The index is a row of blocks of {@link Buckets}. A hash's high bits pick the block, by
 * multiplication, so any number of blocks will do. An entry holds the hash beside the value, so
 * resizing reads no row.
 *
 * <p>The textbook table doubles, which leaves it about half full on average and stops the world.
 * This one is rebuilt at 75% full to be 60% full, one block for each change that follows. Hashes
 * keep their order across blocks, so one cursor tells which of the two rows of blocks holds a hash.
 * Shrinking is the same walk.
 */
public final class HashIndex {
  private static final int GROW_AT = Buckets.SLOTS * 3 / 4;
  private static final int REBUILT_AT = Buckets.SLOTS * 3 / 5;
  private static final int SHRINK_AT = Buckets.SLOTS * 3 / 8;
  private static final int[] NO_BLOCKS = {};

  /** An index with no blocks of its own reads this one, in which nothing is ever found. */
  private static final long EMPTY_BLOCK =
      Arena.global().allocate(Slabs.BLOCK_BYTES, Slabs.BLOCK_BYTES).address();

  private static final long[] NO_ADDRESSES = {EMPTY_BLOCK};

  private final Slabs slabs;
  private int[] blocks = NO_BLOCKS;
  private long[] addresses = NO_ADDRESSES;

  /** The blocks being filled by a rebuild, of which {@code started} exist so far. */
  private int[] rebuilt = NO_BLOCKS;

  private long[] rebuiltAddresses = NO_ADDRESSES;
  private int started;

  /** How many of {@code blocks} a rebuild has emptied. */
  private int drained;

  private int size;

  /** Outside these sizes there is resizing to do. */
  private long minQuietSize;

  private long maxQuietSize;
  private int settled;

  /** Whether a block has been freed or moved since the last {@link #homeForHint}. */
  private boolean hintsAreStale;

  public HashIndex(Slabs slabs) {
    this.slabs = slabs;
  }

  public int size() {
    return size;
  }

  /** Returns a home bucket that has no candidates. */
  public static long emptyHome(int hash) {
    return Buckets.home(EMPTY_BLOCK, hash);
  }

  /** Returns a hash's home bucket, which is good until the index changes. */
  public long home(int hash) {
    int at = blockOf(hash, addresses.length);
    return at < drained ? rebuiltHome(hash) : Buckets.home(addresses[at], hash);
  }

  /** Does the same for a look-up whose slot will be given back as a hint. */
  public long homeForHint(int hash) {
    hintsAreStale = false;
    return home(hash);
  }

  public void add(int hash, int value) {
    if (blocks.length == 0) {
      start();
    }
    long leftOut = Buckets.add(home(hash), hash, value);
    if (leftOut != Buckets.NOTHING) {
      relieveCrowdedBlock();
      add((int) (leftOut >>> 32), (int) leftOut);
    } else if (++size > maxQuietSize) {
      resizeSomewhat();
    }
  }

  /** Changes a value that is present. The hint is its {@linkplain #homeForHint slot}, or 0. */
  public void replace(int hash, int value, int newValue, long hint) {
    Buckets.replace(slot(hash, value, hint), newValue);
  }

  /** Removes a value that is present. */
  public void remove(int hash, int value, long hint) {
    Buckets.remove(slot(hash, value, hint));
    if (--size < minQuietSize) {
      resizeSomewhat();
    }
  }

  /** Does a little of what returns memory, for when the index is not changing. */
  public void tidy() {
    if (size == 0) {
      clear();
      return;
    }
    for (int i = Math.min(16, blocks.length); i > 0; i--) {
      if (size < minQuietSize) {
        resizeSomewhat();
      }
      settled = settled + 1 < blocks.length ? settled + 1 : 0;
      if (settled >= drained) {
        hintsAreStale = true;
        blocks[settled] = slabs.settle(blocks[settled]);
        addresses[settled] = slabs.address(blocks[settled]);
      }
    }
  }

  public void clear() {
    hintsAreStale = true;
    for (; drained < blocks.length; drained++) {
      slabs.free(blocks[drained]);
    }
    for (int i = 0; i < started; i++) {
      slabs.free(rebuilt[i]);
    }
    rebuilt = NO_BLOCKS;
    rebuiltAddresses = NO_ADDRESSES;
    finishRebuild();
    size = 0;
  }

  private long slot(int hash, int value, long hint) {
    return hint != 0 && !hintsAreStale && Buckets.value(hint, hash) == value
        ? hint
        : Buckets.locate(home(hash), hash, value);
  }

  private void start() {
    startRebuild(1);
    startBlocks(0);
    finishRebuild();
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
    rebuilt = new int[blockCount];
    rebuiltAddresses = new long[blockCount];
    minQuietSize = Long.MAX_VALUE;
    maxQuietSize = -1;
  }

  private void drainOneBlock() {
    int lastHash = (int) Math.ceilDiv((drained + 1L) << 32, blocks.length) - 1;
    startBlocks(blockOf(lastHash, rebuilt.length));
    long[] pairs = slabs.scratch();
    for (int i = Buckets.list(addresses[drained], pairs) - 1; i >= 0; i--) {
      int hash = (int) (pairs[i] >>> 32);
      if (Buckets.add(rebuiltHome(hash), hash, (int) pairs[i]) != Buckets.NOTHING) {
        throw collisions();
      }
    }
    hintsAreStale = true;
    slabs.free(blocks[drained++]);
    if (drained == blocks.length) {
      finishRebuild();
    }
  }

  private void startBlocks(int last) {
    for (; started <= last; started++) {
      rebuilt[started] = slabs.allocate();
      rebuiltAddresses[started] = slabs.address(rebuilt[started]);
      Memory.zero(rebuiltAddresses[started], Slabs.BLOCK_BYTES);
    }
  }

  private void finishRebuild() {
    blocks = rebuilt;
    addresses = rebuiltAddresses;
    rebuilt = NO_BLOCKS;
    rebuiltAddresses = NO_ADDRESSES;
    started = 0;
    drained = 0;
    minQuietSize = (blocks.length - 1L) * SHRINK_AT;
    maxQuietSize = (long) blocks.length * GROW_AT;
  }

  private long rebuiltHome(int hash) {
    return Buckets.home(rebuiltAddresses[blockOf(hash, rebuiltAddresses.length)], hash);
  }

  /** Leaves out the tag, so that a tag of 0 that is stored as 1 stays in the same block. */
  private static int blockOf(int hash, int blockCount) {
    return (int) ((Integer.toUnsignedLong(hash | 0xFF) * blockCount) >>> 32);
  }

  private static IllegalStateException collisions() {
    return new IllegalStateException("too many keys have nearly the same hash");
  }
}
