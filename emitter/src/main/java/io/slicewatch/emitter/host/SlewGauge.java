package io.slicewatch.emitter.host;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Measures how fast a time daemon is slewing the monotonic clock, in a process that cannot read the
 * {@link UnslewedClock}. Linux does not slew a thread's CPU time, so while a thread spins, that
 * time shows the true rate.
 */
final class SlewGauge {
  /** Linux slews a clock by at most a tenth. That is assumed wherever nothing can be measured. */
  static final int FASTEST_PPM = 100_000;

  /** On crowded cores, a spin of this length measures a rate to about 200 parts in a million. */
  private static final long SPIN_NS = 200_000;

  private static final int NOISE_PPM = 400;
  private static final int MOST_SPINS = 16;
  private static final int TRIES_OF_A_READING = 3;

  private final LongSupplier monotonic;
  private final LongSupplier cpu;

  // Both clocks at one moment.
  private long monotonicNs;
  private long cpuNs;

  SlewGauge(LongSupplier monotonic, LongSupplier cpu) {
    this.monotonic = monotonic;
    this.cpu = cpu;
  }

  /** Measures this host's clock, on the calling thread, which must not be a virtual one. */
  static int ofThisHostPpm() {
    try {
      return new SlewGauge(
              System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)
          .measurePpm();
    } catch (UnsupportedOperationException | LinkageError noCpuTime) {
      return FASTEST_PPM;
    }
  }

  /**
   * Returns the size of the slew, in parts in a million. A spin that is interrupted makes the
   * monotonic clock seem fast, so the slowest rate counts.
   */
  int measurePpm() {
    double leastPpm = Double.POSITIVE_INFINITY;
    for (int spins = 0; spins < MOST_SPINS; spins++) {
      double ppm = spinPpm();
      if (Math.abs(ppm) <= NOISE_PPM) {
        return 0;
      }
      leastPpm = Math.min(leastPpm, ppm);
    }
    return (int) Math.min(Math.abs(leastPpm) + NOISE_PPM, FASTEST_PPM);
  }

  private double spinPpm() {
    readBoth();
    long startNs = monotonicNs;
    long startCpuNs = cpuNs;
    while (monotonic.getAsLong() - startNs < SPIN_NS) {
      Thread.onSpinWait();
    }
    readBoth();
    return 1e6 * ((double) (monotonicNs - startNs) / (cpuNs - startCpuNs) - 1);
  }

  private void readBoth() {
    long quickestNs = Long.MAX_VALUE;
    for (int tries = 0; tries < TRIES_OF_A_READING; tries++) {
      long beforeNs = monotonic.getAsLong();
      long readNs = cpu.getAsLong();
      long tookNs = monotonic.getAsLong() - beforeNs;
      if (tookNs < quickestNs) {
        quickestNs = tookNs;
        monotonicNs = beforeNs + tookNs / 2;
        cpuNs = readNs;
      }
    }
  }
}
