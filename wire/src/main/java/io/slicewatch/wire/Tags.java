package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;

/**
 * What a causal {@link Tag} proves, and how it is written.
 *
 * <p>A time alone does not say whose events it follows, since two sources can have events at one
 * time. So only a tag with a <em>giver</em> proves an order:
 *
 * <pre>
 * giver                      its bearer came after
 * a source's incarnation     that source's events up to the tag's time
 * {@link #oneEventOf} that   that source's event with exactly the tag's time
 * {@link #named} a name      the events of sources of that name with exactly the tag's time
 * </pre>
 *
 * Logs hold givers, so these three must never change.
 */
public final class Tags {
  /** In place of a tag's time: the event has no known cause. */
  public static final long NONE = 0;

  /** The giver of a tag that is only a time. */
  public static final long NOBODY = 0;

  /** In text, this stands between a time and the name of its source. */
  public static final char BEFORE_NAME = '@';

  private static final int LONG_DIGITS = 16;
  private static final int CHECK_DIGITS = 4;
  private static final int BARE_DIGITS = LONG_DIGITS + CHECK_DIGITS;
  private static final int CHECK_PRIME = 65_521;
  private static final HexFormat HEX = HexFormat.of();

  private Tags() {}

  /** Returns the giver for a source that cannot promise later times for its later events. */
  public static long oneEventOf(long incarnation) {
    return ~incarnation;
  }

  /** Returns the giver for a source's name in UTF-8, which is its FNV-1a hash. */
  public static long named(byte[] name, int from, int to) {
    long hash = 0xCBF29CE484222325L;
    for (int i = from; i < to; i++) {
      hash = (hash ^ Byte.toUnsignedInt(name[i])) * 0x100000001B3L;
    }
    return hash;
  }

  /**
   * Returns whether a tag proves that its bearer came after an event.
   *
   * @param name what {@link #named} gives for the event's source
   */
  public static boolean proves(long tagNs, long giver, long eventNs, long incarnation, long name) {
    if (giver == NOBODY || tagNs < eventNs) {
      return false;
    }
    return giver == incarnation
        || (tagNs == eventNs && (giver == oneEventOf(incarnation) || giver == name));
  }

  /**
   * Returns hex digits: 16 of the time, 16 of the giver if there is one, and 4 to detect damage.
   */
  public static String format(Tag tag) {
    String giver = tag.giver() == NOBODY ? "" : HEX.toHexDigits(tag.giver());
    return HEX.toHexDigits(tag.timeNs()) + giver + HEX.toHexDigits(check(tag));
  }

  /** Returns whether text has the form of {@link #format}, though it may be damaged. */
  public static boolean isHex(CharSequence text) {
    return isHexLength(text.length()) && text.chars().allMatch(HexFormat::isHexDigit);
  }

  /** Returns whether {@link #format} can give text of a length. */
  public static boolean isHexLength(int length) {
    return length == BARE_DIGITS || length == BARE_DIGITS + LONG_DIGITS;
  }

  /**
   * Reads any text form of a tag: the hex digits of {@link #format}, or a time and then perhaps
   * {@link #BEFORE_NAME} and a source's name. The time is in RFC 3339, or in nanoseconds.
   *
   * @throws IllegalArgumentException if the text is none of them
   */
  public static Tag parse(CharSequence text) {
    if (isHex(text)) {
      return parseHex(text);
    }
    String whole = text.toString();
    int mark = whole.indexOf(BEFORE_NAME);
    if (mark < 0 || mark == whole.length() - 1) {
      return Tag.bare(parseTime(whole));
    }
    byte[] name = whole.substring(mark + 1).getBytes(UTF_8);
    return new Tag(parseTime(whole.substring(0, mark)), named(name, 0, name.length));
  }

  private static Tag parseHex(CharSequence text) {
    int checkAt = text.length() - CHECK_DIGITS;
    Tag tag =
        new Tag(
            HexFormat.fromHexDigitsToLong(text, 0, LONG_DIGITS),
            HexFormat.fromHexDigitsToLong(text, LONG_DIGITS, checkAt));
    if ((short) HexFormat.fromHexDigits(text, checkAt, text.length()) != check(tag)) {
      throw new IllegalArgumentException("a damaged tag: its check digits are wrong");
    }
    return tag;
  }

  private static long parseTime(String text) {
    try {
      return text.chars().allMatch(Character::isDigit)
          ? Long.parseLong(text)
          : ChronoUnit.NANOS.between(Instant.EPOCH, OffsetDateTime.parse(text.replace(' ', 'T')));
    } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException(
          "a tag is the hex digits that an emitter gives, an RFC 3339 time, or TIME@SOURCE", e);
    }
  }

  /** A remainder by a prime, which any one changed digit or swapped pair alters. */
  private static short check(Tag tag) {
    long sum =
        Long.remainderUnsigned(tag.timeNs(), CHECK_PRIME)
            + Long.remainderUnsigned(tag.giver(), CHECK_PRIME);
    return (short) (sum % CHECK_PRIME + 1);
  }
}
