package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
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

  private void state(long delayMs) {
    rig.tell(new Post.ExpectDelays(Map.of("hold", delayMs * MS)));
    rig.run(1000);
  }

  private long lagMs() {
    return (rig.nowNs() - rig.frontier.ofType("hold")) / MS;
  }
}
