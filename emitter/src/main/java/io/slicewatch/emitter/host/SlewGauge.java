package io.slicewatch.emitter.host;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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
  private static final int READINGS_OF_AN_END = 4;
  private static final int LEAST_SPINS = 5;
  private static final int MOST_SPINS = 20;
  private static final int MOST_TRIES = 100;

  /**
   * No slew parts the clocks by this much between two prompt readings, and any loss of the core
   * does.
   */
  private static final long JUMP_NS = 1000;

  private final LongSupplier monotonic;
  private final LongSupplier cpu;

  /** The monotonic time, and its lead on the CPU time. */
  private record Reading(long atNs, long leadNs) {}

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
   * Returns the size of the slew, in parts in a million. It is 0 once several undisturbed spins
   * have shown none, and otherwise the largest that any showed. Noise must not pass for a slew,
   * since one that was seen makes the emitter go back on its promises.
   */
  int measurePpm() {
    double largestPpm = 0;
    int spins = 0;
    int quietSpins = 0;
    for (int tries = 0; tries < MOST_TRIES && spins < MOST_SPINS; tries++) {
      double ppm = Math.abs(spinPpm());
      if (ppm <= NOISE_PPM && ++quietSpins == LEAST_SPINS) {
        return 0;
      } else if (Double.isFinite(ppm)) {
        largestPpm = Math.max(largestPpm, ppm);
        spins++;
      }
    }
    return spins < LEAST_SPINS
        ? FASTEST_PPM
        : (int) Math.min(largestPpm + 2 * NOISE_PPM, FASTEST_PPM);
  }

  /**
   * Returns the monotonic clock's rate, or NaN if the lead jumped. Then a reading was interrupted,
   * or the thread lost its core, which would make up for a slow clock.
   */
  private double spinPpm() {
    List<Reading> readings = new ArrayList<>();
    Reading last = readBoth();
    while (readings.size() < 2 * READINGS_OF_AN_END || last.atNs - readings.get(0).atNs < SPIN_NS) {
      Reading next = readBoth();
      if (Math.abs(next.leadNs - last.leadNs) > JUMP_NS) {
        return Double.NaN;
      }
      readings.add(next);
      last = next;
    }
    Reading start = promptest(readings, 0);
    Reading end = promptest(readings, readings.size() - READINGS_OF_AN_END);
    long gainedNs = end.leadNs - start.leadNs;
    return 1e6 * gainedNs / (end.atNs - start.atNs - gainedNs);
  }

  /** A reading that is slow overstates the lead. */
  private static Reading promptest(List<Reading> readings, int from) {
    return Collections.min(
        readings.subList(from, from + READINGS_OF_AN_END),
        Comparator.comparingLong(Reading::leadNs));
  }

  private Reading readBoth() {
    long cpuNs = cpu.getAsLong();
    long atNs = monotonic.getAsLong();
    return new Reading(atNs, atNs - cpuNs);
  }
}
