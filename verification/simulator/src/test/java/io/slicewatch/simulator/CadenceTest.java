package io.slicewatch.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.DataFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often a lane has its sources send. */
class CadenceTest {
  private static final String RULES =
      """
      event tick(counter: key)
      rule seen per counter { state start { on tick fail "seen" } }
      """;

  @ParameterizedTest
  @CsvSource({"150, 30, 250", "250, 30, 500", "250, 1, 250", "250, 4, 250"})
  void aCrowdSendsLessOftenAndIsNeverOverdue(int sources, int waitSeconds, long periodMs) {
    SimulatedWorld world = new SimulatedWorld(1);
    Shape shape = new Shape(3, 3, 1, 1, 1L << 30, Duration.ofSeconds(waitSeconds));
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    for (int i = 0; i < sources; i++) {
      var _ = host.start(EmitterHost.small("s" + i).declare(tick));
    }
    world.runFor(Duration.ofSeconds(6));

    LaneStatus lane =
        (LaneStatus)
            new Operator(cluster)
                .await(
                    cluster.map().log(0).primary(),
                    new LaneMessage.Query(true),
                    Duration.ofSeconds(1))
                .orElseThrow();
    long oldestMs = NANOSECONDS.toMillis(lane.nowNs() - lane.sources().getFirst().promiseNs());
    assertThat(oldestMs).isBetween(periodMs - 30, periodMs + 10);
    assertThat(lane.sources())
        .hasSize(sources)
        .allMatch(source -> source.state() == LaneStatus.State.ON_TIME);
    world.shutDown();
  }

  @Test
  void aSourceOfACrowdedLaneSendsOnlyDataAndIsAcknowledgedOnlyForWhatIsCommitted() {
    SimulatedWorld world = new SimulatedWorld(1);
    Shape shape = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30)).crowdedIf(true);
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    Emitter emitter = host.start(EmitterHost.small("quiet").declare(tick));
    Consumer<Integer> emit =
        count -> {
          for (int i = 0; i < count; i++) {
            var _ = emitter.event(tick).set("counter", "c").emit();
            world.runFor(Duration.ofMillis(100));
          }
        };
    emit.accept(100);
    List<byte[]> frames = new ArrayList<>();
    world.network().setFrameObserver(frames::add);

    emit.accept(150);
    List<DataFrame> data =
        frames.stream()
            .filter(frame -> DataFrame.isData(frame, 0, frame.length))
            .map(frame -> new DataFrame().read(frame, 0, frame.length))
            .toList();
    assertThat(data).hasSize(30).allMatch(DataFrame::isTentative);
    assertThat(data).filteredOn(DataFrame::wantsAck).hasSize(6);
    assertThat(frames).hasSizeLessThan(45);
    assertThat(emitter.stats().accepted()).isGreaterThanOrEqualTo(215);

    world.network().setFilter((_, _, message) -> message instanceof LogMessage.Synced);
    emit.accept(40);
    assertThat(emitter.stats().accepted()).isLessThanOrEqualTo(250);
    world.shutDown();
  }

  @Test
  void fewFramesAreSentTwiceOnANetworkWithJitter() {
    SimulatedWorld world = new SimulatedWorld(1);
    Shape shape = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30)).crowdedIf(true);
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    world.network().setDelay(Duration.ofMillis(1), Duration.ofMillis(5));
    EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    Emitter emitter = host.start(EmitterHost.small("quiet").declare(tick));
    List<byte[]> frames = new ArrayList<>();
    world.network().setFrameObserver(frames::add);
    for (int i = 0; i < 1_200; i++) {
      if (i == 200) {
        frames.clear();
      }
      var _ = emitter.event(tick).set("counter", "c").emit();
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(frames.stream().filter(frame -> DataFrame.isData(frame, 0, frame.length)).count())
        .isBetween(200L, 210L);
    world.shutDown();
  }

  @Test
  void sourcesWhosePacketsAreLostOnTheWaySendHalfAsManyUntilThatHasLongEnded() {
    SimulatedWorld world = new SimulatedWorld(1);
    Shape shape = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30)).crowdedIf(true);
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    List<Emitter> emitters = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      EmitterHost host = new EmitterHost(world, world.addHost(100 + i), cluster.endpoints());
      emitters.add(host.start(EmitterHost.small("s" + i).declare(tick)));
    }
    world.runFor(Duration.ofSeconds(5));
    List<byte[]> frames = new ArrayList<>();
    world.network().setFrameObserver(frames::add);
    IntBinaryOperator framesOfEachIn10s =
        (percentLost, afterSeconds) -> {
          for (int i = 0; i < emitters.size(); i++) {
            world
                .network()
                .losePackets(cluster.map().log(0).primary().node(), 100 + i, percentLost);
          }
          for (int half = -2 * afterSeconds; half < 20; half++) {
            if (half == 0) {
              frames.clear();
            }
            emitters.forEach(emitter -> {
              var _ = emitter.event(tick).set("counter", "c").emit();
            });
            world.runFor(Duration.ofMillis(500));
          }
          frames.removeIf(frame -> !DataFrame.isData(frame, 0, frame.length));
          return frames.size() / emitters.size();
        };

    assertThat(framesOfEachIn10s.applyAsInt(0, 5)).isBetween(19, 21);
    var _ = framesOfEachIn10s.applyAsInt(25, 5);
    List<LaneLoad> loads = new ArrayList<>();
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof LaneLoad load) {
            loads.add(load);
          }
        });
    assertThat(framesOfEachIn10s.applyAsInt(0, 5)).isBetween(9, 11);
    assertThat(loads.subList(loads.size() - 4, loads.size()))
        .as("the longer period is no delay to blame a node for")
        .allMatch(load -> load.lagNs() < Duration.ofMillis(250).toNanos());
    assertThat(framesOfEachIn10s.applyAsInt(0, 35)).isBetween(19, 21);
    world.shutDown();
  }

  @Test
  void aBusySourceIsAcknowledgedWithoutAskingButOnlyForWhatIsCommitted() {
    SimulatedWorld world = new SimulatedWorld(1);
    Shape shape = new Shape(2, 2, 1, 1, 1L << 30, Duration.ofSeconds(30));
    SimulatedCluster cluster = new SimulatedCluster(world, shape, Map.of("all", RULES));
    EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
    EventType tick = EventType.of(RuleSet.compile(RULES).event("tick"));
    Emitter emitter = host.start(EmitterHost.small("busy").declare(tick));
    Consumer<Integer> emit =
        count -> {
          for (int i = 0; i < count; i++) {
            var _ = emitter.event(tick).set("counter", "c").emit();
            world.runFor(Duration.ofMillis(50));
          }
        };
    emit.accept(100);
    List<Boolean> asks = new ArrayList<>();
    world
        .network()
        .setFrameObserver(frame -> {
          if (DataFrame.isData(frame, 0, frame.length)) {
            asks.add(new DataFrame().read(frame, 0, frame.length).wantsAck());
          }
        });

    emit.accept(100);
    assertThat(asks).hasSizeGreaterThan(15).containsOnly(false);
    assertThat(emitter.stats().accepted()).isGreaterThanOrEqualTo(188);

    world.network().setFilter((_, _, message) -> message instanceof LogMessage.Synced);
    emit.accept(30);
    assertThat(emitter.stats().accepted()).isLessThanOrEqualTo(200);
    assertThat(asks).contains(true);
    world.shutDown();
  }
}
