package io.slicewatch.engine.order;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Lets a process's inboxes sort large windows at once only as far as those fit together. */
final class LargeWindows {
  private static final int PARTS = 64;
  private static final Semaphore FREE_PARTS = new Semaphore(PARTS, true);

  private LargeWindows() {}

  /** Does some work once its part of the memory for all such windows is free. */
  static <T> T run(long bytes, long mostBytes, Supplier<T> work) {
    int parts = Math.clamp(Math.ceilDiv(bytes, Math.max(1, mostBytes / PARTS)), 1, PARTS);
    FREE_PARTS.acquireUninterruptibly(parts);
    try {
      return work.get();
    } finally {
      FREE_PARTS.release(parts);
    }
  }
}
