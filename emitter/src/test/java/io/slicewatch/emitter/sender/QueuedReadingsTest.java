package io.slicewatch.emitter.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.ClockReading;
import org.junit.jupiter.api.Test;

class QueuedReadingsTest {
  private static final long MS = 1_000_000;

  private final QueuedReadings queue = new QueuedReadings();

  private boolean spoils(long askedMs, long answeredMs) {
    return queue.spoils(new ClockReading(askedMs * MS, 7, 7, 0), MS, answeredMs * MS);
  }

  @Test
  void onlyASlowAnswerSoonAfterALargeFrameIsLeftOut() {
    queue.sent(100, 0);
    assertThat(spoils(1, 300)).isFalse();

    queue.sent(Outbox.BLOCK_BYTES, 1000 * MS);
    assertThat(spoils(1001, 1005)).isFalse();

    queue.sent(Outbox.BLOCK_BYTES, 2000 * MS);
    assertThat(spoils(2001, 2300)).isTrue();
    assertThat(spoils(2310, 2600)).isTrue();
    assertThat(spoils(2610, 2615)).isFalse();
    assertThat(spoils(6000, 6300)).isFalse();
  }

  @Test
  void aConnectionThatNeverEmptiesStillGivesReadings() {
    for (long ms = 0; ms < 5000; ms += 500) {
      queue.sent(Outbox.BLOCK_BYTES, ms * MS);
      assertThat(spoils(ms, ms + 400)).isEqualTo(ms < 3000);
    }
  }
}
