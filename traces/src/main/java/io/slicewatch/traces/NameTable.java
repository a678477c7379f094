package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers names from 0, and finds a name's number from a slice of UTF-8 without allocating. */
final class NameTable {
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MIX = 0x9E37_79B9_7F4A_7C15L;

  private final List<String> names = new ArrayList<>();
  private byte[][] utf8 = new byte[4][];
  private long[] heads = new long[4];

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
      heads = Arrays.copyOf(heads, 2 * id);
      slots = new int[8 * id];
      for (int old = 0; old < id; old++) {
        place(old);
      }
    }
    names.add(name);
    utf8[id] = bytes;
    heads[id] = head(bytes, 0, bytes.length);
    place(id);
    return id;
  }

  /** The name's number, or -1. */
  int find(byte[] bytes, int start, int end) {
    long head = head(bytes, start, end);
    for (int slot = hash(head, bytes, start, end); ; slot++) {
      int id = slots[slot & (slots.length - 1)] - 1;
      if (id < 0 || (heads[id] == head && hasSameRest(utf8[id], bytes, start, end))) {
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

  byte[] utf8(int id) {
    return utf8[id];
  }

  private void place(int id) {
    int slot = hash(heads[id], utf8[id], 0, utf8[id].length);
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = id + 1;
  }

  /** The first eight bytes, padded with zeros. Most names are no longer. */
  private static long head(byte[] bytes, int start, int end) {
    if (start + Long.BYTES <= bytes.length) {
      long word = (long) LONG.get(bytes, start);
      return end - start >= Long.BYTES ? word : word & ~(-1L << (Byte.SIZE * (end - start)));
    }
    long word = 0;
    for (int i = end - 1; i >= start; i--) {
      word = (word << Byte.SIZE) | (bytes[i] & 0xFF);
    }
    return word;
  }

  private static boolean hasSameRest(byte[] name, byte[] bytes, int start, int end) {
    return name.length == end - start
        && (name.length <= Long.BYTES || Arrays.equals(name, 0, name.length, bytes, start, end));
  }

  private static int hash(long head, byte[] bytes, int start, int end) {
    long hash = head;
    for (int i = start + Long.BYTES; i < end; i += Long.BYTES) {
      hash = Long.rotateLeft(hash * MIX, Integer.SIZE) + head(bytes, i, end);
    }
    return (int) (((hash ^ (hash >>> Integer.SIZE)) * MIX) >>> 40);
  }
}
