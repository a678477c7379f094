package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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

  /** Each heartbeat is answered at once, so neighbouring trips set no upper limit. */
  @Test
  void norIsOneBetweenTwoTrips() {
    for (int tripsBefore = 1; tripsBefore < 6; tripsBefore++) {
      ClockRates rates = new ClockRates();
      for (int second = 0; second < 10; second++) {
        long sentNs = second * 1000L * MS;
        long theirNs = sentNs + (second < tripsBefore ? 0 : 2600 * MS);
        RoundTrip trip =
            new RoundTrip(sentNs, theirNs + MS, theirNs + 999 * MS, sentNs + 1000 * MS);
        rates.record(1, trip);
        rates.record(2, trip);
        assertThat(rates.medianGain(trip.returnedNs())).isZero();
      }
    }
  }

  /** Slow trips on both sides of it fit a rate of 1%, which would push every node ahead. */
  @Test
  void norIsAShortStopOnASlowNetwork() {
    ClockRates rates = new ClockRates();
    for (int second = 0; second < 7; second++) {
      long sentNs = second * 1000L * MS;
      long theirNs = sentNs + (second < 3 ? 0 : 59 * MS);
      long wayNs = second == 0 || second == 6 ? MS : 50 * MS;
      RoundTrip trip =
          new RoundTrip(sentNs, theirNs + wayNs, theirNs + 1000 * MS - wayNs, sentNs + 1000 * MS);
      rates.record(1, trip);
      rates.record(2, trip);
      assertThat(rates.medianGain(trip.returnedNs()) * 1e6).isBetween(-1250.0, 1250.0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, -10})
  void aLargeDriftThatGoesOnIsProved(int msPerSecond) {
    ClockRates rates = new ClockRates();
    long theirSecondNs = (1000 + msPerSecond) * MS;
    for (int second = 0; second < 8; second++) {
      long sentNs = second * 1000L * MS;
      long theirNs = second * theirSecondNs;
      RoundTrip trip =
          new RoundTrip(sentNs, theirNs + MS, theirNs + theirSecondNs - MS, sentNs + 1000 * MS);
      rates.record(1, trip);
      rates.record(2, trip);
    }
    assertThat(rates.medianGain(8000 * MS) * 1000 / msPerSecond).isBetween(0.9, 1.0);
  }

  /** The first trip is slow, as a starting process makes it, and the others take 2 to 6 ms. */
  @Test
  void aDriftIsSoonProvedWhateverTheFirstTripWas() {
    ClockRates rates = new ClockRates();
    for (int second = 0; second < 200; second++) {
      long sentNs = second * 1000L * MS;
      long wayNs = second == 0 ? 100 * MS : (1 + second % 3) * MS;
      long returnedNs = sentNs + 1000 * MS;
      RoundTrip trip =
          new RoundTrip(sentNs, slow(sentNs + wayNs), slow(returnedNs - wayNs), returnedNs);
      rates.record(1, trip);
      rates.record(2, trip);
      assertThat(rates.medianGain(returnedNs) * 1e6)
          .as("at %d s", second)
          .isBetween(-800.0, second < 28 ? 0 : second < 100 ? -400.0 : -750.0);
    }
  }

  /** A clock that loses 800 parts in a million from 20 s on. */
  private static long slow(long ns) {
    return ns - Math.max(0, ns - 20_000 * MS) / 1250;
  }
}
