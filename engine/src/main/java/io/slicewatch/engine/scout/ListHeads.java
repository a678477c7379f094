package io.slicewatch.engine.scout;

/**
 * The newest cell of each list in a {@link Trail}, by the hash of the list's keys. Keys with one
 * hash share a list, so a reader that must be exact compares the keys themselves.
 */
final class ListHeads {
  /** The head of a list that was too long to read. It is never added to again. */
  static final int ABANDONED = -1;

  private static final int LEAST_SLOTS = 64;

  /** Each slot is a hash above a head, or 0. */
  private long[] slots = new long[LEAST_SLOTS];

  private int used;

  /** Returns a list's head, {@link #ABANDONED} or {@link Trail#NONE}. */
  int get(int hash) {
    return (int) slots[find(hash)];
  }

  boolean isAbandoned(int hash) {
    return get(hash) == ABANDONED;
  }

  /**
   * Sets the head of a list that is not abandoned, and returns the one before. Growing forgets the
   * lists whose head is before {@code firstCell}.
   */
  int replace(int hash, int head, int firstCell) {
    int slot = find(hash);
    long old = slots[slot];
    if ((int) old != ABANDONED) {
      slots[slot] = (long) hash << 32 | Integer.toUnsignedLong(head);
    }
    if (old == 0 && ++used * 2L > slots.length) {
      rebuild(firstCell);
    }
    return (int) old;
  }

  /** Reads where some hashes' slots are likely to be, which brings them into the cache. */
  long touch(long[] hashes, int count) {
    long[] all = slots;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += all[(int) hashes[i] & (all.length - 1)];
    }
    return sum;
  }

  private int find(int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0 && (int) (slots[slot] >>> 32) != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void rebuild(int firstCell) {
    long[] old = slots;
    used = 0;
    for (long slot : old) {
      if (Integer.compareUnsigned((int) slot, firstCell) >= 0) {
        old[used++] = slot;
      }
    }
    slots = new long[Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(used))];
    for (int i = 0; i < used; i++) {
      slots[find((int) (old[i] >>> 32))] = old[i];
    }
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}
