package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.Request;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Node 1 dies, and its lane fails over to node 3, on the same machine, which has no vote. An event
 * is accepted. Then both machines lose power, and the other one never returns.
 */
class OverrideAfterFailoverTest {
  private static final String RULES =
      "event alarm(id: key) rule alarms per id { state start { on alarm fail \"alarm\" } }";

  private final World world = new World(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world, new Shape(4, 2, 1, 1, 1L << 30, Duration.ofSeconds(30)), Map.of("all", RULES));
  private final Operator operator = new Operator(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void theEventSurvivesATrueOverrideAndVouch() {
    assertThat(acceptedAfterOverride()).isOne();
  }

  @Test
  void itAlsoSurvivesIfNodeThreeHadNotYetHeardOfTheFailoverFromTheController() {
    world
        .network()
        .setFilter((_, to, message) ->
            to.node() == 3
                && !world.host(1).running()
                && (message instanceof ControlMessage.Push
                    || message instanceof ControlMessage.Pulse));

    assertThat(acceptedAfterOverride()).isOne();
  }

  private long acceptedAfterOverride() {
    Application shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    world.runFor(Duration.ofSeconds(10));
    while (!cluster.map().log(0).open().holders().contains(1)) {
      operator.await(
          new Request.Shuffle(Request.Shuffle.Move.MOVE_LOG, world.newRandom().nextLong()));
      world.runFor(Duration.ofSeconds(1));
    }
    world.host(1).losePower();
    world.runFor(Duration.ofSeconds(2));
    AtomicBoolean accepted = new AtomicBoolean();
    shop.emit("alarm", Map.of("id", "a"));
    shop.whenAccepted(() -> accepted.set(true));
    assertThat(world.runUntil(accepted::get, Duration.ofSeconds(5))).isTrue();
    shop.losePower(false);
    cluster.hosts().forEach(Host::losePower);
    List.of(0, 2).forEach(node -> cluster.giveUp(world.host(node)));
    cluster.hosts().forEach(cluster::boot);
    List<Request> advice =
        List.of(
            new Request.OverrideVoters(List.of(0, 2)), new Request.Vouch(1), new Request.Vouch(3));
    for (Request request : advice) {
      world.runFor(Duration.ofSeconds(5));
      operator.await(request);
    }
    operator.join();
    world.runFor(Duration.ofSeconds(30));
    var status =
        operator.await(
            cluster.map().log(0).primary(), new LaneMessage.Query(false), Duration.ofSeconds(5));
    return ((LaneStatus) status.orElseThrow()).accepted();
  }
}
