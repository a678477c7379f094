package io.slicewatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.services.DiskBudget;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
  private static final long GIB = 1L << 30;

  @Test
  void whereLogsStopCheckpointsStillFitOneAfterAnother() {
    DiskBudget budget = new DiskBudget();
    budget.expect(1, GIB);
    budget.expect(2, GIB);
    assertThat(budget.roomForLogs(2 * GIB)).isZero();

    assertThat(budget.claim(1, 2 * GIB)).isTrue();
    assertThat(budget.claim(2, 2 * GIB)).isFalse();
    budget.finished(1);
    assertThat(budget.claim(2, 2 * GIB)).isTrue();

    budget.forget(1);
    budget.forget(2);
    assertThat(budget.roomForLogs(2 * GIB)).isEqualTo(2 * GIB);
  }
}
