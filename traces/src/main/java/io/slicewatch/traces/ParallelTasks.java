package io.slicewatch.traces;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs tasks on threads of their own, and waits for them all. */
public final class ParallelTasks {
  private final List<CompletableFuture<Void>> started = new ArrayList<>();

  /** Starts a task. */
  public void start(String name, Runnable task) {
    started.add(CompletableFuture.runAsync(task, Thread.ofPlatform().daemon().name(name)::start));
  }

  /** Waits for every task to end, and then throws what the first that failed threw. */
  public void join() {
    try {
      CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
    }
  }
}
