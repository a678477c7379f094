package io.slicewatch.bench;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.EventType;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A source that hands its events to a test. */
final class RecordingSource implements LoadSource {
  /** An event, with the tag that it carried and the one that its emitter gave after it. */
  record Sent(String type, Map<String, String> keys, long after, boolean isText, long tag) {}

  private final LongSupplier clockNs;
  private final Consumer<Sent> sent;
  private String type = "";
  private Map<String, String> keys = Map.of();

  RecordingSource(LongSupplier clockNs, Consumer<Sent> sent) {
    this.clockNs = clockNs;
    this.sent = sent;
  }

  @Override
  public LoadSource event(EventType of) {
    type = of.schema().name().replace(Workload.SUFFIX, "");
    keys = new HashMap<>();
    return this;
  }

  @Override
  public LoadSource set(String field, CharSequence value) {
    keys.put(field, value.toString());
    return this;
  }

  @Override
  public LoadSource set(String field, long value) {
    return this;
  }

  @Override
  public LoadSource set(String field, boolean value) {
    return this;
  }

  @Override
  public boolean emit(long afterNs) {
    sent.accept(new Sent(type, keys, afterNs, false, tag()));
    return true;
  }

  @Override
  public boolean emit(String afterTag) {
    sent.accept(new Sent(type, keys, CausalTag.parse(afterTag), true, tag()));
    return true;
  }

  @Override
  public long tag() {
    return clockNs.getAsLong();
  }

  @Override
  public long clusterTimeNs() {
    return clockNs.getAsLong();
  }

  @Override
  public CompletableFuture<?> connected() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<?> flushAsync() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<?> closeAsync() {
    throw new UnsupportedOperationException();
  }

  @Override
  public EmitterStats stats() {
    throw new UnsupportedOperationException();
  }
}
