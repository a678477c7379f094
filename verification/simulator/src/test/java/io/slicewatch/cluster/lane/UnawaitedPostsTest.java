package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A post without times that nobody waited for, and that took 0.9 s to reach its lane. */
class UnawaitedPostsTest {
  private static final String RULES =
      """
      event hold(id: key) event capture(id: key) event login(id: key)
      rule settled per id { expect hold followed by capture within 3s }
      """;
  private static final int OTHER_LANE = 1;

  private final LaneRig rig = new LaneRig();

  @BeforeEach
  void apply() {
    rig.decide(new Change(1, Map.of("all", RULES), false, rig.nowNs(), Set.of(), true));
    rig.addLane(OTHER_LANE);
    rig.run(3000);
  }

  @Test
  void itIsNotCalledLateIfItsRulesHaveHadNoEvent() {
    postSlowly();
    otherLaneHasHad(Map.of("login", rig.nowNs() - 2000 * MS, "hold", rig.nowNs()));

    assertThat(rig.transcript).containsExactly("first");
  }

  @Test
  void evenIfABusyLaneTakesNearlyASecondToSaySo() {
    postSlowly();
    rig.run(900);
    otherLaneHasHad(Map.of());

    assertThat(rig.transcript).containsExactly("first");
  }

  @Test
  void itIsAlsoLateNewsIfAnotherLaneHasHadOne() {
    postSlowly();
    otherLaneHasHad(Map.of("hold", rig.nowNs() - 2000 * MS));

    assertThat(rig.transcript).containsExactly("first", "refused first");
    assertThat(((Post.Taken) rig.answers().getLast()).refused()).isEmpty();
  }

  @Test
  void orIfThisLaneHas() {
    rig.post(
        new Posted(RuleSet.compile(RULES))
            .event("", "hold", "earlier")
            .as(Post.Numbering.KEY, 7, 0, null));
    rig.run(2000);
    postSlowly();
    rig.run(100);

    assertThat(rig.transcript).containsExactly("earlier", "first", "refused first");
  }

  @Test
  void orIfALaneDoesNotSay() {
    postSlowly();
    rig.run(1250);

    assertThat(rig.transcript).containsExactly("first", "refused first");
  }

  private void postSlowly() {
    Post post = new Posted(RuleSet.compile(RULES)).event("", "capture", "first").unnumbered();
    long nowNs = rig.nowNs();
    rig.tell(new PostDesk.Report(1, nowNs - 900 * MS - 1, 0, true, null, 0, null));
    rig.tell(new Post.Expect(Set.of("hold", "capture")));
    rig.post(post.with(post.parts(), new Post.Arrival(nowNs - 900 * MS, nowNs, 0)));
  }

  private void otherLaneHasHad(Map<String, Long> firstUseNs) {
    assertThat(rig.toAgent).anyMatch(LaneMessage.AskPast.class::isInstance);
    rig.tell(new LaneMessage.Past(OTHER_LANE, firstUseNs, Map.of()));
    rig.run(100);
  }
}
