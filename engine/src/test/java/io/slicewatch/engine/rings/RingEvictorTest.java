package io.slicewatch.engine.rings;

import static io.slicewatch.engine.rings.HoldRings.SECOND;
import static io.slicewatch.engine.rings.HoldRings.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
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
}
