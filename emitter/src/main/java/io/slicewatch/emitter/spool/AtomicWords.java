package io.slicewatch.emitter.spool;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Ordered and atomic access to the aligned words of a spool. */
final class AtomicWords {
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle ARRAY_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private AtomicWords() {}

  /** Copies bytes in whole words. For so few, the JDK's copy routine is a detour to cold code. */
  static void copy(byte[] source, int from, int to, ByteBuffer buffer, int at) {
    for (int i = from; i < to; i += Long.BYTES) {
      LONGS.set(buffer, at + i - from, (long) ARRAY_LONGS.get(source, i));
    }
  }

  static long getLong(ByteBuffer buffer, int at) {
    return (long) LONGS.getVolatile(buffer, at);
  }

  /** Stores a value after every earlier store, as another thread or an adopter sees them. */
  static void publishLong(ByteBuffer buffer, int at, long value) {
    LONGS.setRelease(buffer, at, value);
  }

  static long getAndAdd(ByteBuffer buffer, int at, long delta) {
    return (long) LONGS.getAndAdd(buffer, at, delta);
  }

  static boolean compareAndSet(ByteBuffer buffer, int at, long expected, long value) {
    return (boolean) LONGS.compareAndSet(buffer, at, expected, value);
  }

  static int getInt(ByteBuffer buffer, int at) {
    return (int) INTS.getAcquire(buffer, at);
  }

  static void publishInt(ByteBuffer buffer, int at, int value) {
    INTS.setRelease(buffer, at, value);
  }
}
