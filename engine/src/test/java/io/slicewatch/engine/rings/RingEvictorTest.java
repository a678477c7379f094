package io.slicewatch.engine.rings;

import static io.slicewatch.engine.rings.HoldRings.KEPT;
import static io.slicewatch.engine.rings.HoldRings.SECOND;
import static io.slicewatch.engine.rings.HoldRings.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** Which rows leave. Each that comes back has cost a write and a read for little. */
class RingEvictorTest {
  private static final String PILE_UP = SETTLED.replace("after 3m -> done", "on hold -> done");
  private static final int MIB = 1 << 20;
  private static final int HOLDS_IN_A_PASS = 2500;

  /** A quarter of a second of holds. Each is captured within 20 s. */
  private static void playPass(HoldRings holds, int pass) {
    for (int i = 0; i < HOLDS_IN_A_PASS; i++) {
      holds.step("hold", 0, (long) pass * HOLDS_IN_A_PASS + i);
      int earlier = pass - 1 - i % 80;
      if (earlier >= 0) {
        holds.step("capture", 0, (long) earlier * HOLDS_IN_A_PASS + i);
      }
    }
    holds.advance(SECOND / 4);
  }

  private static long openHoldsInTiles(HoldRings holds) {
    return holds.rings().cold.kinds().stream()
        .filter(kind -> kind.own.shape().timed != 0)
        .mapToLong(kind -> kind.rows)
        .sum();
  }

  @Test
  void idleTotalsStayWhileThereIsRoomAndTheyAreFewBesideOtherRows() {
    String total = HoldRings.OTHERS.substring(HoldRings.OTHERS.indexOf("rule total"));
    try (HoldRings holds = new HoldRings(SETTLED.replace("30s", "5m") + total, true)) {
      holds.spelling = Long::toString;
      holds.engine.limitMemory(new MemoryBudget(1L << 30), new HeapTileFiles().newFolder());
      for (int hold = 0; hold < 2_000_000; hold++) {
        holds.step("hold", Math.max(0, hold - 1_400_000), hold);
        if (hold % 100_000 == 0) {
          holds.advance(SECOND);
        }
      }
      for (int second = 0; second < 120; second++) {
        holds.advance(SECOND);
      }
      assertThat(holds.engine.tileBytes()).isZero();

      for (int second = 0; second < 200; second++) {
        holds.advance(SECOND);
      }
      assertThat(holds.engine.tileBytes()).isPositive();
    }
  }

  @Test
  void settledHoldsLeaveAtOnceSoThatOpenOnesCanStay() {
    MemoryBudget budget = new MemoryBudget(8 * MIB);
    try (HoldRings holds = new HoldRings(PILE_UP, true)) {
      holds.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      holds.advance(1);
      for (int pass = 0; pass < 200; pass++) {
        playPass(holds, pass);
      }

      assertThat(holds.rings().cold.holdsAny(0)).isTrue();
      assertThat(openHoldsInTiles(holds)).isZero();
    }
  }

  @Test
  void rowsInUseWaitForOtherEnginesToMakeRoomUntilMemoryIsNearlyTight() {
    MemoryBudget budget = new MemoryBudget(64 * MIB);
    try (HoldRings holds = new HoldRings(PILE_UP, true)) {
      holds.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      holds.advance(1);
      for (int pass = 0; pass < 160; pass++) {
        long othersBytes = (pass < 120 ? 66L : 80L) * MIB - budget.residentBytes();
        budget.add(othersBytes, othersBytes);
        playPass(holds, pass);
        if (pass < 120) {
          assertThat(openHoldsInTiles(holds)).isZero();
        }
      }

      assertThat(budget.isTight()).isFalse();
      assertThat(openHoldsInTiles(holds)).isPositive();
    }
  }

  /** The logs' syncs wait behind such a burst of writes, though nothing needs the memory. */
  @Test
  @KnownBug("N6902")
  void withRoomToSpareTheRowsOfAFastFillLeaveOverTenSecondsAtLeast() {
    try (HoldRings holds = new HoldRings(KEPT, true)) {
      holds.spelling = Long::toString;
      holds.engine.limitMemory(new MemoryBudget(1L << 30), new HeapTileFiles().newFolder());
      fill(holds, 2_000_000);

      long mostBytes = 0;
      for (int second = 0; second < 120; second++) {
        long beforeBytes = holds.engine.tileBytes();
        for (int pass = 0; pass < 10; pass++) {
          holds.advance(SECOND / 10);
        }
        mostBytes = Math.max(mostBytes, holds.engine.tileBytes() - beforeBytes);
      }
      assertThat(mostBytes).isPositive().isLessThanOrEqualTo(holds.engine.tileBytes() / 10);
    }
  }

  @Test
  @KnownBug("N6701")
  void aCopyThatLoadsIdleRowsSendsThoseToTilesAndNotALiveCopysRowsInUse() {
    MemoryBudget budget = new MemoryBudget(32 * MIB);
    try (HoldRings live = new HoldRings(PILE_UP, true);
        HoldRings donor = new HoldRings(KEPT, true);
        HoldRings loading = new HoldRings(KEPT, true)) {
      live.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      loading.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      fill(donor, 1_500_000);
      live.advance(1);
      int pass = 0;
      while (pass < 100) {
        playPass(live, pass++);
      }

      long mostInTiles = openHoldsInTiles(live);
      Restore restore = loading.engine.restore();
      try (Snapshot snapshot = donor.engine.snapshot(PositionRange.ALL, TileCarriage.FILES)) {
        for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
          restore.add(chunk);
          playPass(live, pass++);
          mostInTiles = Math.max(mostInTiles, openHoldsInTiles(live));
        }
      }
      restore.finish();
      assertThat(mostInTiles).isZero();
    }
  }

  /** Opens a million holds a second. */
  private static void fill(HoldRings holds, int count) {
    for (int hold = 0; hold < count; hold++) {
      holds.step("hold", 0, hold);
      if (hold % 100_000 == 0) {
        holds.advance(SECOND / 10);
      }
    }
  }
}
