package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.tiles.SavedTile;
import io.slicewatch.engine.tiles.TileArrivals;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TileSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives an engine's rings the tiles that one {@link ColdSnapshot} wrote.
 *
 * <p>A restart or a move takes the saved sums, and reads no row. Otherwise each row is read once.
 * Rows outside the engine's range are marked as gone, the others are summed, and those that its
 * rings could not find there are taken out: their rules now have other families, or another
 * snapshot may have them too.
 */
public final class ColdRestore extends ColdPieces {
  private final RingStore store;
  private final ColdRings cold;
  private final PositionRange range;
  private final boolean overlaps;
  private final RowInstaller installer;
  private final RowImage image = new RowImage();
  private final RowKey key = new RowKey();
  private final Map<Long, Saved> kindsOfSet = new LinkedHashMap<>();
  private final TileArrivals arrivals;

  /** The family that takes the tiles of the present set, if any can. */
  private @Nullable RuleFamily family;

  private boolean hasTiles;
  private boolean sifts;

  /** A saved kind, and the rings' own for it if its rows can stay in their tiles. */
  private record Saved(Kind kind, @Nullable ColdKind own) {}

  /** See {@link RingRestore#RingRestore}. */
  public ColdRestore(RingStore store, PositionRange range, boolean overlaps) {
    super(store.engine);
    this.store = store;
    this.cold = store.cold;
    this.range = range;
    this.overlaps = overlaps;
    this.installer = new RowInstaller(engine, store.engineRows);
    this.arrivals = cold.newArrivals();
  }

  private boolean takesSums() {
    return !isPart && range.equals(engine.range()) && !overlaps;
  }

  @Override
  void source(int source, long uses) {
    cold.codec.addUses(source, takesSums() ? uses : 0);
  }

  @Override
  void startSet() {
    kindsOfSet.clear();
    family = null;
    hasTiles = false;
  }

  @Override
  void kind(Kind kind) {
    SavedShape.InRings own = kind.shape().in(store);
    family = family == null && own != null ? own.shape().family : family;
    ColdKind kept =
        own != null && own.shape().family.equals(family)
            ? cold.kind(kind.description(), kind.shape(), own)
            : null;
    kindsOfSet.put(ColdKind.idOf(kind.description()), new Saved(kind, kept));
  }

  @Override
  void bytes(ByteReader in) {
    arrivals.readBytes(in);
  }

  @Override
  void rows(ByteReader in) {
    TileSet set = family == null ? null : cold.set(family);
    store.engineRows.addIdle(() -> arrivals.readRows(in, set, this::stays));
  }

  @Override
  public void finish() {
    arrivals.flush();
  }

  @Override
  void tile(SavedTile.Entry entry) {
    if (!hasTiles) {
      hasTiles = true;
      sifts = !takesSums() || kindsOfSet.values().stream().anyMatch(saved -> saved.own == null);
      kindsOfSet.values().stream().filter(_ -> !sifts).forEach(ColdRestore::takeSums);
    }
    TileSet set = family == null ? null : cold.set(family);
    if (sifts || set == null) {
      store.engineRows.addIdle(() -> arrivals.sift(entry, set, this::stays));
    } else {
      arrivals.add(entry, set);
    }
  }

  private static void takeSums(Saved saved) {
    ColdKind own = requireNonNull(saved.own);
    own.rows += saved.kind.rows();
    Arrays.setAll(own.digests, part -> own.digests[part] + saved.kind.digests()[part]);
  }

  private boolean stays(TileRow row) {
    Saved saved = requireNonNull(kindsOfSet.get(row.kind));
    SavedShape shape = saved.kind.shape();
    int at = cold.codec.read(shape, row, image.words);
    if (takesSums()) {
      cold.codec.count(shape, image.words, -1);
    }
    PositionRange positions = shape.positions(engine.program(), key, row.bytes, at);
    if (!engine.range().overlaps(positions) || !range.overlaps(positions)) {
      return false;
    }
    boolean mayRepeat = overlaps || (!range.contains(positions) && !range.contains(engine.range()));
    if (saved.own == null || mayRepeat) {
      installer.addInstances(store, shape, image, row.bytes, at, mayRepeat);
      return false;
    }
    cold.count(saved.own, image, row.hash, row.bytes, at, 1);
    return true;
  }
}
