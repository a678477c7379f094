package io.slicewatch.simulator.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Asks things of actors the way that a node's HTTP server does: from the node itself. */
public final class Operator {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;

  private int joins;

  public Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.random = world.newRandom();
  }

  /** Sends a message. No reply comes if the node dies, or is dead. */
  public void ask(Address actor, Message question, Consumer<Message> listener) {
    Host host = world.host(actor.node());
    if (host.running()) {
      Address caller = new Address(host.id(), Address.Kind.CALLER, cluster.nextCall());
      Consumer<Message> once =
          reply -> {
            host.stop(caller);
            listener.accept(reply);
          };
      host.spawn(caller, _ -> new MessageInbox(once)).send(actor, question);
    }
  }

  /** Sends a request to the agent of any node that runs. */
  public void request(OperatorRequest request, Consumer<Message> listener) {
    anyAgent().ifPresent(agent -> ask(agent, request, listener));
  }

  /** Runs the world until the reply comes, if it does. */
  public Optional<Message> await(Address actor, Message question, Duration limit) {
    List<Message> replies = new ArrayList<>();
    ask(actor, question, replies::add);
    world.runUntil(() -> !replies.isEmpty(), limit);
    return replies.stream().findFirst();
  }

  public Optional<Message> await(OperatorRequest request) {
    return anyAgent().flatMap(agent -> await(agent, request, PATIENCE));
  }

  /** Adds a node, asking until the controller admits it. */
  public void join() {
    join("host-" + (2_000 + joins++) + ":7000");
  }

  private void join(String endpoint) {
    Optional<Member> admitted =
        cluster.map().members().stream().filter(node -> node.endpoint().equals(endpoint)).findAny();
    if (admitted.isPresent()) {
      cluster.start(admitted.get().id(), endpoint);
    } else {
      long memoryBytes = cluster.shape().memoryBytes();
      request(
          new OperatorRequest.Join(endpoint, cluster.machineOf(endpoint), 2, memoryBytes), _ -> {});
      world.schedule(SECONDS.toNanos(1), () -> join(endpoint));
    }
  }

  private Optional<Address> anyAgent() {
    List<Host> running =
        cluster.hosts().stream()
            .filter(host -> host.running() && cluster.map().member(host.id()) != null)
            .toList();
    return running.isEmpty()
        ? Optional.empty()
        : Optional.of(Address.agent(running.get(random.nextInt(running.size())).id()));
  }
}
