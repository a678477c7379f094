package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuPriorityTest {
  private static final long MS = 1_000_000;

  private final CpuPriority node = new CpuPriority();

  @Test
  void spareWorkRunsFlatOutWhileTheLeadingCopiesKeepUp() {
    node.leadingTurnEnded(100 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void aLeadingCopyThatHasACoreToItselfHoldsNobodyUp() {
    node.leadingTurnEnded(5_000 * MS, 0.95, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void spareWorkRestsWhileALeadingCopyIsShortOfCpuAndNoLonger() {
    node.leadingTurnEnded(500 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isEqualTo(300 * MS);
    assertThat(node.restNs(5_000 * MS, MS)).isEqualTo(2_000 * MS);
    assertThat(node.restNs(20 * MS, 700 * MS)).isZero();
  }
}
