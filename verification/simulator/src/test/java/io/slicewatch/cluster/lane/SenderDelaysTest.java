package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.PastTypes;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SenderDelaysTest {
  private final LaneRig rig = new LaneRig();

  @Test
  void theLongestDelayOutlivesAFailoverAndGivesWayToAShorterOneAfterAnHour() {
    state(10_000);
    rig.failOver(100);
    rig.run(3_500_000);
    state(2000);
    assertThat(lagMs()).isBetween(10_000L, 11_000L);

    rig.run(500_000);
    assertThat(lagMs()).isBetween(10_000L, 11_000L);
    state(2000);
    assertThat(lagMs()).isBetween(2000L, 3000L);
  }

  @Test
  void aDelayThatWasStatedBeforeItsTypeWasDeclaredHoldsUnderAnySpelling() {
    long delayNs = 10_000 * MS;
    rig.tell(new Post.ExpectDelays(Map.of("hold", delayNs, PastTypes.hashed("pay.done"), delayNs)));
    String text = "event hold(id: key) event paid from \"pay.done\"(id: key) event other(id: key)";
    rig.decide(new Change(1, Map.of("all", text), false, Change.UNDECIDED, Set.of(), false));
    rig.run(5000);

    assertThat(rig.frontier.lagging()).containsKeys("hold", "paid").doesNotContainKey("other");
  }

  private void state(long delayMs) {
    rig.tell(new Post.ExpectDelays(Map.of("hold", delayMs * MS)));
    rig.run(1000);
  }

  private long lagMs() {
    return (rig.nowNs() - rig.frontier.ofType("hold")) / MS;
  }
}
