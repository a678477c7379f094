package io.slicewatch.engine.races;

import io.slicewatch.engine.Sources;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;

/** An event with its effective time, which may be {@code earlyNs} late or {@code lateNs} early. */
record Stamped(TraceEvent event, int earlyNs, int lateNs, Tag after) {
  /** The source that stands for many senders. */
  static final String MANY = "many";

  /** Starts the source of a record that logs the event before it once more, as partly late. */
  static final String AGAIN = "again ";

  /** An event with no tag, or one that is only a time. */
  Stamped(TraceEvent event, int earlyNs, int lateNs, long tagNs) {
    this(event, earlyNs, lateNs, Tag.bare(tagNs));
  }

  long tagNs() {
    return after.timeNs();
  }

  long timeNs() {
    return event.timeNs();
  }

  long earliestNs() {
    return timeNs() - earlyNs;
  }

  long latestNs() {
    return timeNs() + lateNs;
  }

  /** Whether its source or its tag puts an event that is later in the trace after this one. */
  boolean isProvedBefore(Stamped later) {
    return incarnation() == later.incarnation()
        || (later.tagNs() >= timeNs() && later.after.giver() == incarnation());
  }

  long incarnation() {
    return incarnationOf(event.source());
  }

  static long incarnationOf(String source) {
    if (source.startsWith(AGAIN)) {
      return Sources.partlyLate(incarnationOf(source.substring(AGAIN.length())));
    }
    long hash = source.isEmpty() ? 1 : source.hashCode();
    return source.equals(MANY) ? Sources.unordered(hash) : hash;
  }

  /** A tag that this event's source hands out after it. */
  Tag tag() {
    return new Tag(timeNs(), incarnation());
  }

  @Override
  public String toString() {
    return "%d [%d, %d] %s %s%s, after %d"
        .formatted(
            timeNs(),
            earliestNs(),
            latestNs(),
            event.source(),
            event.type(),
            event.fields(),
            tagNs());
  }

  /**
   * The late record that a lane logs after this event, if it had let a time in its bound be judged.
   */
  Stamped partlyLate(long judgedNs) {
    int errorNs = (int) Math.ceilDiv(judgedNs - timeNs() + earlyNs, 2);
    return new Stamped(
        TraceEvent.of(event.type(), AGAIN + event.source(), judgedNs + 1, event.fields()),
        errorNs,
        errorNs,
        Tags.NONE);
  }
}
