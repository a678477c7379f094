package io.slicewatch.server.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The questions from outside the actors that await a reply. They share one timer, for the first
 * deadline, since setting and cancelling a timer for each would wake another thread twice.
 */
final class Callers {
  private static final long LEAST_PAUSE_NS = 2_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  private record Caller(CompletableFuture<Message> reply, long deadlineNs) {}

  private final Map<Long, Caller> byId = new ConcurrentHashMap<>();
  private final long originNs = System.nanoTime();
  private final AtomicLong timerNs = new AtomicLong(NEVER);

  /** Starts at random, so that a late reply to an earlier process finds no caller. */
  private final AtomicLong lastId = new AtomicLong(NodeRuntime.SEEDS.nextLong());

  /** Returns the ID that a reply must go to. */
  long add(CompletableFuture<Message> reply, Duration timeout) {
    long id = lastId.incrementAndGet();
    long deadlineNs = nowNs() + timeout.toNanos();
    byId.put(id, new Caller(reply, deadlineNs));
    expireBy(deadlineNs);
    return id;
  }

  void answer(long id, Message reply) {
    Caller caller = byId.remove(id);
    if (caller != null) {
      caller.reply.complete(reply);
    }
  }

  private void expireBy(long deadlineNs) {
    if (timerNs.getAndAccumulate(deadlineNs, Math::min) > deadlineNs) {
      long delayNs = Math.max(LEAST_PAUSE_NS, deadlineNs - nowNs());
      CompletableFuture.delayedExecutor(delayNs, NANOSECONDS, Runnable::run)
          .execute(() -> expire(deadlineNs));
    }
  }

  private void expire(long plannedNs) {
    if (!timerNs.compareAndSet(plannedNs, NEVER)) {
      return; // An earlier timer has taken this one's place.
    }
    long nowNs = nowNs();
    long nextNs = NEVER;
    for (Iterator<Caller> each = byId.values().iterator(); each.hasNext(); ) {
      Caller caller = each.next();
      if (caller.deadlineNs > nowNs) {
        nextNs = Math.min(nextNs, caller.deadlineNs);
      } else {
        each.remove();
        caller.reply.completeExceptionally(new TimeoutException());
      }
    }
    expireBy(nextNs);
  }

  private long nowNs() {
    return System.nanoTime() - originNs;
  }
}
