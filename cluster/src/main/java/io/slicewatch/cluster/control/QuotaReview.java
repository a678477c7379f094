package io.slicewatch.cluster.control;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.shard.ShardLoad.RuleUse;
import io.slicewatch.cluster.teams.Quota;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds a team that stays over its quota of instances or steps, and its rule that uses most. */
final class QuotaReview {
  /**
   * A suspension loses alerts, so a burst, or the doubt that follows a fault, must not cause one.
   */
  private static final int SECONDS_OF_GRACE = 60;

  /** A rule to suspend. */
  record Excess(String rule, String reason) {}

  private record Account(String team, Quota quota) {}

  private Map<Account, Integer> secondsOver = Map.of();

  /** Call this once a second. */
  @Nullable Excess review(Settings settings, Map<String, RuleUse> useByRule) {
    Map<Account, Map<String, Long>> amounts = new LinkedHashMap<>();
    useByRule.forEach((rule, use) -> {
      String team = TeamNames.teamOf(rule);
      amounts
          .computeIfAbsent(new Account(team, Quota.INSTANCES), _ -> new TreeMap<>())
          .put(rule, use.instances());
      amounts
          .computeIfAbsent(new Account(team, Quota.STEPS), _ -> new TreeMap<>())
          .put(rule, use.stepsPerSecond());
    });
    Map<Account, Integer> stillOver = new HashMap<>();
    Excess excess = null;
    for (Map.Entry<Account, Map<String, Long>> each : amounts.entrySet()) {
      Account account = each.getKey();
      TeamSettings team = TeamSettings.find(settings, account.team);
      long total = each.getValue().values().stream().mapToLong(Long::longValue).sum();
      if (team == null || team.allows(account.quota, total)) {
        continue;
      }
      int seconds = secondsOver.getOrDefault(account, 0) + 1;
      stillOver.put(account, seconds);
      if (seconds > SECONDS_OF_GRACE) {
        String rule =
            Collections.max(each.getValue().entrySet(), Map.Entry.comparingByValue()).getKey();
        excess =
            new Excess(
                rule,
                Change.SUSPENDED_BY_QUOTA
                    + total
                    + ", and that was over "
                    + team.describe(account.quota));
      }
    }
    secondsOver = stillOver;
    return excess;
  }
}
