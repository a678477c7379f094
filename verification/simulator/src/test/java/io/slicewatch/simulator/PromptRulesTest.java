package io.slicewatch.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.EmitterHost;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rule that says {@code prompt}, beside one that does not. Times are the simulator's. */
class PromptRulesTest {
  private static final String RULES =
      """
      event pay(id: key) event visit(id: key)
      rule paid per id { prompt state start { on pay fail "seen" } }
      rule visited per id { state start { on visit fail "seen" } }
      """;
  private static final String PLAIN = RULES.replace("prompt ", "");
  private static final EventType PAY = EventType.named("pay").key("id");
  private static final EventType VISIT = EventType.named("visit").key("id");

  private final SimulatedWorld world = new SimulatedWorld(1);

  /** Its lanes are crowded, and must ask voters that hold none of their copies. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          new Shape(5, 5, 2, 2, 1L << 30, Duration.ofSeconds(30)).crowdedIf(true),
          Map.of("all", RULES));

  private final SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster);
  private final EmitterHost host = new EmitterHost(world, world.addHost(100), cluster.endpoints());
  private final Emitter till = host.start(EmitterHost.small("till").declare(PAY));
  private final Emitter site = host.start(EmitterHost.small("site").declare(VISIT));
  private int emitted;

  @AfterEach
  void shutDown() {
    world.shutDown();
  }

  @Test
  void itsAlertsComeSoonerForAsLongAsItAsksAndOtherSourcesSendAsBefore() {
    world.runFor(Duration.ofSeconds(8));
    assertThat(waitsMs(till, PAY).getMax()).isLessThan(350);
    assertThat(waitsMs(site, VISIT).getMax()).isBetween(500L, 900L);
    assertThat(sources()).hasSize(2).allMatch(each -> each.state() == LaneStatus.State.ON_TIME);

    apply(PLAIN);
    assertThat(waitsMs(till, PAY).getMax()).isBetween(500L, 900L);

    apply(RULES);
    assertThat(waitsMs(till, PAY).getMax()).isLessThan(350);
    assertThat(subscriber.verdicts()).hasSize(emitted).allMatch(Verdict::isViolation);
  }

  @Test
  void aCommitThatMissesTheFeedsTickDoesNotWaitForTheNext() {
    world.runFor(Duration.ofSeconds(8));
    cluster.hosts().forEach(each -> each.disk().setSyncTime(Duration.ofMillis(45)));

    assertThat(waitsMs(till, PAY).getAverage()).isLessThan(320);
  }

  @Test
  void aNewSourceOfAnotherTypeStillHasTheUsualTimeToBeHeard() {
    world.runFor(Duration.ofSeconds(8));

    for (LaneStatus lane : lanes()) {
      assertThat(NANOSECONDS.toMillis(lane.nowNs() - lane.frontier().ofType("visit")))
          .isGreaterThanOrEqualTo(300);
      assertThat(NANOSECONDS.toMillis(lane.nowNs() - lane.frontier().ofType("pay")))
          .isBetween(100L, 299L);
    }
  }

  @Test
  void itIsRefusedWhileOlderNodesMayRun() {
    SimulatedWorld older = new SimulatedWorld(2);
    SimulatedCluster atLevelTwo =
        new SimulatedCluster(older, Shape.PLAIN, Map.of("all", PLAIN), 0, 2);
    older.runFor(Duration.ofSeconds(8));

    assertThat(new Operator(atLevelTwo).await(applying(RULES)))
        .get()
        .asString()
        .contains("'prompt' needs");
    older.shutDown();
  }

  private void apply(String rules) {
    new Operator(cluster).request(applying(rules), _ -> {});
    world.runFor(Duration.ofSeconds(8));
  }

  private static OperatorRequest applying(String rules) {
    return new OperatorRequest.ApplyRules(Map.of("all", rules), false, false);
  }

  /** From each of some events to its alert. They come at every phase of the ticks. */
  private LongSummaryStatistics waitsMs(Emitter emitter, EventType type) {
    LongSummaryStatistics waitsMs = new LongSummaryStatistics();
    for (int i = 0; i < 30; i++) {
      world.runFor(Duration.ofMillis(17L * i));
      long startNs = world.trueTimeNs();
      var _ = emitter.event(type).set("id", ++emitted).emit();
      assertThat(
              world.runUntil(() -> subscriber.verdicts().size() == emitted, Duration.ofSeconds(5)))
          .isTrue();
      waitsMs.accept(NANOSECONDS.toMillis(world.trueTimeNs() - startNs));
    }
    return waitsMs;
  }

  private List<LaneStatus> lanes() {
    return cluster.map().lanes().stream()
        .map(lane ->
            (LaneStatus)
                new Operator(cluster)
                    .await(lane.primary(), new LaneMessage.Query(true), Duration.ofSeconds(1))
                    .orElseThrow())
        .toList();
  }

  private List<LaneStatus.SourceStatus> sources() {
    return lanes().stream().flatMap(lane -> lane.sources().stream()).toList();
  }
}
