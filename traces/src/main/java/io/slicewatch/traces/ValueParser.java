package io.slicewatch.traces;

import io.slicewatch.traces.Members.Kind;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Utf8;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;

/** Turns a member's text into a value of a declared type, in the encoding of the wire. */
final class ValueParser {
  /** How many more bytes an encoding can take than its text. */
  static final int MAX_GROWTH = Varints.MAX_BYTES;

  static final String NOT_UTF8 = "which is not UTF-8: save the file as UTF-8";
  private static final int SAFE_DIGITS = 18;
  static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d{1,100}(\\.\\d{0,100})?|\\.\\d{1,100})([eE][-+]?\\d{1,3})?");

  private ValueParser() {}

  /** Writes a member as a type, and returns the offset after it. */
  static int encode(FieldType type, Members line, int member, byte[] target, int offset) {
    return switch (type) {
      case KEY -> key(line, member, target, offset);
      case TEXT -> text(line, member, target, offset);
      case INT -> Varints.writeSigned(number(line, member, 0), target, offset);
      case DECIMAL ->
          Varints.writeSigned(number(line, member, Values.DECIMAL_PLACES), target, offset);
      case BOOL -> {
        target[offset] = (byte) (bool(line, member) ? 1 : 0);
        yield offset + 1;
      }
    };
  }

  /** Whether a value can be a key or a name: a string, or a whole number that means its digits. */
  static boolean isWord(Kind kind) {
    return kind == Kind.STRING || kind == Kind.WHOLE || kind == Kind.CELL;
  }

  private static int key(Members line, int member, byte[] target, int offset) {
    int start = line.starts[member];
    int length = line.ends[member] - start;
    if (!isWord(line.kind(member))) {
      throw line.wrong(member, "but a key is a string or a whole number");
    }
    int end = Keys.pack(line.bytes, start, length, target, offset);
    if (end < 0) {
      boolean sized = length > 0 && length <= Keys.MAX_KEY_BYTES;
      throw line.wrong(member, sized ? NOT_UTF8 : "but a key has 1 to 512 bytes");
    }
    return end;
  }

  private static int text(Members line, int member, byte[] target, int offset) {
    int start = line.starts[member];
    int length = line.ends[member] - start;
    if (line.kind(member) != Kind.STRING && line.kind(member) != Kind.CELL) {
      throw line.wrong(member, "but text is a string");
    }
    if (!Utf8.isValid(line.bytes, start, length)) {
      throw line.wrong(member, NOT_UTF8);
    }
    int at = Varints.write(length, target, offset);
    System.arraycopy(line.bytes, start, target, at, length);
    return at + length;
  }

  static boolean bool(Members line, int member) {
    Kind kind = line.kind(member);
    if (kind == Kind.TRUE || kind == Kind.FALSE) {
      return kind == Kind.TRUE;
    }
    return switch (kind == Kind.CELL ? line.text(member).strip().toLowerCase(Locale.ROOT) : "") {
      case "true", "t", "yes", "1" -> true;
      case "false", "f", "no", "0" -> false;
      default -> throw line.wrong(member, "but must be true or false");
    };
  }

  /** An int if {@code places} is 0, or else a decimal in millionths. */
  static long number(Members line, int member, int places) {
    Kind kind = line.kind(member);
    if (kind != Kind.WHOLE && kind != Kind.FRACTION && kind != Kind.CELL && kind != Kind.STRING) {
      throw line.wrong(member, "but " + typeName(places) + " is a number");
    }
    byte[] bytes = line.bytes;
    int end = line.ends[member];
    int at = line.starts[member];
    boolean negative = at < end && bytes[at] == '-';
    long value = 0;
    int digits = 0;
    int point = -1;
    for (at += negative ? 1 : 0; at < end; at++) {
      if (bytes[at] >= '0' && bytes[at] <= '9') {
        value = value * 10 + bytes[at] - '0';
        digits++;
      } else if (bytes[at] == '.' && point < 0) {
        point = digits;
      } else {
        break;
      }
    }
    int missing = places - (point < 0 ? 0 : digits - point);
    if (at < end || digits == 0 || missing < 0 || digits + missing > SAFE_DIGITS) {
      return unusualNumber(line, member, places);
    }
    for (; missing > 0; missing--) {
      value *= 10;
    }
    return negative ? -value : value;
  }

  private static long unusualNumber(Members line, int member, int places) {
    String text = line.text(member).strip();
    if (!NUMBER.matcher(text).matches()) {
      throw line.wrong(
          member,
          "but %s is plain digits, %s"
              .formatted(
                  typeName(places),
                  places == 0 ? "as in 1234" : "with a point if any, as in 1234.5"));
    }
    BigDecimal value = new BigDecimal(text).movePointRight(places);
    if (value.stripTrailingZeros().scale() > 0) {
      throw line.wrong(
          member,
          places == 0 ? "but an int is a whole number" : "but a decimal has up to 6 places");
    }
    if (value.toBigInteger().bitLength() >= Long.SIZE
        || (places > 0 && !Values.isDecimal(value.longValue()))) {
      throw line.wrong(
          member, places == 0 ? "which does not fit in 64 bits" : "but a decimal is under 10^12");
    }
    // Outside a JSON number, 1.000 is as likely to be a thousand as it is to be one.
    if (places == 0 && line.kind(member) != Kind.FRACTION && text.matches("-?\\d{1,3}\\.000")) {
      throw line.wrong(member, "which is ambiguous: write an int with no point");
    }
    return value.longValue();
  }

  static String typeName(int places) {
    return places == 0 ? "an int" : "a decimal";
  }

  static int skipSpaces(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] == ' ') {
      at++;
    }
    return at;
  }

  static int trimSpaces(byte[] bytes, int start, int end) {
    int at = end;
    while (at > start && bytes[at - 1] == ' ') {
      at--;
    }
    return at;
  }
}
