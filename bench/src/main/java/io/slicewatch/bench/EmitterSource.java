package io.slicewatch.bench;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A source that is a real emitter, or several of one name in turn. */
final class EmitterSource implements LoadSource {
  private final String name;
  private final Supplier<Incarnation> starter;
  private final List<Incarnation> incarnations = new CopyOnWriteArrayList<>();
  private Incarnation current;
  private volatile Incarnation newest;
  private @Nullable Event event;
  private @Nullable EventKeys keys;

  EmitterSource(String name, Supplier<Incarnation> starter) {
    this.name = name;
    this.starter = starter;
    this.current = starter.get();
    this.newest = current;
    incarnations.add(current);
  }

  /** For the profiles that need more of a source than any system's client can do. */
  static EmitterSource of(LoadSource source) {
    if (source instanceof EmitterSource real) {
      return real;
    }
    throw new UnsupportedOperationException("this profile needs Slicewatch's emitters");
  }

  String name() {
    return name;
  }

  Incarnation newest() {
    return newest;
  }

  /** Starts another emitter of this name, which takes no events yet. */
  Incarnation startSuccessor() {
    Incarnation successor = starter.get();
    incarnations.add(successor);
    return successor;
  }

  /** Restarts cleanly. The first event after the successor connects closes the old emitter. */
  void restart() {
    Incarnation successor = startSuccessor();
    var _ = successor.emitter.connected().thenRun(() -> newest = successor);
  }

  /** On the emitting thread: gives later events to a successor, and returns the old emitter. */
  Incarnation replaceBy(Incarnation successor) {
    Incarnation old = current;
    current = successor;
    newest = successor;
    keys = null;
    return old;
  }

  /** On the emitting thread: notes the keys of each event, until the emitter is replaced. */
  void noteKeysIn(EventKeys noted) {
    keys = noted;
  }

  @Override
  public LoadSource event(EventType type) {
    if (!current.equals(newest)) {
      var _ = replaceBy(newest).close();
    }
    event = current.emitter.event(type);
    return this;
  }

  @Override
  public LoadSource set(String field, CharSequence value) {
    Objects.requireNonNull(event).set(field, value);
    if (keys != null) {
      keys.add(current.kept, field + "=" + value);
    }
    return this;
  }

  @Override
  public LoadSource set(String field, long value) {
    Objects.requireNonNull(event).set(field, value);
    return this;
  }

  @Override
  public LoadSource set(String field, boolean value) {
    Objects.requireNonNull(event).set(field, value);
    return this;
  }

  @Override
  public LoadSource setMillionths(String field, long millionths) {
    Objects.requireNonNull(event).setMillionths(field, millionths);
    return this;
  }

  /** Gives the event a time of its own. */
  void at(long timeNs) {
    Objects.requireNonNull(event).at(timeNs);
  }

  @Override
  public boolean emit(long afterNs) {
    Event filled = Objects.requireNonNull(event);
    boolean kept = (afterNs == 0 ? filled : filled.after(afterNs)).emit() == EmitStatus.BUFFERED;
    current.kept += kept ? 1 : 0;
    return kept;
  }

  @Override
  public boolean emit(String afterTag) {
    event = Objects.requireNonNull(event).after(afterTag);
    return emit(CausalTag.NONE);
  }

  @Override
  public long tag() {
    return current.emitter.tag();
  }

  @Override
  public long clusterTimeNs() {
    return current.emitter.clusterTimeNs();
  }

  @Override
  public CompletableFuture<?> connected() {
    return newest.emitter.connected();
  }

  @Override
  public CompletableFuture<?> flushAsync() {
    return newest.flush();
  }

  @Override
  public CompletableFuture<?> closeAsync() {
    return CompletableFuture.allOf(
        incarnations.stream().map(Incarnation::close).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public EmitterStats stats() {
    return incarnations.stream().map(Incarnation::stats).reduce(EmitterSource::sum).orElseThrow();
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
