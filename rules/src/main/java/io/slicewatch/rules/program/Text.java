package io.slicewatch.rules.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.wire.Keys;
import java.util.Arrays;

/** A reusable string of UTF-8: a view of someone else's bytes, or of a buffer of its own. */
final class Text {
  private static final byte[] EMPTY = {};

  byte[] bytes = EMPTY;
  int offset;
  int length;
  private byte[] buffer = EMPTY;

  void view(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  /** Becomes the first {@code length} bytes of its own buffer, for the caller to fill. */
  byte[] reserve(int length) {
    if (buffer.length < length) {
      buffer = new byte[Math.max(length, 2 * buffer.length)];
    }
    view(buffer, 0, length);
    return buffer;
  }

  void copy(byte[] source, int start, int length) {
    System.arraycopy(source, start, reserve(length), 0, length);
  }

  void unpack(byte[] packedKey, int start) {
    length = Keys.unpack(packedKey, start, reserve(Keys.MAX_KEY_BYTES), 0);
  }

  boolean sameAs(Text other) {
    return Arrays.equals(
        bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  @Override
  public String toString() {
    return new String(bytes, offset, length, UTF_8);
  }
}
