package io.slicewatch.bench;

import java.util.Arrays;

/** The ordinary holds that are still to be settled, on a wheel by when each is due. */
final class OpenHolds {
  private static final long SLOT_NS = 10 * Workload.MILLISECOND_NS;
  private static final int SLOTS = 8192;
  private static final int WORDS = 3;
  private static final long[] EMPTY = {};

  private final long[][] slots = new long[SLOTS][];
  private final int[] sizes = new int[SLOTS];
  private long earliest;
  private int taken;
  private long size;

  /** The hold last taken. */
  long hold;

  long heldAtNs;
  int account;
  int team;

  OpenHolds() {
    Arrays.fill(slots, EMPTY);
  }

  long size() {
    return size;
  }

  void add(long dueNs, long number, long timeNs, int ofAccount, int ofTeam) {
    long tick = Math.ceilDiv(dueNs, SLOT_NS);
    if (size++ == 0 || tick < earliest) {
      compactEarliest();
      earliest = tick;
    }
    int slot = (int) (tick % SLOTS);
    int at = sizes[slot];
    if (at == slots[slot].length) {
      slots[slot] = Arrays.copyOf(slots[slot], Math.max(4, 2 * at / WORDS) * WORDS);
    }
    slots[slot][at] = number;
    slots[slot][at + 1] = timeNs;
    slots[slot][at + 2] = (long) ofTeam << 32 | Integer.toUnsignedLong(ofAccount);
    sizes[slot] = at + WORDS;
  }

  /** Takes the hold that is due first, if it is due by this time. */
  boolean take(long byNs) {
    if (size == 0) {
      return false;
    }
    int slot = (int) (earliest % SLOTS);
    while (taken == sizes[slot]) {
      slots[slot] = EMPTY;
      sizes[slot] = 0;
      taken = 0;
      slot = (int) (++earliest % SLOTS);
    }
    if (earliest * SLOT_NS > byNs) {
      return false;
    }
    long[] words = slots[slot];
    hold = words[taken];
    heldAtNs = words[taken + 1];
    account = (int) words[taken + 2];
    team = (int) (words[taken + 2] >>> 32);
    taken += WORDS;
    size--;
    return true;
  }

  private void compactEarliest() {
    int slot = (int) (earliest % SLOTS);
    sizes[slot] -= taken;
    System.arraycopy(slots[slot], taken, slots[slot], 0, sizes[slot]);
    taken = 0;
  }
}
