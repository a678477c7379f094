package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.ShardMessage.Standing;
import org.junit.jupiter.api.Test;

class LeadTest {
  private static final long MS = 1_000_000;
  private static final long CLOCK = 1_000_000 * MS;

  private final Lead lead = new Lead();

  private void hear(long behindMs, boolean winsTies, long atMs) {
    lead.hear(
        7,
        new Standing(CLOCK - behindMs * MS, false),
        new Lead.Relation(true, true, winsTies),
        atMs * MS);
  }

  private boolean leads(long behindMs, long atMs) {
    return lead.leads(CLOCK - behindMs * MS, atMs * MS);
  }

  private boolean isSpare(long behindMs, long atMs) {
    return lead.isSpare(CLOCK - behindMs * MS, atMs * MS);
  }

  @Test
  void ofTwoLevelTwinsExactlyOneIsSpare() {
    assertThat(Lead.winsTies(7, 8)).isNotEqualTo(Lead.winsTies(8, 7));
    hear(1000, true, 0);
    assertThat(isSpare(900, 1)).isTrue();
    hear(900, false, 2);
    assertThat(leads(1000, 3)).isTrue();
    assertThat(isSpare(1000, 3)).isFalse();
  }

  @Test
  void theCopyThatIsClearlyAheadLeadsWhoeverWinsTies() {
    hear(3000, true, 0);
    assertThat(leads(1000, 1)).isTrue();
    hear(1000, false, 2);
    assertThat(isSpare(3000, 3)).isTrue();
  }

  @Test
  void aCopyLeadsWithinASecondOfItsTwinFallingSilentOrStandingStill() {
    hear(1000, true, 0);
    assertThat(isSpare(9000, 800)).isTrue();
    hear(1000, true, 850);
    assertThat(leads(9000, 1000)).isTrue();
  }

  @Test
  void aTwinIsSpareHoweverLateAlertsAreUntilItTrailsByMinutes() {
    hear(400_000, true, 0);
    assertThat(isSpare(403_000, 1)).isTrue();
    assertThat(isSpare(579_000, 1)).isTrue();
    assertThat(isSpare(581_000, 1)).isFalse();
    assertThat(leads(581_000, 1)).isFalse();
  }

  @Test
  void aTwinPausesOnlyForALiveLeaderThatAnswersThoughItMayWaitForInput() {
    long reachedNs = CLOCK - 9000 * MS;
    hear(5000, true, 0);
    hear(5000, true, 3000);
    assertThat(lead.liveLeaderNs(reachedNs, 4000 * MS)).hasValue(CLOCK - 5000 * MS);
    assertThat(lead.liveLeaderNs(CLOCK - 200_000 * MS, 4000 * MS)).isEmpty();
    assertThat(lead.liveLeaderNs(reachedNs, 4600 * MS)).isEmpty();

    lead.hear(8, new Standing(CLOCK, true), new Lead.Relation(true, false, false), 4600 * MS);
    assertThat(lead.liveLeaderNs(reachedNs, 4600 * MS)).isEmpty();
  }

  @Test
  void aBlocksLeadChangesWhoPausesOnlyIfTheChosenTwinStandsStill() {
    hear(57_500, false, 0);
    assertThat(lead.liveLeaderNs(CLOCK - 60_000 * MS, 1)).isEmpty();

    hear(57_000, true, 0);
    assertThat(lead.liveLeaderNs(CLOCK - 54_500 * MS, 1)).isPresent();
    hear(57_000, true, 2000);
    assertThat(lead.liveLeaderNs(CLOCK - 54_500 * MS, 2000 * MS)).isEmpty();
  }

  @Test
  void aNewCopyHasCaughtUpOnceItIsLevelWithItsTwinHoweverLateBothAre() {
    lead.hear(8, new Standing(0, true), new Lead.Relation(true, false, false), 0);
    assertThat(lead.isLevel(0, 0)).as("level with another new copy").isFalse();
    hear(100_000, true, 0);
    assertThat(lead.isLevel(CLOCK - 102_000 * MS, 1)).isFalse();
    assertThat(lead.isLevel(CLOCK - 100_200 * MS, 1)).isTrue();
  }
}
