package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures a made-up host, on which reading a clock takes time and the thread is interrupted. */
class SlewGaugeTest {
  private final Random random = new Random(1);
  private long ranNs;
  private long interruptedNs;

  @ParameterizedTest
  @ValueSource(ints = {-83_333, -2000, 0, 2000, 83_333})
  void itFindsTheSlewThoughSomeSpinsAreInterrupted(int ppm) {
    for (int i = 0; i < 200; i++) {
      assertThat(measure(ppm, LongUnaryOperator.identity()))
          .isBetween(Math.abs(ppm), ppm == 0 ? 0 : Math.abs(ppm) + 1000);
    }
  }

  /** Each loss of the core gives back what the clock has fallen behind since the last. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 50_000, 100_000, 200_000, 400_000})
  void lossesOfTheCoreDoNotMakeUpForASlowClock(long everyNs) {
    for (int i = 0; i < 200; i++) {
      SlewGauge gauge =
          new SlewGauge(
              () -> {
                ranNs += 200;
                return (ranNs + (ranNs - ranNs % everyNs) / 11) * 11 / 12;
              },
              () -> ranNs += 200);
      assertThat(gauge.measurePpm()).isGreaterThanOrEqualTo(83_333);
    }
  }

  @Test
  void readingsThatJitterAreNoSlew() {
    for (int i = 0; i < 200; i++) {
      assertThat(measure(0, ns -> ns - random.nextInt(250))).isZero();
    }
  }

  @Test
  void withACpuTimeThatIsCoarseOrMissingItAssumesTheWorst() {
    for (int i = 0; i < 200; i++) {
      assertThat(measure(0, ns -> ns - ns % 10_000_000)).isEqualTo(SlewGauge.FASTEST_PPM);
    }
    assertThat(measure(0, ns -> -1)).isEqualTo(SlewGauge.FASTEST_PPM);
  }

  private int measure(int ppm, LongUnaryOperator cpuTime) {
    return new SlewGauge(
            () -> (long) ((step() + interruptedNs) * (1 + ppm / 1e6)),
            () -> cpuTime.applyAsLong(step()))
        .measurePpm();
  }

  private long step() {
    interruptedNs += random.nextInt(3000) == 0 ? random.nextInt(3_000_000) : 0;
    ranNs += 190 + random.nextInt(20);
    return ranNs;
  }
}
