package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.wire.Protocol;

/**
 * What a {@link Case} remembers since dropped events made it differ from the rows.
 *
 * @param latestNs a time by which the last step that it took while it differed had happened
 * @param hasRaced whether one of those steps was part of a race
 * @param isOnlyHastened whether the drops can only have brought failures forward, and every
 *     violation since has been the rows' own
 */
record Straying(long latestNs, boolean hasRaced, boolean isOnlyHastened) {
  static final Straying NONE = new Straying(Long.MIN_VALUE, false, false);

  /** An event that is stamped from this time on raced with none of those steps. */
  long overNs() {
    return Times.plus(latestNs, Protocol.MAX_ERROR_NS + 1L);
  }

  Straying until(long stepLatestNs) {
    return new Straying(Math.max(latestNs, stepLatestNs), hasRaced, isOnlyHastened);
  }

  Straying raced() {
    return new Straying(latestNs, true, isOnlyHastened);
  }

  Straying onlyHastened(boolean isSo) {
    return new Straying(latestNs, hasRaced, isSo);
  }

  void write(ByteWriter out, long nowNs) {
    Leeway.writeTime(out, latestNs, nowNs);
    out.writeByte(hasRaced ? 1 : 0);
    out.writeByte(isOnlyHastened ? 1 : 0);
    out.writeVarint(0);
  }

  static Straying read(ByteReader in, long nowNs) {
    Straying read =
        new Straying(Leeway.readTime(in, nowNs), in.readByte() != 0, in.readByte() != 0);
    in.readCount(); // Format 4 counted failures here. Each world does now.
    return read;
  }
}
