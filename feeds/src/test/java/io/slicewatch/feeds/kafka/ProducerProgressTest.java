package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A producer whose records take up to 100 to arrive. */
class ProducerProgressTest {
  private final ProducerProgress progress = new ProducerProgress(100, false);

  @Test
  void aHeartbeatCountsOnlyAfterTheDelayHoweverFastItsProducerCatchesUp() {
    progress.heard(1000, 0, 0);
    progress.heard(50_000, 60, 0);
    assertThat(progress.writtenUntilNs()).isZero();

    progress.heard(90_000, 120, 0);
    assertThat(progress.writtenUntilNs()).isEqualTo(999);
  }

  @Test
  void theLastHeartbeatsBeforeASilenceNeverCount() {
    progress.heard(1000, 0, 0);
    progress.heard(1060, 500, 0);
    progress.heard(1120, 560, 0);
    assertThat(progress.writtenUntilNs()).isZero();

    progress.heard(1180, 620, 0);
    assertThat(progress.writtenUntilNs()).isEqualTo(1059);
  }

  @Test
  void norDoThoseBeforeAQuickRestart() {
    progress.heard(1000, 0, 0);
    progress.heard(400, 60, 0);
    progress.heard(1100, 120, 0);
    progress.heard(1160, 180, 0);

    assertThat(progress.writtenUntilNs()).isEqualTo(399);
  }

  @Test
  void aConnectorsHeartbeatsCountAcrossItsTransactionsButNotAcrossARestartOrTheirReadersPause() {
    ProducerProgress connector = new ProducerProgress(2, true);
    connector.heard(100, 0, 0);
    connector.heard(101, 40, 40);
    assertThat(connector.writtenUntilNs()).isEqualTo(99);

    connector.heard(101, 80, 80);
    connector.heard(102, 120, 81);
    assertThat(connector.writtenUntilNs()).isEqualTo(99);
  }

  @Test
  void theFirstHeartbeatIsASignOfLife() {
    progress.heard(100, 0, 0);

    assertThat(progress.comingNs()).isEqualTo(100);
  }
}
