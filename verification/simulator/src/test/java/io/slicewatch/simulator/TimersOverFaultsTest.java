package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer that spans a fault of clocks blames nobody, and hides nothing. */
class TimersOverFaultsTest {
  private static final String RULES =
      """
      event order(id: key)
      event settle(id: key)
      event lock(id: key)
      event open(id: key)

      rule settled per id { expect order followed by settle within 60s }
      rule locked per id {
        state start  { on lock -> locked }
        state locked { on open fail "opened too soon" -> done
                       after 60s -> done }
      }
      """;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world, new Shape(3, 3, 2, 2, 1L << 30, Duration.ofSeconds(30)), Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSuspensionWhileTheOthersRestartBlamesNobody(int node) {
    long startNs = emitAndLeave("lock");
    suspendWhileTheOthersRestart(node);
    emitAt(startNs, Duration.ofSeconds(63), "open");
    assertThat(subscriber.violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSuspensionWhileTheOthersRestartHidesNoMissedDeadline(int node) {
    long startNs = emitAndLeave("order");
    suspendWhileTheOthersRestart(node);
    emitAt(startNs, Duration.ofSeconds(63), "settle");
    assertThat(subscriber.verdicts()).anyMatch(each -> each.rule().name().equals("settled"));
  }

  /** The emitter runs through the outage, and knows the time far better than the wall clocks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 15})
  void wallClocksThatAreALittleAheadAfterAPowerCutBlameNobody(int aheadMs) {
    Application shop = connect("order", "settle");
    run(2);
    long startNs = world.trueTimeNs();
    shop.emit("order", Map.of("id", "a"));
    run(2);
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(host -> host.setWallError(Duration.ofMillis(aheadMs)));
    run(2);
    cluster.hosts().forEach(cluster::boot);
    runUntil(startNs, Duration.ofSeconds(60).minusMillis(8));
    shop.emit("settle", Map.of("id", "a"));
    run(10);
    assertThat(subscriber.violations()).isEmpty();
  }

  private void suspendWhileTheOthersRestart(int node) {
    Host sleeper = cluster.hosts().get(node);
    List<Host> others = cluster.hosts().stream().filter(host -> host != sleeper).toList();
    sleeper.suspend();
    others.forEach(Host::kill);
    run(5);
    sleeper.resume();
    others.forEach(cluster::boot);
  }

  /** A short-lived process emits one event. Returns when it did. */
  private long emitAndLeave(String type) {
    Application job = connect(type);
    run(2);
    long startNs = world.trueTimeNs();
    job.emit(type, Map.of("id", "a"));
    job.close();
    run(3);
    job.kill();
    return startNs;
  }

  private void emitAt(long startNs, Duration later, String type) {
    runUntil(startNs, later.minusSeconds(10));
    Application job = connect(type);
    runUntil(startNs, later);
    job.emit(type, Map.of("id", "a"));
    run(20);
  }

  private Application connect(String... types) {
    RuleSet rules = RuleSet.compile(RULES);
    Application application =
        new Application(
            cluster, types[0], List.of(types).stream().map(rules::event).toList(), 1 << 20, 100);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(9))).isTrue();
    return application;
  }

  private void runUntil(long startNs, Duration later) {
    world.runFor(later.minusNanos(world.trueTimeNs() - startNs));
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
