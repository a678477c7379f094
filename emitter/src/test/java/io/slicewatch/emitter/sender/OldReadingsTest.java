package io.slicewatch.emitter.sender;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy process has read a clock that is 1 ms away, 90 times a second for ten minutes. */
final class OldReadingsTest {
  private static final long MS = 1_000_000;
  private static final long END_NS = 600_000 * MS;

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 100})
  void aRecordThatHasWaitedInABacklogStillGetsNarrowBounds(int seconds) {
    ClockHistory history = new ClockHistory(new Slews(() -> 0, () -> 0, () -> 0));
    for (long askedNs = 0; askedNs < END_NS; askedNs += 11 * MS) {
      history.add(askedNs, askedNs + 2 * MS, -MS, MS);
    }

    ClockHistory.Interval bounds = new ClockHistory.Interval();
    long momentNs = END_NS - seconds * 1000L * MS;
    history.find(momentNs, bounds);

    assertThat(bounds.earliestNs).isBetween(momentNs - 4 * MS, momentNs - MS);
    assertThat(bounds.latestNs).isBetween(momentNs + MS, momentNs + 4 * MS);
  }
}
