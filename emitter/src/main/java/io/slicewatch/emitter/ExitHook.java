package io.slicewatch.emitter;

import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.host.LastHook;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Closes the sources that are still open when the JVM exits. For a bridge that is only a pause.
 *
 * <p>Losing an event behind a clean close could raise a false alert. So sources stay open until the
 * application's own shutdown hooks are done. Its other threads run until the JVM halts, and each is
 * stopped a moment sooner: in its next {@code emit}, once the event is in a spool. An event that
 * finds its source closed goes to a new incarnation, which is closed in turn. One that is made too
 * late for that never contacts the cluster, and is left for an adopter.
 */
final class ExitHook {
  private static final Duration LULL = Duration.ofMillis(50);
  private static final int MOST_WAITS_FOR_A_LULL = 10;
  private static final Duration FLUSH_WAIT = Duration.ofSeconds(1);
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(5);
  private static final int CLOSING_ROUNDS = 3;

  private static final Map<Emitter, SourcePlan> OPEN = new ConcurrentHashMap<>();
  private static final AtomicBoolean INSTALLED = new AtomicBoolean();
  private static volatile boolean halting;
  private static boolean startsSources = true;

  private ExitHook() {}

  static void install() {
    if (INSTALLED.compareAndSet(false, true)) {
      LastHook.add(() -> awaitAll(Emitter::flushAsync, FLUSH_WAIT), ExitHook::closeAll);
    }
  }

  /** Has a new source contact the cluster, if there is still time to close it. */
  static synchronized void start(Emitter emitter, SourcePlan plan) {
    if (!startsSources) {
      return;
    }
    OPEN.put(emitter, plan);
    CompletableFuture<?> unused =
        emitter.session().ended().whenComplete((totals, failure) -> OPEN.remove(emitter));
    plan.sender().start(emitter.session());
  }

  /** Never returns if the JVM is about to halt, unless the halt depends on this thread. */
  static void stopIfHalting() {
    if (halting && !HostSenders.isSendingThread()) {
      new CompletableFuture<>().join();
    }
  }

  private static void closeAll() {
    halting = true;
    awaitLull();
    long deadlineNs = System.nanoTime() + CLOSE_WAIT.toNanos();
    for (int round = 1; startsSourcesIn(round); round++) {
      closeOpenSources(deadlineNs);
    }
    closeOpenSources(deadlineNs);
    HostSenders.tidyUp();
  }

  private static synchronized boolean startsSourcesIn(int round) {
    startsSources = round < CLOSING_ROUNDS && !OPEN.isEmpty();
    return startsSources;
  }

  private static void closeOpenSources(long deadlineNs) {
    awaitAll(ExitHook::close, Duration.ofNanos(deadlineNs - System.nanoTime()));
  }

  private static CompletableFuture<?> close(Emitter emitter) {
    SourcePlan plan = OPEN.get(emitter);
    if (plan != null) {
      emitter.recorder().onceClosed(new Successor(emitter, plan));
    }
    return emitter.pauseAsync();
  }

  private static void awaitAll(Function<Emitter, CompletableFuture<?>> action, Duration limit) {
    CompletableFuture<?>[] pending =
        OPEN.keySet().stream().map(action).toArray(CompletableFuture<?>[]::new);
    Emitter.await(CompletableFuture.allOf(pending), limit);
  }

  private static void awaitLull() {
    for (int i = 0; i < MOST_WAITS_FOR_A_LULL && !OPEN.isEmpty(); i++) {
      long before = activity();
      Emitter.await(new CompletableFuture<>(), LULL);
      if (activity() == before) {
        return;
      }
    }
  }

  private static long activity() {
    return OPEN.keySet().stream().mapToLong(emitter -> emitter.session().ring().activity()).sum();
  }

  /** The one incarnation that takes a closed source's late events. It is made for the first. */
  private static final class Successor implements BiFunction<Event, Boolean, EmitStatus> {
    private final Emitter closed;
    private final SourcePlan plan;
    private @Nullable Emitter emitter;

    Successor(Emitter closed, SourcePlan plan) {
      this.closed = closed;
      this.plan = plan;
    }

    @Override
    public EmitStatus apply(Event event, Boolean lost) {
      try {
        return emitter().recorder().record(event.after(closed.tag()), lost);
      } catch (RuntimeException noSpool) {
        return EmitStatus.CLOSED;
      }
    }

    private synchronized Emitter emitter() {
      if (emitter == null) {
        emitter = plan.open();
      }
      return emitter;
    }
  }
}
