package io.slicewatch.bench;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A player's planned events other than its ordinary holds. Each step emits one event. */
final class Script {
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
