package io.slicewatch.engine.scout;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Lists of event numbers, by hash. Keys with one hash share a list, so whoever reads it compares
 * the keys themselves. A list stops growing at a limit, which keeps hot keys cheap.
 */
final class Threads {
  /** Each slot is a hash, the newest link and a count. A count of 0 marks a free slot. */
  private static final int SLOT_INTS = 3;

  private static final int NO_LINK = -1;

  private final int limit;
  private int[] slots = new int[SLOT_INTS * 64];
  private int usedSlots;

  /** Each link is an event's number and the link before. */
  private int[] links = new int[128];

  private int usedLinks;

  Threads(int limit) {
    this.limit = limit;
  }

  /** Adds an event to a list, unless it was the last one added to it. */
  void add(int hash, int event) {
    int slot = find(hash);
    int count = slots[slot + 2];
    if (count > 0 && links[slots[slot + 1]] == event) {
      return;
    }
    slots[slot + 2] = Math.min(count, limit) + 1;
    if (count >= limit) {
      return;
    }
    if (usedLinks == links.length) {
      links = Arrays.copyOf(links, 2 * usedLinks);
    }
    links[usedLinks] = event;
    links[usedLinks + 1] = count == 0 ? NO_LINK : slots[slot + 1];
    slots[slot] = hash;
    slots[slot + 1] = usedLinks;
    usedLinks += 2;
    if (count == 0 && ++usedSlots * 4L * SLOT_INTS > slots.length * 3L) {
      grow();
    }
  }

  /**
   * Visits a list, newest first. If it has outgrown the limit, visits nothing and returns false.
   */
  boolean forEach(int hash, IntConsumer visitor) {
    int slot = find(hash);
    int count = slots[slot + 2];
    if (count > 0 && count <= limit) {
      for (int link = slots[slot + 1]; link != NO_LINK; link = links[link + 1]) {
        visitor.accept(links[link]);
      }
    }
    return count <= limit;
  }

  private int find(int hash) {
    int mask = slots.length / SLOT_INTS - 1;
    for (int i = hash; ; i++) {
      int slot = (i & mask) * SLOT_INTS;
      if (slots[slot + 2] == 0 || slots[slot] == hash) {
        return slot;
      }
    }
  }

  private void grow() {
    int[] old = slots;
    slots = new int[2 * old.length];
    for (int slot = 0; slot < old.length; slot += SLOT_INTS) {
      if (old[slot + 2] != 0) {
        System.arraycopy(old, slot, slots, find(old[slot]), SLOT_INTS);
      }
    }
  }

  long bytes() {
    return (long) Integer.BYTES * (slots.length + links.length);
  }
}
