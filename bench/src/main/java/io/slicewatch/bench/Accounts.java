package io.slicewatch.bench;

import java.util.random.RandomGenerator;

/** Draws accounts: the hot ones have negative numbers, and the others their rank from 1. */
final class Accounts {
  private static final int COUNT = 5_000_000;
  private static final double EULER = 0.5772156649015329;
  private static final double HARMONIC_SUM = Math.log(COUNT + 0.5) + EULER;
  private static final long HOT_FOR_NS = 30 * Workload.SECOND_NS;

  private final boolean even;
  private final boolean moving;

  Accounts(Workload workload) {
    even = workload.has(Profile.EVEN);
    moving = workload.has(Profile.MOVING_HOT);
  }

  /** How many accounts have been hot by a time in the run. */
  int hotBy(long atNs) {
    return moving ? 1 + (int) (atNs / HOT_FOR_NS) : 1;
  }

  int draw(RandomGenerator random, long atNs) {
    if (even) {
      return 1 + random.nextInt(COUNT);
    }
    if (random.nextDouble() < (moving ? 0.6 : 0.3)) {
      return -hotBy(atNs);
    }
    // Zipf 1.0: the first k ranks weigh very nearly ln(k + 1/2) + Euler's constant.
    return Math.clamp(
        (long) Math.ceil(Math.exp(random.nextDouble() * HARMONIC_SUM - EULER) - 0.5), 1, COUNT);
  }
}
