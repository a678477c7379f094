package io.slicewatch.emitter.spool;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** The free chunks of a ring. The lowest is taken first, so that few are ever touched. */
final class ChunkPool {

  private final AtomicLongArray taken;
  private final AtomicInteger inUse = new AtomicInteger();
  private final AtomicInteger everUsed = new AtomicInteger();
  private volatile int chunks;

  ChunkPool(int chunks) {
    this.chunks = chunks;
    this.taken = new AtomicLongArray((chunks + 63) / 64);
  }

  /** Hands out only the first so many chunks from now on. */
  void limitTo(int usableChunks) {
    chunks = usableChunks;
  }

  /** Returns a chunk, or -1 if none is free. */
  int take() {
    int word = 0;
    while (word < taken.length()) {
      long bits = taken.get(word);
      int chunk = 64 * word + Long.numberOfTrailingZeros(~bits);
      if (bits == -1 || chunk >= chunks) {
        word++;
      } else if (taken.compareAndSet(word, bits, bits | 1L << chunk)) {
        inUse.incrementAndGet();
        everUsed.accumulateAndGet(chunk + 1, Math::max);
        return chunk;
      }
    }
    return -1;
  }

  /** Gives back a chunk, which must be all zeros. */
  void release(int chunk) {
    taken.addAndGet(chunk / 64, -(1L << chunk));
    inUse.decrementAndGet();
  }

  int inUse() {
    return inUse.get();
  }

  int everUsed() {
    return everUsed.get();
  }
}
