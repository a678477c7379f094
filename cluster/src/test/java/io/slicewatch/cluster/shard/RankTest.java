package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.Rank.Role;
import io.slicewatch.cluster.shard.ShardMessage.Standing;
import org.junit.jupiter.api.Test;

class RankTest {
  private static final long MS = 1_000_000;
  private static final long CLOCK = 1_000_000 * MS;

  private final Rank rank = new Rank();

  private void hear(long behindMs, boolean winsTies, long atMs) {
    rank.hear(
        7,
        new Standing(CLOCK - behindMs * MS, false),
        new Rank.Relation(true, true, winsTies),
        atMs * MS);
  }

  private Role role(long behindMs, long atMs) {
    return rank.role(CLOCK - behindMs * MS, CLOCK, atMs * MS);
  }

  @Test
  void ofTwoLevelTwinsExactlyOneGivesWay() {
    assertThat(Rank.winsTies(7, 8)).isNotEqualTo(Rank.winsTies(8, 7));
    hear(1000, true, 0);
    assertThat(role(900, 1)).isEqualTo(Role.GIVES_WAY);
    hear(900, false, 2);
    assertThat(role(1000, 3)).isEqualTo(Role.LEADS);
  }

  @Test
  void theCopyThatIsClearlyAheadLeadsWhoeverWinsTies() {
    hear(3000, true, 0);
    assertThat(role(1000, 1)).isEqualTo(Role.LEADS);
    hear(1000, false, 2);
    assertThat(role(3000, 3)).isEqualTo(Role.GIVES_WAY);
  }

  @Test
  void aCopyLeadsWithinASecondOfItsTwinFallingSilentOrStandingStill() {
    hear(1000, true, 0);
    assertThat(role(9000, 800)).isEqualTo(Role.GIVES_WAY);
    hear(1000, true, 850);
    assertThat(role(9000, 1000)).isEqualTo(Role.LEADS);
  }

  @Test
  void itGivesWayOnlyWhileThatKeepsAlertsPromptAndItsOwnLagIsBounded() {
    hear(6000, true, 0);
    assertThat(role(9000, 1)).isEqualTo(Role.FOLLOWS);
    hear(1000, true, 2);
    assertThat(role(59_000, 3)).isEqualTo(Role.GIVES_WAY);
    assertThat(role(61_000, 3)).isEqualTo(Role.FOLLOWS);
  }

  @Test
  void aNewCopyHasCaughtUpOnceItIsLevelWithItsTwinHoweverLateBothAre() {
    rank.hear(8, new Standing(0, true), new Rank.Relation(true, false, false), 0);
    assertThat(rank.isLevel(0, 0)).as("level with another new copy").isFalse();
    hear(100_000, true, 0);
    assertThat(rank.isLevel(CLOCK - 102_000 * MS, 1)).isFalse();
    assertThat(rank.isLevel(CLOCK - 100_200 * MS, 1)).isTrue();
  }
}
