package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Platform;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reports the events that an emitter cannot take at all, because it did not declare their type or
 * is closed. Each becomes a drop, and so a gap, of a second source with the same name that declares
 * just that type. Only a mistake leads here, so this may lock and allocate.
 *
 * <p>A bridge, which relays events with their own times, may be far behind. Rules wait for it only
 * in its own lane, and only until it promises more. So its second sources use that lane, and it
 * briefly stops sending while their first drops would otherwise arrive late.
 */
final class StrayEvents {
  private static final int MOST_TYPES = 256;

  /** Once the emitter is closed, a second source stays open this long for further strays. */
  private static final long LINGER_NS = 1_000_000_000;

  private static final long PROMISE_EVERY_NS = 100_000_000;

  /** A bridge gives way for no longer than this after it has opened a second source. */
  private static final long MOST_GIVING_WAY_NS = 2_000_000_000;

  private final Platform platform;
  private final LaneSession session;
  private final boolean ownTimes;
  private final Function<EventType, Emitter> opener;
  private final Map<EventType, Emitter> sources = new ConcurrentHashMap<>();
  private final AtomicLong count = new AtomicLong();
  private volatile boolean closed;
  private volatile long openedNs;
  private volatile boolean awaitsLateOnes;
  private boolean hasNewLateOnes;

  StrayEvents(
      Platform platform,
      LaneSession session,
      boolean ownTimes,
      Function<EventType, Emitter> opener) {
    this.platform = platform;
    this.session = session;
    this.ownTimes = ownTimes;
    this.opener = opener;
    session.giveWayWhile(() -> awaitsLateOnes && hasJustOpened());
  }

  synchronized void report(Event event) {
    count.incrementAndGet();
    EventType type = event.values.type();
    Emitter source = sources.get(type);
    if (source == null && sources.size() < MOST_TYPES) {
      openedNs = platform.monotonicNs();
    }
    if (ownTimes && !closed && hasJustOpened() && mayBeLate(event, source)) {
      giveWay();
    }
    if (source != null ? source.recorder().dropStray(event) : sources.size() >= MOST_TYPES) {
      return;
    }
    try {
      Emitter opened = opener.apply(type);
      sources.put(type, opened);
      opened.recorder().dropStray(event);
      if (closed) {
        platform.execute(() -> platform.schedule(LINGER_NS, () -> closeQuietly(opened)));
      } else if (ownTimes) {
        platform.execute(() -> passPromisesOn(opened));
      }
    } catch (RuntimeException noSpool) {
      platform.warn("could not report an event that an emitter cannot take: " + noSpool);
    }
  }

  private boolean hasJustOpened() {
    return platform.monotonicNs() - openedNs < MOST_GIVING_WAY_NS;
  }

  private static boolean mayBeLate(Event event, @Nullable Emitter source) {
    return source == null || !source.isWatched() || event.ownNs <= source.connected().join();
  }

  private void giveWay() {
    hasNewLateOnes = true;
    if (!awaitsLateOnes) {
      awaitsLateOnes = true;
      platform.execute(this::sendLateOnes);
    }
  }

  /** The lock makes sure that every drop which was given way to is written by now. */
  private synchronized void sendLateOnes() {
    awaitsLateOnes = hasNewLateOnes;
    hasNewLateOnes = false;
    CompletableFuture<?> unused =
        awaitsLateOnes
            ? flush().thenRun(() -> platform.execute(this::sendLateOnes))
            : session.flush();
  }

  /**
   * A bridge is likely to relay the type again, so rules wait for it as if it had declared that.
   */
  private void passPromisesOn(Emitter source) {
    if (!closed) {
      source.promise(session.clock().ownFloorNs());
      platform.schedule(PROMISE_EVERY_NS, () -> passPromisesOn(source));
    }
  }

  private static void closeQuietly(Emitter source) {
    CompletableFuture<?> unused = source.closeAsync();
  }

  long count() {
    return count.get();
  }

  /** Completes when the cluster has answered for every stray so far. */
  CompletableFuture<?> flush() {
    return forAll(Emitter::flushAsync);
  }

  /** Completes when every second source so far is closed, or has been refused. */
  synchronized CompletableFuture<?> close() {
    closed = true;
    return forAll(Emitter::closeAsync);
  }

  private CompletableFuture<?> forAll(Function<Emitter, CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
            sources.values().stream().map(action).toArray(CompletableFuture<?>[]::new))
        .exceptionally(refused -> null);
  }
}
