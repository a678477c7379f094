package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources whose first events are older than what their lane has passed at their first contact. */
class LateNewcomersTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(hold: key)
      event capture(hold: key)

      rule settled per hold {
        state start { on hold -> open }
        state open  { on capture -> done
                      after 3s fail "unsettled" -> done }
      }
      """;

  private final Operator operator = new Operator(cluster);

  LateNewcomersTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatDiesAfterItsHelloLeavesAGapOverItsFirstEvent(boolean failsOver) {
    connect("holds", "hold").emit("hold", Map.of("hold", "h"));
    run(1_000);
    long capturedNs = world.trueTimeNs();
    Application captures = captureUnheard("h");
    assertThat(subscriber.violations()).hasSize(1);

    world.network().healAll();
    assertThat(world.runUntil(captures::isWatched, Duration.ofSeconds(10))).isTrue();
    loseForGood(captures, failsOver);

    assertThat(gaps()).anyMatch(gap -> gap.fromNs() <= capturedNs && capturedNs <= gap.untilNs());
    assertThat(subscriber.verdicts())
        .extracting(Verdict::withdraws)
        .contains(subscriber.violations().getFirst().id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHadCaughtUpLeavesNoGapInWhatItPromised(boolean failsOver) {
    connect("holds", "hold");
    Application captures = captureUnheard("other");
    world.network().healAll();
    assertThat(world.runUntil(captures::isWatched, Duration.ofSeconds(10))).isTrue();
    long promisedNs = world.trueTimeNs();
    run(3_000);
    loseForGood(captures, failsOver);

    assertThat(gaps())
        .filteredOn(gap -> gap.cause().equals("died"))
        .isNotEmpty()
        .allMatch(gap -> gap.fromNs() > promisedNs);
  }

  /**
   * Each has the directory from a healthy node at once, but some choose the slow node's lane. A cut
   * stands for the round trips of their handshakes, which simulated connections lack.
   */
  @Test
  void oneWhoseHelloWaitsInASlowLinkOfTheClusterIsNotLate() {
    connect("first", "hold");
    int slow = cluster.map().lanes().getFirst().primary().node();
    for (int i = 0; i < 8; i++) {
      Application captures =
          new Application(
              cluster, "new" + i, List.of(RuleSet.compile(RULES).event("capture")), 1 << 20, 100);
      world.network().cut(captures.host().id(), slow);
      captures.emit("capture", Map.of("hold", "h" + i));
    }
    run(1_500);
    world.network().healAll();
    run(5_000);

    assertThat(gaps()).noneMatch(gap -> gap.cause().equals("late"));
    run(40_000);
    assertThat(gaps()).as("no lane that it left waits for it").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 91, 92, 93, 95, 100, 110, 130, 160, 220, 230, 260, 400})
  void itsEventCountsOnceWheneverItEndsOnItsWay(int afterMs) {
    connect("first", "capture");
    int slow = cluster.map().lanes().getFirst().primary().node();
    List<Application> newcomers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      Application holds =
          new Application(
              cluster, "new" + i, List.of(RuleSet.compile(RULES).event("hold")), 1 << 20, 100);
      world.network().cut(holds.host().id(), slow);
      holds.emit("hold", Map.of("hold", "h" + i));
      newcomers.add(holds);
    }
    run(afterMs);
    newcomers.forEach(Application::close);
    newcomers.subList(0, 6).forEach(Application::kill);
    newcomers.subList(0, 6).forEach(Application::boot);
    run(1_500);
    world.network().healAll();
    run(45_000);

    assertThat(newcomers).allMatch(Application::isFinished);
    assertThat(gaps()).allMatch(gap -> gap.cause().equals("late"));
    assertThat(subscriber.violations())
        .map(violation -> violation.binding().get("hold"))
        .as("those that only close are in time")
        .doesNotHaveDuplicates()
        .contains("h6", "h7", "h8", "h9", "h10", "h11");
    assertThat(subscriber.verdicts().stream().filter(each -> each.isViolation() || each.suspect()))
        .hasSize(12);
  }

  private Application captureUnheard(String hold) {
    Application captures =
        new Application(
            cluster, "captures", List.of(RuleSet.compile(RULES).event("capture")), 1 << 20, 100);
    world.network().isolate(captures.host().id());
    captures.emit("capture", Map.of("hold", hold));
    run(8_000);
    return captures;
  }

  private void loseForGood(Application source, boolean failsOver) {
    world.network().isolate(source.host().id());
    source.losePower(false);
    if (failsOver) {
      LogChain lane =
          cluster.map().lanes().stream()
              .filter(one ->
                  ((LaneStatus) ask(one, new LaneMessage.Query(true)))
                      .sources().stream().anyMatch(known -> known.name().equals(source.name())))
              .findFirst()
              .orElseThrow();
      world.host(lane.primary().node()).kill();
    }
    run(10_000);
    cluster
        .map()
        .lanes()
        .forEach(lane -> ask(lane, new LaneMessage.Retire(Set.of(source.name()), null)));
    run(5_000);
  }

  private Message ask(LogChain lane, Message request) {
    return operator.await(lane.primary(), request, Duration.ofSeconds(1)).orElseThrow();
  }

  private List<Verdict.Gap> gaps() {
    return subscriber.verdicts().stream().flatMap(verdict -> verdict.gaps().stream()).toList();
  }
}
