package io.slicewatch.emitter;

import io.slicewatch.wire.Tags;
import org.jspecify.annotations.Nullable;

/** The text form of {@link Emitter#tag}, for a header, a message or baggage. */
public final class CausalTag {
  /** The tag of an event with no known cause. */
  public static final long NONE = Tags.NONE;

  private CausalTag() {}

  /** Returns 20 hex digits, of which the last four detect damage. */
  public static String format(long tag) {
    return Tags.format(tag);
  }

  /**
   * Reads a tag in any form: what {@link #format} gives, or a time in RFC 3339 as HTTP clients pass
   * on. It never throws. Null, empty or damaged text gives {@link #NONE}, so that only the clocks
   * order the event, and what they cannot order is a race.
   */
  public static long parse(@Nullable CharSequence text) {
    try {
      return text == null || text.length() == 0 ? NONE : Tags.parse(text);
    } catch (IllegalArgumentException damaged) {
      return NONE;
    }
  }
}
