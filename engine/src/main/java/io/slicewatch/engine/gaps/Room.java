package io.slicewatch.engine.gaps;

/**
 * The heap and the work that one engine's doubt may take, which its rules share.
 *
 * <p>Running short costs exactness and never soundness. It is also the one thing that can make a
 * verdict depend on how positions are cut: one copy may say inconclusive where another, with more
 * room, says violation.
 */
final class Room {
  /** How much of the room is taken before each saving starts. */
  enum Pressure {
    /** Cases that merely narrow what would be inferred are not stored. */
    TIGHT(4),
    /** Bindings are no longer followed one by one through gaps with unknown keys. */
    CROWDED(2),
    /** Not even a dropped event with known keys gets a case, and no violation is held back. */
    FULL(1);

    private final int parts;

    Pressure(int parts) {
      this.parts = parts;
    }
  }

  private static final int MAX_STEPS_PER_SECOND = 50_000;
  private static final int HARMLESS_STEPS_PER_SECOND = 2_000;
  private static final int SECOND_BITS = 30;

  private final Rate allSteps = new Rate();
  private long maxBytes;
  private long usedBytes;
  private int accounts;

  Room(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long usedBytes() {
    return usedBytes;
  }

  /** Counts within about one second of event time. Rules take turns, so time may step back. */
  private static final class Rate {
    private long second = Long.MIN_VALUE;
    private int count;

    int add(long timeNs) {
      if (timeNs >> SECOND_BITS > second) {
        second = timeNs >> SECOND_BITS;
        count = 0;
      }
      return timeNs >> SECOND_BITS == second ? ++count : count;
    }
  }

  /** What one table takes. */
  final class Account {
    private final Rate steps = new Rate();
    private long bytes;

    void add(long moreBytes) {
      accounts += Long.signum(bytes + moreBytes) - Long.signum(bytes);
      bytes += moreBytes;
      usedBytes += moreBytes;
    }

    /** A table far under an equal share never suffers for the others. */
    boolean is(Pressure pressure) {
      return usedBytes >= maxBytes / pressure.parts && bytes * accounts >= maxBytes / 8;
    }

    /**
     * Counts a step that is reasoned about because of a gap with unknown keys, and tells whether
     * the engine's thread cannot afford them and this table is among the causes.
     */
    boolean isOverworked(long timeNs) {
      int own = steps.add(timeNs);
      return Math.max(own, allSteps.add(timeNs)) > MAX_STEPS_PER_SECOND
          && own > HARMLESS_STEPS_PER_SECOND;
    }

    void close() {
      add(-bytes);
    }
  }
}
