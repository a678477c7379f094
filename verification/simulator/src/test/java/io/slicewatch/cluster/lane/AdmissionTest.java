package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Reply;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The credit that a lane gives while its shards or its log do not keep up. */
class AdmissionTest implements Log {
  private static final long SECOND = 1_000_000_000;

  private final LaneState state = new LaneState(0);
  private long nowNs = 1000 * SECOND;
  private long uncommittedBytes;
  private long freeBytes = Long.MAX_VALUE;
  private LongUnaryOperator shards = backlogNs -> state.frontier().commonNs() + backlogNs;
  private final Admission admission =
      new Admission(this, backlogNs -> shards.applyAsLong(backlogNs), nowNs);

  @Test
  void aHealthyLaneSetsNoLimit() {
    tick(10, true);

    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  @Test
  void aSlowLogGivesNoMoreCreditButTakesNoneBack() {
    tick(10, true);
    long givenNs = admission.horizonNs();

    uncommittedBytes = 80 << 20;
    tick(30, true);

    assertThat(admission.creditNs(nowNs)).isEqualTo(givenNs);
    assertThat(admission.pressure()).isEqualTo(LaneStatus.Pressure.LOG);
  }

  @Test
  void aStalledLogTakesItAllBackAndThenGivesItAgainLittleByLittle() {
    tick(10, true);
    long stalledNs = nowNs;

    uncommittedBytes = 130 << 20;
    assertThat(admission.creditNs(nowNs)).isZero();
    tick(100, false);
    uncommittedBytes = 0;
    tick(1, false);
    assertThat(admission.creditNs(nowNs)).isBetween(stalledNs + 1, stalledNs + SECOND);

    tick(100, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  @Test
  void aLogThatHasOnlyMetABurstSoonHasItsWindowBack() {
    tick(10, true);
    uncommittedBytes = 130 << 20;
    assertThat(admission.creditNs(nowNs)).isZero();
    tick(30, true);
    uncommittedBytes = 0;
    tick(10, true);

    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  /** The sources answer every credit within a tick, for 10 s. */
  @ParameterizedTest
  @CsvSource({"4, false, 250", "60, true, 250", "60, false, 29"})
  void aBacklogComesAtThreeTimesTheClocksPaceWhileShardsHavePlentyToDo(
      int behindSeconds, boolean takesPosts, int takenSeconds) {
    tick(10, true);
    shards = backlogNs -> state.frontier().commonNs() - behindSeconds * SECOND + backlogNs;
    long fromNs = nowNs;
    nowNs += 300 * SECOND;
    admission.setTakesUntimedPosts(takesPosts);

    for (int i = 0; i < 100; i++) {
      tick(1, false);
      state.frontier(new LaneFrontier(admission.horizonNs(), Map.of(), 0, 0));
    }

    assertThat(admission.horizonNs() - fromNs).isCloseTo(takenSeconds * SECOND, within(4 * SECOND));
  }

  /** A post is refused if it is beyond the horizon, though the backlog has nine minutes of room. */
  @Test
  @KnownBug("N9111")
  void aNewPostIsLetInMeanwhile() {
    tick(30, true);
    nowNs += 55 * SECOND;
    tick(10, false);

    assertThat(admission.horizonNs()).isGreaterThanOrEqualTo(nowNs);
  }

  /** It has heard no voter for as long as it was stopped. */
  @Test
  void aLaneThatWasStoppedDoesNotLetItsWholeBacklogInAtOnce() {
    tick(10, true);
    long stoppedNs = nowNs;
    nowNs += 60 * SECOND;
    admission.setCutOff(true);
    tick(10, false);
    admission.setCutOff(false);
    tick(50, false);

    assertThat(admission.horizonNs()).isLessThan(stoppedNs + 15 * SECOND);
  }

  @Test
  void norMuchMoreThanOneBlockOfAShortOne() {
    // The allowance that a term starts with is over by then.
    tick(30, true);
    long stoppedNs = nowNs;
    nowNs += 10 * SECOND;
    admission.setCutOff(true);
    tick(3, false);
    admission.setCutOff(false);
    tick(10, false);

    assertThat(admission.horizonNs()).isLessThan(stoppedNs + 4 * SECOND);
  }

  @Test
  void aLaneThatIsCutOffHoldsNothingBack() {
    tick(10, true);
    admission.setCutOff(true);
    for (int i = 0; i < 300; i++) {
      tick(1, false);
      assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
    }
  }

  @Test
  void shardsThatStandStillHoldNothingBackUntilTheBacklogHasReachedItsBound() {
    long stoppedNs = stopShards();
    tick(6000, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);

    tick(100, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(stoppedNs + 605 * SECOND);
    assertThat(admission.pressure()).isEqualTo(LaneStatus.Pressure.SHARDS);
  }

  @Test
  void soDoPositionsWithNoSubscriber() {
    shards = _ -> Long.MIN_VALUE;
    tick(6000, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);

    tick(100, true);
    assertThat(admission.pressure()).isEqualTo(LaneStatus.Pressure.SHARDS);
  }

  @Test
  void anOldLaneWhoseShardsFallSilentKeepsItsWholeBacklog() {
    tick(20_000, true);
    long silentNs = nowNs;
    shards = _ -> Long.MIN_VALUE;
    tick(6000, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);

    tick(100, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(silentNs + 605 * SECOND);
  }

  @Test
  void aLowDiskTakesNoMoreBacklogButNoCreditIsTakenBack() {
    stopShards();
    tick(600, true);
    long givenNs = admission.horizonNs();

    freeBytes = 1L << 30;
    tick(100, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(givenNs);
    assertThat(admission.pressure()).isEqualTo(LaneStatus.Pressure.SHARDS);

    shards = backlogNs -> state.frontier().commonNs() + backlogNs;
    tick(1, true);
    assertThat(admission.creditNs(nowNs)).isEqualTo(Reply.Credit.UNLIMITED);
  }

  @Test
  void noSourceGetsFarAheadOfTheLanesOwnFrontier() {
    tick(20, true);
    long frontierNs = nowNs;
    tick(200, false);

    assertThat(admission.creditNs(nowNs)).isEqualTo(frontierNs + 7 * SECOND / 2);
  }

  private long stopShards() {
    tick(10, true);
    long takenNs = nowNs;
    shards = backlogNs -> takenNs + backlogNs;
    return takenNs;
  }

  private void tick(int ticks, boolean frontierMoves) {
    for (int i = 0; i < ticks; i++) {
      nowNs += SECOND / 10;
      if (frontierMoves) {
        state.frontier(new LaneFrontier(nowNs, Map.of(), 0, 0));
      }
      admission.update(state, 0, nowNs);
    }
  }

  @Override
  public long append(byte[] entry) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long uncommittedBytes() {
    return uncommittedBytes;
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  @Override
  public boolean isInTouch() {
    return true;
  }

  @Override
  public long committedEnd() {
    return 0;
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> done) {
    throw new UnsupportedOperationException();
  }
}
