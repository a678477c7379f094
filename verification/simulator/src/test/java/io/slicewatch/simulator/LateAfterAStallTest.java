package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After a stall of two minutes, one source is slower than the others to return. */
class LateAfterAStallTest extends ClusterScenario {
  private static final String RULES =
      """
      event alarm(id: key)
      event opened(door: key)
      rule alarms per id { state start { on alarm fail "alarm" } }
      rule doors per door { state start { on opened -> open }
                            state open { after 1s fail "left open" -> done } }
      """;

  private static final int SECONDS = 120;

  private final Operator operator = new Operator(cluster);
  private final Application late;

  LateAfterAStallTest() {
    super(Shape.PLAIN.crowdedIf(true), RULES);
    List<Application> doors =
        IntStream.range(0, 8).mapToObj(i -> connect("door" + i, "opened")).toList();
    late = connect("late", "alarm");
    run(10_000);
    cluster.hosts().forEach(Host::pause);
    for (int second = 0; second < SECONDS; second++) {
      late.emit("alarm", Map.of("id", "a" + second));
      doors.get(second % doors.size()).emit("opened", Map.of("door", "d" + second));
      run(1_000);
    }
    world.network().isolate(late.host().id());
    cluster.hosts().forEach(Host::resume);
  }

  @Test
  void itsLaneTakesNoBacklogThatShardsCouldNotJudgeYet() {
    for (int tick = 0; tick < 600 && subscriber.verdicts().size() < 2 * SECONDS; tick++) {
      if (tick == 50) {
        world.network().healAll();
      }
      run(100);
      assertThat(lanes()).allMatch(lane -> lane.frontier().lagging().isEmpty());
    }

    assertThat(subscriber.verdicts()).hasSize(2 * SECONDS).allMatch(Verdict::isViolation);
  }

  @Test
  void ifItStaysAwayTheOtherRulesSoonGoOn() {
    run(10_000);
    assertThat(subscriber.verdicts()).hasSizeGreaterThan(5);

    world.runUntil(() -> subscriber.verdicts().size() == SECONDS, Duration.ofSeconds(30));
    assertThat(subscriber.verdicts()).hasSize(SECONDS).allMatch(Verdict::isViolation);
  }

  private List<LaneStatus> lanes() {
    return cluster.map().lanes().stream()
        .map(lane ->
            operator.await(lane.primary(), new LaneMessage.Query(false), Duration.ofSeconds(1)))
        .map(reply -> (LaneStatus) reply.orElseThrow())
        .toList();
  }
}
