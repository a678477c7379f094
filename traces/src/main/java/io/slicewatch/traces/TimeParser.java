package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads times as nanoseconds since 1970: RFC 3339 and its common misspellings, and numbers.
 *
 * <p>A number's unit is the one that puts it between 1990 and 2200. The ends of that stretch are
 * less than a factor of 1,000 apart, so at most one unit does. Anything else is refused, as is a
 * time with no zone, unless an option says how to read it. One object is for one thread, because it
 * remembers recent minutes.
 */
public final class TimeParser {
  /** The unit of a time that is a number. */
  public enum Unit {
    S(9),
    MS(6),
    US(3),
    NS(0);

    private final int digits;

    Unit(int digits) {
      this.digits = digits;
    }
  }

  private static final long[] POWERS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000
  };
  private static final long SECOND_NS = 1_000_000_000;
  private static final long PLAUSIBLE_FROM_S = 631_152_000;
  private static final long PLAUSIBLE_UNTIL_S = 7_258_118_400L;
  private static final long LIMIT_S = 9_214_646_400L;
  private static final int MINUTES_KEPT = 16;
  private static final int MAX_NUMBER_CHARS = 40;
  private static final int MINUTES_END = "2027-01-04T10:00".length();
  private static final int SECONDS_END = "2027-01-04T10:00:00".length();
  private static final List<Unit> UNITS = List.of(Unit.values());
  private static final String NOT_A_TIME =
      "which is not a time: write RFC 3339, as in 2027-01-04T10:00:00.120Z, or a number since 1970";
  private static final String OUT_OF_RANGE = "which is not between the years 1678 and 2261";
  private static final String TOO_FINE = "which is finer than a nanosecond";

  private final @Nullable Unit unit;
  private final @Nullable ZoneId zone;

  /** For each of some recent minutes, two words of its text and then its second. */
  private final long[] minutes = new long[3 * MINUTES_KEPT];

  /** Reads times as these options say. */
  public TimeParser(TraceOptions options) {
    this.unit = options.timeUnit();
    this.zone = options.zone();
  }

  /**
   * Reads a time.
   *
   * @throws DateTimeException with a message that follows the value, as in "which is not a time"
   */
  public long parse(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return parse(bytes, 0, bytes.length);
  }

  long parse(byte[] bytes, int from, int to) {
    int start = ValueParser.skipSpaces(bytes, from, to);
    int end = ValueParser.trimSpaces(bytes, start, to);
    boolean isDate = end - start >= 10 && bytes[start + 4] == '-' && bytes[start + 7] == '-';
    return isDate ? dateTime(bytes, start, end) : number(bytes, start, end);
  }

  /** Reads a causal tag in any form that {@link Tags#parse} does. Empty and 0 are none. */
  Tag parseTag(byte[] bytes, int from, int to) {
    if (from == to || (to - from == 1 && bytes[from] == '0')) {
      return Tag.NONE;
    } else if (Tags.isHexLength(to - from) && isHex(bytes, from, to)) {
      return hexTag(new String(bytes, from, to - from, ISO_8859_1));
    }
    for (int mark = from; mark < to - 1; mark++) {
      if (bytes[mark] == Tags.BEFORE_NAME) {
        return new Tag(parse(bytes, from, mark), Tags.named(bytes, mark + 1, to));
      }
    }
    return Tag.bare(parse(bytes, from, to));
  }

  private static Tag hexTag(String text) {
    Tag tag;
    try {
      tag = Tags.parse(text);
    } catch (IllegalArgumentException damaged) {
      throw new DateTimeException("which is " + damaged.getMessage(), damaged);
    }
    if (tag.timeNs() < -LIMIT_S * SECOND_NS || tag.timeNs() >= LIMIT_S * SECOND_NS) {
      throw new DateTimeException(OUT_OF_RANGE);
    }
    return tag;
  }

  private static boolean isHex(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && HexFormat.isHexDigit(bytes[at])) {
      at++;
    }
    return at == to;
  }

  private long dateTime(byte[] bytes, int start, int end) {
    boolean hasSeconds = end - start >= SECONDS_END && bytes[start + MINUTES_END] == ':';
    int second = hasSeconds ? digits(bytes, start + MINUTES_END + 1, 2) : 0;
    if (second > 60 || end - start < MINUTES_END) {
      throw new DateTimeException(NOT_A_TIME);
    }
    int at = start + (hasSeconds ? SECONDS_END : MINUTES_END);
    long nanos = 0;
    if (hasSeconds && at < end && (bytes[at] == '.' || bytes[at] == ',')) {
      int first = ++at;
      for (int digit; at < end && (digit = bytes[at] - '0') >= 0 && digit <= 9; at++) {
        nanos = nanos * 10 + digit;
      }
      if (at == first || at - first > 9) {
        throw new DateTimeException(at == first ? NOT_A_TIME : TOO_FINE);
      }
      nanos *= POWERS[9 - (at - first)];
    }
    if (second == 60) {
      // A leap second has no number of its own, so it all falls on the last instant before it.
      second = 59;
      nanos = SECOND_NS - 1;
    }
    long local = minuteS(bytes, start) + second;
    long seconds = local - (at == end ? zoneOffset(local) : offset(bytes, at, end));
    if (seconds < -LIMIT_S || seconds >= LIMIT_S) {
      throw new DateTimeException(OUT_OF_RANGE);
    }
    return seconds * SECOND_NS + nanos;
  }

  /** The start of the minute in a time's first 16 characters, which seldom change. */
  private long minuteS(byte[] bytes, int start) {
    long head = (long) NameTable.LONG.get(bytes, start);
    long tail = (long) NameTable.LONG.get(bytes, start + Long.BYTES);
    int slot = (int) (tail >>> 56) & (MINUTES_KEPT - 1);
    if (minutes[3 * slot] != head || minutes[3 * slot + 1] != tail) {
      minutes[3 * slot + 2] = parseMinute(bytes, start);
      minutes[3 * slot] = head;
      minutes[3 * slot + 1] = tail;
    }
    return minutes[3 * slot + 2];
  }

  private static long parseMinute(byte[] bytes, int start) {
    int hour = digits(bytes, start + 11, 2);
    int minute = digits(bytes, start + 14, 2);
    byte between = bytes[start + 10];
    boolean separated = bytes[start + 13] == ':' && ((between | 0x20) == 't' || between == ' ');
    if (hour > 23 || minute > 59 || !separated) {
      throw new DateTimeException(NOT_A_TIME);
    }
    int year = digits(bytes, start, 4);
    int month = digits(bytes, start + 5, 2);
    int day = digits(bytes, start + 8, 2);
    try {
      return LocalDate.of(year, month, day).toEpochDay() * 86_400 + hour * 3600L + minute * 60L;
    } catch (DateTimeException e) {
      throw new DateTimeException("which has a date that does not exist", e);
    }
  }

  /** Z, UTC, +hh:mm, +hhmm or +hh, perhaps after a space. */
  private static int offset(byte[] bytes, int from, int end) {
    int at = bytes[from] == ' ' ? from + 1 : from;
    int length = end - at;
    if ((length == 1 && (bytes[at] | 0x20) == 'z')
        || (length == 3 && bytes[at] == 'U' && bytes[at + 1] == 'T' && bytes[at + 2] == 'C')) {
      return 0;
    }
    boolean shaped = length == 3 || length == 5 || (length == 6 && bytes[at + 3] == ':');
    if (!shaped || (bytes[at] != '+' && bytes[at] != '-')) {
      throw new DateTimeException(NOT_A_TIME);
    }
    int hours = digits(bytes, at + 1, 2);
    int minutes = length == 3 ? 0 : digits(bytes, end - 2, 2);
    if (hours > 23 || minutes > 59) {
      throw new DateTimeException(NOT_A_TIME);
    }
    return (bytes[at] == '-' ? -60 : 60) * (hours * 60 + minutes);
  }

  private int zoneOffset(long localSeconds) {
    if (zone == null) {
      throw new DateTimeException("which has no time zone: add Z or an offset, or pass --zone");
    }
    LocalDateTime local = LocalDateTime.ofEpochSecond(localSeconds, 0, ZoneOffset.UTC);
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      String how = offsets.isEmpty() ? "never happens" : "happens twice";
      throw new DateTimeException("which " + how + " in " + zone + ": give the offset");
    }
    return offsets.getFirst().getTotalSeconds();
  }

  private long number(byte[] bytes, int start, int end) {
    int wholeDigits = countDigits(bytes, start, end);
    int point = start + wholeDigits;
    int places = point < end && bytes[point] == '.' ? countDigits(bytes, point + 1, end) : 0;
    boolean plain = (places == 0 ? point : point + 1 + places) == end;
    if (plain && wholeDigits > 0 && wholeDigits <= 19 && places <= 9) {
      long whole = 0;
      for (int i = start; i < point; i++) {
        whole = whole * 10 + bytes[i] - '0';
      }
      int scale = unitOf(whole).digits;
      if (places <= scale && whole >= 0 && whole < LIMIT_S * POWERS[9 - scale]) {
        return whole * POWERS[scale] + digits(bytes, point + 1, places) * POWERS[scale - places];
      }
    }
    return unusualNumber(new String(bytes, start, end - start, ISO_8859_1));
  }

  private long unusualNumber(String text) {
    if (text.length() > MAX_NUMBER_CHARS || !text.matches("-?\\d+(\\.\\d+)?([eE][-+]?\\d\\d?)?")) {
      throw new DateTimeException(NOT_A_TIME);
    }
    BigDecimal value = new BigDecimal(text);
    if (value.scale() < 0) {
      throw new DateTimeException("which has lost its last digits: export it as a whole number");
    }
    boolean fits = value.toBigInteger().bitLength() < Long.SIZE;
    BigDecimal nanos = value.movePointRight(unitOf(fits ? value.longValue() : 0).digits);
    if (nanos.abs().compareTo(BigDecimal.valueOf(LIMIT_S * SECOND_NS)) >= 0) {
      throw new DateTimeException(OUT_OF_RANGE);
    }
    if (nanos.stripTrailingZeros().scale() > 0) {
      throw new DateTimeException(TOO_FINE);
    }
    return nanos.longValue();
  }

  private Unit unitOf(long whole) {
    if (unit != null) {
      return unit;
    }
    for (int i = 0; i < UNITS.size(); i++) {
      long perSecond = POWERS[9 - UNITS.get(i).digits];
      if (whole >= PLAUSIBLE_FROM_S * perSecond && whole < PLAUSIBLE_UNTIL_S * perSecond) {
        return UNITS.get(i);
      }
    }
    throw new DateTimeException(
        "which is between 1990 and 2200 in none of s, ms, us and ns: pass --time-unit");
  }

  private static int countDigits(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    return at - start;
  }

  private static int digits(byte[] bytes, int start, int count) {
    int value = 0;
    for (int i = start; i < start + count; i++) {
      int digit = bytes[i] - '0';
      if (digit < 0 || digit > 9) {
        throw new DateTimeException(NOT_A_TIME);
      }
      value = value * 10 + digit;
    }
    return value;
  }
}
