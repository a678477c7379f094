package io.slicewatch.wire;

/** Strict UTF-8 without allocation, which the JDK's encoders and decoders do not offer. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private Utf8() {}

  /**
   * Encodes text and returns the offset after it, or -1 if it would pass {@code limit} or holds
   * half of a surrogate pair.
   */
  public static int encode(CharSequence text, byte[] target, int offset, int limit) {
    int chars = text.length();
    if (chars > limit - offset) {
      return -1;
    }
    int seen = 0;
    for (int i = 0; i < chars; i++) {
      char next = text.charAt(i);
      seen |= next;
      target[offset + i] = (byte) next;
    }
    return seen < 0x80 ? offset + chars : encodeBeyondAscii(text, target, offset, limit);
  }

  private static int encodeBeyondAscii(CharSequence text, byte[] target, int offset, int limit) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = Character.codePointAt(text, index);
      index += Character.charCount(codePoint);
      if (isSurrogate(codePoint) || continuationBytes(codePoint) >= limit - offset) {
        return -1;
      }
      offset = put(codePoint, target, offset);
    }
    return offset;
  }

  /** Writes a code point that is no surrogate, and returns the offset after it. */
  public static int put(int codePoint, byte[] target, int offset) {
    int following = continuationBytes(codePoint);
    int marker = following == 0 ? 0 : 0xFF80 >> following;
    target[offset++] = (byte) (marker | codePoint >> (6 * following));
    for (int i = following - 1; i >= 0; i--) {
      target[offset++] = (byte) (0x80 | ((codePoint >> (6 * i)) & 0x3F));
    }
    return offset;
  }

  /** Returns whether the bytes are well-formed UTF-8. */
  public static boolean isValid(byte[] bytes, int offset, int length) {
    int end = offset + length;
    int at = offset;
    while (end - at >= Long.BYTES && (BigEndian.getLong(bytes, at) & HIGH_BITS) == 0) {
      at += Long.BYTES;
    }
    if (end - at < Long.BYTES && at <= bytes.length - Long.BYTES) {
      long rest = ~(-1L >>> (Byte.SIZE * (end - at)));
      if ((BigEndian.getLong(bytes, at) & HIGH_BITS & rest) == 0) {
        return true;
      }
    }
    return Utf8States.accept(bytes, at, end);
  }

  private static int continuationBytes(int codePoint) {
    if (codePoint < 0x800) {
      return codePoint < 0x80 ? 0 : 1;
    }
    return codePoint < 0x10000 ? 2 : 3;
  }

  private static boolean isSurrogate(int codePoint) {
    return codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
  }
}
