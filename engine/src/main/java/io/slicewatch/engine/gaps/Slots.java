package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.memory.Memory;
import java.util.Arrays;
import java.util.List;

/**
 * The memory of a {@link BindingMap}.
 *
 * <p>An entry has a numbered slot, and its keys and value in an area that only grows, unless they
 * fit where the slot's last entry was. Each slot is on one doubly linked hash chain for each index,
 * and in a binary heap by due time. No slot has the number 0.
 *
 * <p>Most look-ups are for bindings that are not here. A Bloom filter of every index's hashes,
 * which is small enough for the cache, turns those away. It cannot forget, and so is made anew at
 * times.
 */
final class Slots {
  static final int NONE = 0;

  private static final int DUE = 0;
  private static final int DATA = 8;
  private static final int MASK = 16;
  private static final int KEY_LENGTH = 20;
  private static final int VALUE_LENGTH = 24;
  private static final int PLACE = 28;
  private static final int FINGERPRINT = 32;
  private static final int LINKS = 36;
  private static final int HASH = 0;
  private static final int PREVIOUS = 4;
  private static final int NEXT = 8;
  private static final int LINK_BYTES = 12;

  /** A filter has four bytes for each hash up to this many words, and never less than one. */
  private static final int ROOMY_FILTER_WORDS = 1024;

  /** In a snapshot, an entry has about this much beside its keys and value. */
  private static final int SAVED_HEAD_BYTES = 12;

  private static final int WARMED_BYTES = 6 * Memory.LINE_BYTES;

  private final Room room;
  private final int indexes;
  private final int slotBytes;
  private final Room.Area slots;
  private final Room.Area data;

  /** Slot numbers: first the heap, and then those that are free. */
  private final Room.Area order;

  private Room.Area chains;
  private Room.Area filter;
  private int capacity;
  private int filterWords;
  private int entriesInFilter;
  private int size;
  private int everUsed;
  private long dataEnd;
  private long liveBytes;
  private long fingerprintSum;

  /** Keeps the compiler from dropping the loads of {@link #warm}. */
  long touched;

  Slots(Room room, int indexes, int capacity, long dataBytes) {
    this.room = room;
    this.indexes = indexes;
    this.capacity = capacity;
    this.slotBytes = (LINKS + indexes * LINK_BYTES + 7) & -8;
    this.slots = room.new Area((capacity + 1L) * slotBytes);
    this.chains = room.new Area((long) indexes * capacity * Integer.BYTES);
    this.order = room.new Area((long) capacity * Integer.BYTES);
    this.data = room.new Area(dataBytes);
    this.filter = newFilter();
  }

  int size() {
    return size;
  }

  /** The size of all keys and values. */
  long liveBytes() {
    return liveBytes;
  }

  /** The sum of the entries' fingerprints. */
  long digest() {
    return fingerprintSum;
  }

  /** Makes room for an entry, unless so much is wasted that all should move to new memory. */
  boolean makeRoomFor(int bytes) {
    long neededBytes = dataEnd + padded(bytes);
    if (neededBytes > data.size()) {
      if (liveBytes < dataEnd / 2) {
        return false;
      }
      data.grow(neededBytes + neededBytes / 4);
    }
    if (size == capacity) {
      grow();
    } else if (entriesInFilter > capacity + capacity / 2) {
      renewFilter();
    }
    return true;
  }

  /** Every slot is in use. Entries stay where they are, and only their chains are made anew. */
  private void grow() {
    capacity += capacity / 2;
    slots.grow((capacity + 1L) * slotBytes);
    order.grow((long) capacity * Integer.BYTES);
    chains.free();
    chains = room.new Area((long) indexes * capacity * Integer.BYTES);
    for (int slot = 1; slot <= size; slot++) {
      for (int index = 0; index < indexes; index++) {
        link(slot, index, get(slot, link(index) + HASH));
      }
    }
    renewFilter();
  }

  private void renewFilter() {
    filter.free();
    filter = newFilter();
    entriesInFilter = 0;
    for (int slot = 1; slot <= everUsed; slot++) {
      if (get(slot, PLACE) < size) {
        addToFilter(slot);
      }
    }
  }

  private Room.Area newFilter() {
    long hashes = (long) indexes * capacity;
    filterWords = (int) Math.max(hashes / Long.BYTES, Math.min(hashes / 2, ROOMY_FILTER_WORDS)) + 1;
    return room.new Area((long) filterWords * Long.BYTES);
  }

  private void addToFilter(int slot) {
    for (int index = 0; index < indexes; index++) {
      int hash = get(slot, link(index) + HASH);
      filter.putLong(filterWord(hash), filter.getLong(filterWord(hash)) | filterBits(hash));
    }
    entriesInFilter++;
  }

  boolean isSparse() {
    return size < capacity / 8 - 8;
  }

  /** Returns the slot at a place from 0 to the size. The first is due first. */
  int at(int place) {
    return order.getInt((long) place * Integer.BYTES);
  }

  /** Returns false only if no entry has a hash in any index. */
  boolean mayHave(int hash) {
    return (~filter.getLong(filterWord(hash)) & filterBits(hash)) == 0;
  }

  /** Returns the first slot with a hash in an index. */
  int first(int index, int hash) {
    return mayHave(hash) ? withHash(chains.getInt(chain(index, hash)), index, hash) : NONE;
  }

  /** Returns the next slot with the same hash. */
  int next(int index, int slot) {
    return withHash(get(slot, link(index) + NEXT), index, get(slot, link(index) + HASH));
  }

  /** Brings entries into the cache. Each loop takes one hop for all, so their misses overlap. */
  void warm(int[] hashes) {
    int[] found = new int[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      touched += filter.getLong(filterWord(hashes[i]));
      found[i] = chains.getInt(chain(0, hashes[i]));
    }
    for (int slot : found) {
      touched += dueNs(slot) + dataOf(get(slot, link(0) + NEXT));
    }
    for (int i = 0; i < hashes.length; i++) {
      found[i] = withHash(found[i], 0, hashes[i]);
    }
    for (int at = 0; at < WARMED_BYTES; at += Memory.LINE_BYTES) {
      for (int slot : found) {
        touched += data.getInt(dataOf(slot) + Math.max(0, Math.min(at, bytesOf(slot) - 4)));
      }
    }
  }

  boolean holds(int slot, Binding binding) {
    return get(slot, MASK) == binding.mask()
        && get(slot, KEY_LENGTH) == binding.keys().length
        && data.matches(dataOf(slot), binding.keys());
  }

  long dueNs(int slot) {
    return slots.getLong(offset(slot) + DUE);
  }

  Binding binding(int slot) {
    return new Binding(get(slot, MASK), data.getBytes(dataOf(slot), get(slot, KEY_LENGTH)));
  }

  byte[] value(int slot) {
    return data.getBytes(dataOf(slot) + get(slot, KEY_LENGTH), get(slot, VALUE_LENGTH));
  }

  /** Adds an entry, which is in each index for which its hash is not 0. */
  void add(Binding binding, int[] hashes, byte[] value, long dueNs, int fingerprint) {
    int slot = size < everUsed ? at(size) : ++everUsed;
    slots.putLong(offset(slot) + DUE, dueNs);
    int bytes = padded(binding.keys().length + value.length);
    if (bytes > bytesOf(slot)) {
      slots.putLong(offset(slot) + DATA, dataEnd);
      dataEnd += bytes;
    }
    put(slot, MASK, binding.mask());
    put(slot, KEY_LENGTH, binding.keys().length);
    put(slot, VALUE_LENGTH, value.length);
    put(slot, FINGERPRINT, fingerprint);
    fingerprintSum += fingerprint;
    count(bytes, 1);
    settle(slot, size++);
    data.putBytes(dataOf(slot), binding.keys());
    data.putBytes(dataOf(slot) + binding.keys().length, value);
    for (int index = 0; index < indexes; index++) {
      link(slot, index, hashes[index]);
    }
    addToFilter(slot);
  }

  void addAll(Slots from) {
    for (int place = 0; place < from.size; place++) {
      int old = from.at(place);
      int[] hashes = new int[indexes];
      Arrays.setAll(hashes, index -> from.get(old, link(index) + HASH));
      add(from.binding(old), hashes, from.value(old), from.dueNs(old), from.get(old, FINGERPRINT));
    }
  }

  /** Changes an entry where it is, or returns false if the value does not fit there. */
  boolean overwrite(int slot, byte[] value, long dueNs, int fingerprint) {
    int spare = bytesOf(slot) - padded(get(slot, KEY_LENGTH) + value.length);
    if (spare >= 0) {
      count(-spare, 0);
      fingerprintSum += (long) fingerprint - get(slot, FINGERPRINT);
      put(slot, FINGERPRINT, fingerprint);
      put(slot, VALUE_LENGTH, value.length);
      data.putBytes(dataOf(slot) + get(slot, KEY_LENGTH), value);
    }
    if (spare >= 0 && dueNs != dueNs(slot)) {
      slots.putLong(offset(slot) + DUE, dueNs);
      settle(slot, get(slot, PLACE));
    }
    return spare >= 0;
  }

  void remove(int slot) {
    for (int index = 0; index < indexes; index++) {
      unlink(slot, index);
    }
    count(-bytesOf(slot), -1);
    fingerprintSum -= get(slot, FINGERPRINT);
    int last = at(--size);
    if (last != slot) {
      settle(last, get(slot, PLACE));
      place(slot, size);
    }
  }

  private void count(long moreBytes, int moreEntries) {
    liveBytes += moreBytes;
    room.entryBytes += moreBytes + (long) SAVED_HEAD_BYTES * moreEntries;
  }

  void free() {
    count(-liveBytes, -size);
    List.of(slots, chains, order, data, filter).forEach(Room.Area::free);
  }

  /** Puts a slot in the heap, starting from a place that is free for it. */
  private void settle(int slot, int from) {
    int place = from;
    while (place > 0 && isBefore(slot, at((place - 1) / 2))) {
      place(at((place - 1) / 2), place);
      place = (place - 1) / 2;
    }
    for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
      child += child + 1 < size && isBefore(at(child + 1), at(child)) ? 1 : 0;
      if (!isBefore(at(child), slot)) {
        break;
      }
      place(at(child), place);
      place = child;
    }
    place(slot, place);
  }

  private boolean isBefore(int slot, int other) {
    long dueNs = dueNs(slot);
    long otherNs = dueNs(other);
    return dueNs != otherNs ? dueNs < otherNs : get(slot, MASK) < get(other, MASK);
  }

  private void place(int slot, int place) {
    order.putInt((long) place * Integer.BYTES, slot);
    put(slot, PLACE, place);
  }

  private void link(int slot, int index, int hash) {
    put(slot, link(index) + HASH, hash);
    if (hash != 0) {
      int head = chains.getInt(chain(index, hash));
      put(slot, link(index) + PREVIOUS, NONE);
      put(slot, link(index) + NEXT, head);
      put(head, link(index) + PREVIOUS, slot);
      chains.putInt(chain(index, hash), slot);
    }
  }

  private void unlink(int slot, int index) {
    int hash = get(slot, link(index) + HASH);
    if (hash != 0) {
      int previous = get(slot, link(index) + PREVIOUS);
      int next = get(slot, link(index) + NEXT);
      put(next, link(index) + PREVIOUS, previous);
      if (previous == NONE) {
        chains.putInt(chain(index, hash), next);
      } else {
        put(previous, link(index) + NEXT, next);
      }
    }
  }

  private int withHash(int from, int index, int hash) {
    int slot = from;
    while (slot != NONE && get(slot, link(index) + HASH) != hash) {
      slot = get(slot, link(index) + NEXT);
    }
    return slot;
  }

  private static int link(int index) {
    return LINKS + index * LINK_BYTES;
  }

  private long chain(int index, int hash) {
    long bucket = (Integer.toUnsignedLong(hash) * capacity) >>> Integer.SIZE;
    return ((long) index * capacity + bucket) * Integer.BYTES;
  }

  /** Returns the room that a slot's keys and value have, or last had. */
  private int bytesOf(int slot) {
    return padded(get(slot, KEY_LENGTH) + get(slot, VALUE_LENGTH));
  }

  private static int padded(int bytes) {
    return (bytes + 7) & -8;
  }

  private long filterWord(int hash) {
    return ((Integer.toUnsignedLong(hash) * filterWords) >>> Integer.SIZE) * Long.BYTES;
  }

  private static long filterBits(int hash) {
    long mixed = hash * 0x9E37_79B9_7F4A_7C15L;
    return (1L << (mixed >>> 58)) | (1L << (mixed >>> 52)) | (1L << (mixed >>> 46));
  }

  private long dataOf(int slot) {
    return slots.getLong(offset(slot) + DATA);
  }

  private long offset(int slot) {
    return (long) slot * slotBytes;
  }

  private int get(int slot, int field) {
    return slots.getInt(offset(slot) + field);
  }

  private void put(int slot, int field, int value) {
    slots.putInt(offset(slot) + field, value);
  }
}
