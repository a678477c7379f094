package io.slicewatch.traces;

import io.slicewatch.wire.Utf8;
import java.util.HexFormat;

/**
 * Finds the ends of JSON's tokens. Each method takes where one starts, and returns the offset after
 * it, or {@link #UNUSUAL} for anything that is not plainly valid. None needs a bounds check: a
 * piece ends with a line break, which is not legal in a string or a number.
 */
final class JsonText {
  static final int UNUSUAL = -1;

  static final long ONES = 0x0101_0101_0101_0101L;
  static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private JsonText() {}

  /** Returns where the next quote, backslash or control character is, eight bytes at a time. */
  static int plainEnd(byte[] text, int start) {
    for (int i = start; ; i += Long.BYTES) {
      long word = (long) NameTable.LONG.get(text, i);
      long quotes = (word ^ (ONES * '"')) - ONES;
      long backslashes = (word ^ (ONES * '\\')) - ONES;
      long found = (quotes | backslashes | (word - ONES * ' ')) & ~word & HIGH_BITS;
      if (found != 0) {
        return i + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  /** Returns where the closing quote is, from anywhere in a string but inside an escape. */
  static int closingQuote(byte[] text, int start) {
    int i = plainEnd(text, start);
    while (text[i] == '\\') {
      int codePoint = escaped(text, i);
      if (codePoint == UNUSUAL) {
        return UNUSUAL;
      }
      i = plainEnd(text, i + escapeLength(text, i, codePoint));
    }
    return text[i] == '"' ? i : UNUSUAL;
  }

  /**
   * Replaces the escapes in a string that {@link #closingQuote} has passed; returns its new end.
   */
  static int unescape(byte[] text, int start, int end) {
    int to = plainEnd(text, start);
    for (int from = to; from < end; ) {
      int codePoint = escaped(text, from);
      from += escapeLength(text, from, codePoint);
      to = Utf8.put(codePoint, text, to);
      int plain = plainEnd(text, from) - from;
      System.arraycopy(text, from, text, to, plain);
      from += plain;
      to += plain;
    }
    return to;
  }

  /** The code point of the escape at an offset, which for a surrogate pair is two of them. */
  private static int escaped(byte[] text, int at) {
    if (text[at + 1] != 'u') {
      int index = ESCAPES.indexOf(text[at + 1]);
      return index < 0 ? UNUSUAL : ESCAPED.charAt(index);
    }
    int unit = codeUnit(text, at);
    if (unit == UNUSUAL || !Character.isSurrogate((char) unit)) {
      return unit;
    }
    int next = at + UNICODE_ESCAPE_BYTES;
    int low = text[next] == '\\' && text[next + 1] == 'u' ? codeUnit(text, next) : UNUSUAL;
    return Character.isSurrogatePair((char) unit, (char) low)
        ? Character.toCodePoint((char) unit, (char) low)
        : UNUSUAL;
  }

  private static int codeUnit(byte[] text, int at) {
    int unit = 0;
    for (int i = at + 2; i < at + UNICODE_ESCAPE_BYTES; i++) {
      if (!HexFormat.isHexDigit(text[i])) {
        return UNUSUAL;
      }
      unit = unit << 4 | HexFormat.fromHexDigit(text[i]);
    }
    return unit;
  }

  private static int escapeLength(byte[] text, int at, int codePoint) {
    return text[at + 1] == 'u' ? UNICODE_ESCAPE_BYTES * Character.charCount(codePoint) : 2;
  }

  static int word(byte[] text, int start, String word) {
    for (int i = 1; i < word.length(); i++) {
      if (text[start + i] != word.charAt(i)) {
        return UNUSUAL;
      }
    }
    return start + word.length();
  }

  /** Passes a number's sign and whole part. */
  static int whole(byte[] text, int start) {
    int first = text[start] == '-' ? start + 1 : start;
    return text[first] == '0' ? first + 1 : digits(text, first);
  }

  /** Passes the fraction and the exponent after a whole part, either of which may be missing. */
  static int fraction(byte[] text, int start) {
    int i = text[start] == '.' ? digits(text, start + 1) : start;
    if (i == UNUSUAL || (text[i] | 0x20) != 'e') {
      return i;
    }
    return digits(text, text[i + 1] == '-' || text[i + 1] == '+' ? i + 2 : i + 1);
  }

  private static int digits(byte[] text, int start) {
    int i = start;
    while (text[i] >= '0' && text[i] <= '9') {
      i++;
    }
    return i == start ? UNUSUAL : i;
  }
}
