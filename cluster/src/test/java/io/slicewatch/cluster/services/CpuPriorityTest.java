package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuPriorityTest {
  private static final long MS = 1_000_000;

  private final CpuPriority node = new CpuPriority();

  @Test
  void aNewCopyRunsFlatOutWhileTheLiveOnesKeepUp() {
    node.leftOver(100 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void aLiveCopyThatHasACoreToItselfHoldsNobodyUp() {
    node.leftOver(5_000 * MS, 0.95, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void theClaimOfAnOnlyCopyIsToldApartFromOthers() {
    node.leftOver(500 * MS, 0.4, 0);
    node.leftOverByOnlyCopy(100 * MS, 0.4, 0);
    assertThat(node.isClaimedByOnlyCopy(MS)).isFalse();

    node.leftOverByOnlyCopy(500 * MS, 0.4, 1_000 * MS);
    assertThat(node.restNs(20 * MS, 1_001 * MS)).isPositive();
    node.leftOver(500 * MS, 0.4, 1_200 * MS);
    assertThat(node.isClaimedByOnlyCopy(1_300 * MS)).isTrue();
    assertThat(node.isClaimedByOnlyCopy(1_500 * MS)).isFalse();
  }

  @Test
  void itRestsWhileALiveCopyIsBehindAndNoLonger() {
    node.leftOver(500 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isEqualTo(140 * MS);
    assertThat(node.restNs(5_000 * MS, MS)).isLessThan(1_000 * MS);
    assertThat(node.restNs(20 * MS, 500 * MS)).isZero();
  }
}
