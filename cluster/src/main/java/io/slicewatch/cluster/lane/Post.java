package io.slicewatch.cluster.lane;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Map;

/**
 * Events that came over HTTP. A lane takes all of them or none, and it is safe to send again. The
 * answer is {@link Taken}, {@link Busy} or {@link OutOfSequence}.
 *
 * @param schemas the types that records refer to by index
 * @param values the records' trace IDs and field values
 * @param mayBeDelayed whether the events have no times, and may have happened well before arriving
 */
public record Post(List<EventSchema> schemas, List<Part> parts, byte[] values, boolean mayBeDelayed)
    implements LaneMessage {
  /** Stands for a time, tag or promise that is not given. */
  public static final long ABSENT = Long.MIN_VALUE;

  /**
   * One source's share of a post.
   *
   * @param mustFollow whether to refuse it unless it follows what the lane has of this source
   * @param ownTimes whether it gives times and promises, so that rules wait for it. If not, the
   *     lane stamps its events on arrival
   */
  public record Part(
      String source,
      long incarnation,
      long firstSequence,
      boolean mustFollow,
      boolean ownTimes,
      long promiseNs,
      boolean closes,
      List<Line> lines) {}

  /**
   * One event.
   *
   * @param number its place in the whole post, from 0
   * @param traceOffset where its trace ID is among the values, or -1
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({
    "number",
    "schema",
    "timeNs",
    "tagNs",
    "lost",
    "traceOffset",
    "offset",
    "length"
  })
  public record Line(
      int number,
      int schema,
      long timeNs,
      long tagNs,
      boolean lost,
      int traceOffset,
      int offset,
      int length) {}

  /**
   * The post is committed.
   *
   * @param repeated the events that the lane had already
   * @param repeatsMayBeRefused whether some of those may have been refused the first time
   * @param refused why events became gaps, by their numbers
   * @param tagNs a causal tag for what follows these events
   */
  public record Taken(
      int repeated, boolean repeatsMayBeRefused, Map<Integer, DropReason> refused, long tagNs)
      implements LaneMessage {}

  /** Backpressure: nothing was taken. */
  public record Busy(String reason) implements LaneMessage {}

  /** Nothing was taken, because events before these are missing. */
  public record OutOfSequence(long expected) implements LaneMessage {}
}
