package io.slicewatch.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes at raw addresses. One constant segment covers all memory, so the compiler folds
 * its checks away. Addresses come only from {@link Slabs} and {@link Pages}.
 */
public final class Memory {
  /** Whether {@link HugePages} may be used. */
  public static final boolean HAS_HUGE_PAGES = "Linux".equals(System.getProperty("os.name"));

  public static final int LINE_BYTES = 64;

  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfLong LONG =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Up to this size a loop over words beats a call to the bulk copy. */
  private static final int SHORT_COPY_BYTES = 128;

  /** Up to this size, three words that may overlap cover a value with no loop. */
  private static final int THREE_WORDS = 3 * Long.BYTES;

  /** Two usual keys together are up to this size. */
  private static final int FIVE_WORDS = 5 * Long.BYTES;

  /** No address has more bits. Saying so lets the compiler drop the segment's bounds check. */
  private static final long ADDRESS = (1L << 48) - 1;

  private Memory() {}

  public static byte getByte(long address) {
    return ALL.get(JAVA_BYTE, address & ADDRESS);
  }

  public static void putByte(long address, byte value) {
    ALL.set(JAVA_BYTE, address & ADDRESS, value);
  }

  public static int getInt(long address) {
    return ALL.get(JAVA_INT_UNALIGNED, address & ADDRESS);
  }

  public static void putInt(long address, int value) {
    ALL.set(JAVA_INT_UNALIGNED, address & ADDRESS, value);
  }

  public static long getLong(long address) {
    return ALL.get(LONG, address & ADDRESS);
  }

  public static void putLong(long address, long value) {
    ALL.set(LONG, address & ADDRESS, value);
  }

  public static void zero(long address, int length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }

  public static void copy(long from, long to, int length) {
    if (length < Long.BYTES || length > SHORT_COPY_BYTES) {
      MemorySegment.copy(ALL, from, ALL, to, length);
      return;
    }
    int last = length - Long.BYTES;
    for (int at = 0; at != ((last + 7) & -Long.BYTES); at += Long.BYTES) {
      putLong(to + at, getLong(from + at));
    }
    putLong(to + last, getLong(from + last));
  }

  /** Copies from memory into an array. */
  public static void read(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (last < 0 || length > THREE_WORDS) {
      readAnyLength(address, bytes, offset, length);
      return;
    }
    WORD.set(bytes, offset, getLong(address));
    WORD.set(bytes, offset + (last >>> 1), getLong(address + (last >>> 1)));
    WORD.set(bytes, offset + last, getLong(address + last));
  }

  /** Copies from an array into memory. */
  public static void write(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (length > THREE_WORDS && length <= FIVE_WORDS) {
      writeFiveWords(address, bytes, offset, last);
      return;
    } else if (last < 0 || length > THREE_WORDS) {
      writeAnyLength(address, bytes, offset, length);
      return;
    }
    putLong(address, word(bytes, offset));
    putLong(address + (last >>> 1), word(bytes, offset + (last >>> 1)));
    putLong(address + last, word(bytes, offset + last));
  }

  /** Compares from the front, and reads at most seven bytes past the first that differs. */
  public static boolean matches(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (length > THREE_WORDS && length <= FIVE_WORDS) {
      return matchesFiveWords(address, bytes, offset, last);
    } else if (last < 0 || length > THREE_WORDS) {
      return matchesAnyLength(address, bytes, offset, length);
    }
    return getLong(address) == word(bytes, offset)
        && getLong(address + (last >>> 1)) == word(bytes, offset + (last >>> 1))
        && getLong(address + last) == word(bytes, offset + last);
  }

  private static void writeFiveWords(long address, byte[] bytes, int offset, int last) {
    putLong(address, word(bytes, offset));
    putLong(address + 8, word(bytes, offset + 8));
    putLong(address + 16, word(bytes, offset + 16));
    putLong(address + last - 8, word(bytes, offset + last - 8));
    putLong(address + last, word(bytes, offset + last));
  }

  private static boolean matchesFiveWords(long address, byte[] bytes, int offset, int last) {
    return getLong(address) == word(bytes, offset)
        && getLong(address + 8) == word(bytes, offset + 8)
        && getLong(address + 16) == word(bytes, offset + 16)
        && getLong(address + last - 8) == word(bytes, offset + last - 8)
        && getLong(address + last) == word(bytes, offset + last);
  }

  private static void readAnyLength(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (length > SHORT_COPY_BYTES) {
      MemorySegment.copy(ALL, JAVA_BYTE, address, bytes, offset, length);
    } else if (last >= 0) {
      for (int at = 0; at != ((last + 7) & -Long.BYTES); at += Long.BYTES) {
        WORD.set(bytes, offset + at, getLong(address + at));
      }
      WORD.set(bytes, offset + last, getLong(address + last));
    } else {
      for (int i = 0; i < length; i++) {
        bytes[offset + i] = getByte(address + i);
      }
    }
  }

  private static void writeAnyLength(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (length > SHORT_COPY_BYTES) {
      MemorySegment.copy(bytes, offset, ALL, JAVA_BYTE, address, length);
    } else if (last >= 0) {
      for (int at = 0; at != ((last + 7) & -Long.BYTES); at += Long.BYTES) {
        putLong(address + at, word(bytes, offset + at));
      }
      putLong(address + last, word(bytes, offset + last));
    } else {
      for (int i = 0; i < length; i++) {
        putByte(address + i, bytes[offset + i]);
      }
    }
  }

  private static boolean matchesAnyLength(long address, byte[] bytes, int offset, int length) {
    int last = length - Long.BYTES;
    if (last >= 0) {
      for (int at = 0; at != ((last + 7) & -Long.BYTES); at += Long.BYTES) {
        if (getLong(address + at) != word(bytes, offset + at)) {
          return false;
        }
      }
      return getLong(address + last) == word(bytes, offset + last);
    }
    if (offset <= bytes.length - Long.BYTES) {
      return ((getLong(address) ^ word(bytes, offset)) & ~(-1L << (length * Byte.SIZE))) == 0;
    }
    for (int i = 0; i < length; i++) {
      if (getByte(address + i) != bytes[offset + i]) {
        return false;
      }
    }
    return true;
  }

  private static long word(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }
}
