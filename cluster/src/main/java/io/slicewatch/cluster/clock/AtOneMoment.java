package io.slicewatch.cluster.clock;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads several clocks as of one moment, though a thread can be held up between any two. */
public final class AtOneMoment {
  private static final long PROMPT_NS = 500_000;
  private static final int MOST_TRIES = 5;

  private AtOneMoment() {}

  /** Returns the first reading that was prompt, or else the quickest of a few. */
  public static <T extends @Nullable Object> T read(LongSupplier monotonicNs, Supplier<T> clocks) {
    long startNs = monotonicNs.getAsLong();
    T best = clocks.get();
    long bestNs = monotonicNs.getAsLong() - startNs;
    for (int tries = 1; tries < MOST_TRIES && bestNs > PROMPT_NS; tries++) {
      startNs = monotonicNs.getAsLong();
      T reading = clocks.get();
      long tookNs = monotonicNs.getAsLong() - startNs;
      if (tookNs < bestNs) {
        best = reading;
        bestNs = tookNs;
      }
    }
    return best;
  }
}
