package io.slicewatch.engine.judge;

import java.util.List;

/**
 * An event of a binding's slice, as far as it is known.
 *
 * @param triggers the ways in which it steps the binding, in turn
 * @param choices the fields that it may have had. There are several if a look-up may have had
 *     several matches
 * @param isOptional whether it may have been another binding's, or nobody's
 * @param time when it may truly have happened
 * @param source the same for events that happened in the trace's order, or {@link #UNORDERED}
 * @param tagSource the source whose events up to {@code tagNs} it follows, or {@link #UNORDERED}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Fact(
    int[] triggers,
    List<Choice> choices,
    boolean isOptional,
    long stampNs,
    Range time,
    long source,
    long tagSource,
    long tagNs) {
  public static final long UNORDERED = 0;

  /**
   * Fields as {@link Machine#fields} gives them.
   *
   * @param isLost whether the event was dropped, or has them from one that was dropped or hidden
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Choice(long[] fields, boolean isLost) {}

  /** Whether this truly came before an event that is later in the trace. */
  public boolean precedes(Fact later) {
    return time.high() <= later.time.low()
        || (source != UNORDERED
            && (source == later.source || (source == later.tagSource && stampNs <= later.tagNs)));
  }
}
