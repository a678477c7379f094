package io.slicewatch.cluster.control.consensus;

import io.microraft.executor.RaftNodeExecutor;
import io.slicewatch.cluster.runtime.Context;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft inside an actor, on the actor's clock.
 *
 * <p>MicroRaft counts its heartbeats in whole seconds, so it is shown a clock that runs {@link
 * #SPEED} times too fast. Its own noise on timeouts then shrinks to a few milliseconds, too little
 * to part two candidates, so more is added here.
 *
 * <p>A leader that every node of a large cluster calls at once can be silent for over a second, and
 * a successor would be called by all of them again. So the clock runs less fast among many nodes.
 */
final class RaftScheduler extends Clock implements RaftNodeExecutor {
  static final int SPEED = 8;

  private static final double MOST_NOISE = 0.25;
  private static final int MEMBERS_AT_FULL_SPEED = 64;
  private static final int MOST_SLOWDOWN = 4;

  /** MicroRaft takes a time near 0 to mean that it has just heard from a leader. */
  private static final long START_MS = TimeUnit.DAYS.toMillis(1);

  private final Context context;
  private final MapLedger ledger;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();

  /**
   * A task refers to its group's whole log, so no timer may hold one once the group has stopped.
   */
  private final Map<Long, Runnable> scheduled = new HashMap<>();

  private long tasksScheduled;
  private long originNs;
  private long originMs = START_MS;
  private int slowdown = 1;
  private boolean running;
  private boolean stopped;

  RaftScheduler(Context context, MapLedger ledger) {
    this.context = context;
    this.ledger = ledger;
    this.originNs = context.monotonicNs();
  }

  /** Sets the clock's speed from now on, for a cluster of this size. */
  void fitTo(int members) {
    int wanted = Math.clamp(Math.ceilDiv(members, MEMBERS_AT_FULL_SPEED), 1, MOST_SLOWDOWN);
    if (wanted != slowdown) {
      originMs = millis();
      originNs = context.monotonicNs();
      slowdown = wanted;
    }
  }

  /** Runs a task now, or if another is running, straight after it. */
  @Override
  public void execute(Runnable task) {
    ready.add(task);
    if (running) {
      return;
    }
    running = true;
    while (!stopped && !ready.isEmpty()) {
      ready.remove().run();
    }
    ready.clear();
    running = false;
  }

  /**
   * MicroRaft submits one thing only: the leader's flush, after which the leader counts its own log
   * towards a commit. So it runs once the disk has caught up.
   */
  @Override
  public void submit(Runnable flush) {
    execute(() -> ledger.whenSynced(() -> execute(flush)));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    double noisy = unit.toNanos(delay) * (1 + context.random().nextDouble(MOST_NOISE));
    long number = tasksScheduled++;
    scheduled.put(number, task);
    context.schedule(
        (long) (noisy * slowdown / SPEED),
        () -> Optional.ofNullable(scheduled.remove(number)).ifPresent(this::execute));
  }

  void stop() {
    stopped = true;
    scheduled.clear();
  }

  @Override
  public long millis() {
    return originMs
        + TimeUnit.NANOSECONDS.toMillis((context.monotonicNs() - originNs) * SPEED / slowdown);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
