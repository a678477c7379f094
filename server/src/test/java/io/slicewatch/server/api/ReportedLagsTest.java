package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneStatus.Allowance;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.shard.ShardStatus.RuleStatus;
import io.slicewatch.rules.RuleSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code status} makes of how far rules have been judged. */
class ReportedLagsTest {
  private static final long MS = 1_000_000;
  static final long NOW_NS = 1_800_000_000_000L * MS;
  private static final StatedDelays DELAYS = new StatedDelays(Map.of("held", 30_000L));

  @Test
  void aRuleWaitsForASourceOnlyIfThatMakesItLate() {
    assertThat(RuleView.waitsFor(heldAt(NOW_NS - 900 * MS), NOW_NS)).isNull();
    assertThat(RuleView.waitsFor(heldAt(NOW_NS - 3000 * MS), NOW_NS))
        .isEqualTo("a source of hold in lane 1");
  }

  /** The survey reads its clock a little after the shard did. */
  @Test
  void aShardThatHasJudgedNothingHasNoLag() {
    assertThat(Survey.leadingLagMs(shardAt(0), NOW_NS + MS)).isNull();
    assertThat(Survey.leadingLagMs(shardAt(NOW_NS - 900 * MS), NOW_NS + MS)).isEqualTo(900);
  }

  @Test
  void theClusterIsAsFarBehindAsItsSlowestRuleAndSaysWhichThatIs() {
    List<RuleView> rules =
        List.of(rule("quiet", 491, null, null), rule("busy", 153_000, null, null));

    assertThat(StatusReport.lagMs(491L, rules)).isEqualTo(153_000);
    assertThat(StatusWaits.ofLateRule(rules, DELAYS).map(StatusWaits.Wait::reason))
        .contains("rule busy is 153 s behind");
  }

  @Test
  void aCopyThatIsTooBusyToTellOfItsRulesCountsToo() {
    List<RuleView> rules = List.of(rule("r", 491, null, null));

    assertThat(StatusReport.lagMs(7000L, rules)).isEqualTo(7000);
    assertThat(StatusWaits.ofLateRule(rules, DELAYS)).isEmpty();
  }

  @Test
  void aStatedDelayIsLagButNoWaitAndASuspendedRuleIsNeither() {
    List<RuleView> rules =
        List.of(
            rule("posted", 60_000, "a source of hold in lane 1", null),
            rule("held", 31_000, null, null),
            rule("stopped", 153_000, null, "an operator said so"));

    assertThat(StatusReport.lagMs(491L, rules)).isEqualTo(60_000);
    assertThat(StatusWaits.ofLateRule(rules, DELAYS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "0, stands still",
    "0.5, loses 30 s a minute",
    "1, is not gaining",
    "3, at this pace will catch up in 20 s",
    "1000, at this pace will catch up in 1 s"
  })
  void aBacklogHasItsTrendAndTheLeastAllowanceOfAnyLane(double speed, String trend) {
    List<Allowance> lanes =
        List.of(new Allowance(0, 565_000 * MS, 9L << 30), new Allowance(0, 570_000 * MS, 3L << 30));

    assertThat(BacklogText.of(40_000, speed, lanes))
        .isEqualTo(
            "checking is 40 s behind, and "
                + trend
                + ". The backlog may grow by 565 s, or by 3072 MiB on the fullest disk");
  }

  @Test
  void aLaneBlamesTheShardsOnlyIfTheyHaveUsedUpItsAllowance() {
    assertThat(BacklogText.whyHeldBack(new Allowance(0, MS, 1))).contains("older events");
    assertThat(BacklogText.whyHeldBack(new Allowance(0, 0, 1))).endsWith("shards are behind");
    assertThat(BacklogText.whyHeldBack(new Allowance(0, 0, 0))).contains("a disk is too low");
  }

  static RuleView rule(
      String name, long lagMs, @Nullable String waitsFor, @Nullable String suspended) {
    return new RuleView(
        name, "", false, 0, 0, 0, Map.of(), Map.of(), 0, lagMs, 0, waitsFor, suspended, List.of(),
        false, false);
  }

  @Test
  void aRuleMayLagByTheLongestDelayOfItsTypesInAnyLane() {
    RuleSet rules =
        RuleSet.compile(
            """
            event hold(id: key) event capture(id: key) event login(id: key)
            rule settled per id { expect hold followed by capture within 5s }
            rule once per id { expect login at most once in any 1h }
            """);
    StatedDelays delays =
        StatedDelays.of(
            Stream.of(Map.of("hold", 20_000 * MS), Map.of("hold", MS, "capture", 9000 * MS)),
            rules);

    assertThat(delays.msByRule()).isEqualTo(Map.of("settled", 20_000L, "once", 0L));
    assertThat(delays.leastMs(Set.of())).isZero();
    assertThat(delays.leastMs(Set.of("once"))).isEqualTo(20_000);
  }

  static ShardStatus shardAt(long cutNs) {
    return new ShardStatus(
        1,
        "running",
        NOW_NS - cutNs,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(heldAt(cutNs)),
        List.of());
  }

  private static RuleStatus heldAt(long cutNs) {
    return new RuleStatus(
        "r", "v", cutNs, 0, 0, 0, false, false, 1, "hold", Map.of(), Map.of(), 0, 0, 0);
  }
}
