package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFolder;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens the {@linkplain SavedTile saved tiles} of one snapshot, whose files may come with them. Or
 * only some of their rows come, and it makes tiles of those.
 */
public final class TileArrivals implements AutoCloseable {
  /** Rows that have come and are in no tile yet. See {@link TileSet} for their owners. */
  private record Gathered(TileSet set, long owners, TileBatch batch) {}

  private final TileFolder folder;
  private final MemoryBudget budget;
  private @Nullable Gathered gathered;

  /** The file that is arriving, or the tile that is being opened. */
  private @Nullable Long name;

  private int receivedBytes;

  public TileArrivals(TileSpace space) {
    this.folder = space.folder;
    this.budget = space.budget;
  }

  /** Takes a piece of the file whose entry comes next. */
  public void readBytes(ByteReader in) {
    name = name != null ? name : Long.valueOf(folder.newName());
    int length = in.readCount();
    if (!folder.files.hasRoom(length)
        || !folder.files.write(name, receivedBytes, in.array(), in.skip(length), length)) {
      throw new IllegalArgumentException("this node's disk has no room for it");
    }
    receivedBytes += length;
  }

  /**
   * Shows a test some rows, and keeps those that pass. Nothing finds them until they have been
   * {@linkplain #flush flushed}.
   *
   * @param set with none, no row may pass
   */
  public void readRows(ByteReader in, @Nullable TileSet set, Predicate<TileRow> stays) {
    long[] kinds = in.readAll(ByteReader::readLong).stream().mapToLong(kind -> kind).toArray();
    List<TimeField> fields = in.readAll(TimeField::read);
    int length = Bytes.getInt(in.array(), in.skip(Integer.BYTES));
    int start = in.skip(length + Long.BYTES);
    TileBatch batch = set == null ? new TileBatch(0) : batchFor(set, set.ownersOf(kinds), length);
    fields.forEach(batch::listBy);
    TileRow row = new TileRow();
    for (int at = start; at < start + length; ) {
      at = row.read(in.array(), at, kinds);
      if (stays.test(row)) {
        batch.add(row);
      }
    }
  }

  private TileBatch batchFor(TileSet set, long owners, int bytes) {
    if (gathered != null
        && (!gathered.set.equals(set)
            || gathered.owners != owners
            || gathered.batch.bytes() + bytes > budget.bytesInATile())) {
      flush();
    }
    if (gathered == null) {
      gathered = new Gathered(set, owners, new TileBatch(budget, budget.bytesInATile()));
    }
    return gathered.batch;
  }

  /** Makes a tile of the rows that have come. */
  public void flush() {
    if (gathered == null) {
      return;
    }
    Gathered rows = gathered;
    gathered = null;
    if (rows.batch.count() > 0) {
      name = folder.newName();
      TileWriter.Written written = TileWriter.writeUnsynced(folder.files, name, rows.batch, 0);
      if (written == null) {
        throw new IllegalArgumentException("this node's disk did not take it");
      }
      folder.noteUnsynced(name);
      name = null;
      rows.set.add(new Tile(folder, written.file()), written.prints(), /* isOneOfMany= */ true);
    }
    rows.batch.recycle();
  }

  /** Adds a tile to a set. It reads no row, unless the file has just come. */
  public void add(SavedTile.Entry entry, TileSet set) {
    boolean isNew = receivedBytes > 0;
    Tile tile = open(entry);
    if (isNew) {
      tile.file.check();
    }
    join(tile, set);
  }

  /**
   * Shows a test each row of a tile, and adds the tile with those that pass. Until then nothing
   * finds its rows.
   *
   * @param set with none, no row may pass
   */
  public void sift(SavedTile.Entry entry, @Nullable TileSet set, Predicate<TileRow> stays) {
    boolean isNew = receivedBytes > 0;
    Tile tile = open(entry);
    tile.file.scan(
        tile.file.rows,
        (number, row) -> {
          if (tile.has(number) && !stays.test(row)) {
            tile.remove(number);
          }
        });
    if (set == null || tile.rows == 0) {
      name = null;
      tile.release();
      return;
    } else if (isNew) {
      tile.file.checkOtherBlocks();
    }
    join(tile, set);
  }

  private Tile open(SavedTile.Entry entry) {
    long own = name != null ? name : entry.label.name();
    if (name == null) {
      name = own;
      folder.use(own);
    } else {
      folder.noteUnsynced(own);
    }
    receivedBytes = 0;
    if (folder.isDamaged(own)) {
      throw new DamagedTileException(own);
    }
    Tile tile = new Tile(folder, new TileFile(folder.files, entry.label.named(own), true));
    tile.setGone(entry.gone);
    tile.dueBlock = entry.dueBlock;
    return tile;
  }

  private void join(Tile tile, TileSet set) {
    byte[] prints = tile.file.readPrints();
    name = null;
    set.add(tile, prints, /* isOneOfMany= */ true);
  }

  /** Lets go of a file that has not become a tile. */
  @Override
  public void close() {
    if (name != null) {
      folder.release(name);
      name = null;
    }
  }
}
