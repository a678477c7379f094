package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.paths.RowImage;
import org.jspecify.annotations.Nullable;

/** Gives an engine the rows that one {@link RingSnapshot} wrote. */
public final class RingRestore extends RingPieces {
  private final RowImage image = new RowImage();
  private final EngineRows engineRows;
  private final @Nullable RingStore store;
  private final PositionRange range;
  private final boolean overlaps;
  private final RowInstaller installer;
  private final RowKey key = new RowKey();
  private final long[] salted = new long[RingFetcher.MOST];

  /** The rings' own shape for the rows that are being read, if there is one. */
  private SavedShape.@Nullable InRings own;

  /**
   * Starts on a snapshot.
   *
   * @param store the engine's rings, if it has any
   * @param range that of the snapshot
   * @param overlaps whether an earlier snapshot had some of that range
   */
  public RingRestore(
      EngineCore engine,
      @Nullable RingStore store,
      EngineRows engineRows,
      PositionRange range,
      boolean overlaps) {
    super(engine);
    this.engineRows = engineRows;
    this.store = store;
    this.range = range;
    this.overlaps = overlaps;
    this.installer = new RowInstaller(engine, engineRows);
  }

  @Override
  public void read(ByteReader in) {
    engineRows.addIdle(() -> super.read(in));
  }

  @Override
  void start(SavedShape saved) {
    own = store == null ? null : saved.in(store);
  }

  @Override
  void take(SavedShape saved, byte[] bytes, int count) {
    RingStore rings = store != null && store.hasRoom() ? store : null;
    if (rings != null && own != null) {
      for (int i = 0; i < count; i++) {
        salted[i] = hashes[i] ^ own.shape().family.salt;
      }
      rings.fetcher.fetchBuckets(salted, count);
    }

    boolean isSameRange = range.equals(engine.range());
    for (int i = 0; i < count; i++) {
      int at = keyStarts[i];
      boolean mayRepeat = overlaps;
      if (!isSameRange) {
        PositionRange positions = saved.positions(program, key, bytes, at);
        if (!engine.range().overlaps(positions)) {
          continue;
        }
        mayRepeat |= !range.contains(positions) && !range.contains(engine.range());
      }
      for (int word = 0; word < saved.words(); word++) {
        image.words[word] = words[word][i];
      }
      if (rings == null
          || own == null
          || mayRepeat
          || !installer.putIfNew(
              rings, saved, own, image, hashes[i], bytes, at, RowRing.Inflow.STEPPED)) {
        installer.addInstances(rings, saved, image, bytes, at, mayRepeat);
      }
    }
  }
}
