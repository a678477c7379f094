package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client in a crash loop makes the same rising promises again and again. */
class ReplayedPromisesTest {
  private static final EventSchema TICK = RuleSet.compile("event tick(id: key)").event("tick");

  @Test
  void aSourceThatKeepsStartingOverIsSilent() {
    LaneRig rig = new LaneRig();
    long firstNs = rig.nowNs();
    rig.run(3000);
    for (int i = 0; i < 175; i++) {
      Post.OwnTimes times = new Post.OwnTimes(0, firstNs + i % 3 * 1000L * MS, false);
      Post.Part part = new Post.Part("shop", Post.Numbering.CLIENT, 1, 0, times, List.of());
      rig.post(new Post(List.of(TICK), List.of(part), new byte[0], null));
      rig.run(200);
    }

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }
}
