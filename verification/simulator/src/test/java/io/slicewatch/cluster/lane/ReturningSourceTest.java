package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source that is back from a silence is waited for, though its gap is still open. */
class ReturningSourceTest {
  private final LaneRig rig = new LaneRig();
  private final LaneRig.Sender shop = rig.sender("shop", "tick");
  private long backNs;

  @BeforeEach
  void returnWithABacklog() {
    shop.keepUp(0, 1000);
    rig.run(40_000);
    backNs = rig.nowNs();
    shop.send(0, "late", backNs - 5000 * MS);
    rig.run(100);
    assertThat(rig.refusals).hasSize(1);
  }

  @Test
  void aFailoverMakesNoMoreOfItsEventsLate() {
    rig.failOver(700);
    rig.run(3000);
    shop.resume(1, backNs);
    shop.send(1, "timely", backNs);
    rig.run(300);
    shop.keepUp(2, 1000);

    assertThat(rig.refusals).hasSize(1);
    assertThat(rig.timesNs).containsExactly(backNs);
    assertThat(rig.notices).last().isInstanceOf(GapNotice.Ended.class);
  }

  @Test
  void aFailoverDoesNotWaitForOneThatFellSilentAgain() {
    rig.run(40_000);
    rig.failOver(700);
    rig.run(2000);

    assertThat(rig.frontier.ofType("tick")).isGreaterThan(rig.nowNs() - 1000 * MS);
  }
}
