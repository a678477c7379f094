package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.TileFolder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work on another thread, whose result the engine's thread comes back for. */
final class TileJob<T> implements Runnable {
  private final Supplier<@Nullable T> work;
  private final AtomicBoolean isTaken = new AtomicBoolean();
  private final CompletableFuture<@Nullable T> result = new CompletableFuture<>();

  TileJob(Supplier<@Nullable T> work) {
    this.work = work;
  }

  /** Does the work, unless another thread has begun it or it has been given up. */
  @Override
  public void run() {
    if (isTaken.compareAndSet(false, true)) {
      try {
        result.complete(work.get());
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    }
  }

  boolean isDone() {
    return result.isDone();
  }

  boolean hasSucceeded() {
    return result.isDone() && !result.isCompletedExceptionally() && result.join() != null;
  }

  /** Waits for the result, or does the work itself. It throws what the work threw. */
  @Nullable T finish() {
    run();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
    }
  }

  /** Gives it up, and tells whether no thread is still at work on it. */
  boolean cancel() {
    return isTaken.compareAndSet(false, true) ? result.complete(null) : isDone();
  }

  /**
   * Does the same for a job that writes a file. If that went now, the job would find it damaged.
   */
  boolean cancel(TileFolder folder, long name) {
    boolean isAtRest = cancel();
    if (isAtRest) {
      folder.release(name);
    } else {
      folder.abandon(name);
    }
    return isAtRest;
  }
}
