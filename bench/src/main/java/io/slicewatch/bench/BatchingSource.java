package io.slicewatch.bench;

import io.slicewatch.emitter.EmitterStats;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** A source whose own thread sends what it has been given four times a second. */
abstract class BatchingSource extends JsonSource {
  private static final long PERIOD_NS = 250 * Workload.MILLISECOND_NS;

  /** The widest events then stay within the 1 MiB that any node takes in a post. */
  private static final int MOST_EVENTS = 1500;

  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();

  // Guarded by this. The future completes once the events beside it have had their answers.
  private List<String> events = new ArrayList<>();
  private CompletableFuture<Boolean> sent = new CompletableFuture<>();
  private boolean closing;

  private long sentUntilNs;
  private volatile EmitterStats stats = new EmitterStats(0, 0, 0, 0, "");

  BatchingSource(String name, LongSupplier clockNs) {
    super(name, clockNs);
  }

  /**
   * Sends a batch, which may be empty, and throws if any of it is refused.
   *
   * @param untilNs no later batch has an event before this time
   * @param isLast whether the source closes
   */
  abstract void send(List<String> batch, long untilNs, boolean isLast);

  final LoadSource start() {
    Thread.ofVirtual().start(this::run);
    return this;
  }

  private void run() {
    sendWaiting();
    if (!stats.problem().isEmpty()) {
      connected.completeExceptionally(new IllegalStateException(stats.problem()));
      return;
    }
    connected.complete(true);
    long dueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(PERIOD_NS);
    do {
      dueNanos += PERIOD_NS;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    } while (sendWaiting());
  }

  /** Returns whether more may come. */
  private boolean sendWaiting() {
    List<String> taken;
    CompletableFuture<Boolean> answered;
    boolean isLast;
    long untilNs;
    synchronized (this) {
      taken = events;
      answered = sent;
      isLast = closing;
      untilNs = clusterTimeNs();
      events = new ArrayList<>();
      sent = isLast ? sent : new CompletableFuture<>();
    }
    for (; taken.size() > MOST_EVENTS; taken = taken.subList(MOST_EVENTS, taken.size())) {
      attempt(taken.subList(0, MOST_EVENTS), sentUntilNs, false);
    }
    attempt(taken, untilNs, isLast);
    sentUntilNs = untilNs;
    answered.complete(true);
    return !isLast;
  }

  /** A batch with any refused event counts as refused whole, which fails the run either way. */
  private void attempt(List<String> batch, long untilNs, boolean isLast) {
    int count = batch.size();
    EmitterStats before = stats;
    try {
      send(batch, untilNs, isLast);
      stats = new EmitterStats(before.accepted() + count, 0, before.refused(), 0, "");
    } catch (RuntimeException refusal) {
      String problem = "could not send: " + refusal.getMessage();
      stats = new EmitterStats(before.accepted(), 0, before.refused() + count, 0, problem);
    }
  }

  /** Dates the event under the lock, so that none is added before a time that has been sent. */
  @Override
  public final synchronized boolean emit(long afterNs) {
    return super.emit(afterNs);
  }

  @Override
  final synchronized void take(String event) {
    events.add(event);
  }

  @Override
  public final CompletableFuture<?> connected() {
    return connected;
  }

  @Override
  public final synchronized CompletableFuture<?> flushAsync() {
    return sent;
  }

  @Override
  public final synchronized CompletableFuture<?> closeAsync() {
    closing = true;
    return sent;
  }

  @Override
  public final EmitterStats stats() {
    return stats;
  }
}
