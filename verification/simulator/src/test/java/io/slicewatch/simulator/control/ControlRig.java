package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.node.NodeConfig;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Whole nodes with no emitters, for tests of the controller. It checks that they agree on maps. */
final class ControlRig implements AutoCloseable {
  private static final long CLUSTER_ID = 7;

  final SimulatedWorld world;
  private final Map<Integer, NodeConfig> configs = new TreeMap<>();
  private final Map<Long, ClusterMap> mapsByVersion = new HashMap<>();
  private long callers;

  /** Founds a cluster with its nodes spread over machines in turn, but does not run it yet. */
  ControlRig(long seed, int nodes, int machines) {
    world = new SimulatedWorld(seed);
    world.network().addObserver((_, _, message) -> checkAgreement(message));
    List<Member> members =
        IntStream.range(0, nodes).mapToObj(id -> member(id, "m" + id % machines)).toList();
    Map<Integer, String> seeds = new TreeMap<>();
    members.stream().limit(5).forEach(member -> seeds.put(member.id(), member.endpoint()));
    var founding = new NodeConfig.Founding(Settings.defaults(CLUSTER_ID), members, Map.of(), 0, 0);
    for (Member member : members) {
      configs.put(member.id(), new NodeConfig(CLUSTER_ID, member, seeds, null));
      NodeConfig first = new NodeConfig(CLUSTER_ID, member, seeds, founding);
      world.addHost(member.id()).spawn(Address.agent(member.id()), c -> new NodeAgent(c, first));
    }
  }

  static ControlRig started(long seed, int nodes, int machines) {
    ControlRig rig = new ControlRig(seed, nodes, machines);
    rig.await("the cluster is ready", 20, rig::allReady);
    return rig;
  }

  private static Member member(int id, String machine) {
    return Member.of(id, "host-" + id + ":7000", machine, 1, 1L << 30);
  }

  private void checkAgreement(Message message) {
    if (message instanceof ControlMessage.Learned(ClusterMap map)) {
      ClusterMap other = mapsByVersion.putIfAbsent(map.version(), map);
      if (other != null && configs.size() < 50) {
        assertThat(map).as("two nodes have one version of the map").isEqualTo(other);
      }
    }
  }

  Host host(int node) {
    return world.host(node);
  }

  List<Integer> running() {
    return configs.keySet().stream().filter(node -> host(node).running()).toList();
  }

  void boot(int node) {
    NodeConfig config = Objects.requireNonNull(configs.get(node));
    host(node).boot();
    host(node).spawn(Address.agent(node), context -> new NodeAgent(context, config));
  }

  /** Starts a node that gives its machine another name than before. */
  void bootOn(int node, String machine) {
    NodeConfig old = Objects.requireNonNull(configs.get(node));
    configs.put(node, new NodeConfig(CLUSTER_ID, member(node, machine), old.seeds(), null));
    boot(node);
  }

  void restartWith(int node, FakeDisk.Image disk) {
    host(node).losePower();
    host(node).disk().restore(disk);
    boot(node);
  }

  /** Adds a node on a machine, through a member, and returns its ID. */
  int join(int through, String machine) {
    Member next = member(configs.size(), machine);
    OperatorRequest join =
        new OperatorRequest.Join(next.endpoint(), machine, next.cores(), next.memoryBytes());
    OperatorReply.Joined joined = (OperatorReply.Joined) ask(through, join);
    assertThat(joined.node()).isEqualTo(next.id());
    NodeConfig config = new NodeConfig(CLUSTER_ID, next, joined.seeds(), null);
    configs.put(next.id(), config);
    world.addHost(next.id()).spawn(Address.agent(next.id()), c -> new NodeAgent(c, config));
    return next.id();
  }

  @Nullable NodeAgent agent(int node) {
    return (NodeAgent) host(node).actor(Address.agent(node));
  }

  /** The map that a node runs on, or null if it has not been admitted since it started. */
  @Nullable ClusterMap mapOrNull(int node) {
    NodeAgent agent = agent(node);
    return agent == null ? null : agent.map();
  }

  ClusterMap map(int node) {
    return Objects.requireNonNull(mapOrNull(node), "node " + node + " has no map");
  }

  /** How far a node's cluster time is ahead of the true time. */
  Duration clockError(int node) {
    long nowNs = Objects.requireNonNull(agent(node)).services().clock().nowNs();
    return Duration.ofNanos(nowNs - world.trueTimeNs());
  }

  /** The error that a node admits to. */
  Duration clockBound(int node) {
    return Duration.ofNanos(Objects.requireNonNull(agent(node)).services().clock().errorNs());
  }

  /** Whether every running node has a map in which every log is open on running nodes. */
  boolean allReady() {
    return configs.keySet().stream().allMatch(node -> !host(node).running() || isReady(node));
  }

  private boolean isReady(int node) {
    ClusterMap map = mapOrNull(node);
    return map != null
        && map.logs().stream()
            .map(log -> log.open().holders())
            .allMatch(pair -> pair.size() == 2 && pair.stream().allMatch(n -> host(n).running()));
  }

  void run(double seconds) {
    world.runFor(Duration.ofMillis((long) (seconds * 1_000)));
  }

  /** Runs until a condition holds, looking every 10 ms, and returns how long that took. */
  Duration await(String what, int seconds, BooleanSupplier condition) {
    long startNs = world.elapsedNs();
    for (int step = 0; step < seconds * 100 && !condition.getAsBoolean(); step++) {
      run(0.01);
    }
    assertThat(condition.getAsBoolean()).as(what + " within " + seconds + " s").isTrue();
    return Duration.ofNanos(world.elapsedNs() - startNs);
  }

  void send(int node, OperatorRequest request, Consumer<OperatorReply> done) {
    Address caller = new Address(node, Address.Kind.CALLER, callers++);
    host(node)
        .spawn(
            caller,
            context ->
                new Actor() {
                  @Override
                  public void start() {
                    context.send(Address.agent(node), request);
                  }

                  @Override
                  public void receive(Address from, Message reply) {
                    done.accept((OperatorReply) reply);
                    context.stop(caller);
                  }
                });
  }

  OperatorReply ask(int node, OperatorRequest request) {
    List<OperatorReply> replies = new ArrayList<>();
    send(node, request, replies::add);
    await("a reply to " + request, OperatorRequest.PATIENCE_SECONDS + 1, () -> !replies.isEmpty());
    return replies.getFirst();
  }

  ControllerStatus status(int node) {
    return (ControllerStatus) ask(node, new OperatorRequest.GetStatus());
  }

  /** Commits a value, which must succeed. */
  void set(int node, String key) {
    assertThat(ask(node, OperatorRequest.SetValue.of(key, "set")))
        .isInstanceOf(OperatorReply.Done.class);
  }

  @Override
  public void close() {
    world.shutDown();
  }
}
