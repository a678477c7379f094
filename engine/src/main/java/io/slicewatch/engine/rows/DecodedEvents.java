package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.Arrays;

/**
 * A block's events, parsed and hashed once for all the rules that they match. Each is a
 * <em>record</em> of cells, named by its first, and a copy of the bytes that rules use. So a step
 * reads two arrays that are in the cache, and not the scattered batches that the events came in.
 *
 * <pre>
 * record = time; flags above source; index in the block above offset of the bytes;
 *          for each field: the cells that {@link RoutedType#decode} gives;
 *          for each binding of several keys: the cells that {@link BoundKeys} views
 * </pre>
 */
final class DecodedEvents {
  static final int FIELDS = 3;

  private static final int ORIGIN = 1;
  private static final int PLACE = 2;

  long[] cells = {};
  byte[] bytes = {};

  private int cellCount;
  private int byteCount;

  /** Returns the cell, in a record, of a key field's offset and length. Its hash is in the next. */
  static int cellOf(int field) {
    return FIELDS + RoutedType.FIELD_CELLS * field;
  }

  /** Decodes an event, and returns its record. */
  int add(EventBlock block, int event, TypePlan plan, Program program) {
    int record = cellCount;
    cellCount += plan.cells;
    if (cellCount > cells.length) {
      cells = Arrays.copyOf(cells, 2 * cellCount);
    }
    long[] into = cells;
    byte[] from = block.bytes(event);
    int offset = block.offset(event);
    int flags = block.flags(event);
    int start = byteCount;
    into[record + PLACE] = (long) event << Integer.SIZE | start;
    into[record + ORIGIN] =
        (long) flags << Integer.SIZE
            | ChangeCause.origin(block.source(event), block.errorGrade(event));
    into[record] = block.timeNs(event);
    append(
        from, offset, plan.type.decode(from, offset, flags != 0, program, into, record + FIELDS));
    return record;
  }

  /** Fills in the bindings of several keys, in the record that was added last. */
  void join(TypePlan plan, int record) {
    for (TypePlan.Joined joined = plan.joined; joined != null; joined = joined.next) {
      join(joined, record, offset(record));
    }
  }

  /** Fills in a binding of several keys, and copies them if they do not follow one another. */
  private void join(TypePlan.Joined joined, int record, int start) {
    long[] into = cells;
    int cell = record + joined.cell;
    int offset =
        joined.isInPlace ? (int) (into[record + joined.keyCells[0]] >>> 32) : byteCount - start;
    int length = 0;
    long hash = 0;
    int next = cell + BoundKeys.KEY_HASHES;
    for (int keyCell : joined.keyCells) {
      long span = into[record + keyCell];
      long keyHash = into[record + keyCell + BoundKeys.HASH];
      into[next++] = keyHash;
      hash = Binding.combine(hash, keyHash);
      length += (int) span;
      if (!joined.isInPlace) {
        append(bytes, start + (int) (span >>> Integer.SIZE), (int) span);
      }
    }
    into[cell] = (long) offset << Integer.SIZE | length;
    into[cell + BoundKeys.HASH] = hash;
  }

  private void append(byte[] from, int offset, int length) {
    if (byteCount + length + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (byteCount + length) + Long.BYTES);
    }
    System.arraycopy(from, offset, bytes, byteCount, length);
    byteCount += length;
  }

  long timeNs(int record) {
    return cells[record];
  }

  int source(int record) {
    return origin(record) & Sources.MAX_SOURCES;
  }

  /** See {@link ChangeCause#origin}. */
  int origin(int record) {
    return (int) cells[record + ORIGIN];
  }

  /** Tells whether the event was lost or late. */
  boolean isFlagged(int record) {
    return cells[record + ORIGIN] >>> Integer.SIZE != 0;
  }

  /** Returns the event's index in its block. */
  int event(int record) {
    return (int) (cells[record + PLACE] >>> Integer.SIZE);
  }

  /** Returns where the event starts in {@link #bytes}. */
  int offset(int record) {
    return (int) cells[record + PLACE];
  }

  /** Returns where the keys of a record's binding start in {@link #bytes}. */
  int offset(int record, int bindingCell) {
    return offset(record) + (int) (cells[bindingCell] >>> Integer.SIZE);
  }

  /** Returns the length of those keys. */
  int length(int bindingCell) {
    return (int) cells[bindingCell];
  }

  /** Returns the hash of the key in one of a record's cells. */
  long hash(int record, int cell) {
    return cells[record + cell + BoundKeys.HASH];
  }

  /** Returns the size of the records and their bytes. */
  long sizeBytes() {
    return byteCount + (long) cellCount * Long.BYTES;
  }

  void clear() {
    cellCount = 0;
    byteCount = 0;
  }
}
