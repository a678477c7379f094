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
  private static final int SECOND_BITS = 30;

  private long second;
  private int steps;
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

  /**
   * Counts a step that is reasoned about because of a gap with unknown keys, and tells whether
   * there are more of those than the engine's thread can afford.
   */
  boolean isOverworked(long timeNs) {
    long now = timeNs >> SECOND_BITS;
    steps = now == second ? steps + 1 : 1;
    second = now;
    return steps > MAX_STEPS_PER_SECOND;
  }

  /** What one table takes. */
  final class Account {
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

    void close() {
      add(-bytes);
    }
  }
}
