package io.slicewatch.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes at raw addresses. One constant segment covers all memory, so the compiler folds
 * its checks away. Addresses come only from {@link Slabs} and {@link Pages}.
 */
public final class Memory {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** Up to this size a loop over words beats a call to the bulk copy. */
  private static final int SHORT_COPY_BYTES = 64;

  private Memory() {}

  public static byte getByte(long address) {
    return ALL.get(JAVA_BYTE, address);
  }

  public static int getInt(long address) {
    return ALL.get(JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    ALL.set(JAVA_INT_UNALIGNED, address, value);
  }

  public static long getLong(long address) {
    return ALL.get(JAVA_LONG_UNALIGNED, address);
  }

  public static void putLong(long address, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, address, value);
  }

  /** Reads an unsigned number of six bytes. */
  public static long get48(long address) {
    long high = ALL.get(JAVA_SHORT_UNALIGNED, address + 4) & 0xFFFFL;
    return high << 32 | Integer.toUnsignedLong(getInt(address));
  }

  public static void put48(long address, long value) {
    putInt(address, (int) value);
    ALL.set(JAVA_SHORT_UNALIGNED, address + 4, (short) (value >>> 32));
  }

  public static void zero(long address, int length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }

  public static void copy(long from, long to, int length) {
    MemorySegment.copy(ALL, from, ALL, to, length);
  }

  /** Copies from memory into an array. */
  public static void read(long address, byte[] bytes, int offset, int length) {
    if (length < Long.BYTES || length > SHORT_COPY_BYTES) {
      MemorySegment.copy(ALL, JAVA_BYTE, address, bytes, offset, length);
      return;
    }
    int last = length - Long.BYTES;
    for (int i = 0; i < last; i += Long.BYTES) {
      WORD.set(bytes, offset + i, getLong(address + i));
    }
    WORD.set(bytes, offset + last, getLong(address + last));
  }

  /** Copies from an array into memory. */
  public static void write(long address, byte[] bytes, int offset, int length) {
    if (length < Long.BYTES || length > SHORT_COPY_BYTES) {
      MemorySegment.copy(bytes, offset, ALL, JAVA_BYTE, address, length);
      return;
    }
    int last = length - Long.BYTES;
    for (int i = 0; i < last; i += Long.BYTES) {
      putLong(address + i, (long) WORD.get(bytes, offset + i));
    }
    putLong(address + last, (long) WORD.get(bytes, offset + last));
  }

  /** Compares from the front, and reads at most seven bytes past the first that differs. */
  public static boolean matches(long address, byte[] bytes, int offset, int length) {
    if (length < Long.BYTES) {
      for (int i = 0; i < length; i++) {
        if (getByte(address + i) != bytes[offset + i]) {
          return false;
        }
      }
      return true;
    }
    int last = length - Long.BYTES;
    for (int i = 0; i < last; i += Long.BYTES) {
      if (getLong(address + i) != (long) WORD.get(bytes, offset + i)) {
        return false;
      }
    }
    return getLong(address + last) == (long) WORD.get(bytes, offset + last);
  }
}
