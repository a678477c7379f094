package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works on lists of <em>cells</em>, each of which is one field's value as an event encodes it. */
@SuppressWarnings("ReferenceEquality") // The two stand-ins are told apart by identity.
final class Cells {
  /** Stands for a field that a look-up found no match for. */
  static final byte[] MISSING = new byte[0];

  /** Stands for a field that may have any value, or be missing. */
  static final byte[] UNKNOWN = new byte[0];

  private Cells() {}

  static byte[][] allOf(byte[] cell, int count) {
    byte[][] cells = new byte[count][];
    Arrays.fill(cells, cell);
    return cells;
  }

  static boolean isValue(byte[] cell) {
    return cell.length > 0;
  }

  static byte[][] pick(byte[][] cells, int[] places) {
    byte[][] picked = new byte[places.length][];
    for (int i = 0; i < places.length; i++) {
      picked[i] = cells[places[i]];
    }
    return picked;
  }

  static void put(byte[][] values, byte[][] cells, int[] places) {
    for (int i = 0; i < places.length; i++) {
      cells[places[i]] = values[i];
    }
  }

  static boolean anyIs(byte[] standIn, byte[][] cells, int[] places) {
    for (int place : places) {
      if (cells[place] == standIn) {
        return true;
      }
    }
    return false;
  }

  /** Joins some cells that are keys, or returns null unless all have values. */
  static @Nullable Binding keys(int mask, byte[][] cells, int[] places) {
    if (places.length == 1) {
      return isValue(cells[places[0]]) ? new Binding(mask, cells[places[0]]) : null;
    }
    ByteWriter keys = new ByteWriter(64);
    for (int place : places) {
      if (!isValue(cells[place])) {
        return null;
      }
      keys.writeRaw(cells[place], 0, cells[place].length);
    }
    return new Binding(mask, keys.toArray());
  }

  static boolean areEqual(byte[][] one, byte[][] other) {
    for (int i = 0; i < one.length; i++) {
      if (!areEqual(one[i], other[i])) {
        return false;
      }
    }
    return true;
  }

  private static boolean areEqual(byte[] one, byte[] other) {
    return one == other || (isValue(one) && Arrays.equals(one, other));
  }

  /** Returns the cells on which some lists agree, with the rest unknown. */
  static byte[][] common(List<byte[][]> lists) {
    byte[][] common = lists.getFirst().clone();
    for (byte[][] cells : lists) {
      Arrays.setAll(common, i -> areEqual(common[i], cells[i]) ? common[i] : UNKNOWN);
    }
    return common;
  }

  static void write(byte[][] cells, ByteWriter out) {
    for (byte[] cell : cells) {
      out.writeVarint(cell == UNKNOWN ? 0 : cell.length + 1);
      out.writeRaw(cell, 0, cell.length);
    }
  }

  static byte[][] read(ByteReader in, int count) {
    byte[][] cells = new byte[count][];
    for (int i = 0; i < count; i++) {
      int length = in.readCount() - 1;
      int start = in.skip(Math.max(0, length));
      cells[i] =
          length < 0
              ? UNKNOWN
              : length == 0 ? MISSING : Arrays.copyOfRange(in.array(), start, start + length);
    }
    return cells;
  }
}
