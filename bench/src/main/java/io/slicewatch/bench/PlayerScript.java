package io.slicewatch.bench;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** A player's planned events other than its ordinary holds. Each step emits at most one event. */
final class PlayerScript {
  private static final long RETRY_NS = 50 * Workload.MILLISECOND_NS;

  /** Emits one event, and is told when that was planned, in ns since the start of the run. */
  interface Step {
    void play(long plannedNs);
  }

  private record Cue(long atNs, long order, Step step) {}

  private final PriorityQueue<Cue> cues =
      new PriorityQueue<>(Comparator.comparingLong(Cue::atNs).thenComparingLong(Cue::order));
  private long added;
  private long stepsLeft;

  void at(long atNs, Step step) {
    stepsLeft++;
    cues.add(new Cue(atNs, added++, step));
  }

  /**
   * Plays a step at its planned time, or as soon after as a condition holds. A late player makes up
   * for lost time, so a step that must be far from another in real time waits for the clock.
   */
  void once(long atNs, BooleanSupplier ready, Step step) {
    at(
        atNs,
        plannedNs -> {
          if (ready.getAsBoolean()) {
            step.play(plannedNs);
          } else {
            once(plannedNs + RETRY_NS, ready, step);
          }
        });
  }

  /** Plays a step many times, evenly over a stretch, and tells it which time it is. */
  void repeat(long fromNs, long lengthNs, int count, Repeated step) {
    stepsLeft += count;
    cue(fromNs, (double) lengthNs / count, 0, count, step);
  }

  /** One of many like steps. */
  interface Repeated {
    void play(int index, long plannedNs);
  }

  long stepsLeft() {
    return stepsLeft;
  }

  /** Plays the first step if it is due, and tells whether it did. */
  boolean playDue(long nowNs) {
    Cue first = cues.peek();
    if (first == null || first.atNs > nowNs) {
      return false;
    }
    stepsLeft--;
    cues.remove().step.play(nowNs);
    return true;
  }

  private void cue(long fromNs, double periodNs, int index, int count, Repeated step) {
    if (index < count) {
      cues.add(
          new Cue(
              fromNs + (long) (index * periodNs),
              added++,
              plannedNs -> {
                step.play(index, plannedNs);
                cue(fromNs, periodNs, index + 1, count, step);
              }));
    }
  }
}
