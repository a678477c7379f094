package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is alone on its machine, so every log has a copy there. Nodes 0 and 2 share the other. */
class VouchesTest {
  private static final String RULES =
      """
      event open(case: key)
      event shut(case: key)
      event other(case: key)
      rule opened per case { expect shut only after open within 1h }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world, new Shape(3, 2, 1, 4, 1L << 30, Duration.ofSeconds(3)), Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void aTrueWordDoesNotCoverADiskThatIsRestoredLater() {
    Host vouchedFor = laneHolderBesideNodeOne();
    FakeDisk.Image old = vouchedFor.disk().image();
    emit("open");
    world.host(1).losePower();
    restart(vouchedFor, vouchedFor.disk().image());
    vouch(vouchedFor, false);
    long epoch = cluster.map().log(0).open().epoch();

    restart(vouchedFor, old);
    joinOnTheOtherMachine();

    assertThat(cluster.map().log(0).open().epoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredDiskMakesAGapAndATrueOneDoesNot(boolean restored) {

    Host survivor = laneHolderBesideNodeOne();
    List<Host> machine = List.of(world.host(0), world.host(2));
    List<FakeDisk.Image> old = machine.stream().map(host -> host.disk().image()).toList();
    emit("open");
    // It measures the outage, which would otherwise be a gap of its own.
    var _ = connect("other");
    cluster.hosts().forEach(Host::losePower);
    for (int i = 0; i < 2; i++) {
      restart(machine.get(i), restored ? old.get(i) : machine.get(i).disk().image());
    }

    machine.forEach(host -> vouch(host, restored));
    machine.forEach(host -> vouch(host, restored));
    joinOnTheOtherMachine();
    emit("shut");
    world.runFor(Duration.ofSeconds(30));

    assertThat(cluster.map().log(0).open().holders()).contains(survivor.id());
    assertThat(subscriber.violations()).isEmpty();
    assertThat(
            subscriber.verdicts().stream()
                .map(Verdict::binding)
                .anyMatch(Map.of("case", "c")::equals))
        .isEqualTo(restored);
    assertThat(subscriber.verdicts().isEmpty()).isEqualTo(!restored);
  }

  @Test
  void shardsGoOnFromACopyThatIsOlderThanTheLastTrim() {
    Host survivor = laneHolderBesideNodeOne();
    FakeDisk.Image old = survivor.disk().image();
    world.runFor(Duration.ofMinutes(5));
    world.host(1).losePower();
    restart(survivor, old);
    vouch(survivor, true);
    vouch(survivor, true);
    joinOnTheOtherMachine();
    world.runFor(Duration.ofMinutes(1));

    assertThat(cluster.map().shards())
        .filteredOn(copy -> copy.node() == survivor.id())
        .map(copy ->
            operator
                .await(
                    Address.shard(copy.node(), copy.id()),
                    new ShardStatus.Query(),
                    Duration.ofSeconds(1))
                .orElseThrow())
        .map(status -> ((ShardStatus) status).phase())
        .containsOnly("running");
  }

  private Host laneHolderBesideNodeOne() {
    world.runFor(Duration.ofSeconds(10));
    return world.host(
        cluster.map().log(0).open().holders().stream()
            .filter(node -> node != 1)
            .findAny()
            .orElseThrow());
  }

  private Application connect(String type) {
    Application source =
        new Application(cluster, type, List.of(RuleSet.compile(RULES).event(type)), 1 << 20, 100);
    assertThat(world.runUntil(source::isWatched, Duration.ofSeconds(30))).isTrue();
    return source;
  }

  private void emit(String type) {
    Application source = connect(type);
    source.emit(type, Map.of("case", "c"));
    source.close();
    world.runFor(Duration.ofSeconds(1));
  }

  private void restart(Host host, FakeDisk.Image disk) {
    host.losePower();
    host.disk().restore(disk);
    cluster.boot(host);
    world.runFor(Duration.ofSeconds(5));
  }

  private void vouch(Host host, boolean restored) {
    assertThat(operator.await(new OperatorRequest.Vouch(host.id(), restored)))
        .get()
        .isInstanceOf(OperatorReply.Done.class);
    world.runFor(Duration.ofSeconds(25));
  }

  /** Joining nodes go to the two machines in turn. */
  private void joinOnTheOtherMachine() {
    operator.join();
    operator.join();
    world.runFor(Duration.ofSeconds(20));
  }
}
