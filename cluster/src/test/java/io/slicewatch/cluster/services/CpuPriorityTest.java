package io.slicewatch.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuPriorityTest {
  private static final long MS = 1_000_000;

  private final CpuPriority node = new CpuPriority();

  @Test
  void spareWorkRunsFlatOutWhileTheLeadingCopiesKeepUp() {
    node.leadingTurnEnded(1, 100 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void aLeadingCopyThatHasACoreToItselfHoldsNobodyUp() {
    node.leadingTurnEnded(1, 5_000 * MS, 0.95, 0);
    assertThat(node.restNs(20 * MS, MS)).isZero();
  }

  @Test
  void spareWorkRestsWhileALeadingCopyIsShortOfCpuAndNoLonger() {
    node.leadingTurnEnded(1, 500 * MS, 0.4, 0);
    assertThat(node.restNs(20 * MS, MS)).isEqualTo(300 * MS);
    assertThat(node.restNs(5_000 * MS, MS)).isEqualTo(2_000 * MS);
    assertThat(node.restNs(20 * MS, 700 * MS)).isZero();
  }

  /** On a small node a tick takes two passes, and the collector a fifth of the time. */
  @Test
  void aLeadingCopyThatEndsEachTicksBacklogLeavesTimeForATwin() {
    for (long tickNs = 0; tickNs <= 60_000 * MS; tickNs += 400 * MS) {
      node.leadingTurnEnded(1, 200 * MS, 0.8, tickNs);
      node.caughtUp(1);
    }

    assertThat(node.restNs(20 * MS, 60_300 * MS)).isZero();
  }

  @Test
  void butNotWhileAnotherIsStillShort() {
    node.leadingTurnEnded(1, 500 * MS, 0.4, 0);
    node.leadingTurnEnded(2, 500 * MS, 0.4, 0);
    node.caughtUp(1);

    assertThat(node.restNs(20 * MS, MS)).isEqualTo(300 * MS);
  }
}
