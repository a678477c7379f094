package io.slicewatch.simulator.oracle;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.simulator.load.Emission;

/**
 * An event of the true trace.
 *
 * @param timeNs when it happened, on the scale on which its tenant is judged
 * @param earliestNs the least that its bounds may allow, on that scale
 * @param latestNs the most that they may allow
 * @param stampNs its effective time in the cluster, or {@link #NOT_ACCEPTED}
 */
record TrueEvent(Emission emission, long timeNs, long earliestNs, long latestNs, long stampNs) {
  static final long NOT_ACCEPTED = Long.MIN_VALUE;

  boolean isAccepted() {
    return stampNs != NOT_ACCEPTED;
  }

  long widthNs() {
    return latestNs - earliestNs;
  }

  TraceEvent at(long atNs) {
    return TraceEvent.of(emission.type(), emission.source(), atNs, emission.fields());
  }

  /** Whether the clocks or their source show that this came before an event later in the trace. */
  boolean plainlyPrecedes(TrueEvent later) {
    return latestNs <= later.earliestNs || hasSourceOf(later.emission);
  }

  /** A tag covers its cause, and the earlier events of that one's source. */
  boolean isCoveredByTagOf(TrueEvent later) {
    Emission.Tag tag = later.emission.tag();
    Emission cause = tag.cause();
    return cause != null
        && tag.isProof()
        && hasSourceOf(cause)
        && cause.serial() >= emission.serial();
  }

  private boolean hasSourceOf(Emission other) {
    return emission.source().equals(other.source());
  }

  @Override
  public String toString() {
    return "%s %s %s at %d (%+d..%+d us), %s%s"
        .formatted(
            emission.source(),
            emission.type(),
            emission.fields(),
            timeNs,
            (earliestNs - timeNs) / 1000,
            (latestNs - timeNs) / 1000,
            isAccepted() ? "stamped " + stampNs : "not accepted",
            emission.tag().timeNs() == 0 ? "" : ", after " + emission.tag().timeNs());
  }
}
