package io.slicewatch.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Variable-length integers: seven bits a byte, low bits first, in the shortest form only.
 *
 * <p>Since only the shortest form is valid, a reader that has the value moves on by {@link #size}.
 * Every method but {@link #validate} trusts its input.
 */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private static final long TOP_BITS = 0x8080_8080_8080_8080L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Varints() {}

  /**
   * Returns the length of a varint that ends within eight bytes of the array, or else 9. Lengths
   * are too mixed for a processor to predict a loop over the bytes, so this looks at all at once.
   */
  private static int shortLength(byte[] bytes, int offset) {
    long ends = offset > bytes.length - Long.BYTES ? 0 : ~word(bytes, offset) & TOP_BITS;
    return (Long.numberOfTrailingZeros(ends) >>> 3) + 1;
  }

  private static long word(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  /** Returns the bytes that an unsigned value takes. */
  public static int size(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Writes an unsigned value and returns the offset after it. */
  public static int write(long value, byte[] target, int offset) {
    while ((value & ~0x7FL) != 0) {
      target[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    target[offset] = (byte) value;
    return offset + 1;
  }

  /** Reads an unsigned value. */
  public static long read(byte[] bytes, int offset) {
    return read(bytes, offset, shortLength(bytes, offset));
  }

  /** Reads an unsigned value whose length is known. */
  static long read(byte[] bytes, int offset, int length) {
    if (length > Long.BYTES || offset > bytes.length - Long.BYTES) {
      return readByBytes(bytes, offset);
    }
    long bits = word(bytes, offset) & (~TOP_BITS >>> (Long.SIZE - Byte.SIZE * length));
    bits = (bits & 0x007F_007F_007F_007FL) | (bits & 0x7F00_7F00_7F00_7F00L) >>> 1;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (bits & 0x0FFF_FFFFL) | (bits & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  private static long readByBytes(byte[] bytes, int offset) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Writes a signed value in zigzag form and returns the offset after it. */
  public static int writeSigned(long value, byte[] target, int offset) {
    return write(zigzag(value), target, offset);
  }

  /** Reads a signed value in zigzag form. */
  public static long readSigned(byte[] bytes, int offset) {
    return unzigzag(read(bytes, offset));
  }

  /** Returns the length of the varint at an offset. */
  public static int length(byte[] bytes, int offset) {
    int length = shortLength(bytes, offset);
    if (length <= Long.BYTES) {
      return length;
    }
    int last = offset;
    while (bytes[last] < 0) {
      last++;
    }
    return last + 1 - offset;
  }

  /** Returns the length of the valid varint that ends by {@code limit}, or -1 if there is none. */
  public static int validate(byte[] bytes, int offset, int limit) {
    int length = shortLength(bytes, offset);
    if (length > Long.BYTES) {
      return validateByBytes(bytes, offset, limit);
    }
    boolean padded = bytes[offset + length - 1] == 0 && length > 1;
    return padded || length > limit - offset ? -1 : length;
  }

  private static int validateByBytes(byte[] bytes, int offset, int limit) {
    int room = Math.min(limit - offset, MAX_BYTES);
    for (int i = 0; i < room; i++) {
      byte next = bytes[offset + i];
      if (next >= 0) {
        boolean padded = next == 0 && i > 0;
        boolean tooLarge = next > 1 && i == MAX_BYTES - 1;
        return padded || tooLarge ? -1 : i + 1;
      }
    }
    return -1;
  }

  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
