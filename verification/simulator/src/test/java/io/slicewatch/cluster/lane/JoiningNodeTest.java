package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that joins may have posts before it first reports. */
class JoiningNodeTest {
  private static final Member JOINING = Member.of(1, "new:7400", "b", 1, 1L << 30);

  private final LaneRig rig = new LaneRig();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void postedTypesWaitForANodeWhoseProcessTheMapNames(boolean hasLease) {
    rig.tell(new Post.Expect(Set.of("tick")));
    long startNs = rig.nowNs();
    reportFor(3000);
    assertThat(rig.frontier.ofType("tick")).isGreaterThan(startNs);

    long joinedNs = rig.nowNs();
    rig.join(JOINING.withBoot(1));
    if (hasLease) {
      rig.tell(JOINING.id(), new PostDesk.Report(1, joinedNs, 0, true, null, 0, null));
    }
    reportFor(3000);

    assertThat(rig.frontier.ofType("tick")).isLessThanOrEqualTo(joinedNs);
  }

  @Test
  void aPostThatItTurnedAwayBeforeThenIsInAGap() {
    rig.tell(new Post.Expect(Set.of("tick")));
    rig.join(JOINING);
    reportFor(3000);
    long turnedAwayNs = rig.nowNs();
    reportFor(2000);

    rig.join(JOINING.withBoot(1));
    reportFor(300);
    report(new KeptOut(turnedAwayNs, turnedAwayNs));
    reportFor(300);

    assertThat(rig.notices)
        .anyMatch(notice ->
            notice instanceof GapNotice.Stretch stretch && stretch.gap().fromNs() <= turnedAwayNs);
  }

  @Test
  void butOneThatItOnlyKeptWhileTheLaneWasWaitingForItIsNot() {
    rig.tell(new Post.Expect(Set.of("tick")));
    reportFor(1000);
    rig.join(JOINING.withBoot(1));
    reportFor(300);
    long arrivedNs = rig.nowNs();
    reportFor(3000);

    rig.tell(JOINING.id(), new PostDesk.Report(1, arrivedNs, 0, true, null, 0, null));
    reportFor(300);

    assertThat(rig.frontier.ofType("tick")).isLessThanOrEqualTo(arrivedNs);
    assertThat(rig.notices).isEmpty();
  }

  private void report(KeptOut kept) {
    rig.tell(JOINING.id(), new PostDesk.Report(1, rig.nowNs(), 0, true, kept, 0, null));
  }

  private void reportFor(int ms) {
    for (int left = ms; left > 0; left -= 100) {
      rig.tell(new PostDesk.Report(1, rig.nowNs(), 0, true, null, 0, null));
      rig.run(100);
    }
  }
}
