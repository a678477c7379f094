package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;

/**
 * What a case remembers of the error bounds of its steps.
 *
 * @param errorNs the worst of them, and so how far any of its deadlines may be off
 * @param firedNs the last deadline that a plain world passed while dropped events had it astray
 * @param racingNs the last event that raced had happened by then, or the gap that a step raced with
 *     had begun
 * @param lateNs its late events had truly happened by then
 */
record Leeway(long errorNs, long firedNs, long racingNs, long lateNs) {
  static final Leeway NONE = new Leeway(0, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

  Leeway withError(long stepErrorNs) {
    return stepErrorNs > errorNs ? new Leeway(stepErrorNs, firedNs, racingNs, lateNs) : this;
  }

  Leeway firedAt(long deadlineNs) {
    return new Leeway(errorNs, deadlineNs, racingNs, lateNs);
  }

  Leeway racingUntil(long latestNs) {
    return new Leeway(errorNs, firedNs, Math.max(racingNs, latestNs), lateNs);
  }

  Leeway lateUntil(long latestNs) {
    return new Leeway(errorNs, firedNs, racingNs, Math.max(lateNs, latestNs));
  }

  void write(ByteWriter out) {
    out.writeVarint(errorNs);
    out.writeLong(firedNs);
    out.writeLong(racingNs);
    out.writeLong(lateNs);
  }

  static Leeway read(ByteReader in) {
    return new Leeway(in.readVarint(), in.readLong(), in.readLong(), in.readLong());
  }
}
