package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers names from 0, and finds a name's number from a slice of UTF-8 without allocating. */
final class NameTable {
  private final List<String> names = new ArrayList<>();
  private byte[][] utf8 = new byte[4][];

  /** A name's number plus 1, by hash. At most a quarter full, so a miss ends soon. */
  private int[] slots = new int[16];

  /** The name's number, which is the next one if the name is new. */
  int add(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    int known = find(bytes, 0, bytes.length);
    if (known >= 0) {
      return known;
    }
    int id = names.size();
    if (id == utf8.length) {
      utf8 = Arrays.copyOf(utf8, 2 * id);
      slots = new int[8 * id];
      for (int old = 0; old < id; old++) {
        place(old);
      }
    }
    names.add(name);
    utf8[id] = bytes;
    place(id);
    return id;
  }

  /** The name's number, or -1. */
  int find(byte[] bytes, int start, int end) {
    for (int slot = hash(bytes, start, end); ; slot++) {
      int id = slots[slot & (slots.length - 1)] - 1;
      if (id < 0 || equal(utf8[id], bytes, start, end)) {
        return id;
      }
    }
  }

  int size() {
    return names.size();
  }

  String name(int id) {
    return names.get(id);
  }

  private void place(int id) {
    int slot = hash(utf8[id], 0, utf8[id].length);
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = id + 1;
  }

  private static boolean equal(byte[] name, byte[] bytes, int start, int end) {
    return Arrays.equals(name, 0, name.length, bytes, start, end);
  }

  private static int hash(byte[] bytes, int start, int end) {
    int hash = 0;
    for (int i = start; i < end; i++) {
      hash = 31 * hash + bytes[i];
    }
    return (hash * 0x9E3779B9) >>> 12;
  }
}
