package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A producer whose records take up to 100 to arrive. */
class ProducerProgressTest {
  private final ProducerProgress progress = new ProducerProgress(100);

  @Test
  void aHeartbeatCountsOnlyAfterTheDelayHoweverFastItsProducerCatchesUp() {
    progress.heard(1000, 0);
    progress.heard(50_000, 60);
    assertThat(progress.writtenUntilNs()).isZero();

    progress.heard(90_000, 120);
    assertThat(progress.writtenUntilNs()).isEqualTo(999);
  }

  @Test
  void theLastHeartbeatsBeforeASilenceNeverCount() {
    progress.heard(1000, 0);
    progress.heard(1060, 500);
    progress.heard(1120, 560);
    assertThat(progress.writtenUntilNs()).isZero();

    progress.heard(1180, 620);
    assertThat(progress.writtenUntilNs()).isEqualTo(1059);
  }

  @Test
  void norDoThoseBeforeAQuickRestart() {
    progress.heard(1000, 0);
    progress.heard(400, 60);
    progress.heard(1100, 120);
    progress.heard(1160, 180);

    assertThat(progress.writtenUntilNs()).isEqualTo(399);
  }
}
