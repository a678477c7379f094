package io.slicewatch.emitter.host;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks after all of the application's shutdown hooks, and before the JVM halts.
 *
 * <p>Java has no API for that: hooks run side by side, and none can see the others. But once they
 * have ended, the exiting thread goes on to the files of {@link java.io.File#deleteOnExit}, for
 * which it takes the monitor of a class. This thread holds that monitor, and so sees when the hooks
 * are done, and keeps the JVM up. On a JVM that works otherwise, the tasks are not run.
 *
 * <p>Several copies of this library in one JVM share one such thread. They find it by its name, and
 * know it as an {@link Executor}, so neither may change.
 */
public final class LastHook extends Thread implements Executor {
  private static final String NAME = "slicewatch-last-hook";
  private static final String FILES_TO_DELETE = "java.io.DeleteOnExitHook";
  private static final Duration POLL = Duration.ofMillis(5);
  private static final int POLLS_BETWEEN_SEARCHES = 20;

  /** A search does not see virtual threads. */
  private static final int POLLS_BETWEEN_DUMPS = 200;

  private static final long LONGEST_TURN_NS = 1_000_000;

  private final Thread exiting = currentThread();
  private final List<Thread> tasks = new CopyOnWriteArrayList<>();
  private final CountDownLatch holding = new CountDownLatch(1);
  private @Nullable Thread lastAdder;

  private LastHook() {
    super(NAME);
  }

  /** Has one task run beside the application's hooks, and the other after them. */
  public static void add(Runnable first, Runnable last) {
    Thread hook =
        new Thread(first, "slicewatch-exit") {
          // The exiting thread starts the hooks, one after another.
          @Override
          public synchronized void start() {
            findOrStart().execute(last);
            super.start();
          }
        };
    try {
      Runtime.getRuntime().addShutdownHook(hook);
    } catch (IllegalStateException alreadyExiting) {
      // The caller is itself a shutdown hook. It closes its emitter, or the spool is adopted.
    }
  }

  private static Executor findOrStart() {
    for (Thread thread : getAllStackTraces().keySet()) {
      if (thread.getName().equals(NAME) && thread instanceof Executor running) {
        return running;
      }
    }
    LastHook started = new LastHook();
    started.start();
    await(started.holding, Duration.ofSeconds(5));
    return started;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(new Thread(task, "slicewatch-close"));
  }

  @Override
  public void run() {
    try {
      Object monitor = Class.forName(FILES_TO_DELETE);
      for (CountDownLatch held = holding; ; ) {
        Thread adder;
        synchronized (monitor) {
          held.countDown();
          adder = holdUntilWanted();
          if (areHooksDone()) {
            runTasks();
            return;
          }
          held = keepAlive(adder);
        }
        // The turn is as short as can be, since the exiting thread could slip through in it.
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < LONGEST_TURN_NS
            && exiting.getState() == State.WAITING
            && (adder == null || adder.getState() == State.BLOCKED)) {
          onSpinWait();
        }
      }
    } catch (ClassNotFoundException | InterruptedException e) {
      WarningLog.warn("could not close the emitters at exit, so their spools await adoption", e);
    } finally {
      holding.countDown();
    }
  }

  private void runTasks() throws InterruptedException {
    tasks.forEach(Thread::start);
    for (Thread task : tasks) {
      task.join();
    }
  }

  /**
   * Returns once the hooks are done, or a thread may need the monitor for {@code deleteOnExit}.
   * Gives that thread, if it was seen.
   */
  private @Nullable Thread holdUntilWanted() throws InterruptedException {
    for (int polls = 1; !areHooksDone(); polls++) {
      sleep(POLL.toMillis());
      if (lastAdder != null && waitsIn(lastAdder, "add")) {
        return lastAdder;
      } else if (polls % POLLS_BETWEEN_SEARCHES == 0) {
        for (Map.Entry<Thread, StackTraceElement[]> each : getAllStackTraces().entrySet()) {
          if (isIn(each.getValue(), "add")) {
            lastAdder = each.getKey();
            return lastAdder;
          }
        }
      }
      if (polls % POLLS_BETWEEN_DUMPS == 0 && VirtualThreads.mayBeIn(FILES_TO_DELETE + ".add")) {
        return null;
      }
    }
    return null;
  }

  /**
   * A thread cannot end while another holds its monitor, so a hook that is given a turn cannot let
   * the JVM go in it. Returns what lets go of that thread.
   */
  private static CountDownLatch keepAlive(@Nullable Thread thread) {
    CountDownLatch kept = new CountDownLatch(1);
    CountDownLatch free = new CountDownLatch(1);
    if (thread != null) {
      new Thread(
              () -> {
                synchronized (thread) {
                  kept.countDown();
                  await(free, Duration.ofSeconds(5));
                }
              })
          .start();
      // It may hold its own monitor.
      await(kept, Duration.ofMillis(200));
    }
    return free;
  }

  private static void await(CountDownLatch latch, Duration limit) {
    try {
      boolean unused = latch.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      // An exiting thread may have been interrupted, and must wait even so.
      await(latch, limit);
    }
  }

  private boolean areHooksDone() {
    return waitsIn(exiting, "runHooks");
  }

  private static boolean waitsIn(Thread thread, String method) {
    return thread.getState() == State.BLOCKED && isIn(thread.getStackTrace(), method);
  }

  private static boolean isIn(StackTraceElement[] stack, String method) {
    return Stream.of(stack)
        .anyMatch(frame ->
            frame.getClassName().equals(FILES_TO_DELETE) && frame.getMethodName().equals(method));
  }
}
