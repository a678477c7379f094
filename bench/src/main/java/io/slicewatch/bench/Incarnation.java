package io.slicewatch.bench;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.sender.Totals;
import io.slicewatch.emitter.spool.Spool;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One emitter, from its start until it closes, is killed, or is lost with its host. */
final class Incarnation {
  /** A host's agent looks for dead processes' spools every 100 ms. */
  private static final long ADOPTED_AFTER_NS = 100 * Workload.MILLISECOND_NS;

  final Emitter emitter;

  /** The events that it has taken and not dropped. Only the emitting thread writes this. */
  long kept;

  private final Platform platform;
  private final Sender agent;

  /** Completes once it is dead, and whatever could be sent for it has been. */
  private final CompletableFuture<Boolean> buried = new CompletableFuture<>();

  private volatile boolean dead;
  private volatile @Nullable LaneSession adopted;

  Incarnation(Emitter emitter, Platform platform, Sender agent) {
    this.emitter = emitter;
    this.platform = platform;
    this.agent = agent;
  }

  void stall(long lengthNs) {
    faulty().stall(lengthNs);
  }

  /** Its sockets close, and the agent sends what is left in its spool. */
  void kill() {
    dead = true;
    faulty()
        .die(spool -> {
          closeSockets();
          agent.platform().schedule(ADOPTED_AFTER_NS, () -> adopt(Spool.open(spool)));
        });
  }

  private void adopt(Spool spool) {
    LaneSession session = agent.adopt(spool);
    adopted = session;
    var _ = session.ended().whenComplete((_, _) -> buried.complete(true));
  }

  /** It falls silent, and its spool is gone. Gives how many of its events had been answered for. */
  CompletableFuture<Long> lose() {
    dead = true;
    faulty()
        .die(spool -> {
          spool.delete();
          buried.complete(true);
        });
    return buried.thenApply(_ -> emitter.stats()).thenApply(s -> s.accepted() + s.refused());
  }

  void closeSockets() {
    faulty().closeSockets();
  }

  CompletableFuture<?> flush() {
    return platform instanceof FaultyPlatform
        ? CompletableFuture.anyOf(emitter.flushAsync(), buried)
        : emitter.flushAsync();
  }

  CompletableFuture<?> close() {
    return dead ? buried : emitter.closeAsync();
  }

  EmitterStats stats() {
    EmitterStats own = emitter.stats();
    LaneSession session = adopted;
    if (session == null) {
      return own;
    }
    Totals sent = session.totals();
    return new EmitterStats(
        own.accepted() + sent.accepted(),
        Math.max(own.dropped(), sent.dropped()),
        Math.max(own.refused(), sent.refused()),
        own.clockErrorNs(),
        session.problem());
  }

  private FaultyPlatform faulty() {
    return (FaultyPlatform) platform;
  }
}
