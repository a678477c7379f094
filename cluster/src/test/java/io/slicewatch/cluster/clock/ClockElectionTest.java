package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClockVote.Basis;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void aWallClockThatOnlyASuspendedWitnessBearsOutYieldsToLaterWitnesses() {
    assertThat(mistakeOf(vote(Basis.CONFIRMED, -5000, 20), vote(Basis.CORRECTED, 0, 13))).isZero();
    assertThat(mistakeOf(vote(Basis.CONFIRMED, 0, 20), vote(Basis.CORRECTED, -5000, 13))).isZero();
  }

  @Test
  void aRunningClockThatMayHaveStoppedYieldsToAWitnessWithinItsError() {
    assertThat(mistakeOf(vote(Basis.RUNNING, -5000, 5010), vote(Basis.CONFIRMED, 0, 20))).isZero();
    assertThat(mistakeOf(vote(Basis.RUNNING, 0, 1), vote(Basis.CONFIRMED, 5000, 20))).isZero();
  }

  @Test
  void soDoesOneThatMayHaveStoppedOnlyBriefly() {
    assertThat(mistakeOf(vote(Basis.RUNNING, -170, 175), vote(Basis.CORRECTED, 0, 8))).isZero();
  }

  @Test
  void aWitnessThatBearsOutARunningClockEndsItsDoubt() {
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(Basis.CORRECTED, 3, 10), 0, 0, 0);
    election.count(1, vote(Basis.RUNNING, 0, 5000), 0, 0, 0);
    assertThat(election.result(List.of(0, 1), 2000 * MS))
        .isEqualTo(new ClockElection.Result(OFFSET_NS, 20 * MS, 0));
  }

  @Test
  void aRunningClockThatIsUnsureIsNotTakenAtOnce() {
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(Basis.REMEMBERED, 0, 20), 0, 0, 0);
    election.count(1, vote(Basis.RUNNING, 0, 60_000), 0, 0, 0);
    assertThat(election.result(List.of(0, 1), 0)).isNull();
    election.count(1, vote(Basis.RUNNING, 0, 1), 0, 0, 0);
    assertThat(election.result(List.of(0, 1), 0))
        .isEqualTo(new ClockElection.Result(OFFSET_NS, MS, 0));
  }

  @Test
  void norIsItInAnElectionThatHasWaitedForAMissingVoter() {
    ClockElection election = new ClockElection(0, -3000 * MS);
    election.count(0, vote(Basis.REMEMBERED, 0, 20), 0, 0, 0);
    election.count(1, vote(Basis.RUNNING, 0, 5030), 0, 0, 0);
    assertThat(election.result(List.of(0, 1, 2), 0)).isNull();
    election.count(1, vote(Basis.RUNNING, 0, 30), 0, 0, 0);
    assertThat(election.result(List.of(0, 1, 2), 0))
        .isEqualTo(new ClockElection.Result(OFFSET_NS, 30 * MS, 0));
  }

  @Test
  void aVoteThatSpansAJumpOfItsNodesClockAddsNoError() {
    ClockElection election = new ClockElection(0, -3000 * MS);
    election.count(0, vote(Basis.CORRECTED, 0, 2), 0, 0, 0);
    election.count(1, vote(Basis.CORRECTED, 0, 2), 0, 0, 0);
    election.count(2, vote(Basis.CORRECTED, 0, 2), 30_000 * MS, 0, 0);
    ClockElection.Result result = Objects.requireNonNull(election.result(List.of(0, 1, 2), 0));
    assertThat(result.offsetNs()).isEqualTo(OFFSET_NS);
    assertThat(election.shiftNs(result)).isZero();
  }

  @Test
  void ofTwoVotesThatRestOnWitnessesAloneTheLaterWins() {
    assertThat(mistakeOf(vote(Basis.CORRECTED, -4400, 27), vote(Basis.CORRECTED, 0, 35))).isZero();
  }

  @Test
  void nodesThatHeardOnlyASuspendedWitnessDoNotOutvoteOneThatHeardBetter() {
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(Basis.CORRECTED, -1100, 11), 0, 0, 0);
    election.count(1, vote(Basis.CORRECTED, -1100, 11), 0, 0, 0);
    election.count(2, vote(Basis.CORRECTED, 0, 11), 0, 0, 0);
    assertThat(election.result(List.of(0, 1, 2), 0))
        .isEqualTo(new ClockElection.Result(OFFSET_NS, 11 * MS, 0));
  }

  /** The leader has only a wrong wall clock, and the other's vote is delayed or coarse. */
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "9, 0, 4500", "26, 0, 13000", "0, 10, 10000", "3, 1, 2500"})
  void anErrorThatIsMoreThanNegligibleIsStated(int tripMs, int withinMs, long errorUs) {
    ClockElection election = new ClockElection(0, -2000 * MS);
    election.count(0, vote(Basis.REMEMBERED, 900, 20), 0, 0, 0);
    election.count(
        1, vote(Basis.CORRECTED, 0, 20).measuredWithin(withinMs * MS), -tripMs * MS, 0, 0);
    assertThat(Objects.requireNonNull(election.result(List.of(0, 1), 0)).timerErrorNs())
        .isEqualTo(errorUs * 1000);
  }

  @Test
  void aDelayedOrCoarseVoteWaitsForAnExactOne() {
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(Basis.CORRECTED, -9, 10).measuredWithin(10 * MS), 0, 0, 0);
    election.count(1, vote(Basis.CORRECTED, 0, 1), -8 * MS, 0, 0);
    assertThat(election.result(List.of(0, 1), 0)).isNull();
    election.count(1, vote(Basis.CORRECTED, 0, 1), 0, 0, 0);
    assertThat(election.result(List.of(0, 1), 0))
        .isEqualTo(new ClockElection.Result(OFFSET_NS, MS, 0));
  }

  @Test
  void aWitnessThatMissedTheLastMinutesMakesOnlyAGuess() {
    assertThat(isGuessWithAWitnessSet(120_000 * MS)).isTrue();
    assertThat(isGuessWithAWitnessSet(2000 * MS)).isFalse();
  }

  /** Two machines have rebooted. The third's clock was set this long before their last save. */
  private static boolean isGuessWithAWitnessSet(long earlierNs) {
    long floorNs = 1_000_000 * MS;
    long nowNs = floorNs + 5000 * MS;
    ClockElection election = new ClockElection(0, 0);
    ClockVote rebooted =
        new ClockVote(Basis.REMEMBERED, nowNs, 20 * MS, floorNs, nowNs, TimeGuess.NONE);
    ClockVote absent =
        new ClockVote(Basis.CONFIRMED, nowNs, 20 * MS, floorNs - earlierNs, nowNs, TimeGuess.NONE);
    election.count(0, rebooted, 0, 0, 0);
    election.count(1, rebooted, 0, 0, 0);
    election.count(2, absent, 0, 0, floorNs - earlierNs);
    return Objects.requireNonNull(election.result(List.of(0, 1, 2), 2000 * MS)).timerErrorNs()
        == ClockElection.UNBOUNDED;
  }

  private static long mistakeOf(ClockVote own, ClockVote other) {
    ClockElection election = new ClockElection(0, 0);
    election.count(0, own, 0, 0, 0);
    election.count(1, other, 0, 0, 0);
    return Objects.requireNonNull(election.result(List.of(0, 1), 0)).offsetNs() - OFFSET_NS;
  }

  /** The two other voters are right, but the leader's messages take 26 ms to reach them. */
  private static long electedOffsetNs(long ownMistakeNs) {
    long nowNs = 1500 * MS;
    ClockElection election = new ClockElection(0, 0);
    election.count(0, vote(nowNs + OFFSET_NS + ownMistakeNs), nowNs, nowNs, 0);
    election.count(1, vote(nowNs + OFFSET_NS), nowNs - 26 * MS, nowNs, 0);
    election.count(2, vote(nowNs + OFFSET_NS), nowNs - 26 * MS, nowNs, 0);
    return Objects.requireNonNull(election.result(List.of(0, 1, 2), nowNs)).offsetNs();
  }

  private static ClockVote vote(Basis basis, long mistakeMs, long errorMs) {
    long nowNs = OFFSET_NS + mistakeMs * MS;
    return new ClockVote(basis, nowNs, errorMs * MS, 0, nowNs, TimeGuess.NONE);
  }

  private static ClockVote vote(long nowNs) {
    return new ClockVote(Basis.CONFIRMED, nowNs, 20 * MS, 0, nowNs, TimeGuess.NONE);
  }
}
