package io.slicewatch.emitter;

import io.slicewatch.emitter.host.HostSenders;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes the sources that are still open when the JVM exits.
 *
 * <p>The application's own shutdown hooks run at the same time, and may still emit. Losing such an
 * event behind a clean close could raise a false alert. So the hook first waits for a lull, and an
 * event that comes later still is sent by a new incarnation, while its {@code emit} waits.
 */
final class ExitHook {
  private static final Duration LULL = Duration.ofMillis(50);
  private static final int MOST_WAITS_FOR_A_LULL = 40;
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(5);

  /** Each open emitter, with what makes another incarnation of it. */
  private static final Map<Emitter, Optional<Supplier<Emitter>>> OPEN = new ConcurrentHashMap<>();

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::run, "slicewatch-exit"));
    } catch (IllegalStateException alreadyExiting) {
      // The caller is itself a shutdown hook. It closes its emitter, or the spool is adopted.
    }
  }

  private ExitHook() {}

  static void watch(Emitter emitter, @Nullable Supplier<Emitter> reopen) {
    OPEN.put(emitter, Optional.ofNullable(reopen));
    CompletableFuture<?> unused =
        emitter.session().ended().whenComplete((totals, failure) -> OPEN.remove(emitter));
  }

  private static void run() {
    awaitLull();
    OPEN.forEach(
        (emitter, reopen) -> reopen.ifPresent(factory -> divertLateEvents(emitter, factory)));
    CompletableFuture<?>[] closing =
        OPEN.keySet().stream().map(Emitter::closeAsync).toArray(CompletableFuture<?>[]::new);
    Emitter.await(CompletableFuture.allOf(closing), CLOSE_WAIT);
    HostSenders.tidyUp();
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

  private static void divertLateEvents(Emitter emitter, Supplier<Emitter> factory) {
    emitter
        .recorder()
        .onceClosed((event, lost) -> {
          try (Emitter successor = factory.get()) {
            Emitter.await(successor.session().welcomed(), CLOSE_WAIT);
            return successor.recorder().record(event.after(emitter.tag()), lost);
          } catch (RuntimeException noSpool) {
            return EmitStatus.CLOSED;
          }
        });
  }
}
