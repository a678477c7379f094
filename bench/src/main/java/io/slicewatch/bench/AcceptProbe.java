package io.slicewatch.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the longest wait for an acknowledgement, by flushing a few sources over and over. */
final class AcceptProbe {
  private static final int SOURCES = 32;

  private final List<LoadSource> sources;
  private final List<CompletableFuture<?>> flushes = new ArrayList<>();
  private final AtomicLong recentNs = new AtomicLong();

  /** The first sources of a fleet are its busy ones, which always have something to flush. */
  AcceptProbe(List<LoadSource> all) {
    sources = List.copyOf(all.subList(0, Math.min(SOURCES, all.size())));
    sources.forEach(_ -> flushes.add(CompletableFuture.completedFuture(true)));
  }

  /** Starts a flush of every source whose last one is over. */
  void probe() {
    for (int i = 0; i < sources.size(); i++) {
      if (flushes.get(i).isDone()) {
        long fromNanos = System.nanoTime();
        flushes.set(
            i,
            sources
                .get(i)
                .flushAsync()
                .thenRun(
                    () -> recentNs.accumulateAndGet(System.nanoTime() - fromNanos, Math::max)));
      }
    }
  }

  /** The longest flush that has ended since this was last called. */
  long takeLongestMs() {
    return recentNs.getAndSet(0) / Workload.MILLISECOND_NS;
  }
}
