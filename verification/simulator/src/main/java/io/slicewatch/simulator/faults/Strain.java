package io.slicewatch.simulator.faults;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.log.LogActor;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.engine.order.SharedRoom;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A backlog that is large enough to meet the product's own limits. Beside the tenants there is a
 * <em>ballast</em>: a sound rule that takes many steps, and bursts of large events. Each turn of a
 * copy takes time, another thread competes for the room in which it sorts, and disks may be small.
 */
public final class Strain implements Backlog {
  public static final Map<String, String> RULE_FILES =
      Map.of(
          "ballast",
          """
          event ballast_fill(id: key)
          event ballast_drain(id: key)
          event ballast_blob(id: key, body: text)
          rule ballast_bucket per id {
            state start { on ballast_fill -> filling }
            state filling { on ballast_drain -> done
                            on ballast_fill fail "filled twice"
                            after 200ms -> filling }
          }
          rule ballast_blobs per id { state start { on ballast_blob if body == "" fail "empty" } }
          """);

  /** With this many instances, a copy's turn covers only half a second of its input. */
  private static final int BUCKETS = 10_500;

  /** With more, a burst would be sorted without borrowing. */
  private static final long MEMORY_BYTES = 64 << 20;

  private static final long SLOW_TURN_NS = MILLISECONDS.toNanos(1_500);
  private static final long EASED_TURN_NS = MILLISECONDS.toNanos(100);

  /** A burst is over twice what a copy may sort without borrowing. */
  private static final int BURST_EVENTS = 320;

  private static final String BODY = "x".repeat(15_000);
  private static final long BETWEEN_BURSTS_NS = SECONDS.toNanos(10);
  private static final long LONGEST_LOAN_NS = SECONDS.toNanos(3);

  /** Longer than a backlog may be. */
  private static final Duration OLD_AGE = Duration.ofMinutes(11);

  /** Checkpoints leave this much of a disk free. */
  private static final long RESERVE_BYTES = 64 << 20;

  private static final long MOST_ROOM_BYTES = 16 << 20;

  /** A copy lets go of a delivery's entries all at once. That may keep this much from a trim. */
  private static final long MOST_DELIVERED_BYTES = 4 << 20;

  private static final Duration TRIMMED_WITHIN = Duration.ofMinutes(3);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<Tenant> tenants;
  private final ClockLimits limits;
  private final Consumer<String> history;

  /** Without them, a whole backlog fits in a copy's inbox. */
  private final boolean hasBursts;

  private final boolean fillsDisks;
  private Runnable endBallast = () -> {};
  private boolean isEased;
  private boolean areDisksSmall;

  public Strain(
      SimulatedCluster cluster,
      List<Tenant> tenants,
      ClockLimits limits,
      Consumer<String> history) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.random = world.newRandom();
    this.tenants = tenants;
    this.limits = limits;
    this.history = history;
    this.hasBursts = random.nextInt(3) > 0;
    this.fillsDisks = hasBursts && random.nextBoolean();
  }

  /** The ballast needs one range, with memory for its instances, and a node to spare. */
  public static Shape fitted(Shape drawn) {
    int nodes = Math.clamp(drawn.nodes(), 3, 4);
    return new Shape(
        nodes, nodes, drawn.lanes(), 1, MEMORY_BYTES, drawn.sourceWait(), drawn.isCrowded());
  }

  @Override
  public void awaitTenants() {
    if (random.nextInt(4) == 0) {
      world.runFor(OLD_AGE);
    }
  }

  @Override
  public void buildUp() {
    RuleSet rules = RuleSet.compile(String.join("", RULE_FILES.values()));
    Application ballast =
        new Application(
            cluster, "ballast", List.copyOf(rules.events().values()), 32 << 20, 100, null, 16_000);
    Invariant.PROGRESS.require(
        world.runUntil(ballast::isWatched, Duration.ofSeconds(10)), () -> "ballast is not watched");
    // A burst is more than a lane may hold unsynced, so posts are turned away for a moment.
    tenants.forEach(Tenant::noteFaultOfCluster);
    emitForEachBucket(ballast, "ballast_fill");
    endBallast =
        () -> {
          emitForEachBucket(ballast, "ballast_drain");
          ballast.close();
          Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
              ballast.dropped() == 0, () -> "lanes refused events though they had room");
        };
    world.runFor(Duration.ofSeconds(2));
    history.accept("the shards' turns take " + Duration.ofNanos(SLOW_TURN_NS));
    world.costs().setPriceOfTurn(SLOW_TURN_NS);
    if (hasBursts) {
      keepBursting(ballast);
    }
    cluster.hosts().forEach(this::keepBorrowing);
    keepChangingTheMap(new Operator(cluster));
    world.runFor(Duration.ofSeconds(random.nextInt(40, 90)));
    if (fillsDisks) {
      loseANodeOnSmallDisks();
    }
  }

  @Override
  public void ease() {
    isEased = true;
    endBallast.run();
    world.costs().setPriceOfTurn(EASED_TURN_NS);
  }

  @Override
  public boolean hasFilledDisks() {
    return fillsDisks;
  }

  private static void emitForEachBucket(Application ballast, String type) {
    for (int i = 0; i < BUCKETS; i++) {
      ballast.emit(type, Map.of("id", "b" + i));
    }
  }

  private void keepBursting(Application ballast) {
    for (int i = 0; !isEased && !areDisksSmall && i < BURST_EVENTS; i++) {
      ballast.emit("ballast_blob", Map.of("id", "b" + i, "body", BODY));
    }
    world.schedule(
        random.nextLong(BETWEEN_BURSTS_NS / 2, BETWEEN_BURSTS_NS * 3 / 2),
        () -> keepBursting(ballast));
  }

  /** A real cluster's map changes often. This sets a limit that the verdicts never reach. */
  private void keepChangingTheMap(Operator operator) {
    String bytes = Long.toString(NodeFaults.USUAL_CAPACITY_BYTES + world.elapsedNs());
    operator.request(OperatorRequest.SetValue.of(Retention.SIZE_KEY, bytes), _ -> {});
    if (!isEased) {
      world.schedule(random.nextLong(2 * LONGEST_LOAN_NS), () -> keepChangingTheMap(operator));
    }
  }

  /** Stands for a copy on another thread, whose passes take the whole room. */
  private void keepBorrowing(Host host) {
    long forNs = random.nextLong(LONGEST_LOAN_NS);
    if (host.actor(Address.agent(host.id())) instanceof NodeAgent agent) {
      SharedRoom room = agent.services().passRoom();
      if (room.take(host, SharedRoom.PARTS)) {
        world.schedule(forNs, () -> room.giveBack(SharedRoom.PARTS));
      }
      room.leave(host);
    }
    world.schedule(forNs + forNs / 4 + 1, () -> keepBorrowing(host));
  }

  /**
   * Leaves room for little but checkpoints, until the survivors have checked their backlog and
   * trimmed it. On a disk that the backlog itself had filled, nothing else would end that.
   */
  private void loseANodeOnSmallDisks() {
    Map<Integer, Long> ends = new TreeMap<>();
    for (LogChain lane : cluster.map().lanes()) {
      if (world.host(lane.primary().node()).actor(lane.primary()) instanceof LogActor log) {
        ends.put(lane.id(), log.status().committedEnd());
      }
    }
    // A copy keeps the deliveries of its last few seconds, so the lanes go well past those first.
    Map<Integer, Long> keptFrom = new TreeMap<>(ends);
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof Delivery sent
              && sent.toOffset() > ends.getOrDefault(sent.lane(), Long.MAX_VALUE)
              && sent.entryBytes() <= MOST_DELIVERED_BYTES) {
            keptFrom.merge(sent.lane(), sent.fromOffset(), Math::min);
          }
        });
    world.runFor(Duration.ofSeconds(15));
    Host lost = Collections.max(cluster.hosts(), comparingLong(host -> host.disk().usedBytes()));
    List<FakeDisk> disks =
        cluster.hosts().stream().filter(host -> !host.equals(lost)).map(Host::disk).toList();
    history.accept("the disks are nearly full, and node %d is killed".formatted(lost.id()));
    Runnable calm = limits.begin(Duration.ZERO);
    tenants.forEach(Tenant::noteFaultOfCluster);
    areDisksSmall = true;
    long freeBytes = RESERVE_BYTES + random.nextLong(MOST_ROOM_BYTES / 2, MOST_ROOM_BYTES);
    disks.forEach(disk -> disk.setCapacity(disk.usedBytes() + freeBytes));
    ClusterMap atLoss = cluster.map();
    lost.kill();
    world.runFor(Duration.ofSeconds(20));
    world.costs().setPriceOfTurn(EASED_TURN_NS);
    BooleanSupplier areTrimmed =
        () ->
            ends.entrySet().stream()
                .allMatch(end -> {
                  int lane = end.getKey();
                  long onwards = atLoss.log(lane).trimOffset() + 1;
                  long least = keptFrom.getOrDefault(lane, end.getValue());
                  return cluster.map().log(lane).trimOffset()
                      >= Math.clamp(onwards, least, end.getValue());
                });
    for (long left = TRIMMED_WITHIN.toSeconds(); left > 0 && !areTrimmed.getAsBoolean(); left--) {
      world.runFor(Duration.ofSeconds(1));
    }
    Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
        areTrimmed.getAsBoolean(),
        () ->
            "the survivors' disks still hold " + disks.stream().map(FakeDisk::usedBytes).toList());
    history.accept("the disks are large again, and node %d is back".formatted(lost.id()));
    disks.forEach(disk -> disk.setCapacity(NodeFaults.USUAL_CAPACITY_BYTES));
    cluster.boot(lost);
    calm.run();
    world.costs().setPriceOfTurn(SLOW_TURN_NS);
    areDisksSmall = false;
  }
}
