package io.slicewatch.simulator.world;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time and the hosts that live in it. The same seed and calls give the same history. */
public final class SimulatedWorld {
  /** The true wall time when a world begins: 2027-01-01T00:00:00Z. */
  public static final long EPOCH_NS = 1_798_761_600_000_000_000L;

  private record Due(long atNs, long order, Runnable task) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Due> agenda = new PriorityQueue<>();
  private final Map<Integer, Host> hosts = new TreeMap<>();
  private final Network network;
  private final Costs costs = new Costs();
  private long elapsedNs;
  private long scheduled;
  private int splits;

  private boolean hasPlantedBugs;

  public SimulatedWorld(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new Network(this, newRandom());
  }

  /** Time since the world began. */
  public long elapsedNs() {
    return elapsedNs;
  }

  /** The true wall time, which no host can read. */
  public long trueTimeNs() {
    return EPOCH_NS + elapsedNs;
  }

  /** A new generator, so that one user's draws do not shift another's. */
  public SplittableRandom newRandom() {
    splits++;
    return random.split();
  }

  /** Does the same, but gives as many equal copies of the new generator as are asked for. */
  public Supplier<SplittableRandom> newRepeatableRandom() {
    int earlier = splits;
    var _ = newRandom();
    return () -> {
      SplittableRandom root = new SplittableRandom(seed);
      for (int i = 0; i < earlier; i++) {
        var _ = root.split();
      }
      return root.split();
    };
  }

  /** Lets actors go on after exceptions, as they do on real nodes. */
  public void plantBugs() {
    hasPlantedBugs = true;
  }

  boolean hasPlantedBugs() {
    return hasPlantedBugs;
  }

  public Costs costs() {
    return costs;
  }

  public Network network() {
    return network;
  }

  /** Adds a running host with an empty disk. A node's host has the node's ID. */
  public Host addHost(int id) {
    return addHost(id, "host-" + id + ":7000");
  }

  /** Adds a host that answers at an endpoint, taking it over from any host that had it. */
  public Host addHost(int id, String endpoint) {
    Host host = new Host(this, id, endpoint);
    hosts.put(id, host);
    network.bind(host);
    return host;
  }

  public Host host(int id) {
    return Objects.requireNonNull(hosts.get(id), () -> "no host " + id);
  }

  @Nullable Host findHost(int id) {
    return hosts.get(id);
  }

  public Collection<Host> hosts() {
    return hosts.values();
  }

  /** Runs a task later, whatever happens to any host. */
  public void schedule(long delayNs, Runnable task) {
    agenda.add(new Due(elapsedNs + Math.max(0, delayNs), scheduled++, task));
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds or the time is up, and tells whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNs = elapsedNs + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Due next = agenda.peek();
      if (next == null || next.atNs > endNs) {
        elapsedNs = endNs;
        return false;
      }
      agenda.remove();
      elapsedNs = next.atNs;
      next.task.run();
    }
    return true;
  }

  /** Stops every host, so that actors free what they hold off the heap. */
  public void shutDown() {
    hosts.values().forEach(Host::kill);
    agenda.clear();
  }
}
