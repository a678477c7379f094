package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Captures come through a feed that may leave any out. */
class SampledFeedTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(case: key) event capture(case: key)
      rule settled per case { expect hold followed by capture within 1s }
      rule single per case { expect capture at most once in any 1h }
      """;

  private final Operator operator = new Operator(cluster);

  SampledFeedTest() {
    super(Shape.PLAIN, RULES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDismissalMakesNoLaterTimeoutAViolation(boolean isOfAll) {
    Application shop = connect("shop", "hold", "capture");
    long untilNs = shop.clusterTimeNs() + Duration.ofMinutes(10).toNanos();
    for (int second = 0; second < 20; second++) {
      operator.ask(PostDesk.address(0), batch(shop.clusterTimeNs(), untilNs), _ -> {});
      run(1000);
      switch (second) {
        case 2 -> shop.emit("hold", Map.of("case", "before"));
        case 8 ->
            dismiss(
                isOfAll
                    ? Gap.ALL
                    : Long.parseUnsignedLong(
                        subscriber.verdicts().getFirst().gaps().getFirst().id(), 16));
        case 10 -> shop.emit("hold", Map.of("case", "after"));
        case 12, 13 -> shop.emit("capture", Map.of("case", "planted"));
        default -> {}
      }
    }

    assertThat(subscriber.violations())
        .extracting(v -> v.binding().get("case"))
        .containsExactly("planted");
    assertThat(subscriber.verdicts())
        .filteredOn(Verdict::suspect)
        .extracting(v -> v.binding().get("case"))
        .containsExactly("before", "after");
  }

  /** As the API does it, at a frontier that every lane has reached. */
  private void dismiss(long gapId) {
    List<LaneStatus> lanes = askLanes(new LaneMessage.Query(false), LaneStatus.class);
    LaneFrontier logged =
        lanes.stream().map(LaneStatus::frontier).reduce(LaneFrontier::and).orElseThrow();
    var _ =
        askLanes(
            new LaneMessage.Dismiss(gapId, logged, Long.MAX_VALUE), LaneMessage.Dismissed.class);
  }

  private <T> List<T> askLanes(LaneMessage question, Class<T> answer) {
    return cluster.map().lanes().stream()
        .map(lane -> operator.await(lane.primary(), question, Duration.ofSeconds(5)).orElseThrow())
        .map(answer::cast)
        .toList();
  }

  /** A batch without records that repeats its gap, as each of the otlp command's does. */
  static PostDesk.Submit batch(long promiseNs, long untilNs) {
    Post.Loss loss = new Post.Loss(Gap.Reason.SAMPLED, List.of("capture"), 0, untilNs);
    Post.OwnTimes times = new Post.OwnTimes(0, promiseNs, false, loss.types());
    Post post =
        new Post(
            List.of(RuleSet.compile(RULES).event("capture")),
            List.of(new Post.Part("otlp", Post.Numbering.CLIENT, 1, 0, times, List.of())),
            new byte[0],
            null,
            new Post.Relay(0, 0, false, List.of(loss), Set.of(), null, null));
    return new PostDesk.Submit(post, false, false, 0, 0);
  }
}
