package io.slicewatch.engine.rows;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.gaps.SavedEntries;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.rings.ColdSnapshot;
import io.slicewatch.engine.rings.RingSnapshot;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows as they were at one moment, while the engine goes on.
 *
 * <p>Starting lists the pages, how full each is, and where groups have moved: about a hundredth of
 * the work of reading the rows. After that a page is copied only if one of its rows is about to
 * change before the page's turn has come. Pages are written oldest first, so that a restored engine
 * finds their deadlines in order.
 */
final class SnapshotWriter implements Snapshot {
  private static final int CHUNK_BYTES = 256 * 1024;

  /** A chunk reads no more pages than this, however few of their rows are in the range. */
  private static final int CHUNK_PAGES = 256;

  /** What is left to write of one table. Pages are pairs of a number and the bytes used. */
  private static final class Part {
    final Table table;
    final @Nullable PartialIndex movedPartial;
    final @Nullable Row[] moves;
    final IntStack pages = new IntStack();
    int next;

    Part(Table table) {
      this.table = table;
      this.movedPartial = table.movedPartial;
      this.moves = movedPartial == null ? new Row[0] : movedPartial.groups.copyMoves();
    }
  }

  private final RowEngine engine;
  private final RowStore store;
  private final @Nullable PositionRange filter;
  private final Deque<Part> parts = new ArrayDeque<>();
  private final BitSet waiting = new BitSet();
  private final Map<Integer, Integer> copies = new HashMap<>();
  private final ByteWriter out = new ByteWriter(1024);
  private final RowCodec codec;
  private final Row row = new Row();
  private final Frame frame = new Frame();
  private final BoundKeys keys = new BoundKeys();

  private final byte[] gaps;
  private final SavedEntries doubts;
  private final SavedEntries races;
  private final SavedEntries windows;
  private final SavedEntries lookups;
  private final @Nullable RingSnapshot rings;
  private final @Nullable ColdSnapshot tiles;

  private int gapsWritten;
  private int chunks;
  private long rows;
  private boolean hasEnded;
  private boolean closed;

  /** Lists what to write. The head's body is what comes after the seed and the range. */
  SnapshotWriter(
      RowEngine engine,
      RowStore store,
      List<RuleRun> runs,
      PositionRange range,
      TileCarriage carriage,
      byte[] headBody) {
    this.engine = engine;
    this.store = store;
    this.filter = range.equals(engine.range()) ? null : range;
    this.doubts = engine.gaps().snapshotEntries(range);
    this.gaps = engine.saveDoubts();
    this.races = engine.races().snapshotEntries(range);
    this.lookups = engine.lookups().snapshotEntries(range);
    this.windows = engine.windows().snapshotEntries(range);
    this.rings =
        store.rings == null
            ? null
            : new RingSnapshot(store.rings, filter, carriage == TileCarriage.ROWS);
    this.tiles =
        store.rings == null || carriage == TileCarriage.ROWS
            ? null
            : new ColdSnapshot(store.rings, filter, carriage == TileCarriage.FILES);
    this.codec = new RowCodec(engine.sources(), Chunks.VERSION);
    Predicate<RowPage> isOutside =
        filter == null ? _ -> false : store.coldPositions.outside(filter);
    for (RuleRun run : runs) {
      for (Table table : run.tables) {
        list(table, isOutside);
      }
    }
    Chunks.start(out, Chunks.HEAD, 0);
    out.writeLong(engine.program().seed());
    out.writeLong(range.first());
    out.writeLong(range.last());
    out.writeRaw(headBody, 0, headBody.length);
    store.snapshots.add(this);
  }

  /** Keeps a page's contents, if they are still to be written. */
  void preserve(int page) {
    if (waiting.get(page)) {
      waiting.clear(page);
      copies.put(page, store.pages.copy(page));
    }
  }

  @Override
  public byte @Nullable [] nextChunk() {
    if (closed && (hasEnded || engine.isOpen())) {
      return null;
    }
    engine.requireOpen();
    byte[] piece = chunks > 0 ? doubts.next() : null;
    if (piece != null) {
      Chunks.start(out, Chunks.DOUBTS, chunks);
      out.writeBytes(piece);
    } else if (chunks > 0 && (piece = races.next()) != null) {
      Chunks.start(out, Chunks.RACES, chunks);
      out.writeBytes(piece);
    } else if (chunks > 0 && (piece = windows.next()) != null) {
      Chunks.start(out, Chunks.WINDOWS, chunks);
      out.writeBytes(piece);
    } else if (chunks > 0 && (piece = lookups.next()) != null) {
      Chunks.start(out, Chunks.LOOKUPS, chunks);
      out.writeBytes(piece);
    } else if (chunks > 0 && gapsWritten < gaps.length) {
      int length = Math.min(CHUNK_BYTES, gaps.length - gapsWritten);
      Chunks.start(out, Chunks.GAPS, chunks);
      out.writeVarint(length);
      out.writeRaw(gaps, gapsWritten, length);
      gapsWritten += length;
    } else if (chunks > 0 && parts.isEmpty() && rings != null && rings.hasMore()) {
      Chunks.start(out, Chunks.RINGS, chunks);
      rings.write(out, CHUNK_BYTES);
    } else if (chunks > 0 && parts.isEmpty() && tiles != null && tiles.hasMore()) {
      Chunks.start(out, Chunks.TILES, chunks);
      tiles.write(out, CHUNK_BYTES);
    } else if (chunks > 0 && parts.isEmpty()) {
      Chunks.start(out, Chunks.END, chunks);
      out.writeVarint(rows);
      hasEnded = true;
      close();
    } else if (chunks > 0) {
      Chunks.start(out, Chunks.ROWS, chunks);
      for (int pages = 0; pages < CHUNK_PAGES && out.size() < CHUNK_BYTES && !parts.isEmpty(); ) {
        pages += writeRun(parts.getFirst(), CHUNK_PAGES - pages);
      }
    }
    chunks++;
    return Chunks.seal(out);
  }

  @Override
  public List<Long> tiles() {
    return tiles == null ? List.of() : tiles.names();
  }

  @Override
  public void close() {
    if (!closed && engine.isOpen()) {
      copies.values().forEach(store.pages::free);
      store.snapshots.remove(this);
      doubts.close();
      races.close();
      windows.close();
      lookups.close();
      if (rings != null) {
        rings.close();
      }
      if (tiles != null) {
        tiles.close();
      }
    }
    closed = true;
  }

  private void list(Table table, Predicate<RowPage> isOutside) {
    Part part = new Part(table);
    table.shelves.forEach(page -> {
      if (!isOutside.test(page)) {
        part.pages.push(page.id);
        part.pages.push(page.usedBytes);
        waiting.set(page.id);
      }
    });
    if (part.pages.size() > 0) {
      parts.add(part);
    }
  }

  /** Writes some pages of one table, and returns how many. */
  private int writeRun(Part part, int maxPages) {
    startRun(part.table);
    int pages = 0;
    for (; pages < maxPages && out.size() < CHUNK_BYTES && part.next < part.pages.size(); pages++) {
      int page = part.pages.get(part.next++);
      int usedBytes = part.pages.get(part.next++);
      Integer copy = copies.remove(page);
      waiting.clear(page);
      long base = store.pages.peek(copy == null ? page : copy);
      writePage(part, base, usedBytes);
      if (copy != null) {
        store.pages.free(copy);
      }
    }
    out.writeByte(0);
    if (part.next == part.pages.size()) {
      parts.removeFirst();
    }
    return pages;
  }

  private void startRun(Table table) {
    RuleVersion rule = table.run.rule;
    out.writeVarint(rule.index());
    out.writeLong(rule.key());
    out.writeVarint(table.level);
    codec.writeWidths(out, rule);
  }

  private void writePage(Part part, long base, int usedBytes) {
    RowLayout layout = part.table.layout;
    store.prefetch.fetchBlock(base);
    for (long address = base; address < base + usedBytes; address += layout.size(address)) {
      if (RowLayout.isEnded(address)) {
        continue;
      }
      layout.readHead(address, row);
      layout.readRest(address, row);
      int mark = part.movedPartial == null ? 0 : part.movedPartial.mark(address);
      Row move = mark < 0 ? part.moves[~mark] : null;
      if (move != null) {
        row.follow(move);
      }
      if (row.state != Line.DONE) {
        layout.readVariables(address, frame);
        writeRow(part.table, address + layout.keysOffset);
      }
    }
  }

  /** Writes the instance that has been read into {@link #row} and {@link #frame}. */
  private void writeRow(Table table, long keysAddress) {
    if (filter != null) {
      keys.load(keysAddress, table.mask, table.run.program);
      if (!table.overlaps(filter, keys)) {
        return;
      }
    }
    codec.write(out, table.run.rule, row, frame);
    int length = BoundKeys.storedLength(keysAddress, table.mask);
    int offset = out.skip(length);
    Memory.read(keysAddress, out.array(), offset, length);
    rows++;
  }
}
