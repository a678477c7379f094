package io.slicewatch.engine.tiles;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.TileFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Reads scattered rows of some tiles into a buffer that it keeps. Blocks that lie close together
 * share a read, so the more rows a pass wants, the less each costs.
 *
 * <p>A row is named by its tile's index above its number in one of that tile's indexes.
 */
final class TileReader {
  /** How many rows are read side by side. */
  private static final int ROWS_AT_ONCE = 512;

  private static final int BYTES_AT_ONCE = 256 << 10;

  /** Copying so many bytes that nobody wants costs about what another read would. */
  private static final int MOST_GAP_BYTES = 2 << 10;

  private static final int MOST_JOINED_BYTES = 32 << 10;

  /** Sees the rows that were asked for, whether or not they have left their tiles. */
  interface Visitor {
    void visit(int tile, int number, TileRow row);

    /** Hears the hashes of the next few rows. */
    default void expect(long[] hashes, int count) {}
  }

  /** The rows that are read together, and for each its block and the index of its read. */
  private final long[] rows = new long[ROWS_AT_ONCE];

  private final int[] blocks = new int[ROWS_AT_ONCE];
  private final int[] readOfRow = new int[ROWS_AT_ONCE];

  /** Where each row starts in the buffer, once that has been filled. */
  private final int[] starts = new int[ROWS_AT_ONCE];

  private final long[] hashes = new long[ROWS_AT_ONCE];
  private final List<Stretch> stretches = new ArrayList<>();
  private final TileRow row = new TileRow();
  private byte[] buffer = {};
  private int count;
  private int bytes;

  /** The bytes of one file that one read takes. */
  private static final class Stretch {
    final Tile tile;
    final int from;
    int to;

    Stretch(Tile tile, int from) {
      this.tile = tile;
      this.from = from;
      this.to = from;
    }
  }

  /** Visits each of some rows once. It sorts them. */
  void read(
      List<Tile> tiles, long[] wanted, Function<TileFile, TileIndex> indexOf, Visitor visitor) {
    Arrays.sort(wanted);
    for (int next = 0; next < wanted.length; ) {
      next = plan(tiles, wanted, next, indexOf);
      locate(fill(), indexOf);
      visitor.expect(hashes, count);
      for (int i = 0; i < count; i++) {
        Tile tile = stretches.get(readOfRow[i]).tile;
        row.read(buffer, starts[i], tile.file.kindsIn(indexOf.apply(tile.file)));
        visitor.visit((int) (rows[i] >>> Integer.SIZE), (int) rows[i], row);
      }
    }
    stretches.clear();
  }

  /** Chooses the next rows and their reads, and returns the first row that is left. */
  private int plan(
      List<Tile> tiles, long[] wanted, int from, Function<TileFile, TileIndex> indexOf) {
    stretches.clear();
    count = 0;
    bytes = 0;
    int next = from;
    for (; next < wanted.length && count < ROWS_AT_ONCE && bytes < BYTES_AT_ONCE; next++) {
      if (next == 0 || wanted[next] != wanted[next - 1]) {
        Tile tile = tiles.get((int) (wanted[next] >>> Integer.SIZE));
        add(tile, indexOf.apply(tile.file), wanted[next]);
      }
    }
    return next;
  }

  private void add(Tile tile, TileIndex index, long wanted) {
    boolean isSameTile = count > 0 && stretches.getLast().tile.equals(tile);
    int block = index.blockOfRow((int) wanted, isSameTile ? blocks[count - 1] : 0);
    int start = index.offset(block);
    if (!isSameTile || !reaches(stretches.getLast(), start)) {
      stretches.add(new Stretch(tile, start));
    }
    Stretch stretch = stretches.getLast();
    bytes += index.offset(block + 1) - stretch.to;
    stretch.to = index.offset(block + 1);
    rows[count] = wanted;
    blocks[count] = block;
    readOfRow[count++] = stretches.size() - 1;
  }

  private static boolean reaches(Stretch stretch, int start) {
    return start < stretch.to
        || (start - stretch.to <= MOST_GAP_BYTES && start - stretch.from < MOST_JOINED_BYTES);
  }

  /** The buffer has a word to spare, since keys and rows are read by words. */
  private List<TileFiles.Read> fill() {
    if (buffer.length < bytes + Long.BYTES) {
      buffer = new byte[bytes + bytes / 8 + Long.BYTES];
    }
    List<TileFiles.Read> reads = new ArrayList<>(stretches.size());
    int at = 0;
    for (Stretch each : stretches) {
      long name = each.tile.file.label.name();
      reads.add(new TileFiles.Read(name, each.from, buffer, at, each.to - each.from));
      at += each.to - each.from;
    }
    stretches.getFirst().tile.file.files.read(reads);
    return reads;
  }

  /** Checks the rows' blocks, and finds the rows in them. */
  private void locate(List<TileFiles.Read> reads, Function<TileFile, TileIndex> indexOf) {
    int at = 0;
    int number = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || readOfRow[i] != readOfRow[i - 1] || blocks[i] != blocks[i - 1]) {
        TileFile file = stretches.get(readOfRow[i]).tile.file;
        TileIndex index = indexOf.apply(file);
        at = file.checkBlock(reads.get(readOfRow[i]), index, blocks[i]);
        number = index.firstRow(blocks[i]);
      }
      for (; number < (int) rows[i]; number++) {
        at = TileRow.endOf(buffer, at);
      }
      starts[i] = at;
      hashes[i] = Bytes.getLong(buffer, at);
    }
  }
}
