package io.slicewatch.engine.tiles;

import io.slicewatch.engine.Bytes;

/**
 * A view of one row in a tile or a batch. It is filled again for each.
 *
 * <pre>
 * row = hash (8), its kind's index in the tile (2), twice the number of its parents plus one if it
 *       is ever due (1), [due time in ticks (5)], each parent's hash (4), length (varint), value
 * </pre>
 */
public final class TileRow {
  /** The due time of a row that never is. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Due times are rounded down to ticks of 8 ms, so that any fits 40 bits. */
  static final int TICK_BITS = 23;

  static final int KIND_AT = Long.BYTES;
  static final int FLAGS_AT = KIND_AT + Short.BYTES;
  static final int DUE_BYTES = 5;
  static final int MOST_PARENTS = 127;

  public long hash;
  public long kind;

  /** The value is in this array, which has a word to spare after it. */
  public byte[] bytes = {};

  public int at;
  public int length;

  int start;
  int parents;
  private int parentsAt;

  /** It is -1 if the row is never due. */
  long dueTick;

  /** Looks at the row that starts at an offset, and returns where it ends. */
  int read(byte[] from, int offset, long[] kinds) {
    bytes = from;
    start = offset;
    hash = Bytes.getLong(from, offset);
    long head = Bytes.getLong(from, offset + KIND_AT);
    kind = kinds[(int) head & 0xFFFF];
    int flags = (int) (head >>> Short.SIZE) & 0xFF;
    boolean isDue = (flags & 1) != 0;
    dueTick = isDue ? head >>> (Short.SIZE + Byte.SIZE) : -1;
    parents = flags >>> 1;
    parentsAt = offset + FLAGS_AT + 1 + (isDue ? DUE_BYTES : 0);
    at = parentsAt + parents * Integer.BYTES;
    length = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = from[at++];
      length |= (next & 0x7F) << shift;
    }
    return end();
  }

  /** Returns where the row that starts at an offset ends. */
  static int endOf(byte[] from, int offset) {
    int flags = from[offset + FLAGS_AT] & 0xFF;
    int at = offset + FLAGS_AT + 1 + (flags & 1) * DUE_BYTES + (flags >>> 1) * Integer.BYTES;
    int length = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = from[at++];
      length |= (next & 0x7F) << shift;
    }
    return at + length;
  }

  int end() {
    return at + length;
  }

  int parent(int index) {
    return Bytes.getInt(bytes, parentsAt + index * Integer.BYTES);
  }

  /** Returns a view of a copy, which stays good. */
  TileRow copy() {
    TileRow copy = new TileRow();
    byte[] own = new byte[end() - start + Long.BYTES];
    System.arraycopy(bytes, start, own, 0, end() - start);
    own[KIND_AT] = 0;
    own[KIND_AT + 1] = 0;
    copy.read(own, 0, new long[] {kind});
    return copy;
  }
}
