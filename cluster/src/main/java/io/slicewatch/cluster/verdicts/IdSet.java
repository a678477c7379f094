package io.slicewatch.cluster.verdicts;

/** A set of 128-bit verdict IDs. They are hashes already, so their low bits pick the slot. */
final class IdSet {
  /** Takes the two halves of an ID. */
  interface Visitor {
    void visit(long high, long low);
  }

  private long[] slots = new long[2 * 16];
  private int size;
  private boolean holdsZero;

  boolean contains(long high, long low) {
    if ((high | low) == 0) {
      return holdsZero;
    }
    int at = find(high, low);
    return (slots[at] | slots[at + 1]) != 0;
  }

  /** Returns false if the ID was there already. */
  boolean add(long high, long low) {
    if (contains(high, low)) {
      return false;
    }
    if ((high | low) == 0) {
      holdsZero = true;
      return true;
    }
    if (++size > slots.length / 3) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (int at = 0; at < old.length; at += 2) {
        if ((old[at] | old[at + 1]) != 0) {
          put(old[at], old[at + 1]);
        }
      }
    }
    put(high, low);
    return true;
  }

  int size() {
    return size + (holdsZero ? 1 : 0);
  }

  void forEach(Visitor visitor) {
    if (holdsZero) {
      visitor.visit(0, 0);
    }
    for (int at = 0; at < slots.length; at += 2) {
      if ((slots[at] | slots[at + 1]) != 0) {
        visitor.visit(slots[at], slots[at + 1]);
      }
    }
  }

  long sizeBytes() {
    return (long) Long.BYTES * slots.length;
  }

  private void put(long high, long low) {
    int at = find(high, low);
    slots[at] = high;
    slots[at + 1] = low;
  }

  private int find(long high, long low) {
    int mask = slots.length - 1;
    int at = ((int) (high ^ low) << 1) & mask;
    while ((slots[at] | slots[at + 1]) != 0 && (slots[at] != high || slots[at + 1] != low)) {
      at = (at + 2) & mask;
    }
    return at;
  }
}
