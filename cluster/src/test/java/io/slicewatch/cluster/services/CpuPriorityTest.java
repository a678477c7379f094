package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.testing.KnownBug;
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

  /** On a small node a tick takes two passes, and the collector a fifth of the time. */
  @Test
  @KnownBug("N8151")
  void aLeadingCopyThatEndsEachTicksBacklogLeavesTimeForATwin() {
    for (long tickNs = 0; tickNs <= 60_000 * MS; tickNs += 400 * MS) {
      node.leadingTurnEnded(200 * MS, 0.8, tickNs);
    }

    assertThat(node.restNs(20 * MS, 60_300 * MS)).isZero();
  }
}
