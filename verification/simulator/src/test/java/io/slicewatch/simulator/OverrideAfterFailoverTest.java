package io.slicewatch.simulator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  private final SimulatedWorld world = new SimulatedWorld(1);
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

  @Test
  void itAlsoSurvivesIfNoRemainingNodeHadStoredTheMovesBefore() {
    world.runFor(Duration.ofSeconds(10));
    Runnable forgetNewerMaps = markStoredMaps();
    do {
      moveALog();
    } while (!List.of(0, 2).contains(cluster.map().log(0).primary().node())
        || Segment.generation(cluster.map().log(0).open().epoch()) < 4);
    acceptAfterFailover();
    forgetNewerMaps.run();

    override();

    assertThat(accepted(0)).isOne();
  }

  @Test
  void soDoTheEventsOfALaneThatNoRemainingNodeHadStored() {
    world.runFor(Duration.ofSeconds(10));
    Runnable forgetNewerMaps = markStoredMaps();
    int added = cluster.map().lanes().size();
    operator.await(new OperatorRequest.Shuffle(OperatorRequest.Shuffle.Move.ADD_LANE, 0));
    world.runFor(Duration.ofSeconds(3));
    for (int shop = 0; accepted(added) == 0; shop++) {
      acceptOne(newShop("shop-" + shop));
    }
    cluster.hosts().forEach(Host::losePower);
    forgetNewerMaps.run();

    override();

    assertThat(accepted(added)).isOne();
  }

  /** Gives a task that undoes every later write of a map, as if none had reached its disk. */
  private Runnable markStoredMaps() {
    Map<Host, FakeDisk.Image> earlier =
        cluster.hosts().stream().collect(toMap(host -> host, host -> host.disk().image()));
    return () ->
        earlier.forEach((host, image) -> {
          TreeMap<String, byte[]> files = new TreeMap<>(host.disk().image().files());
          files.subMap("controller/", "controller0").clear();
          files.putAll(new TreeMap<>(image.files()).subMap("controller/", "controller0"));
          host.disk().restore(new FakeDisk.Image(files));
        });
  }

  private long acceptedAfterOverride() {
    acceptAfterFailover();
    override();
    return accepted(0);
  }

  private void acceptAfterFailover() {
    Application shop = newShop("shop");
    world.runFor(Duration.ofSeconds(10));
    while (!cluster.map().log(0).open().holders().contains(1)) {
      moveALog();
    }
    world.host(1).losePower();
    world.runFor(Duration.ofSeconds(2));
    acceptOne(shop);
    cluster.hosts().forEach(Host::losePower);
  }

  private Application newShop(String name) {
    return new Application(
        cluster, name, List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
  }

  private void moveALog() {
    operator.await(
        new OperatorRequest.Shuffle(
            OperatorRequest.Shuffle.Move.MOVE_LOG, world.newRandom().nextLong()));
    world.runFor(Duration.ofSeconds(1));
  }

  private void acceptOne(Application shop) {
    AtomicBoolean accepted = new AtomicBoolean();
    shop.emit("alarm", Map.of("id", "a"));
    shop.whenAccepted(() -> accepted.set(true));
    assertThat(world.runUntil(accepted::get, Duration.ofSeconds(5))).isTrue();
    shop.losePower(false);
  }

  private void override() {
    List.of(0, 2).forEach(node -> cluster.giveUp(world.host(node)));
    cluster.hosts().forEach(cluster::boot);
    List<OperatorRequest> advice =
        List.of(
            new OperatorRequest.OverrideVoters(List.of(0, 2)),
            new OperatorRequest.Vouch(1),
            new OperatorRequest.Vouch(3));
    for (OperatorRequest request : advice) {
      world.runFor(Duration.ofSeconds(5));
      operator.await(request);
    }
    operator.join();
    world.runFor(Duration.ofSeconds(30));
  }

  private long accepted(int lane) {
    var status =
        operator.await(
            cluster.map().log(lane).primary(), new LaneMessage.Query(false), Duration.ofSeconds(5));
    return ((LaneStatus) status.orElseThrow()).accepted();
  }
}
