package io.slicewatch.emitter.host;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task after all of the application's shutdown hooks, and before the JVM halts.
 *
 * <p>Java has no API for that: hooks run side by side, and none can see the others. But once they
 * have ended, the exiting thread goes on to the files of {@link java.io.File#deleteOnExit}, for
 * which it takes the monitor of a class. A thread that holds that monitor thus sees when the hooks
 * are done, and keeps the JVM up. On a JVM that works otherwise, the task is not run.
 */
public final class LastHook extends Thread {
  private static final String FILES_TO_DELETE = "java.io.DeleteOnExitHook";
  private static final Duration POLL = Duration.ofMillis(5);
  private static final int POLLS_BETWEEN_SEARCHES = 20;

  /** A search does not see virtual threads. */
  private static final int POLLS_BETWEEN_BLIND_TURNS = 1000;

  private static final long LONGEST_TURN_NS = 1_000_000;

  private final Runnable first;
  private final Runnable last;
  private final CountDownLatch holding = new CountDownLatch(1);

  private LastHook(Runnable first, Runnable last) {
    super("slicewatch-exit");
    this.first = first;
    this.last = last;
  }

  /** Has one task run beside the application's hooks, and the other after them. */
  public static void add(Runnable first, Runnable last) {
    try {
      Runtime.getRuntime().addShutdownHook(new LastHook(first, last));
    } catch (IllegalStateException alreadyExiting) {
      // The caller is itself a shutdown hook. It closes its emitter, or the spool is adopted.
    }
  }

  /** The exiting thread calls this. */
  @Override
  public synchronized void start() {
    Thread exiting = Thread.currentThread();
    new Thread(() -> runLast(exiting), "slicewatch-last-hook").start();
    super.start();
  }

  @Override
  public void run() {
    try {
      holding.await();
      first.run();
    } catch (InterruptedException e) {
      interrupt();
    }
  }

  private void runLast(Thread exiting) {
    try {
      Object monitor = Class.forName(FILES_TO_DELETE);
      while (true) {
        BooleanSupplier wantsTurn;
        synchronized (monitor) {
          holding.countDown();
          wantsTurn = holdUntilWanted(exiting);
          if (wantsTurn == null) {
            last.run();
            return;
          }
        }
        // The turn is as short as can be, since the exiting thread could slip through in it.
        long startNs = System.nanoTime();
        while (wantsTurn.getAsBoolean() && System.nanoTime() - startNs < LONGEST_TURN_NS) {
          Thread.onSpinWait();
        }
      }
    } catch (ClassNotFoundException | InterruptedException e) {
      Warnings.warn("could not close the emitters at exit, so their spools await adoption", e);
    } finally {
      holding.countDown();
    }
  }

  /**
   * Returns null once the hooks are done. A hook that calls {@code deleteOnExit} needs the monitor
   * before that: then it returns what tells whether that hook still waits.
   */
  private static @Nullable BooleanSupplier holdUntilWanted(Thread exiting)
      throws InterruptedException {
    for (int polls = 1; polls < POLLS_BETWEEN_BLIND_TURNS; polls++) {
      Thread.sleep(POLL.toMillis());
      if (exiting.getState() == State.BLOCKED && isIn(exiting.getStackTrace(), "runHooks")) {
        return null;
      } else if (polls % POLLS_BETWEEN_SEARCHES == 0) {
        for (Map.Entry<Thread, StackTraceElement[]> each : getAllStackTraces().entrySet()) {
          if (isIn(each.getValue(), "add")) {
            return () -> each.getKey().getState() == State.BLOCKED;
          }
        }
      }
    }
    return () -> exiting.getState() != State.BLOCKED;
  }

  private static boolean isIn(StackTraceElement[] stack, String method) {
    return Stream.of(stack)
        .anyMatch(frame ->
            frame.getClassName().equals(FILES_TO_DELETE) && frame.getMethodName().equals(method));
  }
}
