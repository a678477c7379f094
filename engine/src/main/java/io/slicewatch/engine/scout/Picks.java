package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;

/** Some of the {@link KeyedEvents}, as their indexes there. */
final class Picks {
  final KeyedEvents from;
  int[] indexes = {};
  int size;

  Picks(KeyedEvents from) {
    this.from = from;
  }

  void pickAll() {
    reserve();
    for (size = 0; size < from.size; size++) {
      indexes[size] = size;
    }
  }

  /** Picks those whose hash of a field starts a position that may be in a range. */
  void pickInside(int field, PositionRange range) {
    reserve();
    long[] hashes = from.hashesByField[field];
    long firstTop = range.first() >>> Integer.SIZE;
    long lastTop = range.last() >>> Integer.SIZE;
    int kept = 0;
    for (int i = 0; i < from.size; i++) {
      long top = hashes[i] >>> Integer.SIZE;
      indexes[kept] = i;
      kept += (int) (~((top - firstTop) | (lastTop - top)) >>> 63);
    }
    size = kept;
  }

  private void reserve() {
    indexes = indexes.length < from.size ? new int[from.events.length] : indexes;
  }

  /** The index in the block of a picked event. */
  int event(int pick) {
    return from.events[indexes[pick]];
  }

  /** Writes the hash of some fields of each picked event, from an index on. */
  void hash(int[] fields, long[] into, int at) {
    for (int i = 0; i < size; i++) {
      into[at + i] = 0;
    }
    for (int field : fields) {
      long[] hashes = from.hashesByField[field];
      for (int i = 0; i < size; i++) {
        into[at + i] = Binding.combine(into[at + i], hashes[indexes[i]]);
      }
    }
  }
}
