package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TileFolder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens the {@linkplain SavedTile saved tiles} of one snapshot, whose files may come with them. */
public final class TileArrivals implements AutoCloseable {
  private final TileFolder folder;

  /** The file that is arriving, or the tile that is being opened. */
  private @Nullable Long name;

  private int receivedBytes;

  public TileArrivals(TileSpace space) {
    this.folder = space.folder;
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
        0,
        tile.file.rows.blocks,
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
