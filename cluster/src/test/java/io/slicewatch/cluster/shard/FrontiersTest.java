package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** When a source is named as what a rule waits for. */
class FrontiersTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long NOW_NS = 1_800_000_000 * SECOND_NS;

  @Test
  void aSourceIsNotBlamedForARuleThatIsFarBehindIt() {
    Frontiers.Wait wait = new Frontiers.Wait(1, "hold", NOW_NS - 5 * SECOND_NS);

    assertThat(wait.explainsLag(NOW_NS - 6 * SECOND_NS, NOW_NS)).isTrue();
    assertThat(wait.explainsLag(NOW_NS - 153 * SECOND_NS, NOW_NS)).isFalse();
  }
}
