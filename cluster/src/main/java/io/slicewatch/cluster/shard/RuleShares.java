package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.rules.TeamNames;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures each rule's work in one copy, and finds the rules that should be suspended.
 *
 * <p>A rule <em>runs away</em> if, since it fell behind the others, it has taken far more steps
 * than its events and instances account for. So a great many deadlines or children, which end, are
 * no runaway, and nor is a rule that merely has more events than the cluster can check. Those slow
 * the lanes down instead, and lose nothing.
 */
final class RuleShares {
  /** A rule that is this far behind its own frontier slows the lanes down, or is suspended. */
  static final long MOST_LAG_NS = TimeUnit.SECONDS.toNanos(30);

  /** A copy takes in little more than it has judged, so only a rule on its own lags by this. */
  private static final long BEHIND_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long MOST_STEPS_EACH = 100;
  private static final long SPARE_STEPS = 100_000;

  /**
   * A rule at one report.
   *
   * @param stepsAtPace its steps a second, less those with which it caught up
   * @param spareSteps how many more it may take, while it stays behind, without running away
   * @param lostNs how much further it has fallen behind, in the periods in which it could work
   */
  private record Account(
      RuleStats stats,
      long cutNs,
      double stepsPerSecond,
      double stepsAtPace,
      long spareSteps,
      long lostNs) {}

  private Map<Integer, Account> accounts = Map.of();

  /** Takes stock after some time, and returns the names of the rules to suspend. */
  List<String> review(Engine engine, Frontiers frontiers, long elapsedNs) {
    Map<Integer, Account> next = new HashMap<>();
    for (RuleStats stats : engine.stats()) {
      long cutNs = Math.max(0, engine.cutNs(stats.rule()));
      boolean isBehind = frontiers.ofRule(stats.rule()) - cutNs > BEHIND_NS;
      next.put(stats.rule(), after(accounts.get(stats.rule()), stats, cutNs, isBehind, elapsedNs));
    }
    accounts = next;
    return next.values().stream()
        .filter(each -> each.spareSteps < 0 && each.lostNs > MOST_LAG_NS - BEHIND_NS)
        .map(each -> engine.program().rule(each.stats.rule()))
        .filter(rule -> rule.untilNs() == Long.MAX_VALUE)
        .map(rule -> rule.name())
        .distinct()
        .sorted()
        .toList();
  }

  private static Account after(
      @Nullable Account before, RuleStats stats, long cutNs, boolean isBehind, long elapsedNs) {
    long steps = before == null ? 0 : stats.steps() - before.stats.steps();
    long matches = before == null ? 0 : stats.matches() - before.stats.matches();
    double perSecond = (double) Math.max(0, steps + matches) * 1e9 / (double) elapsedNs;
    long judgedNs = before == null ? 0 : cutNs - before.cutNs;
    double atPace = perSecond * (double) elapsedNs / (double) Math.max(elapsedNs, judgedNs);
    if (before == null || !isBehind) {
      long spareSteps = SPARE_STEPS + MOST_STEPS_EACH * LongStream.of(stats.byState()).sum();
      return new Account(stats, cutNs, perSecond, atPace, spareSteps, 0);
    }
    // With no step it waited, as for the verdict log, and that is not its own doing.
    long lostNs = (steps > 0 ? elapsedNs : 0) - (cutNs - before.cutNs);
    return new Account(
        stats,
        cutNs,
        perSecond,
        atPace,
        before.spareSteps + MOST_STEPS_EACH * matches - steps,
        Math.max(0, before.lostNs + lostNs));
  }

  /** What the rules of metered teams used at the last review. */
  Map<String, ShardLoad.RuleUse> useByRule(Program program, Settings settings) {
    Set<String> metered =
        TeamSettings.allIn(settings).stream()
            .filter(TeamSettings::isMetered)
            .map(TeamSettings::name)
            .collect(Collectors.toSet());
    Map<String, ShardLoad.RuleUse> uses = new TreeMap<>();
    for (Account account : accounts.values()) {
      RuleVersion rule = program.rule(account.stats.rule());
      if (rule.untilNs() == Long.MAX_VALUE && metered.contains(TeamNames.teamOf(rule.name()))) {
        long instances = LongStream.of(account.stats.byState()).sum();
        uses.merge(
            rule.name(),
            new ShardLoad.RuleUse(instances, Math.round(account.stepsAtPace)),
            ShardLoad.RuleUse::plus);
      }
    }
    uses.values().removeIf(new ShardLoad.RuleUse(0, 0)::equals);
    return uses;
  }

  boolean runsAway(int rule) {
    Account account = accounts.get(rule);
    return account != null && account.spareSteps < 0;
  }

  /** Its events and its other steps together. */
  double stepsPerSecond(int rule) {
    Account account = accounts.get(rule);
    return account == null ? 0 : account.stepsPerSecond;
  }
}
