package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.races.KeyLinks.KeySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Chains a block's {@link KeyLinks} that have the same hash. A chain may hold keys that only hash
 * alike.
 */
final class KeyChains {
  static final int NONE = -1;

  final KeyLinks links;

  private final BitSet lastOfSeveral = new BitSet();
  private EventBlock block = new EventBlock(0);
  private int[] previous = {};

  /** Each is a chain's hash above one more than its last link, or 0. */
  private long[] slots = {};

  private int slotMask;

  KeyChains(KeyLinks links) {
    this.links = links;
  }

  void link(EventBlock events) {
    block = events;
    links.link(events);
    previous = previous.length == links.hashes.length ? previous : new int[links.hashes.length];
    slotMask = 4 * Integer.highestOneBit(Math.max(1, links.count)) - 1;
    slots = slots.length > slotMask ? slots : new long[slotMask + 1];
    Arrays.fill(slots, 0, slotMask + 1, 0);
    lastOfSeveral.clear();
    for (int link = 0; link < links.count; link++) {
      int hash = links.hashes[link];
      int slot = slotOf(hash);
      previous[link] = (int) slots[slot] - 1;
      slots[slot] = (long) hash << Integer.SIZE | (link + 1);
      if (previous[link] != NONE) {
        lastOfSeveral.set(link);
        lastOfSeveral.clear(previous[link]);
      }
    }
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
    return (int) slots[slotOf(hash)] - 1;
  }

  private int slotOf(int hash) {
    int slot = hash & slotMask;
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  /** Visits the last link of each chain that has several. */
  void forEachRepeated(IntConsumer visitor) {
    lastOfSeveral.stream().forEach(visitor);
  }

  /** Whether the bounds of any two of a chain's events overlap. If so, those of neighbours do. */
  boolean overlaps(int last) {
    int link = last;
    while (previous[link] != NONE
        && block.latestNs(event(previous[link])) <= block.earliestNs(event(link))) {
      link = previous[link];
    }
    return previous[link] != NONE;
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
