package io.slicewatch.bench;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.util.concurrent.CompletableFuture;

/**
 * Where a player's events go: a real emitter, or the client of a system that is being compared. The
 * methods mean what those of {@link Emitter} and {@link Event} do. One thread emits.
 */
public interface LoadSource {
  /** Starts an event. */
  LoadSource event(EventType type);

  LoadSource set(String field, CharSequence value);

  LoadSource set(String field, long value);

  LoadSource set(String field, boolean value);

  default LoadSource setMillionths(String field, long millionths) {
    throw new UnsupportedOperationException("this source takes no decimals");
  }

  /** Emits the event after a causal tag, or 0, and tells whether it was kept. */
  boolean emit(long afterNs);

  /** The same for a tag's text, which may be empty. Only that keeps its proof at any age. */
  default boolean emit(String afterTag) {
    return emit(CausalTag.parse(afterTag));
  }

  long tag();

  long clusterTimeNs();

  CompletableFuture<?> connected();

  CompletableFuture<?> flushAsync();

  CompletableFuture<?> closeAsync();

  EmitterStats stats();
}
