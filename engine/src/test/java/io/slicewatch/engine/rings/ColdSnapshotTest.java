package io.slicewatch.engine.rings;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.rows.Engine;
import org.junit.jupiter.api.Test;

/** What a cut or a move costs. {@code TiersAreInvisibleTest} checks what arrives. */
class ColdSnapshotTest {
  @Test
  void aPieceIsSentItsOwnRowsAloneAndWritesThemOnce() {
    HeapTileFiles files = new HeapTileFiles();
    HeapTileFiles piecesFiles = new HeapTileFiles();
    PositionRange quarter = PositionRange.part(1, 4);
    try (HoldRings holds = new HoldRings(HoldRings.KEPT, true);
        Engine piece = Engine.create(holds.engine.program(), quarter, new Sources(), _ -> {})) {
      piece.useRings();
      holds.engine.limitMemory(new MemoryBudget(8 << 20), files.newFolder());
      piece.limitMemory(new MemoryBudget(8 << 20), piecesFiles.newFolder());
      fill(holds);
      long tileBytes = holds.engine.tileBytes();
      files.bytesRead = 0;

      long sentBytes = 0;
      Restore restore = piece.restore();
      try (Snapshot snapshot = holds.engine.snapshot(quarter, TileCarriage.FILES)) {
        for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; sentBytes += chunk.length) {
          restore.add(chunk);
        }
      }
      restore.finish();

      assertThat(piece.rows()).isBetween(145_000L, 155_000L);
      assertThat(files.bytesRead).isLessThan(tileBytes / 4);
      assertThat(sentBytes).isLessThan(tileBytes / 3);
      assertThat(piecesFiles.bytesWritten).isEqualTo(piece.tileBytes()).isLessThan(tileBytes / 3);
    }
  }

  @Test
  void aMoveChecksTilesOffTheEnginesThread() {
    HeapTileFiles files = new HeapTileFiles();
    try (HoldRings holds = new HoldRings(HoldRings.KEPT, true)) {
      holds.engine.limitMemory(new MemoryBudget(8 << 20), files.newFolder());
      fill(holds);
      files.holdsJobs = true;

      long ownReadBytes = 0;
      try (Snapshot snapshot = holds.engine.snapshot(PositionRange.ALL, TileCarriage.FILES)) {
        for (files.bytesRead = 0; snapshot.nextChunk() != null; files.bytesRead = 0) {
          ownReadBytes += files.bytesRead;
          files.runJobs();
        }
      }
      assertThat(ownReadBytes).isLessThan(holds.engine.tileBytes() * 11 / 10);
    }
  }

  private static void fill(HoldRings holds) {
    for (int hold = 0; hold < 600_000; hold++) {
      holds.step("hold", 0, hold);
      if (hold % 2500 == 0) {
        holds.advance(250_000_000);
      }
    }
  }
}
