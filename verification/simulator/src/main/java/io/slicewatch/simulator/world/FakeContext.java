package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.CoreUse;
import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.Uptime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One actor's view of the simulated world. */
final class FakeContext implements Context {
  private static final long LOCAL_DELAY_NS = 5_000;

  private final SimulatedWorld world;
  private final Host host;
  private final Address self;
  private final RandomGenerator random;
  private final Function<Context, Actor> factory;
  private final Disk disk;
  private final Map<Integer, ClientListener> listeners = new TreeMap<>();
  private final SlowInput slowInput;
  private @Nullable Actor actor;
  private boolean ended;

  /** Turns that wait for the actor to finish the work of an earlier one. */
  private final Queue<Runnable> backlog = new ArrayDeque<>();

  private boolean busy;
  private long cpuNs;
  private long turnCpuNs;
  private long nextWorkNs;

  FakeContext(
      SimulatedWorld world,
      Host host,
      Address self,
      RandomGenerator random,
      Function<Context, Actor> factory) {
    this.world = world;
    this.host = host;
    this.self = self;
    this.random = random;
    this.factory = factory;
    this.disk = host.disk().viewFor(callback -> schedule(0, callback));
    this.slowInput = new SlowInput(this, host, world.costs());
  }

  @Override
  public void survivesBug(Throwable thrown) {
    if (!world.hasPlantedBugs()) {
      throw thrown instanceof RuntimeException plain ? plain : new IllegalStateException(thrown);
    }
  }

  void start() {
    if (actor == null) {
      actor = factory.apply(this);
      actor.start();
    }
  }

  void deliver(Address from, Message message) {
    start();
    Actor receiver = Objects.requireNonNull(actor);
    Runnable handOver =
        () -> takeTurn(world.costs().bytesOf(message), () -> receiver.receive(from, message));
    if (self.kind() != Address.Kind.SHARD || !slowInput.holds(message, handOver)) {
      handOver.run();
    }
  }

  /** Runs a task once the actor is free, and keeps it busy for the bytes that the task brings. */
  void takeTurn(long bytes, Runnable task) {
    if (busy || !backlog.isEmpty()) {
      backlog.add(() -> work(bytes, task));
    } else {
      work(bytes, task);
    }
  }

  private void work(long bytes, Runnable task) {
    long costNs = world.costs().receiveNs(self, bytes);
    turnCpuNs = costNs;
    busy = costNs > 0;
    task.run();
    cpuNs += turnCpuNs;
    turnCpuNs = 0;
    if (costNs > 0) {
      host.schedule(costNs, this::catchUp);
    }
  }

  private void catchUp() {
    busy = false;
    while (!busy && !ended && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  void end() {
    ended = true;
    List.copyOf(listeners.keySet()).forEach(this::stopListening);
    // An actor that stops itself finishes its turn first, as it would on a real thread.
    Runnable stop = () -> Optional.ofNullable(actor).ifPresent(Actor::stop);
    if (host.running()) {
      world.schedule(0, stop);
    } else {
      stop.run();
    }
  }

  @Nullable Actor actor() {
    return actor;
  }

  boolean listensOn(int lane) {
    return listeners.containsKey(lane);
  }

  ClientListener listener(int lane) {
    return Objects.requireNonNull(listeners.get(lane));
  }

  boolean ended() {
    return ended;
  }

  @Override
  public Address self() {
    return self;
  }

  @Override
  public long monotonicNs() {
    return host.monotonicNs();
  }

  @Override
  public Uptime uptime() {
    return host.uptime();
  }

  @Override
  public long wallNs() {
    return host.wallNs();
  }

  @Override
  public long cpuNs() {
    // A turn's work falls between its first two readings, so that an actor can time it.
    long beforeNs = cpuNs;
    cpuNs += turnCpuNs;
    turnCpuNs = 0;
    return beforeNs + slowInput.cpuNs();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(Address to, Message message) {
    if (!host.running()) {
      return;
    }
    world.network().observe(self, to, message);
    if (to.node() == host.id()) {
      host.schedule(LOCAL_DELAY_NS, () -> host.deliver(self, to, message));
    } else {
      world.network().send(self, to, message);
    }
  }

  @Override
  public Timer schedule(long delayNs, Runnable task) {
    CancellableTask cancellable = new CancellableTask(task);
    if (world.costs().turnNs() > 0 && isTurnOfWork(task)) {
      host.schedule(
          Math.max(delayNs, nextWorkNs - world.elapsedNs()),
          () -> {
            nextWorkNs = world.elapsedNs() + world.costs().turnNs();
            takeTurn(0, cancellable);
          });
    } else {
      host.schedule(delayNs, () -> takeTurn(0, cancellable));
    }
    return cancellable;
  }

  /** A copy still answers between two of these, as a real one does. */
  private static boolean isTurnOfWork(Runnable task) {
    return task.getClass().getNestHost().getName().equals("io.slicewatch.cluster.shard.Checker");
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public void spawn(Address address, Function<Context, Actor> factory) {
    host.spawn(address, factory);
  }

  @Override
  public void stop(Address address) {
    host.stop(address);
  }

  @Override
  public void setPeers(Map<Integer, String> endpoints) {
    // The fake network finds hosts by their IDs.
  }

  @Override
  public void presumeFolders(Map<Integer, Long> folders) {
    // No two hosts have one ID.
  }

  @Override
  public void setBranch(long branch) {
    host.branch = branch;
  }

  @Override
  public Runnable listen(int lane, ClientListener listener) {
    listeners.put(lane, listener);
    return () -> stopListening(lane);
  }

  @Override
  public CoreUse coreUse() {
    return host.coreUse;
  }

  @Override
  public boolean keepsClientsWaiting() {
    return host.keepsClientsWaiting;
  }

  @Override
  public int standbyRoom() {
    return host.full ? 0 : Integer.MAX_VALUE;
  }

  @Override
  public boolean findsNoProcessAt(int node) {
    Host other = world.findHost(node);
    return other != null
        && other.wasKilled
        && !world.network().isCut(host.id(), node)
        && !world.network().isCut(node, host.id());
  }

  private void stopListening(int lane) {
    ClientListener listener = listeners.remove(lane);
    if (listener != null && host.running()) {
      world.network().closeConnectionsTo(listener);
    }
  }

  private final class CancellableTask implements Runnable, Timer {
    private @Nullable Runnable task;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null && !ended) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
