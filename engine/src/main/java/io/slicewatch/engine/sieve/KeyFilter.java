package io.slicewatch.engine.sieve;

import org.jspecify.annotations.Nullable;

/**
 * A set of keys' hashes that is asked about many more. A Bloom filter with three bits in one word
 * answers, and errs once in a few hundred. One such error on a busy key would have all its events
 * decoded, so after many hits each is checked in a table.
 */
final class KeyFilter {
  private static final int KEYS_PER_WORD = 4;
  private static final int LEAST_WORDS = 64;
  private static final int MIXER = 0x9E37_79B9;

  /** Most hits are true, so a table of many keys pays only after one hit for this many of them. */
  private static final int KEYS_PER_HIT = 16;

  /** A table of this many costs little. */
  private static final int FEW_KEYS = 1 << 14;

  private final int[] keys;
  private final long[] words;
  private final int shift;
  private int size;
  private int hits;

  /** By hash, with linear probing: a hash with its lowest bit set, or 0. */
  private int @Nullable [] table;

  KeyFilter(int mostKeys) {
    this.keys = new int[mostKeys];
    int wanted = Math.max(LEAST_WORDS, mostKeys / KEYS_PER_WORD);
    this.words = new long[2 * Integer.highestOneBit(wanted)];
    this.shift = Integer.numberOfLeadingZeros(words.length - 1);
  }

  /** Returns a filter of some hashes, or null if there are none. */
  static @Nullable KeyFilter of(IntList hashes) {
    if (hashes.size() == 0) {
      return null;
    }
    KeyFilter filter = new KeyFilter(hashes.size());
    for (int i = 0; i < hashes.size(); i++) {
      filter.set(i, hashes.get(i));
    }
    filter.size = hashes.size();
    return filter;
  }

  private static long bits(int hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }

  private void set(int index, int hash) {
    keys[index] = hash;
    words[(hash * MIXER) >>> shift] |= bits(hash);
  }

  /** Adds the low halves of some hashes. */
  void add(long[] hashes, int from, int to) {
    for (int i = from, shifted = size - from; i < to; i++) {
      set(shifted + i, (int) hashes[i]);
    }
    size += to - from;
  }

  /** Marks those of the first so many hashes that it has, and perhaps a few more. */
  void mark(int[] hashes, int count, int[] marks) {
    long[] all = words;
    for (int i = 0; i < count; i++) {
      int hash = hashes[i];
      if ((bits(hash) & ~all[(hash * MIXER) >>> shift]) == 0 && confirms(hash)) {
        marks[i] = 1;
      }
    }
  }

  private boolean confirms(int hash) {
    if (table == null && hits++ < (size - FEW_KEYS) / KEYS_PER_HIT) {
      return true;
    } else if (table == null) {
      table = new int[4 * Integer.highestOneBit(size)];
      for (int i = 0; i < size; i++) {
        table[slot(table, keys[i] | 1)] = keys[i] | 1;
      }
    }
    return table[slot(table, hash | 1)] != 0;
  }

  /** Returns the slot that has an entry, or else the empty one where it belongs. */
  private static int slot(int[] slots, int entry) {
    int slot = (entry * MIXER) >>> Integer.numberOfLeadingZeros(slots.length - 1);
    while (slots[slot] != 0 && slots[slot] != entry) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
