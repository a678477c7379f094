package io.slicewatch.traces;

/** A set of well-mixed hashes, which takes 11 to 22 bytes for each. */
final class SeenHashes {
  /** Open addressing, in which 0 is a free slot. The length is a power of two. */
  private long[] slots = new long[16];

  private int count;

  /** Tells whether the hash is new. */
  boolean add(long hash) {
    if (count > slots.length / 4 * 3) {
      long[] old = slots;
      slots = new long[2 * old.length];
      count = 0;
      for (long each : old) {
        if (each != 0) {
          add(each);
        }
      }
    }
    long kept = hash | Long.MIN_VALUE;
    int slot = (int) kept & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (slots[slot] == kept) {
        return false;
      }
    }
    slots[slot] = kept;
    count++;
    return true;
  }
}
