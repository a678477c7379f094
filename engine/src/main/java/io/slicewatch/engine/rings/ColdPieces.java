package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.tiles.SavedTile;

/** Decodes the pieces of one {@link ColdSnapshot}, for an engine that has the snapshot's cuts. */
public abstract class ColdPieces {
  /** A kind as it was saved. */
  @SuppressWarnings("ArrayRecordComponent")
  record Kind(byte[] description, SavedShape shape, long rows, long[] digests) {}

  final EngineCore engine;

  /** Whether the sums and tiles are of more than the snapshot's range. */
  boolean isPart;

  ColdPieces(EngineCore engine) {
    this.engine = engine;
  }

  abstract void source(int source, long uses);

  abstract void startSet();

  abstract void kind(Kind kind);

  abstract void bytes(ByteReader in);

  abstract void rows(ByteReader in);

  abstract void tile(SavedTile.Entry entry);

  /** Throws {@link IllegalArgumentException} if the pieces do not add up. */
  public void finish() {}

  public void read(ByteReader in) {
    while (in.hasMore()) {
      switch (in.readByte()) {
        case ColdSnapshot.SOURCE -> {
          int length = in.readCount();
          source(
              engine.sources().intern(in.array(), in.skip(length), length, in.readLong()),
              in.readVarint());
        }
        case ColdSnapshot.PART -> isPart = true;
        case ColdSnapshot.SET -> startSet();
        case ColdSnapshot.KIND -> kind(readKind(in));
        case ColdSnapshot.BYTES -> bytes(in);
        case ColdSnapshot.ROWS -> rows(in);
        case ColdSnapshot.TILE -> tile(new SavedTile.Entry(in));
        default -> throw new IllegalArgumentException("a snapshot has tiles of an unknown kind");
      }
    }
  }

  private Kind readKind(ByteReader in) {
    byte[] description = in.readBytes();
    SavedShape shape = SavedShape.read(new ByteReader(description, 0, description.length), engine);
    long rows = in.readVarint();
    return new Kind(
        description, shape, rows, shape.parts().stream().mapToLong(_ -> in.readLong()).toArray());
  }
}
