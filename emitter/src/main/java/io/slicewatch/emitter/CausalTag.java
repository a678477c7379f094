package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.SourceClock;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The text form of {@link Emitter#tag}, for a header, a message or baggage: 20 hex digits, of which
 * the last four detect damage.
 */
public final class CausalTag {
  /** The tag of an event with no known cause. */
  public static final long NONE = SourceClock.NONE;

  private static final int CHARS = 20;
  private static final HexFormat HEX = HexFormat.of();

  private CausalTag() {}

  public static String format(long tag) {
    return HEX.toHexDigits(tag) + HEX.toHexDigits(check(tag));
  }

  /**
   * Reads a tag, and never throws. Null or empty text gives {@link #NONE}. Damaged text gives a tag
   * that puts the event 2 ms later, which is after its cause unless the clocks are worse than that.
   */
  public static long parse(@Nullable CharSequence text) {
    if (text == null || text.length() == 0) {
      return NONE;
    }
    boolean valid = text.length() == CHARS;
    for (int i = 0; valid && i < CHARS; i++) {
      valid = HexFormat.isHexDigit(text.charAt(i));
    }
    long tag = valid ? HexFormat.fromHexDigitsToLong(text, 0, 16) : NONE;
    boolean intact = valid && (short) HexFormat.fromHexDigits(text, 16, CHARS) == check(tag);
    return intact ? tag : SourceClock.MIN_LEAD_NS;
  }

  /** A remainder by a prime, which any one changed digit or swapped pair alters. */
  private static short check(long tag) {
    return (short) (Long.remainderUnsigned(tag, 65_521) + 1);
  }
}
