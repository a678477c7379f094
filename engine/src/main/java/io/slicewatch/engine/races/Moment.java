package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Timer;

/**
 * When a timer starts or fires. It has two spans because rounding is safe in opposite directions
 * for two questions: whether an event may come on either side of it, and whether its failure may
 * stand for a failure at another step.
 *
 * @param timeNs by the times that events were stamped with
 * @param possible contains the true time, and may be wider than the clocks' bounds. It starts at
 *     the beginning of time if only its end is known
 * @param racing a step in this span is known to race with this one. It is never rounded up
 */
record Moment(long timeNs, Span possible, Span racing) {
  static final Moment NEVER = new Moment(Timer.NEVER, Span.NEVER, Span.NEVER);

  /** As a row remembers it, which is without the exact bounds. */
  static Moment inRow(long timeNs, long errorNs) {
    return new Moment(timeNs, Span.around(timeNs, errorNs), new Span(timeNs, timeNs));
  }

  /** The moment that is as far after this one as a stamped time is after {@link #timeNs}. */
  Moment movedTo(long laterNs) {
    return laterNs == Timer.NEVER
        ? NEVER
        : new Moment(laterNs, possible.plus(laterNs - timeNs), racing.plus(laterNs - timeNs));
  }

  /** This moment, if it may be off by at least so much. */
  Moment widenedTo(long errorNs) {
    return timeNs == Timer.NEVER
        ? this
        : new Moment(timeNs, possible.hull(Span.around(timeNs, errorNs)), racing);
  }

  /** Any moment up to the last that this may be. */
  Moment orEarlier() {
    return possible.equals(Span.NEVER) ? this : anyUpTo(timeNs, possible.lastNs());
  }

  static Moment anyUpTo(long timeNs, long lastNs) {
    Span any = new Span(Long.MIN_VALUE, lastNs);
    return new Moment(timeNs, any, any);
  }

  /** Whether only the last that it may be is known. */
  boolean isOpen() {
    return possible.firstNs() == Long.MIN_VALUE;
  }

  /** Whether the two are near enough to be followed as one. */
  boolean resembles(Moment other) {
    return (isOpen() || other.isOpen())
        ? isOpen() == other.isOpen()
        : isAround(other.timeNs) && other.isAround(timeNs);
  }

  private boolean isAround(long otherNs) {
    return possible.contains(otherNs) && racing.contains(otherNs);
  }

  /** Whether the other adds no possibility to this. */
  boolean covers(Moment other) {
    return possible.contains(other.possible) && (isOpen() || other.racing.contains(racing));
  }

  /** Covers both this and one that it {@link #resembles}. */
  Moment join(Moment other) {
    return new Moment(timeNs, possible.hull(other.possible), racing.intersection(other.racing));
  }

  void write(ByteWriter out) {
    out.writeLong(timeNs);
    writeNear(possible, out);
    writeNear(racing, out);
  }

  private void writeNear(Span span, ByteWriter out) {
    out.writeSigned(span.firstNs() - timeNs);
    out.writeSigned(span.lastNs() - timeNs);
  }

  static Moment read(ByteReader in) {
    long timeNs = in.readLong();
    return new Moment(timeNs, readNear(timeNs, in), readNear(timeNs, in));
  }

  private static Span readNear(long timeNs, ByteReader in) {
    return new Span(timeNs + in.readSigned(), timeNs + in.readSigned());
  }
}
