package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A source posts a promise with exact times, and then an event with an error of 50 ms. So does one
 * that states no error, when its cluster is upgraded from 8f41992a.
 */
class WideningBoundTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key)");

  private final LaneRig rig = new LaneRig();

  @Test
  void anEventJustAfterThePromiseIsNotLate() {
    long promiseNs = rig.nowNs();
    promiseAndFailOver(promiseNs);
    postTick(promiseNs + MS);

    assertThat(rig.transcript).containsExactly("a");
  }

  @Test
  void oneThatBreaksThePromiseIsPartlyLate() {
    long promiseNs = rig.nowNs();
    promiseAndFailOver(promiseNs);
    postTick(promiseNs - MS);

    assertThat(rig.transcript).containsExactly("a", "refused a");
  }

  @Test
  void oneJustAfterAPromiseThatTheLaneOnlyAssumedIsPartlyLate() {
    rig.run(2000);
    promiseAndFailOver(0);
    postTick(rig.frontier.ofType("tick") + MS);

    assertThat(rig.transcript).containsExactly("a", "refused a");
  }

  private void promiseAndFailOver(long promiseNs) {
    Post.OwnTimes exact = new Post.OwnTimes(0, promiseNs, false);
    Post.Part part = new Post.Part("shop", Post.Numbering.CLIENT, 1, 0, exact, List.of());
    rig.post(new Post(List.of(RULES.event("tick")), List.of(part), new byte[0], null));
    rig.run(1200);
    rig.failOver(100);
  }

  private void postTick(long timeNs) {
    Posted tick = new Posted(RULES).line("shop", "tick", "a", timeNs, Post.ABSENT, false);
    rig.post(tick.as(Post.Numbering.CLIENT, 1, 0, new Post.OwnTimes(50 * MS, rig.nowNs(), false)));
    rig.run(200);
  }
}
