package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is paused while a source goes on. It must not make their return any harder. */
class StalledClusterTest extends ClusterScenario {
  private static final String RULES =
      """
      event alarm(id: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      """;

  private final Application shop;
  private final List<Class<?>> sent = new ArrayList<>();
  private int alarms;

  StalledClusterTest() {
    super(Shape.PLAIN.crowdedIf(true), RULES);
    shop =
        new Application(
            cluster, "shop", List.of(RuleSet.compile(RULES).event("alarm")), 1 << 20, 100);
    assertThat(world.runUntil(shop::isWatched, Duration.ofSeconds(10))).isTrue();
    play(10);
    world
        .network()
        .setFrameObserver(frame ->
            sent.add(
                DataFrame.isData(frame, 0, frame.length)
                    ? DataFrame.class
                    : Request.decode(frame, 0, frame.length).getClass()));
    cluster.hosts().forEach(Host::pause);
  }

  /** It only asks each of the other three nodes for the directory, every 5 s. */
  @Test
  void theSourceKeepsItsConnectionAndTriesNoDetour() {
    long before = world.network().connectionsOpened();
    play(60);
    assertThat(world.network().connectionsOpened() - before).isLessThanOrEqualTo(3 * 60 / 5);

    resumeAndCatchUp();
    assertThat(sent).doesNotContain(Request.Hello.class);
  }

  @Test
  void inAShortStallItCallsNoNodeAtAll() {
    long before = world.network().connectionsOpened();
    play(10);
    resumeAndCatchUp();

    assertThat(world.network().connectionsOpened()).isEqualTo(before);
  }

  /** One of these is its primary. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void norIfOneNodeAnswersAMomentAfterTheOthers(int node) {
    long before = world.network().connectionsOpened();
    play(10);
    world.network().cut(node, shop.host().id());
    cluster.hosts().forEach(Host::resume);
    run(1_000);
    world.network().healAll();
    resumeAndCatchUp();

    assertThat(world.network().connectionsOpened()).isEqualTo(before);
  }

  /** A node can tell how long only the last bytes in a socket have waited. */
  @Test
  void itQueuesFewFramesAndTheLastAsksForTheTime() {
    play(60);

    assertThat(sent).filteredOn(DataFrame.class::equals).hasSizeLessThan(12);
    assertThat(sent.subList(sent.lastIndexOf(DataFrame.class), sent.size()))
        .contains(Request.AskTime.class);
    resumeAndCatchUp();
  }

  /** The nodes' own error takes seconds to fade, and no question can be answered any better. */
  @Test
  void afterwardsItSeldomAsksForTheTime() {
    play(60);
    sent.clear();
    resumeAndCatchUp();

    assertThat(sent).filteredOn(Request.AskTime.class::equals).hasSizeLessThan(15);
  }

  /**
   * Drift allows 0.6 s. With the error that the nodes have as they wake, it would be twice that.
   */
  @Test
  void aStallOfEightMinutesMakesNoGap() {
    shop.emit("alarm", Map.of("id", "alarm-" + alarms++));
    run(5_000);
    shop.emit("alarm", Map.of("id", "alarm-" + alarms++));
    run(475_000);
    resumeAndCatchUp();
    run(5_000);

    assertThat(subscriber.verdicts()).allMatch(Verdict::isViolation);
  }

  @Test
  void itsBacklogDoesNotWaitForItsTicks() {
    play(60);

    // Good readings of the clock take 3 s. Then come 17 rounds of credit, and a tick is half a
    // second.
    assertThat(resumeAndCatchUp()).isLessThan(Duration.ofSeconds(9));
  }

  @Test
  void itsBacklogDoesNotMakeItsLaneLookBusier() {
    List<Double> cores = new ArrayList<>();
    world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof LaneLoad load) {
            cores.add(load.cpuCores());
          }
        });
    play(60);
    resumeAndCatchUp();
    play(4);
    double mostInCatchUp = Collections.max(cores);
    cores.clear();
    play(6);

    assertThat(mostInCatchUp).isLessThan(4 * Collections.max(cores));
  }

  private Duration resumeAndCatchUp() {
    cluster.hosts().forEach(Host::resume);
    long fromNs = world.elapsedNs();
    world.runUntil(() -> subscriber.verdicts().size() >= alarms, Duration.ofSeconds(60));
    assertThat(subscriber.verdicts()).hasSize(alarms).allMatch(Verdict::isViolation);
    return Duration.ofNanos(world.elapsedNs() - fromNs);
  }

  private void play(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      shop.emit("alarm", Map.of("id", "alarm-" + alarms++));
      world.runFor(Duration.ofMillis(100));
    }
  }
}
