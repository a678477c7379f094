package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** What the clients of one run share. */
final class RunContext {
  final ClusterApi api;
  final History history;
  final RecordedWorkload workload;

  /** Starts every key and source name, so that a cluster can serve one run after another. */
  final String id = Long.toString(System.currentTimeMillis() / 1000, 36);

  private final Set<RecordedSource> open = ConcurrentHashMap.newKeySet();
  private volatile boolean playing = true;

  RunContext(ClusterApi api, History history, RecordedWorkload workload) {
    this.api = api;
    this.history = history;
    this.workload = workload;
  }

  /** Whether clients should begin new stories. They always finish those that they have begun. */
  boolean playing() {
    return playing;
  }

  void stop() {
    playing = false;
  }

  String name(String suffix) {
    return id + "-" + suffix;
  }

  RecordedSource connect(String name, EventType... types) {
    return connect(name, builder -> builder.declare(types));
  }

  RecordedSource connect(String name, UnaryOperator<EmitterBuilder> settings) {
    EmitterBuilder builder = api.emitter(name(name));
    RecordedSource source =
        new RecordedSource(name(name), settings.apply(builder).connect(), history);
    open.add(source);
    return source;
  }

  void close(RecordedSource source) {
    source.close(workload.settle());
    open.remove(source);
  }

  void watchSources() {
    open.forEach(RecordedSource::watch);
  }

  /** Records an event that has one key and was not dropped. */
  void sent(String type, String key, long n, TimeSpan time) {
    history.add(new Entry.Sent(type, "", key, n, time, false));
  }
}
