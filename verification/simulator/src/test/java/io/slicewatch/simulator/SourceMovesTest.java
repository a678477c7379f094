package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sources that go from one lane to another while they emit. */
class SourceMovesTest {
  private static final String RULES =
      """
      event tick(counter: key, n: int)
      event audit(counter: key, n: int)
      rule counts per counter {
        var seen: int = 0
        state start { on tick if n == seen + 1 set seen = n
                      on tick fail "out of order"
                      on audit if n == seen fail "exact" -> done
                      on audit fail "wrong" -> done }
      }
      """;

  enum Mishap {
    NONE,
    SOURCE_KILLED,
    CONNECTIONS_RESET,
    OLD_PRIMARY_LOST,
    NEW_PRIMARY_LOST
  }

  private static final class Rig {
    final SimulatedWorld world;
    final SimulatedCluster cluster;
    final SimulatedSubscriber subscriber;
    final Operator operator;
    int ticks;

    Rig(long seed) {
      world = new SimulatedWorld(seed);
      cluster =
          new SimulatedCluster(
              world, new Shape(4, 4, 2, 1, 1L << 30, Duration.ofSeconds(6)), Map.of("all", RULES));
      subscriber = new SimulatedSubscriber(cluster);
      operator = new Operator(cluster);
      world.runUntil(cluster::isReady, Duration.ofSeconds(5));
    }

    Application connect(String name) {
      List<EventSchema> schemas = List.copyOf(RuleSet.compile(RULES).events().values());
      Application source = new Application(cluster, name, schemas, 256 << 10, 100);
      assertThat(world.runUntil(source::isWatched, Duration.ofSeconds(10))).isTrue();
      return source;
    }

    /** Emits a tick every 5 ms. */
    void count(Application source, int ms) {
      for (int i = 0; i < ms / 5; i++) {
        source.emit("tick", Map.of("counter", "c", "n", (long) ++ticks));
        world.runFor(Duration.ofMillis(5));
      }
    }

    /** What a lane reports once a source has emitted 2,000 ticks a second for a while. */
    double loadOf(int lane, Application source) {
      List<Double> reports = new ArrayList<>();
      world
          .network()
          .addObserver((_, _, message) -> {
            if (message instanceof LaneLoad load && load.lane() == lane) {
              reports.add(load.cpuCores());
            }
          });
      for (int ms = 0; ms < 5_000; ms += 5) {
        IntStream.range(0, 10)
            .forEach(_ -> source.emit("tick", Map.of("counter", "c", "n", (long) ++ticks)));
        world.runFor(Duration.ofMillis(5));
      }
      return reports.getLast();
    }

    void shed(int lane, double share) {
      operator.ask(
          cluster.map().log(lane).primary(), new LaneMessage.Shed(1 - lane, share), _ -> {});
    }

    LaneStatus status(int lane) {
      return (LaneStatus)
          operator
              .await(
                  cluster.map().log(lane).primary(),
                  new LaneMessage.Query(true),
                  Duration.ofSeconds(1))
              .orElseThrow();
    }

    List<String> namesOn(int lane) {
      return status(lane).sources().stream().map(LaneStatus.SourceStatus::name).toList();
    }

    int laneOfOnlySource() {
      assertThat(status(0).openSources() + status(1).openSources()).isEqualTo(1);
      return status(1).openSources();
    }

    void losePrimary(int lane) {
      Host host = world.host(cluster.map().log(lane).primary().node());
      host.losePower();
      world.schedule(Duration.ofSeconds(3).toNanos(), () -> cluster.boot(host));
    }

    void assertCountedExactly(Application source) {
      source.emit("audit", Map.of("counter", "c", "n", (long) ticks));
      source.close();
      world.runFor(Duration.ofSeconds(12));

      assertThat(source.isFinished()).isTrue();
      assertThat(status(0).openSources() + status(1).openSources()).isZero();
      assertThat(status(0).accepted() + status(1).accepted()).isEqualTo(ticks + 1);
      assertThat(subscriber.verdicts())
          .allMatch(Verdict::isViolation)
          .map(Verdict::message)
          .containsExactly("exact");
      world.shutDown();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyEventCountsOnceAndInOrderWhateverInterruptsTheMove(Mishap mishap) {
    for (int afterMs = 0; afterMs < 200; afterMs += 10) {
      Rig rig = new Rig(afterMs);
      Application source = rig.connect("mover");
      rig.count(source, 300);
      int from = rig.laneOfOnlySource();
      rig.shed(from, 1);
      rig.count(source, afterMs);

      switch (mishap) {
        case NONE -> {}
        case SOURCE_KILLED -> {
          source.kill();
          source.boot();
          rig.world.runUntil(source::isWatched, Duration.ofSeconds(10));
        }
        case CONNECTIONS_RESET -> rig.world.network().resetConnectionsOf(source.host());
        case OLD_PRIMARY_LOST -> rig.losePrimary(from);
        case NEW_PRIMARY_LOST -> rig.losePrimary(1 - from);
      }
      rig.count(source, 1_000);

      if (mishap == Mishap.NONE) {
        assertThat(rig.laneOfOnlySource()).isEqualTo(1 - from);
      }
      rig.assertCountedExactly(source);
    }
  }

  @Test
  void eventsThatAreOlderThanTheNewLanesFrontierStillGoToTheOldLane() {
    Rig rig = new Rig(1);
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    EmitterHost host = new EmitterHost(rig.world, rig.world.addHost(100), rig.cluster.endpoints());
    Emitter laggard = host.start(EmitterHost.small("laggard").recordedTimes().declare(tick));
    rig.world.runUntil(laggard.connected()::isDone, Duration.ofSeconds(10));
    long timeNs = laggard.clusterTimeNs();
    int from = rig.laneOfOnlySource();
    rig.world.runFor(Duration.ofSeconds(2));

    rig.shed(from, 1);
    for (int n = 1; n <= 400; n++) {
      timeNs += 10_000_000;
      var _ = laggard.event(tick).set("counter", "c").set("n", n).at(timeNs).emit();
      rig.world.runFor(Duration.ofMillis(10));
    }
    var _ = laggard.flushAsync();
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(rig.laneOfOnlySource()).isEqualTo(1 - from);
    assertThat(laggard.stats().accepted()).isEqualTo(400);
    assertThat(rig.subscriber.verdicts()).isEmpty();
    rig.world.shutDown();
  }

  @Test
  void aHostThatDiesInMidMoveLeavesNoGapInWhatTheNewLaneHadPassed() {
    Rig rig = new Rig(1);
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    Host machine = rig.world.addHost(100);
    EmitterHost host = new EmitterHost(rig.world, machine, rig.cluster.endpoints());
    Emitter laggard = host.start(EmitterHost.small("laggard").recordedTimes().declare(tick));
    rig.world.runUntil(laggard.connected()::isDone, Duration.ofSeconds(10));
    long startNs = laggard.clusterTimeNs();
    var _ = laggard.event(tick).set("counter", "c").set("n", 1).at(startNs).emit();
    int from = rig.laneOfOnlySource();
    rig.world.runFor(Duration.ofSeconds(3));

    rig.shed(from, 1);
    rig.world.runFor(Duration.ofSeconds(1));
    machine.losePower();
    rig.world.runFor(Duration.ofSeconds(12));

    assertThat(rig.subscriber.verdicts())
        .map(gap -> Math.round((gap.timeNs() - startNs) / 1e9))
        .containsExactlyInAnyOrder(0L, 3L);
    rig.world.shutDown();
  }

  @Test
  void sourcesThatShareConnectionsMoveBothWaysAtOnce() {
    Rig rig = new Rig(1);
    // A node that has heard of only one open lane would send every source there.
    rig.world.runFor(Duration.ofMillis(100));
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    EmitterHost host = new EmitterHost(rig.world, rig.world.addHost(100), rig.cluster.endpoints());
    List<Emitter> emitters =
        IntStream.range(0, 30)
            .mapToObj(i -> host.start(EmitterHost.small("s" + i).sharedConnection().declare(tick)))
            .toList();
    rig.world.runFor(Duration.ofSeconds(1));
    List<String> onFirst = rig.namesOn(0);
    assertThat(onFirst).hasSizeBetween(1, emitters.size() - 1);

    rig.shed(0, 1);
    rig.shed(1, 1);
    for (int n = 1; n <= 200; n++) {
      for (int i = 0; i < emitters.size(); i++) {
        var _ = emitters.get(i).event(tick).set("counter", "c" + i).set("n", n).emit();
      }
      rig.world.runFor(Duration.ofMillis(5));
    }
    rig.world.runFor(Duration.ofSeconds(2));

    assertThat(rig.namesOn(1)).isNotEmpty().containsExactlyInAnyOrderElementsOf(onFirst);
    assertThat(rig.status(0).accepted() + rig.status(1).accepted()).isEqualTo(200 * 30);
    assertThat(rig.subscriber.verdicts()).isEmpty();
    rig.world.shutDown();
  }

  @Test
  void aSourceSettlesBeforeItMovesBack() {
    Rig rig = new Rig(1);
    Application source = rig.connect("mover");
    rig.count(source, 3_000);
    int first = rig.laneOfOnlySource();
    rig.shed(first, 1);
    rig.count(source, 3_000);

    rig.shed(1 - first, 1);
    rig.count(source, 9_000);
    assertThat(rig.laneOfOnlySource()).isEqualTo(1 - first);
    rig.shed(1 - first, 1);
    rig.count(source, 1_000);

    assertThat(rig.laneOfOnlySource()).isEqualTo(first);
    rig.assertCountedExactly(source);
  }

  @Test
  void aLaneGivesUpTheConnectionsThatItIsAskedForWithItsBusySource() {
    Rig rig = new Rig(1);
    Application busy = rig.connect("busy");
    int lane = rig.laneOfOnlySource();
    IntStream.range(0, 40).forEach(i -> rig.connect("idle-" + i));
    rig.loadOf(lane, busy);
    int sources = rig.status(lane).openSources();

    LaneMessage shed = new LaneMessage.Shed(1 - lane, 0.75, 10);
    rig.operator.ask(rig.cluster.map().log(lane).primary(), shed, _ -> {});
    rig.loadOf(lane, busy);

    assertThat(rig.status(lane).openSources()).isEqualTo(sources - 11);
    assertThat(rig.status(1 - lane).sources()).anyMatch(source -> source.name().equals("busy"));
    rig.world.shutDown();
  }

  @Test
  void aLaneShedsItsShareAndKeepsASourceThatIsTooLargeForIt() {
    Rig rig = new Rig(1);
    Application busy = rig.connect("busy");
    int lane = rig.laneOfOnlySource();
    IntStream.range(0, 40).forEach(i -> rig.connect("idle-" + i));
    double before = rig.loadOf(lane, busy);
    int sourcesBefore = rig.status(lane).openSources();

    rig.shed(lane, 0.25);

    assertThat(rig.loadOf(lane, busy) / before).isBetween(0.72, 0.8);
    assertThat(rig.status(lane).openSources()).isLessThan(sourcesBefore);
    assertThat(rig.status(0).openSources() + rig.status(1).openSources()).isEqualTo(41);
    assertThat(rig.status(lane).sources()).anyMatch(source -> source.name().equals("busy"));
    rig.world.shutDown();
  }
}
