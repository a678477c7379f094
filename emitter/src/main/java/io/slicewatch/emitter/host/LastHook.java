package io.slicewatch.emitter.host;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A shutdown hook that runs a task once the application's own hooks have ended.
 *
 * <p>Java has no list of hooks. But the exiting thread starts them one after another, and then
 * joins them in the same order. So the earlier hooks have ended when it joins this one, and the
 * later ones are the threads that were made before this one started, and began to run just after
 * it.
 *
 * <p>A later hook on a virtual thread cannot be seen, so the task must allow for one that still
 * runs. If a wait takes over five minutes, the task is not run.
 */
public final class LastHook extends Thread {
  /**
   * Copies of this library in one JVM know each other's hooks by this, and do not wait for them.
   */
  private static final String NAME = "slicewatch-last-hook";

  private static final long POLL_MS = 2;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  /** Long enough for an ordinary thread that has just been made to be started too. */
  private static final Duration START_TIME = Duration.ofMillis(20);

  private final Runnable first;
  private final Runnable last;
  private Thread exiting = this;
  private Set<Thread> startedBefore = Set.of();
  private long firstNewId;

  private LastHook(Runnable first, Runnable last) {
    super(NAME);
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

  /** Runs on the exiting thread, between the start of the earlier hooks and that of the later. */
  @Override
  public synchronized void start() {
    exiting = currentThread();
    firstNewId = new Thread(first).getId();
    long endNs = System.nanoTime() + START_TIME.toNanos();
    for (long leftNs; (leftNs = endNs - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(leftNs);
    }
    startedBefore = getAllStackTraces().keySet();
    super.start();
  }

  @Override
  public void run() {
    long deadlineNs = System.nanoTime() + LONGEST_WAIT.toNanos();
    try {
      while (!hasStartedAllHooks()) {
        pause(deadlineNs);
      }
      List<Thread> later = getAllStackTraces().keySet().stream().filter(this::isLaterHook).toList();
      first.run();
      // Twice, since the exiting thread may by chance go from one hook to another in one probe.
      for (int probes = 0; probes < 2; probes = isBeingJoined() ? probes + 1 : 0) {
        pause(deadlineNs);
      }
      while (later.stream().anyMatch(Thread::isAlive)) {
        pause(deadlineNs);
      }
      last.run();
    } catch (InterruptedException | TimeoutException e) {
      WarningLog.warn("could not close the emitters at exit, so their spools await adoption", e);
    }
  }

  private boolean hasStartedAllHooks() {
    return Stream.of(exiting.getStackTrace())
        .anyMatch(frame ->
            frame.getClassName().equals(Thread.class.getName())
                && frame.getMethodName().equals("join"));
  }

  private boolean isLaterHook(Thread thread) {
    return thread.getId() < firstNewId
        && !startedBefore.contains(thread)
        && !thread.getName().equals(NAME);
  }

  /**
   * {@link Thread#join} waits on the thread's monitor, so a joiner that is woken must block on it.
   */
  private synchronized boolean isBeingJoined() throws InterruptedException {
    if (exiting.getState() != State.WAITING) {
      return false;
    }
    notifyAll();
    sleep(POLL_MS);
    return exiting.getState() == State.BLOCKED;
  }

  private static void pause(long deadlineNs) throws InterruptedException, TimeoutException {
    if (System.nanoTime() - deadlineNs > 0) {
      throw new TimeoutException("the other shutdown hooks have not ended");
    }
    sleep(POLL_MS);
  }
}
