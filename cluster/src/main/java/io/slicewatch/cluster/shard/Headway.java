package io.slicewatch.cluster.shard;

import java.util.ArrayList;
import java.util.List;

/** How many seconds of events a copy judges in a second, as an operator is told. */
final class Headway {
  private static final int SAMPLES = 10;
  private static final int RECENT_SAMPLES = 3;

  private record Sample(long atNs, long cutNs) {}

  private final List<Sample> samples = new ArrayList<>();

  /** Takes the copy's latest cut, about every two seconds. A cut of 0 is no time. */
  void note(long cutNs, long nowNs) {
    if (cutNs > 0) {
      samples.add(new Sample(nowNs, cutNs));
    }
    if (samples.size() > SAMPLES + 1) {
      samples.removeFirst();
    }
  }

  /**
   * The lesser of a long mean and a short one, so that a leap over a stretch without events does
   * not pass for speed once it is over. It is 1 until enough is known.
   */
  double speed() {
    return samples.size() <= RECENT_SAMPLES
        ? 1
        : Math.min(since(0), since(samples.size() - 1 - RECENT_SAMPLES));
  }

  private double since(int index) {
    Sample from = samples.get(index);
    Sample last = samples.getLast();
    return (double) Math.max(0, last.cutNs - from.cutNs) / Math.max(1, last.atNs - from.atNs);
  }
}
