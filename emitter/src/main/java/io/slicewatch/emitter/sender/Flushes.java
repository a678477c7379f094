package io.slicewatch.emitter.sender;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The callers that wait for a source's records to be acknowledged, oldest first. */
final class Flushes {
  private record Flush(long mark, CompletableFuture<Totals> done) {}

  private final Outbox outbox;
  private final Deque<Flush> waiting = new ArrayDeque<>(1);

  Flushes(Outbox outbox) {
    this.outbox = outbox;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Adds a caller that waits for everything emitted so far. */
  void add(CompletableFuture<Totals> done) {
    waiting.removeIf(flush -> flush.done().isDone());
    waiting.add(new Flush(outbox.mark(), done));
  }

  void completeAcknowledged(Totals totals) {
    while (!waiting.isEmpty() && outbox.isAcknowledged(waiting.element().mark())) {
      waiting.remove().done().complete(totals);
    }
  }

  void completeAll(Totals totals, @Nullable Exception failure) {
    for (Flush flush : waiting) {
      if (failure == null) {
        flush.done().complete(totals);
      } else {
        flush.done().completeExceptionally(failure);
      }
    }
  }
}
