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
 * @param startNs the last gap that starts within the bound of one of its events
 */
record Leeway(long errorNs, long firedNs, long racingNs, long lateNs, long startNs) {
  static final Leeway NONE =
      new Leeway(0, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

  Leeway withError(long stepErrorNs) {
    return stepErrorNs > errorNs
        ? new Leeway(stepErrorNs, firedNs, racingNs, lateNs, startNs)
        : this;
  }

  Leeway firedAt(long deadlineNs) {
    return new Leeway(errorNs, deadlineNs, racingNs, lateNs, startNs);
  }

  Leeway racingUntil(long latestNs) {
    return new Leeway(errorNs, firedNs, Math.max(racingNs, latestNs), lateNs, startNs);
  }

  Leeway lateUntil(long latestNs) {
    return new Leeway(errorNs, firedNs, racingNs, Math.max(lateNs, latestNs), startNs);
  }

  Leeway startingAt(long gapNs) {
    return new Leeway(errorNs, firedNs, racingNs, lateNs, Math.max(startNs, gapNs));
  }

  void write(ByteWriter out, long nowNs) {
    out.writeVarint(errorNs);
    for (long timeNs : new long[] {firedNs, racingNs, lateNs, startNs}) {
      writeTime(out, timeNs, nowNs);
    }
  }

  static Leeway read(ByteReader in, long nowNs) {
    return new Leeway(
        in.readVarint(),
        readTime(in, nowNs),
        readTime(in, nowNs),
        readTime(in, nowNs),
        readTime(in, nowNs));
  }

  /** Most such times are not set, and the others are near the case's own. */
  static void writeTime(ByteWriter out, long timeNs, long nowNs) {
    out.writeByte(timeNs == Long.MIN_VALUE ? 0 : 1);
    if (timeNs != Long.MIN_VALUE) {
      out.writeSigned(timeNs - nowNs);
    }
  }

  static long readTime(ByteReader in, long nowNs) {
    return in.readByte() == 0 ? Long.MIN_VALUE : nowNs + in.readSigned();
  }
}
