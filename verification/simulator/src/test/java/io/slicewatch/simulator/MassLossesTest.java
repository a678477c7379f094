package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Losses of many events, and of many sources, on a whole cluster. */
class MassLossesTest {
  private static final String RULES =
      """
      event hold(hold: key)
      event capture(hold: key)
      rule settled per hold { expect hold followed by capture within 30s }
      """;
  private static final int CROWD = 600;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, Shape.PLAIN, Map.of("all", RULES));
  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final Operator operator = new Operator(cluster);

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void aLongRunOfDropsIsSummarisedAndInspectTellsWhatIsInDoubt() {
    int count = 20_000;
    Application holds = connect("holds", "hold", 4 << 20);
    Application captures = connect("captures", "capture", 1 << 16);
    emit(holds, "hold", count);
    run(2);
    emit(captures, "capture", count);
    run(2);
    holds.emit("hold", Map.of("hold", "afterwards"));
    run(2);
    assertThat(gapsDoubting(Integer.toString(count - 1))).isNotEmpty();
    assertThat(gapsDoubting("afterwards")).isEmpty();
    run(40);

    assertThat(captures.dropped()).isGreaterThan(10_000);
    assertThat(subscriber.verdicts().stream().mapToLong(Verdict::lostEvents).max())
        .hasValue(captures.dropped());
    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("hold", "afterwards"));
    assertThat(subscriber.verdicts())
        .hasSizeLessThan((int) captures.dropped() + 1_250)
        .filteredOn(Verdict::suspect)
        .hasSize((int) captures.dropped());
  }

  @Test
  void suspectsAreSampledOnceSeparateLossesAddUpToAMillion() {
    Application holds = connect("holds", "hold", 4 << 20);
    Application captures = connect("captures", "capture", 1 << 16);
    for (String round : List.of("first", "second")) {
      IntStream.range(0, 100).forEach(i -> holds.emit("hold", Map.of("hold", round + i)));
      run(2);
      emit(captures, "capture", 520_000);
      run(40);
    }

    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSizeBetween(100, 102);
  }

  @Test
  void manySourcesThatEachDropALittleAreOneMassLoss() {
    List<Application> crowd = crowd(60, 1 << 12);
    Map<String, Object> bulky = Map.of("hold", "k".repeat(200));
    crowd.forEach(each -> IntStream.range(0, 900).forEach(_ -> each.emit("capture", bulky)));
    run(5);

    assertThat(crowd).allMatch(each -> each.dropped() > 100);
    assertThat(subscriber.verdicts()).anyMatch(verdict -> verdict.lostEvents() > 1_000);
  }

  @Test
  void shortRunsOfDropsAfterAMassLossKeepTheirKeys() {
    Application holds = connect("holds", "hold", 1 << 16);
    Application flooded = connect("flooded", "capture", 1 << 12);
    Application leaky = connect("leaky", "capture", 1 << 12);
    emit(flooded, "capture", 5_000);
    for (int round = 0; round < 20; round++) {
      int dropped = leaky.dropped();
      for (int i = 0; leaky.dropped() < dropped + 6; i++) {
        leaky.emit("capture", Map.of("hold", "other" + i));
      }
      if (round == 10) {
        holds.emit("hold", Map.of("hold", "unrelated"));
      }
      world.runFor(Duration.ofMillis(500));
    }
    run(40);

    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("hold", "unrelated"));
  }

  /** Each start of a gap sends every key with an event nearby from the sieve to the engine. */
  @Test
  void sourcesThatOverflowInTurnShareTheStartsOfTheirGaps() {
    Application holds = connect("holds", "hold", 1 << 16);
    List<Application> crowd = crowd(20, 1 << 12);
    crowd.forEach(each -> each.host().pause());
    for (Application each : crowd) {
      holds.emit("hold", Map.of("hold", each.name()));
      world.runFor(Duration.ofMillis(200));
      emit(each, "capture", 5_000);
      each.emit("capture", Map.of("hold", each.name()));
    }
    for (Application each : crowd) {
      each.host().resume();
      world.runFor(Duration.ofMillis(300));
    }
    run(3);
    holds.emit("hold", Map.of("hold", "afterwards"));
    run(40);

    List<Verdict> pieces = subscriber.verdicts().stream().filter(v -> v.lostEvents() > 0).toList();
    assertThat(pieces).hasSizeGreaterThanOrEqualTo(crowd.size());
    assertThat(pieces.stream().map(Verdict::timeNs).distinct()).hasSizeLessThan(crowd.size() / 2);
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(crowd.size());
    assertThat(subscriber.violations())
        .extracting(Verdict::binding)
        .containsExactly(Map.of("hold", "afterwards"));
  }

  @Test
  void manySilentSourcesShareAGapThatEndsWhenTheLastReturns() {
    List<Application> crowd = silentCrowd();
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(1);
    assertThat(subscriber.verdicts()).hasSizeLessThan(CROWD / 3);

    crowd.subList(1, CROWD).forEach(each -> each.host().resume());
    run(10);
    assertThat(subscriber.violations()).isEmpty();

    crowd.getFirst().host().resume();
    run(10);
    assertThat(subscriber.violations()).hasSize(1);
  }

  @Test
  void aSourceThatIsRetiredOutOfASharedGapKeepsItsDoubt() {
    List<Application> crowd = silentCrowd();
    LaneMessage retire = new LaneMessage.Retire(Set.of(crowd.getLast().name()), null);
    cluster
        .map()
        .lanes()
        .forEach(lane -> operator.await(lane.primary(), retire, Duration.ofSeconds(1)));

    crowd.subList(0, CROWD - 1).forEach(each -> each.host().resume());
    run(10);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).hasSizeLessThan(CROWD / 3);
  }

  /** Silences many sources of captures, the first and last of them last, past a hold's deadline. */
  private List<Application> silentCrowd() {
    List<Application> crowd = crowd(CROWD, 1 << 14);
    connect("holds", "hold", 1 << 14).emit("hold", Map.of("hold", "h"));
    crowd.subList(1, CROWD - 1).forEach(each -> each.host().pause());
    run(2);
    crowd.getFirst().host().pause();
    crowd.getLast().host().pause();
    run(40);
    return crowd;
  }

  private List<Verdict.Gap> gapsDoubting(String hold) {
    Inspection.Query query = new Inspection.Query("settled", Map.of("hold", hold), 1);
    return cluster.map().shards().stream()
        .map(copy ->
            operator.await(Address.shard(copy.node(), copy.id()), query, Duration.ofSeconds(1)))
        .flatMap(answer -> ((Inspection) answer.orElseThrow()).gaps().stream())
        .toList();
  }

  private List<Application> crowd(int size, int bufferBytes) {
    List<Application> crowd =
        IntStream.range(0, size).mapToObj(i -> start("pod" + i, "capture", bufferBytes)).toList();
    assertThat(
            world.runUntil(
                () -> crowd.stream().allMatch(Application::isWatched), Duration.ofSeconds(20)))
        .isTrue();
    return crowd;
  }

  private Application start(String name, String type, int bufferBytes) {
    return new Application(
        cluster, name, List.of(RuleSet.compile(RULES).event(type)), bufferBytes, 2_000);
  }

  private Application connect(String name, String type, int bufferBytes) {
    Application application = start(name, type, bufferBytes);
    assertThat(world.runUntil(application::isWatched, Duration.ofSeconds(10))).isTrue();
    return application;
  }

  private static void emit(Application application, String type, int count) {
    IntStream.range(0, count)
        .forEach(i -> application.emit(type, Map.of("hold", Integer.toString(i))));
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
