package io.slicewatch.emitter.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** The one background thread of a process's emitters: their timers, tasks and sockets. */
final class SenderLoop {
  /** Sockets are looked at after this many tasks or timers, so that a burst cannot starve them. */
  private static final int BATCH = 256;

  /** Tasks stop sooner if they have taken this long, as opening connections can. */
  private static final long TASKS_NS = 5_000_000;

  private static final long AFTER_AN_ERROR_NS = 100_000_000;

  private record Timer(long dueNs, Runnable task) {}

  private record Signal(AtomicBoolean raised, Runnable task) {}

  /** Every connection reads into this, and keeps only what is left of an unfinished frame. */
  final ByteBuffer readBuffer = ByteBuffer.allocate(64 << 10);

  final LocalPorts ports = new LocalPorts();
  final Selector selector;
  private final long startNs = System.nanoTime();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Signal> signals = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isAnyRaised = new AtomicBoolean();
  private final List<Runnable> recoveries = new CopyOnWriteArrayList<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
  private final Queue<Runnable> afterTask = new ArrayDeque<>();
  private final Thread thread = new Thread(this::run, "slicewatch-sender");

  SenderLoop() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    WarningLog.prepare();
    thread.setDaemon(true);
    thread.start();
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Any thread. */
  void execute(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  /** Any thread. */
  Runnable signal(Runnable task) {
    AtomicBoolean raised = new AtomicBoolean();
    signals.add(new Signal(raised, task));
    return () -> {
      if (raised.compareAndSet(false, true)) {
        isAnyRaised.set(true);
        selector.wakeup();
      }
    };
  }

  /** Any thread. */
  void afterErrors(Runnable recovery) {
    recoveries.add(recovery);
  }

  void schedule(long delayNs, Runnable task) {
    timers.add(new Timer(elapsedNs() + delayNs, task));
  }

  /** Runs something once the current task is over, so that the task's frames go in one write. */
  void afterTask(Runnable action) {
    afterTask.add(action);
  }

  private long elapsedNs() {
    return System.nanoTime() - startNs;
  }

  /** The application's events depend on this thread, so it outlives even a lack of memory. */
  private void run() {
    Error error = null;
    while (true) {
      try {
        if (error != null) {
          recover(error);
          error = null;
        }
        turnOrWarn();
      } catch (RuntimeException bug) {
        error = null;
      } catch (Error e) {
        error = e;
      }
    }
  }

  private void recover(Error error) {
    LockSupport.parkNanos(AFTER_AN_ERROR_NS);
    for (Runnable recovery : recoveries) {
      recovery.run();
    }
    WarningLog.warn("the sender failed, and starts over", error);
  }

  private void turnOrWarn() {
    try {
      turn();
    } catch (IOException | RuntimeException e) {
      WarningLog.warn("the sender failed, and carries on", e);
    }
  }

  private void turn() throws IOException {
    // Replies come first: after a pause of this process, timers would take them for missing.
    Timer next = timers.peek();
    long waitNs = next == null ? Long.MAX_VALUE / 2 : next.dueNs() - elapsedNs();
    if (waitNs <= 0 || !tasks.isEmpty() || !afterTask.isEmpty()) {
      selector.selectNow(this::ready);
    } else {
      Thread.interrupted();
      selector.select(this::ready, waitNs / 1_000_000 + 1);
    }
    finishTask();
    if (isAnyRaised.getAndSet(false)) {
      performSignals();
    }
    long untilNs = elapsedNs() + TASKS_NS;
    for (int i = 0; i < BATCH && !tasks.isEmpty() && (i == 0 || elapsedNs() < untilNs); i++) {
      performNextTask();
    }
    long nowNs = elapsedNs();
    for (int i = 0; i < BATCH && !timers.isEmpty() && timers.element().dueNs() <= nowNs; i++) {
      perform(timers.remove().task());
    }
  }

  private void performSignals() {
    for (Signal signal : signals) {
      if (signal.raised().get() && signal.raised().getAndSet(false)) {
        // If this task fails, the signals after it are looked at in the next turn.
        isAnyRaised.set(true);
        perform(signal.task());
      }
    }
  }

  /** A task may be a source's start or its close, so one that lacked memory keeps its place. */
  private void performNextTask() {
    boolean isSpent = true;
    try {
      tasks.element().run();
    } catch (OutOfMemoryError e) {
      isSpent = false;
      throw e;
    } finally {
      if (isSpent) {
        tasks.remove();
      }
    }
    finishTask();
  }

  private void ready(SelectionKey key) {
    if (key.isValid()) {
      perform((Runnable) key.attachment());
    }
  }

  private void perform(Runnable task) {
    task.run();
    finishTask();
  }

  private void finishTask() {
    while (!afterTask.isEmpty()) {
      afterTask.remove().run();
    }
  }
}
