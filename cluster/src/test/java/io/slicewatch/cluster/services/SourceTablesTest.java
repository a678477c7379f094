package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Sources;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SourceTablesTest {
  private static final long CHECKPOINT_PERIOD_NS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryBudget budget = new MemoryBudget(1 << 20, 1 << 20);

  /** Room for about 150 sources that are not needed. */
  private final SourceTables tables = new SourceTables(1 << 20, budget);

  private final Sources[] byCopy = {tables.join(0).sources(), tables.join(1).sources()};
  private int moves;

  private void checkpoint(int round, int liveSources) {
    int copy = round % 2;
    if (tables.shouldMove(copy, round * CHECKPOINT_PERIOD_NS)) {
      moves++;
      byCopy[copy] = tables.join(copy).sources();
    }
    for (int i = 0; i < liveSources; i++) {
      byCopy[copy].intern("live", i);
    }
    tables.charge();
  }

  @Test
  void sourcesThatComeAndGoLeaveTheTablesLevel() {
    for (int round = 0; round < 5000; round++) {
      checkpoint(round, 100);
      for (Sources sources : byCopy) {
        sources.intern("passing", round);
        assertThat(sources.size()).isLessThan(400);
      }
    }
    assertThat(moves).isBetween(2, 50);
  }

  @Test
  void sourcesThatInstancesPinFillTheBudgetUntilThoseHaveEnded() {
    for (int round = 0; round < 30; round++) {
      checkpoint(round, 5000);
      assertThat(budget.isExhausted()).isTrue();
    }

    for (int round = 30; round < 50; round++) {
      checkpoint(round, 100);
    }

    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  void sourcesThatHaveGoneAreShedBeforeTheyFillIt() {
    for (int round = 0; round < 200; round++) {
      checkpoint(round, 2000);
      for (int i = 0; i < 50; i++) {
        byCopy[round % 2].intern("passing", 50L * round + i);
      }
      assertThat(budget.isExhausted()).isFalse();
    }
  }

  @Test
  void alsoIfTheyWouldFillItBeforeANewTableHasSettled() {
    for (int round = 0; round < 2000; round++) {
      int copy = round % 2;
      if (tables.shouldMove(copy, round * CHECKPOINT_PERIOD_NS / 10)) {
        byCopy[copy] = tables.join(copy).sources();
      }
      for (int i = 0; i < 200; i++) {
        byCopy[copy].intern("passing", 200L * round + i);
      }
      tables.charge();
      assertThat(budget.isExhausted()).isFalse();
    }
  }

  @Test
  void longNamesCountByTheirSize() {
    for (int i = 0; i < 100; i++) {
      byCopy[0].intern("x".repeat(5000), i);
    }
    tables.charge();

    assertThat(budget.isExhausted()).isTrue();
    assertThat(tables.isPressing(0)).isTrue();
  }

  @Test
  void manySourcesThatAreAllNeededMoveEachCopyOnce() {
    for (int round = 0; round < 100; round++) {
      checkpoint(round, 1000);
    }
    assertThat(moves).isEqualTo(2);
  }
}
