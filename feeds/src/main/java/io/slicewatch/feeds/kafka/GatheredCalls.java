package io.slicewatch.feeds.kafka;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Makes one call of the questions that come at about one time, as when many partitions are opened.
 * Kafka's client would take a round trip for each in turn. No call waits for another, so a frozen
 * broker holds up only its own partitions.
 */
final class GatheredCalls<K, V> {
  private final Function<Set<K>, Map<K, CompletableFuture<V>>> client;
  private final Executor soon;
  private Map<K, CompletableFuture<V>> waiting = new HashMap<>();

  GatheredCalls(Function<Set<K>, Map<K, CompletableFuture<V>>> client, Executor soon) {
    this.client = client;
    this.soon = soon;
  }

  /** The answer is to a call that is made after this one. */
  synchronized CompletableFuture<V> ask(K question) {
    if (waiting.isEmpty()) {
      soon.execute(this::call);
    }
    return waiting.computeIfAbsent(question, _ -> new CompletableFuture<>());
  }

  private synchronized Map<K, CompletableFuture<V>> take() {
    Map<K, CompletableFuture<V>> taken = waiting;
    waiting = new HashMap<>();
    return taken;
  }

  private void call() {
    Map<K, CompletableFuture<V>> these = take();
    var answers = CompletableFuture.completedFuture(these.keySet()).thenApply(client);
    these.forEach((question, answer) -> {
      var _ = pass(answers.thenCompose(all -> requireNonNull(all.get(question))), answer);
    });
  }

  /** Gives one's outcome to the other, and tells when it has. */
  static <V> CompletableFuture<Boolean> pass(CompletableFuture<V> from, CompletableFuture<V> to) {
    return from.handle((found, failure) ->
        failure == null ? to.complete(found) : to.completeExceptionally(failure));
  }
}
