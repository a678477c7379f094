package io.slicewatch.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Posts its events four times a second, with times, a stated delay and numbers. */
public final class PostingSource extends JsonSource {
  private static final long PERIOD_NS = 250 * Workload.MILLISECOND_NS;

  /** The widest events then stay within the 1 MiB that any node takes. */
  private static final int MOST_LINES = 1500;

  private static final String PATH = "/v1/events?max_delay_ms=1500";

  private final BiConsumer<String, byte[]> poster;
  private final String numberedPath;
  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();

  // Guarded by this. The future completes once the lines beside it have had their answers.
  private List<String> lines = new ArrayList<>();
  private CompletableFuture<Boolean> posted = new CompletableFuture<>();
  private boolean closing;

  private volatile EmitterStats stats = new EmitterStats(0, 0, 0, 0, "");

  /**
   * Starts to post.
   *
   * @param clockNs the cluster's time, to a few milliseconds
   * @param poster posts a body to a path, tries again as a client should, and throws on a refusal
   */
  public PostingSource(
      String name, List<EventType> types, LongSupplier clockNs, BiConsumer<String, byte[]> poster) {
    super(name, clockNs);
    this.poster = poster;
    this.numberedPath = PATH + "&source=" + name + "&incarnation=" + UUID.randomUUID();
    String names = types.stream().map(type -> type.schema().name()).collect(Collectors.joining(","));
    Thread.ofVirtual().start(() -> run(names));
  }

  private void run(String typeNames) {
    post(PATH + "&types=" + typeNames, List.of());
    if (!stats.problem().isEmpty()) {
      connected.completeExceptionally(new IllegalStateException(stats.problem()));
      return;
    }
    connected.complete(true);
    long dueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(PERIOD_NS);
    for (boolean last = false; !last; dueNanos += PERIOD_NS) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      List<String> batch;
      CompletableFuture<Boolean> answered;
      synchronized (this) {
        batch = lines;
        answered = posted;
        last = closing;
        lines = new ArrayList<>();
        posted = last ? posted : new CompletableFuture<>();
      }
      for (int from = 0; from < batch.size(); from += MOST_LINES) {
        post(
            numberedPath + "&sequence=" + (stats.accepted() + stats.refused()),
            batch.subList(from, Math.min(batch.size(), from + MOST_LINES)));
      }
      answered.complete(true);
    }
  }

  /** A post with any refused line counts as refused whole, which fails the run either way. */
  private void post(String path, List<String> events) {
    EmitterStats before = stats;
    try {
      poster.accept(path, String.join("", events).getBytes(UTF_8));
      stats = new EmitterStats(before.accepted() + events.size(), 0, before.refused(), 0, "");
    } catch (RuntimeException refusal) {
      String problem = "a post failed: " + refusal.getMessage();
      stats = new EmitterStats(before.accepted(), 0, before.refused() + events.size(), 0, problem);
    }
  }

  @Override
  synchronized void take(String event) {
    lines.add(event);
  }

  @Override
  public CompletableFuture<?> connected() {
    return connected;
  }

  @Override
  public synchronized CompletableFuture<?> flushAsync() {
    return posted;
  }

  @Override
  public synchronized CompletableFuture<?> closeAsync() {
    closing = true;
    return posted;
  }

  @Override
  public EmitterStats stats() {
    return stats;
  }
}
