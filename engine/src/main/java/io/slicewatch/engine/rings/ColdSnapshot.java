package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.tiles.SavedTile;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TileSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes which tiles the rings had at one moment, and which rows had left them.
 *
 * <pre>
 * piece  = { PART | SOURCE source | SET | KIND kind | BYTES bytes | TILE entry | ROWS rows }
 * source = name, incarnation, how many stamps have it
 * kind   = a SavedShape after its length, how many rows have it, and each part's digest
 * </pre>
 *
 * The sources come first. Each family's set has its kinds and then its tiles, as in {@link
 * SavedTile}, each after the bytes of its file if those are sent. A snapshot of part of an engine
 * starts with PART: its sums are those of the whole, and its tiles have rows outside its range. So
 * in place of their files it sends just the rows that are in it.
 */
public final class ColdSnapshot implements AutoCloseable {
  static final int SOURCE = 1;
  static final int SET = 2;
  static final int KIND = 3;
  static final int BYTES = 4;
  static final int TILE = 5;
  static final int PART = 6;
  static final int ROWS = 7;

  /** A tile, and if it is the first of its set, what comes before it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Item(byte[] head, SavedTile tile) {}

  private final RingStore store;
  private final @Nullable PositionRange filter;
  private final RowKey key = new RowKey();
  private final Sources sources;
  private final boolean sendsFiles;
  private final long[] uses;
  private final Deque<Item> items = new ArrayDeque<>();
  private final List<Long> names;
  private boolean mustSayPart;
  private int nextSource;
  private boolean isHeadWritten;

  /** Starts on the tiles that may have rows in a range, or with none on all. */
  public ColdSnapshot(RingStore store, @Nullable PositionRange filter, boolean sendsFiles) {
    this.store = store;
    this.filter = filter;
    this.sources = store.engine.sources();
    this.sendsFiles = sendsFiles;
    this.mustSayPart = filter != null;
    this.uses = store.cold.codec.copyUses();
    Map<RuleFamily, ByteWriter> heads = new LinkedHashMap<>();
    for (ColdKind kind : store.cold.kinds()) {
      if (kind.rows > 0) {
        writeKind(heads.computeIfAbsent(kind.family(), _ -> startSet()), kind);
      }
    }
    heads.forEach((family, head) -> {
      for (SavedTile tile : save(store, family, filter)) {
        items.add(new Item(head.toArray(), tile));
        head.clear();
      }
    });
    this.names = items.stream().map(item -> item.tile.name()).toList();
  }

  /** Returns those of a family's tiles that may have rows in a range. */
  static List<SavedTile> save(RingStore store, RuleFamily family, @Nullable PositionRange filter) {
    TileSet set = store.cold.setIfAny(family);
    // One key's hash gives at least the top half of its position.
    long open = 0xFFFF_FFFFL;
    PositionRange hashes =
        filter == null || family.fullMask() != 1
            ? PositionRange.ALL
            : new PositionRange(filter.first() & ~open, filter.last() | open);
    return set == null ? List.of() : set.save(hashes);
  }

  private static ByteWriter startSet() {
    ByteWriter head = new ByteWriter(256);
    head.writeByte(SET);
    return head;
  }

  private static void writeKind(ByteWriter out, ColdKind kind) {
    out.writeByte(KIND);
    out.writeBytes(kind.description);
    out.writeVarint(kind.rows);
    Arrays.stream(kind.digests).forEach(out::writeLong);
  }

  /** The files that it names. */
  public List<Long> names() {
    return names;
  }

  public boolean hasMore() {
    return !items.isEmpty();
  }

  /**
   * Writes the next piece. Its reader may have to read all of a tile, so it ends with the first.
   */
  public void write(ByteWriter out, int bytes) {
    if (mustSayPart) {
      out.writeByte(PART);
      mustSayPart = false;
    }
    for (; nextSource < uses.length && out.size() < bytes; nextSource++) {
      if (uses[nextSource] > 0) {
        out.writeByte(SOURCE);
        out.writeBytes(sources.nameUtf8(nextSource));
        out.writeLong(sources.incarnation(nextSource));
        out.writeVarint(uses[nextSource]);
      }
    }
    if (nextSource < uses.length) {
      return;
    }
    Item item = items.getFirst();
    out.writeRaw(item.head, 0, isHeadWritten ? 0 : item.head.length);
    isHeadWritten = writeSome(item.tile, out);
    if (!isHeadWritten) {
      items.removeFirst().tile.close();
    }
  }

  /** Tells whether the tile has more. */
  private boolean writeSome(SavedTile tile, ByteWriter out) {
    if (sendsFiles && filter != null) {
      out.writeByte(ROWS);
      return tile.writeRows(out, row -> filter.overlaps(positionsOf(row)));
    } else if (sendsFiles && tile.hasMoreBytes()) {
      items.stream().limit(2).forEach(item -> item.tile.prepareBytes());
      out.writeByte(BYTES);
      tile.writeBytes(out);
      return true;
    }
    out.writeByte(TILE);
    tile.writeEntry(out);
    return false;
  }

  private PositionRange positionsOf(TileRow row) {
    SavedShape shape = store.cold.kindOf(row).saved;
    return shape.positions(store.program, key, row.bytes, row.at + ColdRowCodec.keysOffset(shape));
  }

  @Override
  public void close() {
    items.forEach(item -> item.tile.close());
    items.clear();
  }
}
