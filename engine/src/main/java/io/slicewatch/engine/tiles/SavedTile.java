package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.TileFiles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A tile as it was at one moment, for a snapshot or a long read. It keeps the file until it is
 * closed. {@link TileArrivals} reads what it writes.
 *
 * <pre>
 * bytes = a piece of the file
 * rows  = the file's kinds, the fields that it lists by time, and after their length some of its
 *         rows that are left, as in a batch, and a spare word
 * entry = the file's label, its number of rows, its first due block, and
 *         the rows that have left: how many, then a bit for each row, or if they are few, each
 *         one's number less that of the one before
 * </pre>
 */
public final class SavedTile implements AutoCloseable {
  private static final int PIECE_BYTES = 256 << 10;

  private final Tile tile;
  private final TileFiles files;
  private final long[] gone;
  private final int dueBlock;
  private final int goneRows;
  private final TileFile.Scan scan;
  private int sentBytes;
  private @Nullable TileCheck check;

  /** The tile must have hashes in a range, outside which its rows need not be seen. */
  SavedTile(Tile tile, PositionRange hashes) {
    this.tile = tile.retain();
    this.files = tile.file.files;
    TileIndex index = tile.file.rows;
    this.scan =
        tile.file
        .new Scan(
            index,
            index.spans(hashes.first()) ? index.blockOf(hashes.first()) : 0,
            index.spans(hashes.last()) ? index.blockOf(hashes.last()) + 1 : index.blocks);
    this.gone = tile.goneNow();
    this.dueBlock = tile.dueBlock;
    this.goneRows = tile.file.rows.rows - tile.rows;
  }

  public long name() {
    return tile.file.label.name();
  }

  TileFile file() {
    return tile.file;
  }

  boolean has(int number) {
    return !Tile.isGone(gone, number);
  }

  /** Returns a list's first block that may have a row, if no row has left since this was saved. */
  int firstTimeBlock(int list) {
    return tile.firstTimeBlocks[list];
  }

  /** Spares later scans a block of a list by time, all of whose rows have left. */
  void noteEmptyTimeBlock(int list, int block) {
    if (tile.firstTimeBlocks[list] == block) {
      tile.firstTimeBlocks[list]++;
    }
  }

  /** Sees the next few thousand rows, and tells whether there are more. */
  public boolean seeSome(Consumer<TileRow> seer) {
    scan.seeSome((number, row) -> {
      if (has(number)) {
        seer.accept(row);
      }
    });
    return scan.hasMore();
  }

  /** Writes those of the next few thousand rows that pass a test, and tells if there are more. */
  public boolean writeRows(ByteWriter out, Predicate<TileRow> isWanted) {
    out.writeVarint(tile.file.kinds.length);
    Arrays.stream(tile.file.kinds).forEach(out::writeLong);
    out.writeAll(tile.file.timeLists, (list, _) -> list.field().write(out));
    int start = out.skip(Integer.BYTES) + Integer.BYTES;
    boolean hasMore =
        seeSome(row -> {
          if (isWanted.test(row)) {
            out.writeRaw(row.bytes, row.start, row.end() - row.start);
          }
        });
    Bytes.putInt(out.array(), start - Integer.BYTES, out.size() - start);
    out.writeLong(0);
    return hasMore;
  }

  public boolean hasMoreBytes() {
    return sentBytes < tile.file.label.fileBytes();
  }

  /**
   * Has another thread check the file, which is soon to be sent. Only this copy can mend its own
   * tile, so the receiver must not be the first to find out.
   */
  public void prepareBytes() {
    check = check != null ? check : new TileCheck(tile);
  }

  /** Writes the next piece of the file. */
  public void writeBytes(ByteWriter out) {
    prepareBytes();
    requireNonNull(check).finish();
    byte[] piece = new byte[Math.min(PIECE_BYTES, tile.file.label.fileBytes() - sentBytes)];
    files.read(List.of(new TileFiles.Read(name(), sentBytes, piece)));
    sentBytes += piece.length;
    out.writeBytes(piece);
  }

  public void writeEntry(ByteWriter out) {
    int rows = tile.file.rows.rows;
    tile.file.label.write(out);
    out.writeVarint(rows);
    out.writeVarint(dueBlock);
    out.writeVarint(goneRows);
    if (areFew(goneRows, rows)) {
      BitSet bits = BitSet.valueOf(gone);
      for (int before = 0, row = bits.nextSetBit(0);
          row >= 0;
          before = row, row = bits.nextSetBit(row + 1)) {
        out.writeVarint(row - before);
      }
    } else {
      Arrays.stream(gone).forEach(out::writeLong);
    }
  }

  private static boolean areFew(int goneRows, int rows) {
    return goneRows < rows / Byte.SIZE;
  }

  /** What {@link #writeEntry} wrote. */
  public static final class Entry {
    final TileFile.Label label;
    final int dueBlock;
    final long[] gone;
    private final int rows;

    public Entry(ByteReader in) {
      label = TileFile.Label.read(in);
      rows = in.readCount();
      dueBlock = in.readCount();
      gone = new long[Math.ceilDiv(rows, Long.SIZE)];
      int goneRows = in.readCount();
      if (areFew(goneRows, rows)) {
        for (int left = goneRows, row = 0; left > 0; left--) {
          row += in.readCount();
          gone[row >>> 6] |= 1L << row;
        }
      } else {
        Arrays.setAll(gone, _ -> in.readLong());
      }
    }

    /** How many rows are left in the tile. */
    public int liveRows() {
      return rows - Arrays.stream(gone).mapToInt(Long::bitCount).sum();
    }
  }

  @Override
  public void close() {
    if (check != null) {
      check.close();
    }
    tile.release();
  }
}
