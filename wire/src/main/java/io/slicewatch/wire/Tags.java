package io.slicewatch.wire;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;

/**
 * Causal tags. A tag is a time, in nanoseconds since 1970, that its bearer comes after.
 *
 * <p>A time alone does not say whose events it follows, so a source <em>signs</em> the tags that it
 * hands out: it rounds them up until their low bits are a hash of its incarnation and the high
 * bits. Its events up to that time then came before the bearer, and its later ones get later times.
 */
public final class Tags {
  /** The tag of an event with no known cause. */
  public static final long NONE = 0;

  /** A source has one signed time in each stretch of this length. */
  public static final long SIGNING_STEP_NS = 1 << 16;

  private static final long SIGNATURE = SIGNING_STEP_NS - 1;
  private static final int TIME_DIGITS = 16;
  private static final int HEX_DIGITS = 20;
  private static final HexFormat HEX = HexFormat.of();

  private Tags() {}

  /** Returns the first time from {@code timeNs} on that is signed by a source. */
  public static long sign(long timeNs, long incarnation) {
    long signed = withSignature(timeNs, incarnation);
    return signed >= timeNs ? signed : withSignature(timeNs + SIGNING_STEP_NS, incarnation);
  }

  /** One in 65,536 times is signed by a given source. */
  public static boolean isSignedBy(long tag, long incarnation) {
    return tag != NONE && tag == withSignature(tag, incarnation);
  }

  /** The hash is SplitMix64's. Logs hold signed tags, so it must never change. */
  private static long withSignature(long timeNs, long incarnation) {
    long high = timeNs & ~SIGNATURE;
    long hash = incarnation + (high >>> 16) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return high | hash >>> 48;
  }

  /** Returns 20 hex digits, of which the last four detect damage. */
  public static String format(long tag) {
    return HEX.toHexDigits(tag) + HEX.toHexDigits(check(tag));
  }

  /** Returns whether text is in the form of {@link #format}, and undamaged. */
  public static boolean isHex(CharSequence text) {
    boolean valid = text.length() == HEX_DIGITS;
    for (int i = 0; valid && i < HEX_DIGITS; i++) {
      valid = HexFormat.isHexDigit(text.charAt(i));
    }
    return valid
        && (short) HexFormat.fromHexDigits(text, TIME_DIGITS, HEX_DIGITS)
            == check(HexFormat.fromHexDigitsToLong(text, 0, TIME_DIGITS));
  }

  /**
   * Reads any text form of a tag: the 20 hex digits of {@link #format}, RFC 3339, or the decimal
   * digits of its nanoseconds.
   *
   * @throws IllegalArgumentException if the text is none of them
   */
  public static long parse(CharSequence text) {
    if (isHex(text)) {
      return HexFormat.fromHexDigitsToLong(text, 0, TIME_DIGITS);
    }
    try {
      if (text.length() < HEX_DIGITS && text.chars().allMatch(Character::isDigit)) {
        return Long.parseLong(text, 0, text.length(), 10);
      }
      return ChronoUnit.NANOS.between(
          Instant.EPOCH, OffsetDateTime.parse(text.toString().replace(' ', 'T')));
    } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException(
          "a tag is an RFC 3339 time, or the 20 hex digits that an emitter gives", e);
    }
  }

  /** A remainder by a prime, which any one changed digit or swapped pair alters. */
  private static short check(long tag) {
    return (short) (Long.remainderUnsigned(tag, 65_521) + 1);
  }
}
