package io.slicewatch.bench;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A source that is a real emitter. */
public final class EmitterSource implements Source {
  private final Emitter emitter;
  private @Nullable Event event;

  public EmitterSource(Emitter emitter) {
    this.emitter = emitter;
  }

  @Override
  public Source event(EventType type) {
    event = emitter.event(type);
    return this;
  }

  @Override
  public Source set(String field, CharSequence value) {
    Objects.requireNonNull(event).set(field, value);
    return this;
  }

  @Override
  public Source set(String field, long value) {
    Objects.requireNonNull(event).set(field, value);
    return this;
  }

  @Override
  public Source set(String field, boolean value) {
    Objects.requireNonNull(event).set(field, value);
    return this;
  }

  @Override
  public boolean emit(long afterNs) {
    Event filled = Objects.requireNonNull(event);
    return (afterNs == 0 ? filled : filled.after(afterNs)).emit() == EmitStatus.BUFFERED;
  }

  @Override
  public long tag() {
    return emitter.tag();
  }

  @Override
  public long clusterTimeNs() {
    return emitter.clusterTimeNs();
  }

  @Override
  public CompletableFuture<?> connected() {
    return emitter.connected();
  }

  @Override
  public CompletableFuture<?> flushAsync() {
    return emitter.flushAsync();
  }

  @Override
  public CompletableFuture<?> closeAsync() {
    return emitter.closeAsync();
  }

  @Override
  public EmitterStats stats() {
    return emitter.stats();
  }
}
