package io.slicewatch.emitter.sender;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cluster is 4 ms away, and the host stands still for 8 ms while an answer is on its way. */
final class StopDuringAReadingTest {
  private static final long MS = 1_000_000;
  private static final long OFFSET_NS = 1_000_000 * MS;

  @Test
  void theBoundsOfAMomentJustAfterItHoldTheTrueTime() {
    ClockHistory history = new ClockHistory(new Slews(() -> 0, () -> 0, () -> 0));
    history.add(0, 8 * MS, OFFSET_NS - 4 * MS, OFFSET_NS + 4 * MS);
    history.expectStop(1005 * MS);
    history.add(1000 * MS, 1005 * MS, OFFSET_NS - MS, OFFSET_NS + 4 * MS);
    history.add(1250 * MS, 1258 * MS, OFFSET_NS + 4 * MS, OFFSET_NS + 12 * MS);

    ClockHistory.Interval bounds = new ClockHistory.Interval();
    history.find(1006 * MS, bounds);
    assertThat(1006 * MS + OFFSET_NS + 8 * MS).isBetween(bounds.earliestNs, bounds.latestNs);
  }
}
