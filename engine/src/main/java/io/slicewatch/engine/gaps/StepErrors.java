package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;

/**
 * What a {@link Case} remembers of the error bounds of its steps.
 *
 * @param errorNs the worst of them, and so how far any of its deadlines may be off
 * @param firedNs the last deadline that a plain world passed while drops made it unlike the row
 * @param racingNs a time by which its last racing event had happened, or a gap that one of its
 *     steps raced with had begun
 * @param lateNs a time by which its late events had truly happened
 * @param startNs the last gap that starts within the bound of one of its events
 * @param isTangled whether a gap may have met an instance that only another order or a drop gave it
 */
record StepErrors(
    long errorNs, long firedNs, long racingNs, long lateNs, long startNs, boolean isTangled) {
  static final StepErrors NONE =
      new StepErrors(0, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, false);

  StepErrors withError(long stepErrorNs) {
    return stepErrorNs > errorNs
        ? new StepErrors(stepErrorNs, firedNs, racingNs, lateNs, startNs, isTangled)
        : this;
  }

  StepErrors firedAt(long deadlineNs) {
    return new StepErrors(errorNs, deadlineNs, racingNs, lateNs, startNs, isTangled);
  }

  StepErrors racingUntil(long latestNs) {
    return new StepErrors(
        errorNs, firedNs, Math.max(racingNs, latestNs), lateNs, startNs, isTangled);
  }

  StepErrors lateUntil(long latestNs) {
    return new StepErrors(
        errorNs, firedNs, racingNs, Math.max(lateNs, latestNs), startNs, isTangled);
  }

  StepErrors startingAt(long gapNs) {
    return new StepErrors(errorNs, firedNs, racingNs, lateNs, Math.max(startNs, gapNs), isTangled);
  }

  StepErrors tangled() {
    return new StepErrors(errorNs, firedNs, racingNs, lateNs, startNs, true);
  }

  void write(ByteWriter out, long nowNs) {
    out.writeVarint(errorNs);
    for (long timeNs : new long[] {firedNs, racingNs, lateNs, startNs}) {
      writeTime(out, timeNs, nowNs);
    }
    out.writeByte(isTangled ? 1 : 0);
  }

  static StepErrors read(ByteReader in, long nowNs) {
    return new StepErrors(
        in.readVarint(),
        readTime(in, nowNs),
        readTime(in, nowNs),
        readTime(in, nowNs),
        readTime(in, nowNs),
        in.readByte() != 0);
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
