package io.slicewatch.engine.memory;

/**
 * One block of a {@link HashIndex}: a small cuckoo table of 64 buckets, each one cache line.
 *
 * <pre>
 * bucket = 8 tags of one byte, 0 for an empty slot; then 8 entries of 7 bytes
 * entry  = the value, and the 24 bits of the hash that are not its tag
 * </pre>
 *
 * A hash has two buckets, its <em>home</em> and one that its tag picks, and goes to the emptier.
 * All 16 tags are compared at once in two words, so finding, adding and removing have no loop whose
 * length depends on the data. Linear probing has several, and each is a mispredicted branch that
 * also scrambles the history from which the processor predicts the rest of the step.
 */
public final class Buckets {
  static final int SLOTS = Slabs.BLOCK_BYTES / Long.BYTES;

  /** What {@link #add} returns when it has placed everything. */
  static final long NOTHING = 0;

  private static final int BUCKET_BYTES = 64;
  private static final int ENTRY_BYTES = 7;
  private static final long IN_BLOCK = Slabs.BLOCK_BYTES - 1;
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long LOW_SEVENS = 0x7F7F_7F7F_7F7F_7F7FL;
  private static final int MAX_KICKS = 2000;

  private Buckets() {}

  static long home(long block, int hash) {
    return block + ((hash >>> 2) & (IN_BLOCK & -BUCKET_BYTES));
  }

  /** Returns a hash's other bucket, given either. */
  public static long other(long bucket, int hash) {
    return bucket ^ distance(hash);
  }

  /** Returns the slots whose tag is the hash's, as bits. {@code bits & (bits - 1)} drops one. */
  public static long candidates(long home, int hash) {
    long tags = tag(hash) * ONES;
    return zeroBytes(Memory.getLong(home) ^ tags) >>> 7
        | zeroBytes(Memory.getLong(other(home, hash)) ^ tags) >>> 6;
  }

  /** Returns the slot of the first candidate: the address of its tag. With none, any slot. */
  public static long slot(long home, int hash, long candidates) {
    int bit = Long.numberOfTrailingZeros(candidates);
    return (home ^ (distance(hash) & -(bit & 1))) + ((bit >>> 3) & 7);
  }

  /** Returns the value in a slot if it has this hash, and otherwise 0, without a branch. */
  public static int value(long slot, int hash) {
    long entry = Memory.getLong(entryWord(slot));
    long mismatch = ((entry >>> 40) ^ (hash >>> 8)) | ((Memory.getByte(slot) & 0xFF) ^ tag(hash));
    return (int) ((entry >>> 8) & ((mismatch - 1) >> 63));
  }

  /**
   * Returns a slot with this hash, or if there is none any other. Whether there is one cannot be
   * predicted, so this branches only where several tags match.
   */
  public static long anySlot(long home, int hash) {
    long bits = candidates(home, hash);
    while ((bits & (bits - 1)) != 0 && value(slot(home, hash, bits), hash) == 0) {
      bits &= bits - 1;
    }
    return slot(home, hash, bits);
  }

  /** Adds an entry. If the block is too full, returns some {@link #pair} that was left out. */
  static long add(long home, int hash, int value) {
    return addIfRoom(home, hash, value) ? NOTHING : kick(home, hash, value);
  }

  static void replace(long slot, int newValue) {
    Memory.putInt(entryWord(slot) + 1, newValue);
  }

  static void remove(long slot) {
    Memory.putByte(slot, (byte) 0);
  }

  /** Lists the {@link #pair}s of a block, and returns how many there are. */
  static int list(long block, long[] pairs) {
    int count = 0;
    // Neighbours in the list are of different buckets, so adding one need not wait for the last.
    for (int slot = 0; slot < Long.BYTES; slot++) {
      for (int bucket = 0; bucket < Slabs.BLOCK_BYTES; bucket += BUCKET_BYTES) {
        long pair = pairIn(block + bucket + slot);
        pairs[count] = pair;
        count += ((int) ((pair >>> 32) & 0xFF) + 0xFF) >>> 8;
      }
    }
    return count;
  }

  /** Packs a hash above its value. */
  static long pair(int hash, int value) {
    return (long) hash << 32 | Integer.toUnsignedLong(value);
  }

  private static boolean addIfRoom(long home, int hash, int value) {
    long freeAtHome = zeroBytes(Memory.getLong(home));
    long freeAtOther = zeroBytes(Memory.getLong(other(home, hash)));
    long otherIsEmptier = ((long) Long.bitCount(freeAtHome) - Long.bitCount(freeAtOther)) >> 63;
    long free = freeAtHome ^ ((freeAtHome ^ freeAtOther) & otherIsEmptier);
    if (free == 0) {
      return false;
    }
    long bucket = home ^ (distance(hash) & otherIsEmptier);
    put(bucket + (Long.numberOfTrailingZeros(free) >>> 3), hash, value);
    return true;
  }

  /** Takes another entry's slot, and finds that one a place in the same way. */
  private static long kick(long home, int hash, int value) {
    long bucket = home;
    long homeless = pair(hash, value);
    for (int kicks = 1; kicks <= MAX_KICKS; kicks++) {
      long slot = bucket + (((homeless + kicks) * 0x9E37_79B9_7F4A_7C15L) >>> 61);
      long evicted = pairIn(slot);
      put(slot, (int) (homeless >>> 32), (int) homeless);
      homeless = evicted;
      bucket = other(bucket, (int) (homeless >>> 32));
      if (addIfRoom(bucket, (int) (homeless >>> 32), (int) homeless)) {
        return NOTHING;
      }
    }
    return homeless;
  }

  /** Returns the slot of a value, or 0. */
  static long locate(long home, int hash, int value) {
    for (long bits = candidates(home, hash); bits != 0; bits &= bits - 1) {
      long slot = slot(home, hash, bits);
      if (value(slot, hash) == value) {
        return slot;
      }
    }
    return 0;
  }

  /** Returns a hash as {@link #list} gives it back. */
  static int asStored(int hash) {
    return hash | (int) tag(hash);
  }

  private static long pairIn(long slot) {
    long entry = Memory.getLong(entryWord(slot)) >>> 8;
    return pair((int) (entry >>> 32) << 8 | (Memory.getByte(slot) & 0xFF), (int) entry);
  }

  private static void put(long slot, int hash, int value) {
    long word = entryWord(slot);
    Memory.putInt(word + Integer.BYTES, hash);
    Memory.putInt(word + 1, value);
    Memory.putByte(slot, (byte) tag(hash));
  }

  /** An entry is the top seven bytes of a little-endian word that starts in the one before. */
  private static long entryWord(long slot) {
    return slot + Long.BYTES - 1 + (slot & 7) * (ENTRY_BYTES - 1);
  }

  /** The lowest bit is left out, because a tag of 0 is stored as 1. */
  private static long distance(int hash) {
    return (((hash >>> 1) & 62) | 1) * (long) BUCKET_BYTES;
  }

  private static long tag(int hash) {
    int low = hash & 0xFF;
    return low | (low - 1) >>> 31;
  }

  /** Sets the top bit of each byte that is zero, and no other. */
  private static long zeroBytes(long word) {
    return ~(((word & LOW_SEVENS) + LOW_SEVENS) | word | LOW_SEVENS);
  }
}
