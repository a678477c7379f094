package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ClockElectionTest {
  private static final long MS = 1_000_000;
  private static final long OFFSET_NS = 1_000_000 * MS;

  @Test
  void votesThatASlowNetworkHasShiftedDoNotOutvoteTheLeadersOwn() {
    assertThat(electedOffsetNs(0)).isEqualTo(OFFSET_NS);
  }

  @Test
  void aLeaderWhoseClockIsWrongIsOutvoted() {
    assertThat(electedOffsetNs(500 * MS)).isEqualTo(OFFSET_NS + 13 * MS);
  }

  /** The two other voters are right, but the leader's messages take 26 ms to reach them. */
  private static long electedOffsetNs(long ownMistakeNs) {
    long nowNs = 1500 * MS;
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(nowNs + OFFSET_NS + ownMistakeNs), nowNs, nowNs);
    election.count(1, vote(nowNs + OFFSET_NS), nowNs - 26 * MS, nowNs);
    election.count(2, vote(nowNs + OFFSET_NS), nowNs - 26 * MS, nowNs);
    return Objects.requireNonNull(election.result(List.of(0, 1, 2), nowNs)).offsetNs();
  }

  private static ClockVote vote(long nowNs) {
    return new ClockVote(Basis.CONFIRMED, nowNs, 20 * MS, 0, nowNs);
  }
}
