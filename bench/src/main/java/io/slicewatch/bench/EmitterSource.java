package io.slicewatch.bench;

import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A source that is a real emitter. */
public final class EmitterSource implements Source {
  private final List<Emitter> incarnations = new CopyOnWriteArrayList<>();
  private Emitter emitter;
  private volatile Emitter newest;
  private @Nullable Event event;

  public EmitterSource(Emitter emitter) {
    this.emitter = emitter;
    this.newest = emitter;
    incarnations.add(emitter);
  }

  /** Restarts cleanly. The first event after the successor connects closes the old emitter. */
  void restartAs(Emitter successor) {
    incarnations.add(successor);
    var _ = successor.connected().thenRun(() -> newest = successor);
  }

  @Override
  public Source event(EventType type) {
    if (!emitter.equals(newest)) {
      var _ = emitter.closeAsync();
      emitter = newest;
    }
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
    return newest.flushAsync();
  }

  @Override
  public CompletableFuture<?> closeAsync() {
    return CompletableFuture.allOf(
        incarnations.stream().map(Emitter::closeAsync).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public EmitterStats stats() {
    return incarnations.stream().map(Emitter::stats).reduce(EmitterSource::sum).orElseThrow();
  }

  private static EmitterStats sum(EmitterStats older, EmitterStats newer) {
    return new EmitterStats(
        older.accepted() + newer.accepted(),
        older.dropped() + newer.dropped(),
        older.refused() + newer.refused(),
        newer.clockErrorNs(),
        newer.problem());
  }
}
