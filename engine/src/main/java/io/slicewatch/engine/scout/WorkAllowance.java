package io.slicewatch.engine.scout;

/**
 * Bounds a {@link RuleScout}'s work that does not follow the number of events: listing a parent's
 * children, rehearsing, and reading long lists again for each new event. A parent that the engine
 * moves at a fixed cost would otherwise cost the scout a look at every child, every time.
 */
final class WorkAllowance {
  /** The unit is about the time that it takes to look at one instance. */
  static final int REHEARSAL = 32;

  /** About a sixth of a core. */
  private static final long UNITS_PER_SECOND = 200_000;

  private static final long NS_PER_UNIT = 1_000_000_000 / UNITS_PER_SECOND;
  private static final long MOST_UNITS = 2 * UNITS_PER_SECOND;

  private static final int LONG_LIST = 64;
  private static final int SHORT_LIST = 8;
  private static final int USUAL_EVENTS_READ = 3;
  private static final long MOST_EVENTS_SAVED = 50_000;

  private long eventsSaved = MOST_EVENTS_SAVED;
  private long units = MOST_UNITS;
  private long earnedUntilNs;

  /** Earns more, for the event time up to here. */
  void reach(long timeNs) {
    long earned = Math.max(0, timeNs - earnedUntilNs) / NS_PER_UNIT;
    earnedUntilNs += earned * NS_PER_UNIT;
    units = Math.min(MOST_UNITS, units + earned);
  }

  /** A binding with a longer list is left to the engine. */
  int longestList() {
    return eventsSaved > 0 ? LONG_LIST : SHORT_LIST;
  }

  /** Notes the length of a history. Short ones pay for long ones. */
  void read(int events) {
    eventsSaved =
        Math.clamp(eventsSaved + USUAL_EVENTS_READ - events, -MOST_EVENTS_SAVED, MOST_EVENTS_SAVED);
  }

  void spend(long spent) {
    units -= spent;
  }

  boolean isSpent() {
    return units <= 0;
  }
}
