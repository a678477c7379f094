package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows on their way to a tile, in any order. Once it is being written it does not change. */
public final class TileBatch {
  /** A row's number fits 23 bits, beside a tick in one word. */
  static final int ROW_BITS = 23;

  private static final int MOST_KINDS = 1 << Short.SIZE;

  /** Whether many of its rows will soon be wanted back, one by one. */
  public boolean isInUse;

  private final @Nullable MemoryBudget budget;
  private final ByteWriter out;
  private final Map<Long, Integer> indexByKind = new HashMap<>();
  private final Set<TimeField> timeFields = new LinkedHashSet<>();
  private long[] kinds = {};
  private int lastKind = -1;
  private int[] starts = new int[64];
  private int count;

  TileBatch(int expectedBytes) {
    this.budget = null;
    this.out = new ByteWriter(expectedBytes);
  }

  /** Makes a batch whose array may be an earlier one's. */
  public TileBatch(MemoryBudget budget, int expectedBytes) {
    this.budget = budget;
    this.out = new ByteWriter(budget.takeBatchArray(expectedBytes));
  }

  /** Leaves its array to a later batch. No thread may use this one any more. */
  public void recycle() {
    if (budget != null) {
      budget.giveBatchArray(out.array());
    }
  }

  /**
   * Adds a row, and returns where its value must be written in {@link #array}.
   *
   * @param dueNs when it must be back in memory, or {@link TileRow#NEVER}
   */
  public int add(long hash, long kind, long dueNs, int[] parents, int length) {
    if (parents.length > TileRow.MOST_PARENTS) {
      throw new IllegalArgumentException("a row cannot have " + parents.length + " parents");
    }
    startRow();
    boolean isDue = dueNs != TileRow.NEVER;
    long tick = Math.max(0, dueNs) >>> TileRow.TICK_BITS;
    out.writeLong(hash);
    out.writeLong(
        (tick << Byte.SIZE | 2L * parents.length | (isDue ? 1 : 0)) << Short.SIZE | indexOf(kind));
    out.truncate(out.size() - (isDue ? 0 : TileRow.DUE_BYTES));
    for (int parent : parents) {
      int at = out.skip(Integer.BYTES);
      Bytes.putInt(out.array(), at, parent);
    }
    out.writeVarint(length);
    return endRow(length);
  }

  /** Has the tile list its rows in order of a time, if it has any of that kind. */
  public void listBy(TimeField field) {
    timeFields.add(field);
  }

  /** Adds a copy of another tile's row. */
  void add(TileRow row) {
    startRow();
    int kind = indexOf(row.kind);
    int at = endRow(row.end() - row.start);
    byte[] bytes = out.array();
    System.arraycopy(row.bytes, row.start, bytes, at, row.end() - row.start);
    bytes[at + TileRow.KIND_AT] = (byte) kind;
    bytes[at + TileRow.KIND_AT + 1] = (byte) (kind >>> Byte.SIZE);
  }

  private void startRow() {
    if (count + 1 >= 1 << ROW_BITS) {
      throw new IllegalStateException("a tile cannot have more rows");
    } else if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
  }

  private int endRow(int length) {
    int at = out.skip(length + Long.BYTES);
    out.truncate(at + length);
    starts[++count] = out.size();
    return at;
  }

  private int indexOf(long kind) {
    if (lastKind < 0 || kinds[lastKind] != kind) {
      lastKind = indexByKind.computeIfAbsent(kind, this::addKind);
    }
    return lastKind;
  }

  private int addKind(long kind) {
    if (kinds.length == MOST_KINDS) {
      throw new IllegalStateException("a tile cannot have more kinds of row");
    }
    kinds = Arrays.copyOf(kinds, kinds.length + 1);
    kinds[kinds.length - 1] = kind;
    return kinds.length - 1;
  }

  public byte[] array() {
    return out.array();
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return out.size();
  }

  public void read(int index, TileRow into) {
    into.read(out.array(), starts[index], kinds);
  }

  long[] kinds() {
    return kinds;
  }

  List<TimeField> timeFields() {
    return timeFields.stream().filter(field -> indexByKind.containsKey(field.kind())).toList();
  }

  /** Returns the indexes of each kind's rows. */
  Map<Long, int[]> rowsByKind() {
    IntStream.Builder[] rows = new IntStream.Builder[kinds.length];
    Arrays.setAll(rows, _ -> IntStream.builder());
    for (int i = 0; i < count; i++) {
      rows[(char) Bytes.getInt(out.array(), starts[i] + TileRow.KIND_AT)].add(i);
    }
    Map<Long, int[]> byKind = new HashMap<>();
    indexByKind.forEach((kind, index) -> byKind.put(kind, rows[index].build().toArray()));
    return byKind;
  }

  int start(int index) {
    return starts[index];
  }

  public long hash(int index) {
    return Bytes.getLong(out.array(), starts[index]);
  }
}
