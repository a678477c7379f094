package io.slicewatch.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.simulator.cluster.Shape;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks are skewed for a while, and a node that missed it is given records of that time. */
class MissedSkewTest extends ClusterScenario {
  private static final long SKEW_NS = 800_000_000;
  private static final long ROUGHLY_NS = 50_000_000;

  MissedSkewTest() {
    super(Shape.PLAIN, "event order(id: key)");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeThatWasDownKnowsOfItBeforeItRuns(int node) {
    run(5000);
    world.host(node).kill();
    long datedNs = skewAndMend();
    cluster.boot(world.host(node));
    awaitRunning(node);

    assertThat(clock(node).mostSkewSinceNs(datedNs)).isGreaterThan(SKEW_NS - ROUGHLY_NS);
    assertThat(clock(node).mostSkewSinceNs(clock(node).nowNs())).isLessThan(ROUGHLY_NS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void alsoIfEveryNodeThenRestartsAndAnyLeads(int node) {
    run(5000);
    world.host(node).kill();
    long datedNs = skewAndMend();
    cluster.hosts().stream().filter(host -> host.id() != node).forEach(host -> host.kill());
    cluster.hosts().forEach(cluster::boot);
    awaitRunning(node);

    assertThat(clock(node).mostSkewSinceNs(datedNs)).isGreaterThan(SKEW_NS - ROUGHLY_NS);
  }

  @Test
  void oneThatIsCutOffGoesByItsOwnWallClockUntilItIsTold() {
    run(5000);
    world.network().isolate(2);
    long datedNs = skewAndMend();
    assertThat(clock(2).unmeasuredSkewNs()).isGreaterThan(SKEW_NS - ROUGHLY_NS);

    world.network().healAll();
    run(5000);
    assertThat(clock(2).unmeasuredSkewNs()).isLessThan(ROUGHLY_NS);
    assertThat(clock(2).mostSkewSinceNs(datedNs)).isGreaterThan(SKEW_NS - ROUGHLY_NS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aJumpOfOneMachinesClocksIsNoSkewForTheOthers(int node) {
    run(5000);
    world.host(node).jumpEveryClock(Duration.ofSeconds(30));
    run(10_000);

    assertThat(clock((node + 1) % 4).mostSkewSinceNs(0)).isLessThan(ROUGHLY_NS);
  }

  /** Returns a date that the skewed clocks gave. */
  private long skewAndMend() {
    run(10_000);
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofNanos(-SKEW_NS)));
    run(10_000);
    long datedNs = world.trueTimeNs() - SKEW_NS;
    cluster.hosts().forEach(host -> host.setWallError(Duration.ZERO));
    run(10_000);
    return datedNs;
  }

  private void awaitRunning(int node) {
    run(1);
    assertThat(world.runUntil(() -> agent(node).map() != null, Duration.ofSeconds(30))).isTrue();
  }

  private NodeAgent agent(int node) {
    return (NodeAgent) requireNonNull(world.host(node).actor(Address.agent(node)));
  }

  private ClusterClock clock(int node) {
    return agent(node).services().clock();
  }
}
