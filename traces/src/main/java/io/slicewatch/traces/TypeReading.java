package io.slicewatch.traces;

import io.slicewatch.rules.ast.EventDeclaration;
import java.util.List;

/**
 * One way to read the lines that have a declaration's spelling, and whose time is from {@code
 * fromNs} and before {@code untilNs}.
 *
 * @param wantedBy the event's declarations whose conditions decide if a line is one. It is enough
 *     that one of them has no condition, or one that holds
 */
public record TypeReading(
    EventDeclaration type, List<EventDeclaration> wantedBy, long fromNs, long untilNs) {
  /** The time by which a line is read if it has none, and nothing says when it was written. */
  public static final long NEWEST_NS = Long.MAX_VALUE - 1;

  static TypeReading always(EventDeclaration type) {
    return new TypeReading(type, List.of(type), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  boolean holdsAt(long timeNs) {
    return timeNs >= fromNs && Math.min(timeNs, NEWEST_NS) < untilNs;
  }
}
