package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What looks at a partition's end let a relay promise. */
class PartitionProgressTest {
  private static final long MS = 1_000_000;

  private PartitionProgress progress = new PartitionProgress(true, Bookmark.unpack(0L));
  private long nowNs = 1_000_000 * MS;

  @Test
  void anIdlePartitionIsReadUpToItsLastLook() {
    look(1000, 5, true, 0);

    assertThat(progress.readUntilNs(4)).isZero();
    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs);
  }

  @Test
  void aLeaderThatWaitsForAFollowerIsNotIdle() {
    look(1000, 5, true, 0);
    long crashedNs = nowNs;
    look(9000, 5, false, 0);
    look(4000, 50, true, 0);

    assertThat(progress.readUntilNs(50)).isEqualTo(crashedNs);
    assertThat(progress.writableNs(50)).isZero();
    look(2000, 50, true, 0);
    assertThat(progress.readUntilNs(50)).isEqualTo(nowNs);
  }

  @Test
  void aBusyPartitionWhoseNewestRecordIsNeverShownPromisesByItsRecords() {
    for (int end = 1; end <= 20; end++) {
      look(100, end, false, 0);
    }

    assertThat(progress.writableNs(20)).isEqualTo(nowNs);
  }

  @Test
  void producersGetTheirOwnTimeoutToNoticeThatALeaderHasVanished() {
    look(1000, 5, true, 0);
    long lostNs = nowNs;
    nowNs += 9000 * MS;
    look(24_000, 5, true, 1);

    assertThat(progress.readUntilNs(5))
        .as("it moves, so that the cluster goes on waiting")
        .isStrictlyBetween(lostNs, lostNs + 1000);
    look(3000, 5, true, 1);
    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs - 35_000 * MS);
  }

  @Test
  void soDoesOneThatWasIdleUntilItHasAskedWhoLeads() {
    look(1000, 5, true, 0);
    nowNs += 9000 * MS;
    look(300_000, 5, true, 1);

    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs - 35_000 * MS);
    assertThat(progress.writableNs(5)).isEqualTo(nowNs - 35_000 * MS);
    assertThat(progress.isBehind(nowNs)).isFalse();
    look(36_000, 5, true, 1);
    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs);
  }

  @Test
  void theWaitForALostLeaderHidesNoBacklog() {
    look(1000, 5, true, 0);
    nowNs += 9000 * MS;
    look(10_000, 9, true, 1);
    var _ = progress.readUntilNs(5);

    assertThat(progress.isBehind(nowNs)).isTrue();
  }

  @Test
  void aPartitionThatHasLongBeenIdleWaitsForAFollowerToo() {
    look(60_000, 5, true, 0);
    long crashedNs = nowNs;
    look(9000, 5, false, 0);

    assertThat(progress.readUntilNs(5)).isEqualTo(crashedNs);
  }

  @Test
  void aLeaderThatHandsOverCostsNoWait() {
    look(1000, 5, true, 0);
    look(100, 5, true, 1);

    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs);
  }

  @Test
  void recordsThatWereWrittenUnwatchedPromiseNothingUntilAllAreRead() {
    look(1000, 500, true, 0);

    assertThat(progress.writableNs(499)).isZero();
    assertThat(progress.writableNs(500)).isEqualTo(nowNs);
  }

  @Test
  void aNewRelayAllowsForABrokerThatHasRestartedSinceTheLastRecord() {
    progress = new PartitionProgress(false, Bookmark.unpack(3L));
    look(4000, 5, true, 4);

    assertThat(progress.readUntilNs(5)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void aNewRelayGoesOnWaitingForALostLeadersProducers(int recordEpoch) {
    look(1000, 5, true, 0);
    nowNs += 9000 * MS;
    look(6000, 5, true, 1);
    handOver(recordEpoch);
    handOver(recordEpoch);
    look(6000, 5, true, 1);
    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs - 35_000 * MS);

    look(330_000, 5, true, 1);
    handOver(recordEpoch);
    look(100, 5, true, 1);
    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void aLeaderThatChangedBetweenTwoRelaysMayHaveBeenLost(int recordEpoch) {
    look(1000, 5, true, 0);
    handOver(recordEpoch);
    look(6000, 5, true, 1);

    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs - 35_000 * MS);
  }

  @Test
  void oneThatWasSeenToHandOverCostsTheNextRelayNoWait() {
    look(1000, 5, true, 0);
    look(100, 5, true, 1);
    handOver(0);
    look(100, 5, true, 1);

    assertThat(progress.readUntilNs(5)).isEqualTo(nowNs);
  }

  private void handOver(int recordEpoch) {
    Bookmark kept = Bookmark.unpack(progress.bookmark(recordEpoch).pack());
    assertThat(kept.recordEpoch()).isEqualTo(recordEpoch);
    progress = new PartitionProgress(true, kept);
  }

  private void look(int forMs, long end, boolean isWhole, int epoch) {
    for (int ms = 0; ms < forMs; ms += 100) {
      nowNs += 100 * MS;
      progress.ended(new Brokers.End(end, isWhole, epoch), nowNs, nowNs);
    }
  }
}
