package io.slicewatch.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TileSizeTest {
  private static final int REGION_BYTES = 4 << 20;

  @Test
  void aBatchThatTakesRegionsOfItsOwnNearlyFillsThem() {
    for (long mib = 1; mib < 1024; mib++) {
      MemoryBudget budget = new MemoryBudget(mib << 20);
      int length = budget.takeBatchArray(budget.bytesInATile()).length;
      if (length >= REGION_BYTES / 2) {
        assertThat(length % REGION_BYTES).isBetween(REGION_BYTES / 10 * 9, REGION_BYTES - 64);
      }
    }
  }
}
