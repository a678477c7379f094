package io.slicewatch.simulator.log;

import io.slicewatch.cluster.log.LogActor;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.simulator.TrueClock;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One log on a few nodes, under a controller that never fails, with any owner on top. */
final class LogRig {
  static final int CONTROLLER = 100;

  private static final Duration MAP_EVERY = Duration.ofMillis(200);

  /** Makes the owner of the log on one node. */
  interface Owners {
    LogOwner create(Context context, NodeServices services, ClusterMap map);
  }

  final SimulatedWorld world;
  private final int log;
  private final Owners owners;
  private final List<Integer> nodes;
  private final List<Address> followers = new ArrayList<>();
  private final Context controller;
  private ClusterMap map;

  LogRig(long seed, int nodeCount, int log, Settings settings, Owners owners) {
    this.world = new SimulatedWorld(seed);
    this.log = log;
    this.owners = owners;
    this.nodes = IntStream.range(0, nodeCount).boxed().toList();
    Change founding = new Change(0, Map.of(), true, 0, Set.of(), true);
    map =
        ClusterMap.empty(settings)
            .with(founding)
            .with(LogChain.create(log, 0, nodes.subList(0, 2)));
    for (int node : nodes) {
      map = map.with(Member.of(node, "host-" + node + ":7000", "machine-" + node, 1, 1L << 30));
      world.addHost(node);
      followers.add(Address.agent(node));
      startAgent(node);
    }
    controller = spawn(world.addHost(CONTROLLER), Address.agent(CONTROLLER), this::decide);
    controller.every(MAP_EVERY.toNanos(), this::broadcast);
    change(chain -> chain);
  }

  /** Starts an actor that only takes messages. */
  static Context spawn(Host host, Address address, Consumer<Message> inbox) {
    return host.spawn(
        address,
        _ ->
            new Actor() {
              @Override
              public void start() {}

              @Override
              public void receive(Address from, Message message) {
                inbox.accept(message);
              }
            });
  }

  ClusterMap map() {
    return map;
  }

  LogChain chain() {
    return map.log(log);
  }

  List<Integer> nodes() {
    return nodes;
  }

  Host primary() {
    return world.host(chain().open().holders().getFirst());
  }

  Host backup() {
    return world.host(chain().open().holders().getLast());
  }

  int generation() {
    return Segment.generation(chain().open().epoch());
  }

  LogStatus status(Host host) {
    return ((LogActor) Objects.requireNonNull(host.actor(Address.log(host.id(), log)))).status();
  }

  void follow(Address follower) {
    followers.add(follower);
  }

  void boot(Host host) {
    host.boot();
    startAgent(host.id());
  }

  void markUp(int node, boolean up) {
    map = map.with(Objects.requireNonNull(map.member(node)).withState(up, false));
    change(chain -> chain);
  }

  void change(UnaryOperator<LogChain> edit) {
    List<Member> usable = map.members().stream().filter(Member::available).toList();
    LogChain next = LogPlacement.tend(edit.apply(chain()), usable, map.members());
    map = map.with(next).withVersion(map.version() + 1);
    broadcast();
  }

  void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  @Override
  public String toString() {
    return chain() + " " + chain().nodes().stream().map(node -> status(world.host(node))).toList();
  }

  private void decide(Message message) {
    if (message instanceof LogCommand command) {
      change(command::applyTo);
    }
  }

  private void broadcast() {
    followers.forEach(follower -> controller.send(follower, new MapUpdate(map)));
  }

  private void startAgent(int node) {
    world.host(node).spawn(Address.agent(node), Agent::new);
  }

  private final class Agent implements Actor {
    private final Context context;
    private final Address actor;
    private long version = -1;
    private boolean running;

    Agent(Context context) {
      this.context = context;
      this.actor = Address.log(context.self().node(), log);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Address from, Message message) {
      if (message instanceof LogCommand) {
        context.send(Address.agent(CONTROLLER), message);
      } else if (message instanceof LogMessage.Knock) {
        context.send(from, new LogMessage.AtHome());
      } else if (message instanceof MapUpdate update && update.map().version() > version) {
        version = update.map().version();
        obey(update);
      }
    }

    private void obey(MapUpdate update) {
      boolean wanted = update.map().log(log).nodes().contains(actor.node());
      if (wanted && running) {
        context.send(actor, update);
      } else if (wanted) {
        NodeServices services =
            new NodeServices(0, new TrueClock(world::trueTimeNs), 1, 1L << 30, new Programs());
        context.spawn(
            actor,
            own ->
                new LogActor(
                    own, services, update.map(), log, seen -> owners.create(own, services, seen)));
      } else {
        context.stop(actor);
        context.disk().delete("log/" + log);
      }
      running = wanted;
    }
  }
}
