package io.slicewatch.engine.races;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.Timer;

/** The stretch of true time, both ends included, in which something happened or will happen. */
record Span(long firstNs, long lastNs) {
  static final Span NEVER = new Span(Timer.NEVER, Timer.NEVER);

  static Span around(long timeNs, long errorNs) {
    return new Span(Times.plus(timeNs, -errorNs), Times.plus(timeNs, errorNs));
  }

  boolean overlaps(Span other) {
    return firstNs <= other.lastNs && other.firstNs <= lastNs;
  }

  boolean contains(Span other) {
    return firstNs <= other.firstNs && other.lastNs <= lastNs;
  }

  /** The least span that contains both. */
  Span hull(Span other) {
    return new Span(Math.min(firstNs, other.firstNs), Math.max(lastNs, other.lastNs));
  }

  Span plus(long durationNs) {
    return new Span(Times.plus(firstNs, durationNs), Times.plus(lastNs, durationNs));
  }
}
