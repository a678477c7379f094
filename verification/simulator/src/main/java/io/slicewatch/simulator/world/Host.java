package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.Uptime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process with its own disk and clocks: a node, or an application with emitters. */
public final class Host {
  private static final int FASTEST_SLEW_PPM = 100_000;

  private static final long AWAKE = -1;

  /** Null on a host that follows no map, such as a subscriber's. */
  @Nullable Long branch;

  boolean full;
  boolean keepsClientsWaiting;
  CoreUse coreUse = CoreUse.IDLE;

  /** Whether the process has ended, and the kernel runs on and refuses connections. */
  boolean wasKilled;

  private final SimulatedWorld world;
  private final int id;
  private final String endpoint;
  private final SplittableRandom random;
  private final FakeDisk disk;
  private long monotonicOriginNs;
  private int driftPpm;
  private final Map<Address, FakeContext> actors = new LinkedHashMap<>();
  private final ArrayDeque<Runnable> heldByPause = new ArrayDeque<>();
  private long wallErrorNs;
  private long poweredAtNs;
  private long sleptNs;
  private long uptimeAheadNs;
  private long suspendedAtNs = AWAKE;
  private long life;
  private boolean running = true;
  private boolean paused;
  private boolean hidesUnslewedClock;
  private boolean hidesCpuTime;

  Host(SimulatedWorld world, int id, String endpoint) {
    this.world = world;
    this.id = id;
    this.endpoint = endpoint;
    this.random = world.newRandom();
    this.disk = new FakeDisk(world, random.split());
    this.monotonicOriginNs = random.nextLong(-(1L << 50), 1L << 50);
  }

  public int id() {
    return id;
  }

  public String endpoint() {
    return endpoint;
  }

  public FakeDisk disk() {
    return disk;
  }

  public boolean running() {
    return running;
  }

  public boolean paused() {
    return paused;
  }

  public long monotonicNs() {
    return monotonicOriginNs + awakeNs() + awakeNs() * driftPpm / 1_000_000;
  }

  /** Makes the monotonic clock run fast or slow from now on. Timers keep to true time. */
  public void setDrift(int partsPerMillion) {
    long beforeNs = monotonicNs();
    driftPpm = partsPerMillion;
    monotonicOriginNs += beforeNs - monotonicNs();
  }

  /** Leaves its emitters no unslewed clock, as a JVM without native access does. */
  public void hideUnslewedClock() {
    hidesUnslewedClock = true;
  }

  /** Leaves them no exact CPU time either, as some sandboxes do, so they cannot measure a slew. */
  public void hideCpuTime() {
    hidesCpuTime = true;
  }

  int unseenSlewPpm() {
    return !hidesUnslewedClock ? 0 : hidesCpuTime ? FASTEST_SLEW_PPM : Math.abs(driftPpm);
  }

  long unslewedNs() {
    return hidesUnslewedClock ? monotonicNs() : awakeNs();
  }

  /** Makes the monotonic clock jump ahead. Timers keep to true time. */
  public void jumpMonotonicClock(Duration ahead) {
    monotonicOriginNs += ahead.toNanos();
  }

  /** Makes the wall clock and the uptime jump with it, as when their one counter does. */
  public void jumpEveryClock(Duration ahead) {
    jumpMonotonicClock(ahead);
    wallErrorNs += ahead.toNanos();
    uptimeAheadNs += ahead.toNanos();
  }

  /** Takes a suspension out of the uptime too, as the pause of a virtual machine may. */
  public void loseUptime(Duration lost) {
    uptimeAheadNs -= lost.toNanos();
  }

  public long wallNs() {
    return world.trueTimeNs() + wallErrorNs;
  }

  /** Starts again from 0 after a loss of power. */
  Uptime uptime() {
    long elapsedNs = world.elapsedNs() - poweredAtNs + uptimeAheadNs;
    return new Uptime(id + "@" + poweredAtNs, elapsedNs - elapsedNs % Uptime.GRAIN_NS);
  }

  /** Makes the wall clock jump to this far from the truth. */
  public void setWallError(Duration error) {
    wallErrorNs = error.toNanos();
  }

  /** Runs a task later in this process: not if it has died, and not while it is paused. */
  public void schedule(long delayNs, Runnable task) {
    long scheduledIn = life;
    long dueNs = awakeNs() + delayNs;
    world.schedule(delayNs, () -> run(scheduledIn, () -> runWhenDue(dueNs, task)));
  }

  /** A timer does not count the time for which its host was suspended. */
  private void runWhenDue(long dueNs, Runnable task) {
    if (awakeNs() < dueNs) {
      schedule(dueNs - awakeNs(), task);
    } else {
      task.run();
    }
  }

  long awakeNs() {
    return (suspendedAtNs == AWAKE ? world.elapsedNs() : suspendedAtNs) - sleptNs;
  }

  private void restartClock() {
    sleptNs = world.elapsedNs() - awakeNs();
    suspendedAtNs = AWAKE;
  }

  /** Starts an actor, and returns its context so that a test can send from it. */
  public Context spawn(Address address, Function<Context, Actor> factory) {
    if (!running || actors.containsKey(address)) {
      throw new IllegalStateException("cannot start " + address);
    }
    FakeContext context = new FakeContext(world, this, address, random.split(), factory);
    actors.put(address, context);
    context.schedule(0, context::start);
    return context;
  }

  public void stop(Address address) {
    FakeContext context = actors.remove(address);
    if (context != null) {
      context.end();
    }
  }

  /** The running actor at an address, for checking invariants. */
  public @Nullable Actor actor(Address address) {
    FakeContext context = actors.get(address);
    return context == null ? null : context.actor();
  }

  /** Ends the process as SIGKILL does: connections close, and what reached the kernel survives. */
  public void kill() {
    end(true);
  }

  /** Ends the process silently, and loses or tears what was not synced. */
  public void losePower() {
    end(false);
    disk.losePower();
    poweredAtNs = world.elapsedNs();
  }

  /** Starts a new process with no actors. */
  public void boot() {
    if (running) {
      throw new IllegalStateException("host " + id + " is running");
    }
    running = true;
    wasKilled = false;
    life++;
    branch = null;
    world.network().resetConnectionsOf(this);
  }

  /** Makes a node refuse new connections to lanes, as one does that is out of open files. */
  public void setFull(boolean isFull) {
    full = isFull;
  }

  public void setCoreUse(CoreUse coreUse) {
    this.coreUse = coreUse;
  }

  /** Has the node tell its lanes that clients are stuck in its queue for handshakes. */
  public void setKeepsClientsWaiting(boolean keepsClientsWaiting) {
    this.keepsClientsWaiting = keepsClientsWaiting;
  }

  public void pause() {
    paused = running;
  }

  /** Pauses the process and stops the monotonic clock. The wall clock is right again on waking. */
  public void suspend() {
    pause();
    if (paused && suspendedAtNs == AWAKE) {
      suspendedAtNs = world.elapsedNs();
    }
  }

  /** Wakes the process. Overdue work runs in its original order. */
  public void resume() {
    restartClock();
    paused = false;
    while (!paused && !heldByPause.isEmpty()) {
      heldByPause.remove().run();
    }
  }

  long life() {
    return life;
  }

  void run(long scheduledIn, Runnable task) {
    if (!running || scheduledIn != life) {
      return;
    }
    if (paused) {
      heldByPause.add(task);
    } else {
      task.run();
    }
  }

  void deliver(Address from, Address to, Message message) {
    FakeContext context = actors.get(to);
    if (context != null) {
      context.deliver(from, message);
    }
  }

  @Nullable FakeContext listenerFor(int lane) {
    return actors.values().stream().filter(c -> c.listensOn(lane)).findFirst().orElse(null);
  }

  private void end(boolean closesSockets) {
    restartClock();
    running = false;
    wasKilled = closesSockets;
    paused = false;
    heldByPause.clear();
    disk.abandonQueuedOperations();
    List.copyOf(actors.keySet()).forEach(this::stop);
    if (closesSockets) {
      world.network().resetConnectionsOf(this);
    }
  }
}
