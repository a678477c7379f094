package io.slicewatch.engine.order;

import java.util.function.Supplier;

/** Lets a process's inboxes sort large windows at once only as far as those fit together. */
final class LargeWindows {
  private static final Object LOCK = new Object();
  private static long usedBytes;

  private LargeWindows() {}

  /** Does some work once its memory fits beside the others', or once there are no others. */
  static <T> T run(long bytes, long mostBytes, Supplier<T> work) {
    reserve(bytes, mostBytes);
    try {
      return work.get();
    } finally {
      synchronized (LOCK) {
        usedBytes -= bytes;
        LOCK.notifyAll();
      }
    }
  }

  private static void reserve(long bytes, long mostBytes) {
    synchronized (LOCK) {
      try {
        while (usedBytes > 0 && usedBytes + bytes > mostBytes) {
          LOCK.wait();
        }
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      }
      usedBytes += bytes;
    }
  }
}
