package io.slicewatch.engine.scout;

/**
 * Bounds a lookout's work that does not follow the number of events: listing a parent's children,
 * and rehearsing. A parent that the engine moves at a fixed cost would otherwise cost the scout a
 * look at every child, every time.
 */
final class Allowance {
  /** The unit is about the time that it takes to look at one instance. */
  static final int REHEARSAL = 32;

  /** About a sixth of a core. */
  private static final long UNITS_PER_SECOND = 200_000;

  private static final long NS_PER_UNIT = 1_000_000_000 / UNITS_PER_SECOND;
  private static final long MOST_UNITS = 2 * UNITS_PER_SECOND;

  private long units = MOST_UNITS;
  private long earnedUntilNs;

  /** Earns more, for the event time up to here. */
  void reach(long timeNs) {
    long earned = Math.max(0, timeNs - earnedUntilNs) / NS_PER_UNIT;
    earnedUntilNs += earned * NS_PER_UNIT;
    units = Math.min(MOST_UNITS, units + earned);
  }

  void spend(long spent) {
    units -= spent;
  }

  boolean isSpent() {
    return units <= 0;
  }
}
