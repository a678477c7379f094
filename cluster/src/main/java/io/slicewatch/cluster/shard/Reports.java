package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.ShardLoad.HotKey;
import io.slicewatch.cluster.shard.ShardStatus.RuleStatus;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.program.RuleVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes a running copy: its load for the balancer, and its status for operators. */
final class Reports {
  private static final int ROW_SAMPLE = 64;
  private static final long USUAL_DELAY_NS = 700_000_000;

  private final ShardSite site;
  private final Checker checker;
  private final Headway headway = new Headway();
  private final LoadSample sample;
  private final StallWatch stall = new StallWatch();
  private long lastNs;
  private long lastCpuNs;
  private long lastEvents;
  private long lastLagNs;
  private long lastOverdueNs;
  private long lastBackloggedNs;
  private List<HotKey> hotKeys = List.of();

  Reports(ShardSite site, Checker checker, LoadSample sample) {
    this.site = site;
    this.checker = checker;
    this.sample = sample;
    this.lastNs = site.context.monotonicNs();
    this.lastCpuNs = site.cpuNs();
    this.lastBackloggedNs = checker.pace().backloggedNs();
  }

  /** The load since the last call. */
  ShardLoad load() {
    long nowNs = site.context.monotonicNs();
    double elapsedNs = Math.max(1, nowNs - lastNs);
    double cores = (site.cpuNs() - lastCpuNs) / elapsedNs;
    double eventsPerSecond = (checker.intake().events() - lastEvents) * 1e9 / elapsedNs;
    long lagNs = lagNs();
    double speed = 1 - (lagNs - lastLagNs) / elapsedNs;
    headway.note(checker.parts().latestCutNs(), nowNs);
    // Work that waits for a source is only put off, so its range must not look idle meanwhile.
    long overdueNs = checker.intake().frontiers().overdueNs();
    speed -= (overdueNs - lastOverdueNs) / elapsedNs;
    lastOverdueNs = overdueNs;
    double backlogShare = (checker.pace().backloggedNs() - lastBackloggedNs) / elapsedNs;
    lastLagNs = lagNs;
    lastBackloggedNs = checker.pace().backloggedNs();
    lastNs = nowNs;
    lastCpuNs = site.cpuNs();
    lastEvents = checker.intake().events();
    watchForStall((long) elapsedNs);
    LoadSample.Summary steps = sample.summarize(eventsPerSecond);
    hotKeys = steps.hotKeys();
    Parts parts = checker.parts();
    long[] rows = parts.isWhole() ? parts.whole().sampleRows(ROW_SAMPLE) : new long[0];
    return new ShardLoad(
        site.copy.id(),
        cores,
        eventsPerSecond,
        parts.rows(),
        parts.neededBytes(),
        lagNs,
        speed,
        backlogShare,
        steps.work(),
        LoadSample.split(rows, site.range),
        hotKeys,
        parts.isWhole() ? drained(parts.whole()) : List.of(),
        runawayStopsNs(),
        site.change(),
        parts.isWhole()
            ? checker
                .shares()
                .review(
                    parts.whole(),
                    checker.intake().frontiers()::ofRule,
                    checker.isStuckForMemory()
                        && parts.whole().isLargePartOfBudget(site.copiesHere()),
                    (long) elapsedNs)
            : Map.of(),
        parts.isWhole()
            ? checker.shares().useByRule(parts.whole(), site.map().settings())
            : Map.of(),
        parts.givenUpRule().isPresent(),
        Math.max(1, parts.heldRows()),
        parts.tileBytes());
  }

  private void watchForStall(long elapsedNs) {
    long progress = 0;
    for (Engine engine : checker.parts().engines()) {
      for (RuleVersion rule : engine.program().rules()) {
        progress += engine.cutNs(rule.index());
      }
      progress += engine.stats().stream().mapToLong(RuleStats::steps).sum();
    }
    if (stall.review(checker.shouldWork(), progress, elapsedNs)) {
      Shard.LOG.warn("{} is {}", site, stall.describe());
    }
  }

  /** A slow copy takes in only what it can hold, so most of its backlog is still in the lanes. */
  private long lagNs() {
    long takenNs = Math.max(0, checker.intake().frontiers().commonNs());
    return checker.lagNs() + Math.max(0, site.services.clock().nowNs() - takenNs - USUAL_DELAY_NS);
  }

  private Map<Integer, Long> runawayStopsNs() {
    Map<Integer, Long> stopsNs = new TreeMap<>();
    for (RuleVersion rule : site.program().rules()) {
      long cutNs = checker.parts().cutNs(rule.index());
      if (rule.removedNs() != Long.MAX_VALUE
          && cutNs < rule.untilNs() - 1
          && checker.isInStorm(rule.index())) {
        stopsNs.put(rule.index(), Math.max(rule.fromNs(), Math.max(0, cutNs) + 1));
      }
    }
    return stopsNs;
  }

  private List<Integer> drained(Engine engine) {
    return engine.program().rules().stream()
        .filter(rule -> rule.untilNs() == Long.MAX_VALUE)
        .filter(rule -> rule.drainFromNs() != Long.MAX_VALUE)
        .filter(rule -> engine.cutNs(rule.index()) >= rule.drainFromNs())
        .map(RuleVersion::index)
        .filter(rule -> engine.cutNs(rule) == Engine.ABANDONED || engine.holdsNothing(rule))
        .toList();
  }

  /** The status of a copy that has no state yet. */
  static ShardStatus waiting(ShardSite site, String phase) {
    return new ShardStatus(
        site.copy.id(), phase, 0, 0, 0, 0, 0, 0, 0, 0, -1, 0, 0, 0, List.of(), List.of());
  }

  ShardStatus status(Checkpoints checkpoints, TwinDigests digests) {
    Parts parts = checker.parts();
    Frontiers frontiers = checker.intake().frontiers();
    List<RuleStatus> rules = parts.isWhole() ? rules(parts.whole(), frontiers) : List.of();
    long leadNs = rules.stream().mapToLong(RuleStatus::cutNs).max().orElse(frontiers.commonNs());
    Inbox inbox = checker.intake().inbox();
    return new ShardStatus(
        site.copy.id(),
        phase(),
        Math.max(0, site.services.clock().nowNs() - Math.max(0, leadNs)),
        headway.speed(),
        checker.intake().events(),
        parts.rows(),
        parts.bytes(),
        inbox.memoryBytes(),
        inbox.spilledBytes(),
        site.publisher.unpublished().stream().mapToLong(VerdictBatch::count).sum(),
        checkpoints.ageNs(),
        checkpoints.sizeBytes(),
        digests.compared(),
        digests.mismatches(),
        rules,
        hotKeys);
  }

  private String phase() {
    if (checker.isOutOfMemory()) {
      return "out of memory: add a node, or give this one more memory or disk. Or dismiss gaps, or remove a rule";
    } else if (stall.isStalled()) {
      return stall.describe();
    }
    return checker
        .parts()
        .givenUpRule()
        .map(rule ->
            "not checking rule %s, which met an error in Slicewatch: remove or change the rule"
                .formatted(rule.name()))
        .orElse(checker.parts().isWhole() ? "running" : "merging");
  }

  private List<RuleStatus> rules(Engine engine, Frontiers frontiers) {
    Map<Integer, RuleStats> statsByRule = new HashMap<>();
    engine.stats().forEach(stats -> statsByRule.put(stats.rule(), stats));
    List<RuleStatus> rules = new ArrayList<>();
    for (RuleVersion rule : engine.program().rules()) {
      if (engine.cutNs(rule.index()) < rule.untilNs()) {
        Frontiers.Wait wait = frontiers.waitOf(rule.index());
        boolean waits =
            wait != null
                && wait.explainsLag(engine.cutNs(rule.index()), site.services.clock().nowNs());
        rules.add(rule(engine, rule, statsByRule.get(rule.index()), waits ? wait : null));
      }
    }
    return rules;
  }

  private RuleStatus rule(
      Engine engine, RuleVersion rule, @Nullable RuleStats stats, Frontiers.@Nullable Wait wait) {
    Map<String, Long> byState = new LinkedHashMap<>();
    Map<String, Long> byAge = new LinkedHashMap<>();
    if (stats != null) {
      for (int state = 0; state < stats.byState().length; state++) {
        byState.merge(rule.stateName(state), stats.byState()[state], Long::sum);
      }
      for (int age = 0; age < stats.byAge().length; age++) {
        byAge.put(
            age < RuleStats.AGES.size() ? label(RuleStats.AGES.get(age)) : "older",
            stats.byAge()[age]);
      }
    }
    Sieve sieve = engine.sieve();
    return new RuleStatus(
        rule.name(),
        rule.version(),
        Math.max(0, engine.cutNs(rule.index())),
        stats == null ? 0 : stats.matches(),
        sieve == null ? 0 : sieve.taken(rule.index()),
        checker.shares().stepsPerSecond(rule.index()),
        checker.isInStorm(rule.index()),
        !engine.gaps().holdsNothing(rule.index()),
        wait == null ? -1 : wait.lane(),
        wait == null ? "" : wait.type(),
        byState,
        byAge,
        engine.rememberedKeys(rule.index()),
        stats == null ? 0 : stats.passed(),
        stats == null ? 0 : stats.failed());
  }

  private static String label(Duration age) {
    if (age.toDays() > 0) {
      return age.toDays() + "d";
    }
    return age.toHours() > 0 ? age.toHours() + "h" : age.toMinutes() + "m";
  }
}
