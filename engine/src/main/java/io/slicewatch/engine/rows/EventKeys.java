package io.slicewatch.engine.rows;

import java.util.Arrays;

/**
 * Where the keys of a batch's events are, and their hashes. A key is at its event's base + field.
 */
final class EventKeys {
  /** For each key: its hash, then its offset above its length. */
  private long[] keys = new long[128];

  private int size;

  /** Makes room for an event's fields, and returns its base. */
  int addEvent(int fields) {
    if (2 * (size + fields) > keys.length) {
      keys = Arrays.copyOf(keys, 4 * (size + fields));
    }
    size += fields;
    return size - fields;
  }

  void set(int key, int offset, int length, long hash) {
    keys[2 * key] = hash;
    keys[2 * key + 1] = (long) offset << Integer.SIZE | length;
  }

  long hash(int key) {
    return keys[2 * key];
  }

  void bind(int key, int parameter, BoundKeys into) {
    long span = keys[2 * key + 1];
    into.set(parameter, (int) (span >>> Integer.SIZE), (int) span, keys[2 * key]);
  }

  void clear() {
    size = 0;
  }
}
