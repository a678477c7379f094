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

  /** Whether the cluster must know that this came before an event that is later in the trace. */
  boolean provablyPrecedes(TrueEvent later) {
    Emission cause = later.emission.tag().cause();
    return latestNs <= later.earliestNs
        || emission.source().equals(later.emission.source())
        || (cause != null
            && cause.source().equals(emission.source())
            && cause.serial() >= emission.serial());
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
