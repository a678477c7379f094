package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a relay can say of its log, beyond its position and its promise. */
class RelayedLogsTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key) event login(id: key)");
  private static final int PAST_THE_SOURCE_WAIT_MS = 35_000;

  private final LaneRig rig = new LaneRig();

  @Test
  void aLogIsNotSilentWhileItsBacklogIsBeingWorkedOff() {
    long stoppedNs = rig.nowNs();
    Post same = OwnTimesTest.relayed(new Posted(RULES), 0, stoppedNs, false);
    Post.Part empty = same.parts().getFirst();
    for (int ms = 0; ms < PAST_THE_SOURCE_WAIT_MS; ms += 200) {
      send(new Post(same.schemas(), List.of(empty, empty), same.values(), null, same.relay()));
    }
    Posted last = new Posted(RULES).line("", "tick", "a", stoppedNs + 10 * MS, Post.ABSENT, false);
    send(OwnTimesTest.relayed(last, 0, rig.nowNs(), false));

    assertThat(rig.notices).isEmpty();
    assertThat(rig.transcript).containsExactly("a");
  }

  private void send(Post post) {
    rig.post(post);
    rig.run(200);
  }
}
