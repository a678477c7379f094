package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.testing.KnownBug;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that is joining answers posts with 503, so their retries may be old. */
class JoiningNodeTest {
  private static final Member JOINING = Member.of(1, "new:7400", "b", 1, 1L << 30);

  private final LaneRig rig = new LaneRig();

  @Test
  void postedTypesWaitForANodeWhoseProcessTheMapNames() {
    assertPostedTypesWaitFor(JOINING.withBoot(1));
  }

  @Test
  @KnownBug("V8")
  void theyWaitForOneThatHasOnlyJoined() {
    assertPostedTypesWaitFor(JOINING);
  }

  private void assertPostedTypesWaitFor(Member node) {
    rig.tell(new Post.Expect(Set.of("tick")));
    long startNs = rig.nowNs();
    reportFor(3000);
    assertThat(rig.frontier.ofType("tick")).isGreaterThan(startNs);

    long joinedNs = rig.nowNs();
    rig.join(node);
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
