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
record DropDivergence(long latestNs, boolean hasRaced, boolean isOnlyHastened) {
  static final DropDivergence NONE = new DropDivergence(Long.MIN_VALUE, false, false);

  /** An event that is stamped from this time on raced with none of those steps. */
  long overNs() {
    return Times.plus(latestNs, Protocol.MAX_ERROR_NS + 1L);
  }

  DropDivergence until(long stepLatestNs) {
    return new DropDivergence(Math.max(latestNs, stepLatestNs), hasRaced, isOnlyHastened);
  }

  DropDivergence raced() {
    return new DropDivergence(latestNs, true, isOnlyHastened);
  }

  DropDivergence onlyHastened(boolean isSo) {
    return new DropDivergence(latestNs, hasRaced, isSo);
  }

  void write(ByteWriter out, long nowNs) {
    StepErrors.writeTime(out, latestNs, nowNs);
    out.writeByte(hasRaced ? 1 : 0);
    out.writeByte(isOnlyHastened ? 1 : 0);
    out.writeVarint(0);
  }

  static DropDivergence read(ByteReader in, long nowNs) {
    DropDivergence read =
        new DropDivergence(StepErrors.readTime(in, nowNs), in.readByte() != 0, in.readByte() != 0);
    in.readCount(); // Format 4 counted failures here. Each world does now.
    return read;
  }
}
