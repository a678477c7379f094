package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockRatesTest {
  private static final long MS = 1_000_000;

  /** The lengths of the trips, in ms. The leader's clock stops for 400 ms in the starred one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1000 1000* 1000 1000 1000",
        "2 1000* 2 2 1000",
        "1000* 2 2 2 1000",
        "1000 1000 1000 1000* 2 2 2"
      })
  void aStopOfTheLeadersClockIsNeverTakenForARate(String trips) {
    ClockRates rates = new ClockRates();
    long trueNs = 0;
    long stoppedNs = 0;
    for (String length : trips.split(" ", -1)) {
      long sentNs = trueNs - stoppedNs;
      long receivedNs = trueNs + MS / 4;
      trueNs += Long.parseLong(length.replace("*", "")) * MS;
      stoppedNs += length.endsWith("*") ? 400 * MS : 0;
      RoundTrip trip = new RoundTrip(sentNs, receivedNs, trueNs - MS / 4, trueNs - stoppedNs);
      rates.record(1, trip);
      rates.record(2, trip);
      assertThat(rates.medianGain(trip.returnedNs())).isZero();
    }
  }
}
