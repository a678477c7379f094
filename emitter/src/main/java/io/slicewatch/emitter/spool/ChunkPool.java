package io.slicewatch.emitter.spool;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** The free chunks of a ring. The lowest is taken first, so that few are ever touched. */
final class ChunkPool {

  private final AtomicLongArray taken;
  private final AtomicInteger inUse = new AtomicInteger();
  private final AtomicInteger everUsed = new AtomicInteger();
  private volatile int chunks;

  /** What {@link #inUse} has missed because a stack overflowed, when no call can be made. */
  private volatile int uncounted;

  ChunkPool(int chunks) {
    this.chunks = chunks;
    this.taken = new AtomicLongArray((chunks + 63) / 64);
  }

  /** Hands out only the first so many chunks from now on. */
  void limitTo(int usableChunks) {
    chunks = usableChunks;
  }

  /** Returns a chunk, or -1 if none is free. If it throws, it has taken none. */
  int take() {
    int word = 0;
    while (word < taken.length()) {
      long bits = taken.get(word);
      int chunk = 64 * word + Long.numberOfTrailingZeros(~bits);
      if (bits == -1 || chunk >= chunks) {
        word++;
        continue;
      }
      everUsed.accumulateAndGet(chunk + 1, Math::max);
      if (taken.compareAndSet(word, bits, bits | 1L << chunk)) {
        try {
          inUse.incrementAndGet();
        } catch (StackOverflowError e) {
          synchronized (this) {
            uncounted++;
          }
        }
        return chunk;
      }
    }
    return -1;
  }

  /** Gives back a chunk, which must be all zeros. If it throws, the chunk is still taken. */
  void release(int chunk) {
    taken.addAndGet(chunk / 64, -(1L << chunk));
    try {
      inUse.decrementAndGet();
    } catch (StackOverflowError e) {
      synchronized (this) {
        uncounted--;
      }
    }
  }

  int inUse() {
    return inUse.get() + uncounted;
  }

  int everUsed() {
    return everUsed.get();
  }
}
