package io.slicewatch.traces;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes numbered jobs through one step in their order, between two steps that threads do in any.
 *
 * <p>A thread that is early leaves its job here and starts another, and whoever brings the job that
 * is next takes all that follow through the ordered step. So a thread that loses its core, usually
 * to the compiler, holds up the others only once they are a bounded number of jobs ahead.
 */
final class Turns<T> {
  private final Consumer<T> inOrder;
  private final Supplier<T> maker;
  private final Map<Long, T> early = new HashMap<>();
  private final ArrayDeque<T> passed = new ArrayDeque<>();
  private final ArrayDeque<T> spare = new ArrayDeque<>();
  private int unmade;
  private long next;
  private boolean stopped;

  /** Makes at most {@code jobs} objects, and uses them again and again. */
  Turns(int jobs, Supplier<T> maker, Consumer<T> inOrder) {
    this.unmade = jobs;
    this.maker = maker;
    this.inOrder = inOrder;
  }

  /** Waits for an object to do a job in. Returns null after {@link #stop}. */
  synchronized @Nullable T acquire() {
    while (!stopped && spare.isEmpty() && unmade == 0) {
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while reading a trace", e);
      }
    }
    if (stopped) {
      return null;
    } else if (spare.isEmpty()) {
      unmade--;
      return maker.get();
    }
    return spare.pop();
  }

  /** Hands in a job, numbered from 0. If the ordered step throws, no later job passes it. */
  synchronized void arrive(long number, T job) {
    early.put(number, job);
    for (T due; (due = early.remove(next)) != null; next++) {
      inOrder.accept(due);
      passed.add(due);
    }
  }

  /** Returns a job that has had its turn, if there is one. Whoever arrives must take them all. */
  synchronized @Nullable T poll() {
    return stopped ? null : passed.poll();
  }

  synchronized void release(T job) {
    spare.push(job);
    notifyAll();
  }

  synchronized void stop() {
    stopped = true;
    notifyAll();
  }
}
