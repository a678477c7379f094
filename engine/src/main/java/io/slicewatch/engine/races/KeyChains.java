package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.races.KeyLinks.KeySet;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Chains a block's {@link KeyLinks} that have the same hash. A chain may hold keys that only hash
 * alike.
 *
 * <p>Usually few chains are wanted, and each is found by one pass over the hashes. That is far
 * cheaper than a table of all of them, which is built only once many have been asked for.
 */
final class KeyChains {
  static final int NONE = -1;

  private static final int MOST_PASSES = 48;

  final KeyLinks links;

  private EventBlock block = new EventBlock(0);
  private int[] previous = {};
  private final int[] passedHashes = new int[MOST_PASSES];
  private final int[] passedLasts = new int[MOST_PASSES];
  private int passes;
  private boolean hasTable;

  /** Each is a chain's hash above one more than its last link, or 0. */
  private long[] slots = {};

  KeyChains(KeyLinks links) {
    this.links = links;
  }

  void link(EventBlock events) {
    block = events;
    links.link(events);
    previous = previous.length == links.hashes.length ? previous : new int[links.hashes.length];
    passes = 0;
    hasTable = false;
  }

  EventBlock block() {
    return block;
  }

  /** Goes on with a copy of the block, so that the original may be reused. */
  void detach() {
    block = block.copyFrom(0);
  }

  /** The last link of the chain with the hash that {@link Binding#hash} gives, or {@link #NONE}. */
  int last(int hash) {
    if (!hasTable) {
      for (int i = 0; i < passes; i++) {
        if (passedHashes[i] == hash) {
          return passedLasts[i];
        }
      }
      if (passes < MOST_PASSES) {
        passedHashes[passes] = hash;
        passedLasts[passes] = pass(hash);
        return passedLasts[passes++];
      }
      buildTable();
    }
    return (int) slots[slotOf(hash)] - 1;
  }

  private int pass(int hash) {
    int[] hashes = links.hashes;
    int last = NONE;
    for (int link = 0, count = links.count; link < count; link++) {
      if (hashes[link] == hash) {
        previous[link] = last;
        last = link;
      }
    }
    return last;
  }

  private void buildTable() {
    int capacity = 4 * Integer.highestOneBit(Math.max(1, links.count));
    if (slots.length == capacity) {
      Arrays.fill(slots, 0);
    } else {
      slots = new long[capacity];
    }
    for (int link = 0; link < links.count; link++) {
      int hash = links.hashes[link];
      int slot = slotOf(hash);
      previous[link] = (int) slots[slot] - 1;
      slots[slot] = (long) hash << Integer.SIZE | (link + 1);
    }
    hasTable = true;
  }

  private int slotOf(int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Visits the last link of each chain that has several. */
  void forEachRepeated(IntConsumer visitor) {
    if (!hasTable) {
      buildTable();
    }
    for (long slot : slots) {
      if (slot != 0 && previous[(int) slot - 1] != NONE) {
        visitor.accept((int) slot - 1);
      }
    }
  }

  /** The link before one that was reached from {@link #last}. */
  int previous(int link) {
    return previous[link];
  }

  int event(int link) {
    return links.events[link];
  }

  KeySet keySet(int link) {
    return links.keySet(links.keySetIds[link]);
  }
}
