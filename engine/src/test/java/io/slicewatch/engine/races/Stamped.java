package io.slicewatch.engine.races;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tags;

/** An event with its effective time, which may be {@code earlyNs} late or {@code lateNs} early. */
record Stamped(TraceEvent event, int earlyNs, int lateNs, long tagNs) {
  long timeNs() {
    return event.timeNs();
  }

  long incarnation() {
    return event.source().hashCode();
  }

  /** A tag that this event's source hands out after it. */
  long tag() {
    return Tags.sign(timeNs(), incarnation());
  }
}
