package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster whose sources each have a host of their own, and break a rule with every event. */
final class Pingers implements AutoCloseable {
  static final int SOURCES = 24;

  private static final String RULES =
      """
      event ping(id: key)
      event unwatched()
      rule every_ping per id { state start { on ping fail "ping" } }
      """;
  private static final Duration STEP = Duration.ofMillis(50);

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  final Operator operator;
  private final SimulatedSubscriber subscriber;
  final List<Application> sources;
  private int pings;
  private int timed;

  Pingers(int nodes, int lanes, int zones) {
    this(nodes, lanes, zones, 1);
  }

  Pingers(int nodes, int lanes, int zones, long seed) {
    this(nodes, lanes, zones, seed, Release.highestLevel());
  }

  Pingers(int nodes, int lanes, int zones, long seed, int level) {
    world = new SimulatedWorld(seed);
    Shape shape = new Shape(nodes, nodes, lanes, nodes, 1L << 30, Duration.ofSeconds(30));
    cluster = new SimulatedCluster(world, shape, Map.of("all", RULES), zones, level);
    subscriber = new SimulatedSubscriber(cluster);
    operator = new Operator(cluster);
    world.runFor(Duration.ofSeconds(5));
    sources =
        IntStream.range(0, SOURCES)
            .mapToObj(i -> start("source-" + i, cluster.endpoints()))
            .toList();
    world.runFor(Duration.ofSeconds(3));
    ping(5);
    var _ = takeWorstAlert();
  }

  private Application start(String name, List<String> seeds) {
    List<EventSchema> schemas = List.copyOf(RuleSet.compile(RULES).events().values());
    return new Application(cluster, name, schemas, 1 << 16, 0, null, 1_000, seeds);
  }

  /** Connects further sources, which send only their promises. */
  void addIdleSources(int count) {
    List<Application> idle =
        IntStream.range(0, count).mapToObj(i -> start("idle-" + i, cluster.endpoints())).toList();
    pingUntil(() -> idle.stream().allMatch(Application::isWatched), 20);
    ping(12);
    var _ = takeWorstAlert();
  }

  /** Starts a source, which knows one node's address, and pings once before it has connected. */
  Application pingFromANewSource(int seed) {
    Application newborn = start("newborn-" + pings, List.of(cluster.endpoints().get(seed)));
    newborn.emit("ping", Map.of("id", "ping-" + pings++));
    return newborn;
  }

  void cutOff(int host, List<Integer> others) {
    for (int other : others) {
      world.network().cut(host, other);
      world.network().cut(other, host);
    }
  }

  void ping(int seconds) {
    long untilNs = world.elapsedNs() + Duration.ofSeconds(seconds).toNanos();
    pingUntil(() -> world.elapsedNs() >= untilNs, seconds + 1);
  }

  void pingUntil(BooleanSupplier done, int mostSeconds) {
    long untilNs = world.elapsedNs() + Duration.ofSeconds(mostSeconds).toNanos();
    while (!done.getAsBoolean()) {
      assertThat(world.elapsedNs()).as("the wait of %d s", mostSeconds).isLessThan(untilNs);
      sources.get(pings % SOURCES).emit("ping", Map.of("id", "ping-" + pings++));
      world.runFor(STEP);
    }
  }

  /** The greatest delay of the alerts that have come since this was last called. */
  Duration takeWorstAlert() {
    List<SimulatedSubscriber.Delivery> all = subscriber.deliveries();
    long worstNs =
        all.subList(timed, all.size()).stream()
            .mapToLong(each -> each.arrivedNs() - each.verdict().timeNs())
            .max()
            .orElseThrow();
    timed = all.size();
    return Duration.ofNanos(worstNs);
  }

  LogChain lane(int id) {
    return cluster.map().log(id);
  }

  List<Integer> primaries() {
    return cluster.map().lanes().stream().map(lane -> lane.primary().node()).toList();
  }

  boolean writesToALog(int node) {
    return cluster.map().logs().stream().anyMatch(log -> log.open().holders().contains(node));
  }

  ControllerStatus statusAt(int node) {
    return (ControllerStatus)
        operator
            .await(Address.agent(node), new OperatorRequest.GetStatus(), Duration.ofSeconds(3))
            .orElseThrow();
  }

  List<String> waitsAt(int node) {
    return statusAt(node).waits().stream().map(ControllerStatus.Wait::reason).toList();
  }

  void assertEveryPingIsOneViolation() {
    world.runFor(Duration.ofSeconds(3));
    assertThat(subscriber.verdicts()).hasSize(pings).allMatch(Verdict::isViolation);
    assertThat(subscriber.verdicts()).extracting(Verdict::binding).doesNotHaveDuplicates();
  }

  @Override
  public void close() {
    world.shutDown();
  }
}
