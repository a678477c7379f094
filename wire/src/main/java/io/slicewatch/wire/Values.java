package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * The encoding of field values, which is the same from {@code emit} to a stored row.
 *
 * <pre>
 * key      the packed form of {@link Keys}
 * text     a varint length, then UTF-8
 * int      a zigzag varint
 * decimal  a zigzag varint of millionths
 * bool     one byte, 0 or 1
 * </pre>
 *
 * <p>An event's values follow one another in its schema's order. A lost event has only its keys.
 */
public final class Values {
  public static final int DECIMAL_PLACES = 6;

  /** The largest size of a decimal, in millionths: decimals are under 10^12. */
  public static final long MAX_MILLIONTHS = 999_999_999_999_999_999L;

  private static final byte[] ZERO = {0};
  private static final byte[] FILLER_KEY = Keys.pack("\0");

  private Values() {}

  /**
   * Returns the encoded value of an optional field that is absent. The caller must not change it.
   */
  public static byte[] filler(FieldType type) {
    return type == FieldType.KEY ? FILLER_KEY : ZERO;
  }

  /** Returns the length of the value at an offset. It trusts its input. */
  public static int length(FieldType type, byte[] bytes, int offset) {
    if (type == FieldType.KEY) {
      return Keys.length(bytes, offset);
    }
    int length = Varints.length(bytes, offset);
    return type == FieldType.TEXT ? length + (int) Varints.read(bytes, offset) : length;
  }

  /** Returns the length of the valid value that ends by {@code limit}, or -1 if there is none. */
  public static int validate(FieldType type, byte[] bytes, int offset, int limit) {
    if (type == FieldType.KEY) {
      return Keys.validate(bytes, offset, limit);
    }
    int length = Varints.validate(bytes, offset, limit);
    if (length < 0 || type == FieldType.INT) {
      return length;
    }
    long value = Varints.read(bytes, offset);
    if (type == FieldType.DECIMAL) {
      return isDecimal(Varints.unzigzag(value)) ? length : -1;
    }
    if (type == FieldType.BOOL) {
      return value >>> 1 == 0 ? length : -1;
    }
    int start = offset + length;
    boolean valid = value >= 0 && value <= limit - start && Utf8.isValid(bytes, start, (int) value);
    return valid ? length + (int) value : -1;
  }

  /** Returns whether this many millionths are within a decimal's range. */
  public static boolean isDecimal(long millionths) {
    return millionths >= -MAX_MILLIONTHS && millionths <= MAX_MILLIONTHS;
  }

  /**
   * Writes a text value and returns the offset after it, or -1 if it would pass {@code limit} or is
   * not valid Unicode.
   */
  public static int writeText(CharSequence text, byte[] target, int offset, int limit) {
    int start = offset + Varints.size(text.length());
    int end = Utf8.encode(text, target, start, limit);
    if (end < 0) {
      return -1;
    }
    int length = end - start;
    int neededStart = offset + Varints.size(length);
    if (neededStart != start) {
      if (length > limit - neededStart) {
        return -1;
      }
      System.arraycopy(target, start, target, neededStart, length);
    }
    return Varints.write(length, target, offset) + length;
  }

  /** Returns the text value at an offset. */
  public static String readText(byte[] bytes, int offset) {
    int length = (int) Varints.read(bytes, offset);
    return new String(bytes, offset + Varints.size(length), length, UTF_8);
  }
}
