package io.slicewatch.engine.memory;

/**
 * One block of a {@link HashIndex}: 64 buckets of one cache line each.
 *
 * <pre>
 * hash   = the block (19 bits), the home bucket (6), the tag (7)
 * bucket = 8 bytes, each an overflow bit above a slot's tag; then 8 entries of 7 bytes
 * entry  = the value, and the top 24 bits of the hash
 * </pre>
 *
 * An entry is in its <em>home</em> bucket if there was room, as there is for nine in ten. Otherwise
 * it is <em>displaced</em> to one of the home's eight <em>partners</em>, which its tag picks. The
 * home has an overflow bit for each partner, set while that holds an entry of its own. So most
 * look-ups read one line, whether they find anything or not. When both buckets are full an entry is
 * pushed to its other one, as in cuckoo hashing.
 *
 * <p>A <em>slot</em> is the address of a tag. An empty slot has the tag 0, so a hash whose tag
 * would be 0 has 1.
 */
public final class Buckets {
  static final int SLOTS = Slabs.BLOCK_BYTES / Long.BYTES;

  /** What {@link #add} returns when it has placed everything. */
  static final long NOTHING = 0;

  private static final int BUCKET_BYTES = 64;
  private static final int ENTRY_BYTES = 7;
  private static final int TAG = 0x7F;
  private static final long BUCKET_IN_BLOCK = Slabs.BLOCK_BYTES - BUCKET_BYTES;
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long TAGS = TAG * ONES;

  /** The bits of a tag that pick a partner. They leave out the lowest, since 0 is stored as 1. */
  private static final int PARTNER = 0x0E;

  /**
   * For each partner, the bits in which its number differs from the home's. None is 0 or 1, so an
   * entry, which has all of its home's number but the lowest bit, shows whether it is displaced.
   */
  private static final long DISTANCES = 0x3F_2B_21_1A_10_0D_06_03L;

  private static final int MAX_KICKS = 2000;

  private Buckets() {}

  /** Empties a block. An empty slot's entry may be anything. */
  static void clear(long block) {
    for (int bucket = 0; bucket < Slabs.BLOCK_BYTES; bucket += BUCKET_BYTES) {
      Memory.putLong(block + bucket, 0);
    }
  }

  static long home(long block, int hash) {
    return block + ((hash >>> 1) & BUCKET_IN_BLOCK);
  }

  /** Returns a hash's other bucket, given either. */
  public static long other(long bucket, int hash) {
    return bucket ^ (((DISTANCES >>> partnerShift(hash)) & 0x3F) * BUCKET_BYTES);
  }

  /** Returns the first slot with a hash, or 0. */
  public static long find(long home, int hash) {
    long head = Memory.getLong(home);
    long candidates = withTag(head, hash);
    if (candidates != 0) {
      long slot = slot(home, candidates);
      if (hasTopOf(slot, hash)) {
        return slot;
      }
    } else if (overflowBit(head, hash) == 0) {
      return 0;
    }
    return findFrom(home, hash, home);
  }

  /** Returns the next slot with the same hash, or 0. */
  public static long findNext(long home, int hash, long slot) {
    return findFrom(home, hash, slot + 1);
  }

  private static long findFrom(long home, int hash, long firstSlot) {
    long bucket = firstSlot & -BUCKET_BYTES;
    long head = Memory.getLong(bucket);
    for (long bits = withTag(head, hash); bits != 0; bits &= bits - 1) {
      long slot = slot(bucket, bits);
      if (slot >= firstSlot && hasTopOf(slot, hash)) {
        return slot;
      }
    }
    return bucket == home && overflowBit(head, hash) != 0
        ? findFrom(home, hash, other(home, hash))
        : 0;
  }

  public static int value(long slot) {
    return Memory.getInt(entryWord(slot) + 1);
  }

  public static void replace(long slot, int newValue) {
    Memory.putInt(entryWord(slot) + 1, newValue);
  }

  /**
   * Returns, without a branch, the value that a hash probably has in one bucket, or 0.
   *
   * @param head the bucket's first word
   */
  public static int guess(long bucket, long head, int hash) {
    long candidates = withTag(head, hash);
    long entry = Memory.getLong(entryWord(slot(bucket, candidates)));
    // With no candidate that is any slot, and an empty one still holds its last entry.
    long isMatch = (((entry >>> 40) ^ (hash >>> 8)) - 1) & (candidates | -candidates);
    return (int) ((entry >>> 8) & (isMatch >> 63));
  }

  /** Returns 1 if to find or add a hash that is not in its home would read its other bucket. */
  public static int oneIfOtherIsNeeded(long homeHead, int hash) {
    long free = empty(homeHead);
    return (int) ((overflowBit(homeHead, hash) != 0 ? 1 : 0) | (((free - 1) & ~free) >>> 63));
  }

  /** Adds an entry. If the block is too full, returns some {@link #pair} that was left out. */
  static long add(long home, int hash, int value) {
    return addIfRoom(home, hash, value) ? NOTHING : addElsewhere(home, hash, value);
  }

  /** Empties the slot of an entry with this hash. */
  static void remove(long slot, int hash) {
    long bucket = slot & -BUCKET_BYTES;
    long head = Memory.getLong(bucket) & ~((long) TAG << (slot * Byte.SIZE));
    Memory.putLong(bucket, head);
    if (isDisplaced(slot, hash)) {
      clearOverflowIfLast(bucket, head, hash);
    }
  }

  private static void clearOverflowIfLast(long bucket, long head, int hash) {
    long samePartner = empty((head ^ (tag(hash) * ONES)) & (PARTNER * ONES)) & ~empty(head);
    for (long bits = samePartner; bits != 0; bits &= bits - 1) {
      long slot = slot(bucket, bits);
      if (isDisplaced(slot, topOfHash(slot))) {
        return;
      }
    }
    long home = other(bucket, hash);
    Memory.putLong(home, Memory.getLong(home) & ~overflowBit(-1, hash));
  }

  /**
   * Lists the {@link #pair}s of a block, and returns how many there are. It has no branch that
   * cannot be predicted, and neighbours in the list have different homes, so that adding one need
   * not wait for the one before.
   */
  static int list(long block, long[] pairs) {
    int count = 0;
    for (int slot = 0; slot < Long.BYTES; slot++) {
      for (int bucket = 0; bucket < Slabs.BLOCK_BYTES; bucket += BUCKET_BYTES) {
        long pair = pairIn(block + bucket + slot);
        pairs[count] = pair;
        count += (((int) (pair >>> 32) & TAG) + TAG) >>> 7;
      }
    }
    return count;
  }

  /** Packs a hash above its value. */
  static long pair(int hash, int value) {
    return (long) hash << 32 | Integer.toUnsignedLong(value);
  }

  /** Returns a hash as {@link #list} gives it back. */
  public static int asStored(int hash) {
    return hash | (int) tag(hash);
  }

  private static boolean addIfRoom(long bucket, int hash, int value) {
    long head = Memory.getLong(bucket);
    long free = empty(head);
    if (free == 0) {
      return false;
    }
    long word = entryWord(slot(bucket, free));
    Memory.putLong(bucket, head | (tag(hash) << (Long.numberOfTrailingZeros(free) - 7)));
    Memory.putInt(word + Integer.BYTES, hash);
    Memory.putInt(word + 1, value);
    return true;
  }

  /** Tries the partner, and then takes other entries' slots until one of them finds room. */
  private static long addElsewhere(long home, int hash, int value) {
    long homeless = pair(hash, value);
    long bucket = home;
    for (int kicks = 0; kicks <= MAX_KICKS; kicks++) {
      int itsHash = (int) (homeless >>> 32);
      long full = bucket;
      bucket = other(full, itsHash);
      long evicted = NOTHING;
      if (empty(Memory.getLong(bucket)) == 0) {
        long slot = bucket + (((homeless + kicks) * 0x9E37_79B9_7F4A_7C15L) >>> 61);
        evicted = pairIn(slot);
        remove(slot, (int) (evicted >>> 32));
      }
      addIfRoom(bucket, itsHash, (int) homeless);
      if (isDisplaced(bucket, itsHash)) {
        Memory.putLong(full, Memory.getLong(full) | overflowBit(-1, itsHash));
      }
      if (evicted == NOTHING) {
        return NOTHING;
      }
      homeless = evicted;
    }
    return homeless;
  }

  /** The lowest bit of the home's number is the bucket's, less what displacing did to that. */
  private static long pairIn(long slot) {
    long entry = Memory.getLong(entryWord(slot));
    int hash = ((int) (entry >>> 32) & ~0xFF) | (Memory.getByte(slot) & TAG);
    long ifDisplaced = -distanceFromHome(slot, hash) >> 63;
    long home = slot ^ ((other(slot, hash) ^ slot) & ifDisplaced);
    return pair(hash | (int) (home & BUCKET_BYTES) << 1, (int) (entry >>> 8));
  }

  /** It leaves out the lowest bit, which an entry does not have. */
  private static long distanceFromHome(long slot, int hash) {
    return (slot ^ (hash >>> 1)) & (BUCKET_IN_BLOCK - BUCKET_BYTES);
  }

  private static boolean isDisplaced(long slot, int hash) {
    return distanceFromHome(slot, hash) != 0;
  }

  private static int topOfHash(long slot) {
    return Memory.getInt(entryWord(slot) + Integer.BYTES) & ~0xFF;
  }

  private static boolean hasTopOf(long slot, int hash) {
    return topOfHash(slot) == (hash & ~0xFF);
  }

  /** An entry is the top seven bytes of a little-endian word that starts in the one before. */
  private static long entryWord(long slot) {
    return slot + Long.BYTES - 1 + (slot & 7) * (ENTRY_BYTES - 1);
  }

  /** Returns the first of some slots, each given by its byte's top bit. With none, any slot. */
  private static long slot(long bucket, long slots) {
    return bucket + ((Long.numberOfTrailingZeros(slots) >>> 3) & 7);
  }

  private static long withTag(long head, int hash) {
    return empty(head ^ (tag(hash) * ONES));
  }

  /** Sets the top bit of each byte whose other bits are zero, and no other. */
  private static long empty(long head) {
    return ~((head & TAGS) + TAGS) & ~TAGS;
  }

  private static long overflowBit(long head, int hash) {
    return head & (0x80L << partnerShift(hash));
  }

  private static int partnerShift(int hash) {
    return (hash & PARTNER) << 2;
  }

  private static long tag(int hash) {
    return Math.max(1, hash & TAG);
  }
}
