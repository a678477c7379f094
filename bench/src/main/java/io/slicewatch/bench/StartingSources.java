package io.slicewatch.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits how many sources are connecting at once. Each counts until it has connected, however slow
 * that is: more handshakes would make them all slower, until none finished in time.
 */
final class StartingSources {
  private record Starting(LoadSource source, CompletableFuture<?> connected) {}

  private final int most;
  private final Duration patience;
  private final List<Starting> starting = new ArrayList<>();

  StartingSources(int most, Duration patience) {
    this.most = most;
    this.patience = patience;
  }

  /** Starts a source in its turn, or throws if none connects within the patience. */
  synchronized LoadSource start(Supplier<LoadSource> starter) {
    if (starting.size() == most) {
      CompletableFuture.anyOf(
              starting.stream().map(Starting::connected).toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS)
          .join();
      if (!starting.removeIf(each -> each.connected.isDone())) {
        throw new Part.CannotStart(
            "not every source could connect: " + starting.getFirst().source.stats().problem());
      }
    }
    LoadSource source = starter.get();
    starting.add(new Starting(source, source.connected()));
    return source;
  }
}
