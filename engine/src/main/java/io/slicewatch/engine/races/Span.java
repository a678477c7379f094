package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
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

  boolean contains(long timeNs) {
    return firstNs <= timeNs && timeNs <= lastNs;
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

  /**
   * A span that overlaps another only if both of these do. If they are apart, its ends are the
   * wrong way round.
   */
  Span intersection(Span other) {
    return new Span(Math.max(firstNs, other.firstNs), Math.min(lastNs, other.lastNs));
  }

  void write(ByteWriter out) {
    out.writeLong(firstNs);
    out.writeLong(lastNs);
  }

  static Span read(ByteReader in) {
    return new Span(in.readLong(), in.readLong());
  }
}
