package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Member;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that joins may have posts before it first reports. */
class JoiningNodeTest {
  private static final Member JOINING = Member.of(1, "new:7400", "b", 1, 1L << 30);

  private final LaneRig rig = new LaneRig();

  @Test
  void postedTypesWaitForANodeWhoseProcessTheMapNames() {
    rig.tell(new Post.Expect(Set.of("tick")));
    long startNs = rig.nowNs();
    reportFor(3000);
    assertThat(rig.frontier.ofType("tick")).isGreaterThan(startNs);

    long joinedNs = rig.nowNs();
    rig.join(JOINING.withBoot(1));
    reportFor(3000);

    assertThat(rig.frontier.ofType("tick")).isLessThanOrEqualTo(joinedNs);
  }

  private void reportFor(int ms) {
    for (int left = ms; left > 0; left -= 100) {
      rig.tell(new PostDesk.Report(1, rig.nowNs(), 0, 0, 0));
      rig.run(100);
    }
  }
}
