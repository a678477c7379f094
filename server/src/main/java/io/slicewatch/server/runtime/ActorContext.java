package io.slicewatch.server.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.RepeatingTimer;
import io.slicewatch.cluster.runtime.Uptime;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.server.net.IoLoop;
import io.slicewatch.server.net.Listening;
import io.slicewatch.server.process.HeapGauge;
import io.slicewatch.server.process.Threads;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One actor, with its thread and its view of the real world. */
final class ActorContext implements Context {
  // Messages from other nodes are dropped while this much of them waits for one actor, or for all.
  // An actor with next to none waiting still gets them, so slow actors cannot silence the rest.
  private static final long MAX_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final long MAX_WAITING_FOR_ALL_BYTES = 2 * MAX_WAITING_BYTES;
  private static final long ALWAYS_ALLOWED_BYTES = 64 << 10;
  private static final AtomicLong WAITING_FOR_ALL_BYTES = new AtomicLong();

  private final NodeRuntime runtime;
  private final Address self;
  private final EventExecutor thread;
  private final Function<Context, Actor> factory;
  private final Disk disk;
  private final RandomGenerator random = new SplittableRandom(NodeRuntime.SEEDS.nextLong());
  private final Set<Listening> listening = new HashSet<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private @Nullable Actor actor;
  private volatile boolean ended;

  ActorContext(
      NodeRuntime runtime, Address self, EventExecutor thread, Function<Context, Actor> factory) {
    this.runtime = runtime;
    this.self = self;
    this.thread = thread;
    this.factory = factory;
    this.disk = runtime.disk().viewFor(this::post);
  }

  void start() {
    post(this::started);
  }

  void deliver(Address from, Message message) {
    post(() -> started().receive(from, message));
  }

  /** Delivers a message from another node, or returns false if too many wait. */
  boolean offer(Address from, Message message, int sizeBytes) {
    boolean crowded = WAITING_FOR_ALL_BYTES.get() > HeapGauge.bound(MAX_WAITING_FOR_ALL_BYTES);
    if (waitingBytes.get() > (crowded ? ALWAYS_ALLOWED_BYTES : MAX_WAITING_BYTES)) {
      return false;
    }
    countWaiting(sizeBytes);
    execute(() -> {
      countWaiting(-sizeBytes);
      takeTurn(() -> started().receive(from, message));
    });
    return true;
  }

  /** Stops the actor after its current turn, and then runs {@code then} on its thread. */
  void end(Runnable then) {
    ended = true;
    thread.execute(() -> {
      try {
        listening.forEach(Listening::abandon);
        if (actor != null) {
          actor.stop();
        }
      } catch (RuntimeException | Error e) {
        runtime.fail(self + " failed to stop", e);
      }
      then.run();
    });
  }

  private Actor started() {
    if (actor == null) {
      actor = factory.apply(this);
      actor.start();
    }
    return actor;
  }

  private void countWaiting(long bytes) {
    waitingBytes.addAndGet(bytes);
    WAITING_FOR_ALL_BYTES.addAndGet(bytes);
  }

  private void post(Runnable task) {
    execute(() -> takeTurn(task));
  }

  private void execute(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException threadIsGone) {
      if (!ended) {
        throw threadIsGone;
      }
    }
  }

  private void takeTurn(Runnable task) {
    try {
      if (!ended) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      ended = true;
      runtime.fail(self + " failed", e);
    }
  }

  @Override
  public Address self() {
    return self;
  }

  @Override
  public long monotonicNs() {
    return System.nanoTime();
  }

  @Override
  public long wallNs() {
    return Instant.EPOCH.until(Instant.now(), java.time.temporal.ChronoUnit.NANOS);
  }

  @Override
  public @Nullable Uptime uptime() {
    return MachineUptime.read();
  }

  @Override
  public long cpuNs() {
    return Threads.cpuNs();
  }

  @Override
  public CoreUse coreUse() {
    return runtime.coreMeter.use();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(Address to, Message message) {
    runtime.send(self, to, message);
  }

  @Override
  public Timer schedule(long delayNs, Runnable task) {
    Future<?> scheduled = thread.schedule(() -> takeTurn(task), delayNs, NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /**
   * Runs at the multiples of the period on the machine's clock, and at least half a period apart.
   * Waking is most of what an idle node does, and this way its heartbeats share their wake-ups.
   */
  @Override
  public Timer every(long periodNs, Runnable task) {
    return new RepeatingTimer(
        this, () -> periodNs * 3 / 2 - Math.floorMod(monotonicNs() + periodNs / 2, periodNs), task);
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public void spawn(Address address, Function<Context, Actor> factory) {
    runtime.spawn(address, factory);
  }

  @Override
  public void stop(Address address) {
    runtime.stop(address);
  }

  @Override
  public void setPeers(Map<Integer, String> endpoints) {
    runtime.peers().setEndpoints(endpoints);
  }

  @Override
  public void presumeFolders(Map<Integer, Long> folders) {
    runtime.peers().presumeFolders(folders);
  }

  @Override
  public void setBranch(long branch) {
    runtime.peers().setBranch(branch);
  }

  @Override
  public Runnable listen(int lane, ClientListener listener) {
    if (!(thread instanceof IoLoop loop)) {
      throw new IllegalStateException(self + " has no socket loop to listen on");
    }
    Listening started = runtime.listeners().listen(lane, listener, loop);
    listening.removeIf(Listening::isFinished);
    listening.add(started);
    return started::stop;
  }

  @Override
  public boolean findsNoProcessAt(int node) {
    return runtime.peers().findsNoProcessAt(node);
  }

  @Override
  public int standbyRoom() {
    return runtime.listeners().standbyRoom();
  }

  @Override
  public boolean keepsClientsWaiting() {
    return runtime.listeners().keepClientsWaiting();
  }
}
