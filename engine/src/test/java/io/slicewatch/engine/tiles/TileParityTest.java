package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every way of reading a tile mends what parity can, and the log says how much that was. */
class TileParityTest {
  private static final TimeField FIELD = new TimeField(1, 0);
  private static final int[] PARENTS = {7};

  enum Reading {
    BY_HASH,
    BY_PARENT,
    BY_DEADLINE,
    BY_TIME,
    ALL,
    AFTER_A_FOLD,
    AFTER_A_RESTART,
    AFTER_A_MOVE
  }

  @ParameterizedTest
  @EnumSource
  void aFlippedBitInAnyByteChangesNoRow(Reading reading) {
    List<String> expected;
    int fileBytes;
    try (OneTile sound = new OneTile(60)) {
      fileBytes = sound.file.label.fileBytes();
      expected = sound.rows(reading);
    }
    assertThat(expected).hasSize(60);
    int mends = 0;
    for (int at = 0; at < fileBytes; at++) {
      try (OneTile tile = new OneTile(60)) {
        tile.flip(at, 1);
        assertThat(tile.rows(reading)).as("byte %d", at).isEqualTo(expected);
        mends += tile.files.warnings.size();
      }
    }
    assertThat(mends).isPositive();
  }

  /** Of 65 sectors in a row, the first and the last have the same place in their stripes. */
  @Test
  void aTileThatIsPartlyMendedIsNotCalledMended() {
    try (OneTile tile = new OneTile(10_000)) {
      tile.flip(0, TileParity.STRIPE_BYTES + 1);

      assertThatThrownBy(tile.file::check).isInstanceOf(DamagedTileException.class);
      assertThat(tile.files.warnings)
          .singleElement()
          .asString()
          .contains("damaged 65 KiB", "only 63 KiB");
    }
  }

  @Test
  void whatAnotherThreadMendsMeanwhileIsNotCalledUnmended() {
    try (OneTile tile = new OneTile(10_000)) {
      tile.flip(0, 2048);
      tile.files.afterEachWrite =
          () -> {
            tile.files.afterEachWrite = () -> {};
            tile.file.check();
          };

      tile.file.check();

      assertThat(tile.files.warnings)
          .isNotEmpty()
          .allMatch(each -> each.endsWith("which is now mended"));
    }
  }

  private static final class OneTile implements AutoCloseable {
    final HeapTileFiles files = new HeapTileFiles();
    final TileSpace space = new TileSpace(files.newFolder(), new MemoryBudget(1 << 20));
    final TileSet set = new TileSet(space, _ -> 1);
    final long[] hashes;
    final TileFile file;

    OneTile(int rows) {
      hashes = new SplittableRandom(1).longs(rows).toArray();
      TileBatch batch = new TileBatch(0);
      batch.listBy(FIELD);
      for (int i = 0; i < rows; i++) {
        int at = batch.add(hashes[i], FIELD.kind(), i, PARENTS, Long.BYTES);
        Bytes.putLong(batch.array(), at, i);
      }
      set.write(batch).finish(_ -> true);
      file = set.tiles.getFirst().file;
    }

    void flip(int from, int length) {
      byte[] bytes = requireNonNull(files.contents.get(file.label.name()));
      for (int at = from; at < from + length; at++) {
        bytes[at] ^= (byte) (1 << at % Byte.SIZE);
      }
    }

    List<String> rows(Reading reading) {
      List<String> rows = new ArrayList<>();
      Consumer<TileRow> seer =
          row -> rows.add(row.hash + " " + row.kind + " " + Bytes.getLong(row.bytes, row.at));
      switch (reading) {
        case BY_HASH -> set.want().withHashes(hashes, 0, hashes.length, 0).see(seer);
        case BY_PARENT -> set.seeChildren(PARENTS, seer);
        case BY_DEADLINE -> set.takeDue(0, 0, TileRow.NEVER, Integer.MAX_VALUE, seer::accept);
        case BY_TIME -> seeByTime(seer);
        case ALL -> set.seeAll(_ -> true, seer);
        case AFTER_A_FOLD -> seeFolded(seer);
        case AFTER_A_RESTART -> seeLoaded(space, /* sendsFile= */ false, seer);
        case AFTER_A_MOVE ->
            seeLoaded(
                new TileSpace(new HeapTileFiles().newFolder(), space.budget),
                /* sendsFile= */ true,
                seer);
      }
      return rows;
    }

    private void seeByTime(Consumer<TileRow> seer) {
      try (SavedTile saved = set.save(PositionRange.ALL).getFirst()) {
        TimeScan scan = new TimeScan(List.of(saved), 0, _ -> Long.MAX_VALUE);
        while (scan.hasMore()) {
          scan.seeSome((_, row) -> seer.accept(row));
        }
      }
    }

    /** Small tiles of another kind join it. */
    private void seeFolded(Consumer<TileRow> seer) {
      for (int i = 1; i < TileFold.TILES; i++) {
        TileBatch batch = new TileBatch(0);
        Arrays.stream(hashes).forEach(hash -> batch.add(~hash, 2, 0, PARENTS, Long.BYTES));
        set.write(batch).finish(_ -> true);
      }
      set.tidy();
      set.tidy();
      assertThat(files.names()).doesNotContain(file.label.name());
      set.seeAll(kind -> kind == FIELD.kind(), seer);
    }

    private void seeLoaded(TileSpace into, boolean sendsFile, Consumer<TileRow> seer) {
      try (SavedTile saved = set.save(PositionRange.ALL).getFirst();
          TileSet loaded = new TileSet(into, _ -> 1);
          TileArrivals arrivals = new TileArrivals(into)) {
        if (sendsFile) {
          arrivals.readBytes(written(saved::writeBytes));
        }
        arrivals.add(new SavedTile.Entry(written(saved::writeEntry)), loaded);
        loaded.want().withHashes(hashes, 0, hashes.length, 0).see(seer);
      }
    }

    private static ByteReader written(Consumer<ByteWriter> writer) {
      ByteWriter out = new ByteWriter(256);
      writer.accept(out);
      return new ByteReader(out.array(), 0, out.size());
    }

    @Override
    public void close() {
      set.close();
    }
  }
}
