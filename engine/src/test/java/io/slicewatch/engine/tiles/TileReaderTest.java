package io.slicewatch.engine.tiles;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What it costs to bring rows back by their hashes. */
class TileReaderTest {
  private static final int ROWS = 40_000;

  private final HeapTileFiles files = new HeapTileFiles();
  private final TileSet set =
      new TileSet(new TileSpace(files.newFolder(), new MemoryBudget(1 << 28)), _ -> 0);
  private final long[] hashes = new SplittableRandom(1).longs(ROWS).toArray();

  @AfterEach
  void close() {
    set.close();
  }

  private void write(boolean isInUse) {
    TileBatch batch = new TileBatch(0);
    batch.isInUse = isInUse;
    Arrays.stream(hashes).forEach(hash -> batch.add(hash, 1, TileRow.NEVER, new int[0], 58));
    set.write(batch).finish(_ -> true);
    files.reads = 0;
    files.bytesRead = 0;
  }

  private void take(int count) {
    List<Long> taken = new ArrayList<>();
    set.want().withHashes(hashes, 0, count, 0).take(row -> taken.add(row.hash));
    assertThat(taken.stream().mapToLong(hash -> hash).sorted().toArray())
        .isEqualTo(Arrays.stream(hashes, 0, count).sorted().toArray());
  }

  @Test
  void rowsThatLieCloseTogetherShareReads() {
    write(false);

    take(ROWS / 10);

    assertThat(files.reads).isLessThan(ROWS / 10 / 20);
  }

  @Test
  void aRowInUseIsReadWithFewOthers() {
    write(true);

    take(50);

    assertThat(files.bytesRead / 50).isLessThan(1000);
  }

  @Test
  void whoeverSeesARowMayAskForOthersMeanwhile() {
    write(false);
    List<Long> seen = new ArrayList<>();

    set.want()
        .withHashes(hashes, 0, 100, 0)
        .see(row -> {
          set.want().withHashes(hashes, 100, 200, 0).see(_ -> {});
          seen.add(row.hash);
        });

    assertThat(seen)
        .containsExactlyInAnyOrderElementsOf(Arrays.stream(hashes, 0, 100).boxed().toList());
  }
}
