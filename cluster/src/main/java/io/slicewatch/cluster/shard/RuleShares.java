package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures each rule's work in one copy, and finds the rules that should be suspended.
 *
 * <p>A rule <em>runs away</em> if, since it fell behind the others, it has taken far more steps
 * than its events and instances account for. So a great many deadlines or children, which end, are
 * no runaway, and nor is a rule that merely has more events than the cluster can check. Those slow
 * the other rules down instead, and lose nothing. It is suspended once it has lost half a minute
 * both to the clock and to the other rules. In a backlog all rules lose to the clock together, and
 * after one the cheap rules may catch up first, so neither loss alone is a rule's own doing.
 *
 * <p>A node that is out of memory stops every rule. If that lasts, the rule that takes the most
 * bytes is suspended, and if it lasts as long again, the next.
 */
final class RuleShares {
  /**
   * A rule that is this far behind its own frontier slows the other rules down, or is suspended.
   */
  static final long MOST_LAG_NS = TimeUnit.SECONDS.toNanos(30);

  /** A rule's steps are counted against it while it is this far behind its own frontier. */
  private static final long BEHIND_NS = TimeUnit.SECONDS.toNanos(5);

  /** Time for idle rows to reach the disk, and for ranges to move to nodes that have room. */
  private static final long MOST_FULL_NS = TimeUnit.SECONDS.toNanos(60);

  /** Twins must name the same rule, and may rank them differently, so each adds one this often. */
  private static final long NEXT_HEAVIEST_NS = TimeUnit.SECONDS.toNanos(10);

  private static final String RAN_AWAY = "it fell 30 s behind, with more work than a rule's share";

  private static final long MOST_STEPS_EACH = 100;
  private static final long SPARE_STEPS = 100_000;

  /**
   * A rule at one report.
   *
   * @param stepsAtPace its steps a second, less those with which it caught up
   * @param spareSteps how many more it may take, while it stays behind, without running away
   * @param othersNs the furthest cut of the other rules, or 0 if there is none
   * @param lostNs how much further it has fallen behind, in the periods in which it could work
   */
  private record Account(
      RuleStats stats,
      long cutNs,
      long othersNs,
      double stepsPerSecond,
      double stepsAtPace,
      long spareSteps,
      long lostNs) {
    long instances() {
      return LongStream.of(stats.byState()).sum();
    }
  }

  private Map<Integer, Account> accounts = Map.of();

  /**
   * For how long the node has been out of memory with no rule stopped or added. The time in which
   * its furthest rule works off what it had taken in does not count, since that may yet free the
   * memory.
   */
  private long fullNs;

  private List<Integer> running = List.of();
  private long furthestNs;

  /**
   * Takes stock after some time, and returns the rules to suspend, each with its reason. Of those
   * that fill the memory, the heaviest comes first.
   *
   * @param isOutOfMemory whether the copy is stuck for want of memory, and takes a large part of it
   */
  Map<String, String> review(
      Engine engine, IntToLongFunction frontierNs, boolean isOutOfMemory, long elapsedNs) {
    Map<Integer, Account> next = new TreeMap<>();
    List<RuleVersion> furthestFirst =
        engine.program().rules().stream()
            .filter(rule -> rule.untilNs() == Long.MAX_VALUE)
            .filter(rule -> engine.cutNs(rule.index()) != Engine.ABANDONED)
            .sorted(
                Comparator.comparingLong((RuleVersion rule) -> engine.cutNs(rule.index()))
                    .reversed())
            .toList();
    for (RuleStats stats : engine.stats()) {
      long cutNs = Math.max(0, engine.cutNs(stats.rule()));
      String name = engine.program().rule(stats.rule()).name();
      long othersNs =
          furthestFirst.stream()
              .filter(other -> !other.name().equals(name))
              .mapToLong(other -> Math.max(0, engine.cutNs(other.index())))
              .findFirst()
              .orElse(0);
      boolean isBehind = frontierNs.applyAsLong(stats.rule()) - cutNs > BEHIND_NS;
      Account before = accounts.get(stats.rule());
      next.put(stats.rule(), after(before, stats, cutNs, othersNs, isBehind, elapsedNs));
    }
    long furthestBeforeNs = furthestNs;
    furthestNs = furthestFirst.isEmpty() ? 0 : engine.cutNs(furthestFirst.getFirst().index());
    boolean hasTakenEvents = matchesIn(next) > matchesIn(accounts) && furthestNs > furthestBeforeNs;
    accounts = next;
    List<Integer> ranBefore = running;
    running = furthestFirst.stream().map(RuleVersion::index).sorted().toList();
    fullNs =
        isOutOfMemory && running.equals(ranBefore) ? fullNs + (hasTakenEvents ? 0 : elapsedNs) : 0;
    Map<String, String> reasons = new LinkedHashMap<>();
    for (Account each : next.values()) {
      RuleVersion rule = engine.program().rule(each.stats.rule());
      if (rule.untilNs() == Long.MAX_VALUE
          && each.spareSteps < 0
          && each.lostNs > MOST_LAG_NS - BEHIND_NS) {
        reasons.put(rule.name(), RAN_AWAY);
      }
    }
    if (fullNs > MOST_FULL_NS && !isFullOfDoubt(engine)) {
      heaviest(engine).forEach(rule -> reasons.put(rule, ShardLoad.FILLED_MEMORY));
    }
    return reasons;
  }

  private static long matchesIn(Map<Integer, Account> accounts) {
    return accounts.values().stream().mapToLong(account -> account.stats.matches()).sum();
  }

  /** Returns the rules that take the most memory. One that is alone keeps no other waiting. */
  private List<String> heaviest(Engine engine) {
    long[] bytes = engine.bytesByRule();
    Map<String, Long> byName = new TreeMap<>();
    running.forEach(
        rule -> byName.merge(engine.program().rule(rule).name(), bytes[rule], Long::sum));
    long mostBytes = byName.values().stream().mapToLong(each -> each).max().orElse(0);
    if (byName.size() < 2) {
      return List.of();
    }
    return byName.entrySet().stream()
        .filter(rule -> rule.getValue() > mostBytes / 4)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(1 + (fullNs - MOST_FULL_NS) / NEXT_HEAVIEST_NS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Doubt follows from faults, and dismissing their gaps frees it with no instance lost. */
  private static boolean isFullOfDoubt(Engine engine) {
    return engine.gaps().bytes() > engine.bytes() / 2;
  }

  private static Account after(
      @Nullable Account before,
      RuleStats stats,
      long cutNs,
      long othersNs,
      boolean isBehind,
      long elapsedNs) {
    long steps = before == null ? 0 : stats.steps() - before.stats.steps();
    long matches = before == null ? 0 : stats.matches() - before.stats.matches();
    double perSecond = (double) Math.max(0, steps + matches) * 1e9 / (double) elapsedNs;
    long judgedNs = before == null ? 0 : cutNs - before.cutNs;
    double atPace = perSecond * (double) elapsedNs / (double) Math.max(elapsedNs, judgedNs);
    if (before == null || !isBehind) {
      long spareSteps = SPARE_STEPS + MOST_STEPS_EACH * LongStream.of(stats.byState()).sum();
      return new Account(stats, cutNs, othersNs, perSecond, atPace, spareSteps, 0);
    }
    // With no step it waited, as for the verdict log, and that is not its own doing.
    long dueNs = steps > 0 ? Math.clamp(othersNs - before.othersNs, 0, elapsedNs) : 0;
    return new Account(
        stats,
        cutNs,
        othersNs,
        perSecond,
        atPace,
        before.spareSteps + MOST_STEPS_EACH * matches - steps,
        Math.clamp(before.lostNs + dueNs - judgedNs, 0, Math.max(0, othersNs - cutNs)));
  }

  /** What the rules of metered teams used at the last review. */
  Map<String, ShardLoad.RuleUse> useByRule(Engine engine, Settings settings) {
    Set<String> metered =
        TeamSettings.allIn(settings).stream()
            .filter(TeamSettings::isMetered)
            .map(TeamSettings::name)
            .collect(Collectors.toSet());
    Map<String, ShardLoad.RuleUse> uses = new TreeMap<>();
    for (RuleVersion rule : engine.program().rules()) {
      if (rule.untilNs() == Long.MAX_VALUE && metered.contains(TeamNames.teamOf(rule.name()))) {
        Account account = accounts.get(rule.index());
        long keys = engine.rememberedKeys(rule.index());
        uses.merge(
            rule.name(),
            account == null
                ? new ShardLoad.RuleUse(keys, 0)
                : new ShardLoad.RuleUse(
                    account.instances() + keys, Math.round(account.stepsAtPace)),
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
