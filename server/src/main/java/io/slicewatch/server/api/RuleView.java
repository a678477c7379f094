package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.rules.ast.Rule;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A rule as operators see it, over all of its versions that still have instances.
 *
 * @param matches the events that it has matched since its shards last started
 * @param sievedMatches those of them that the sieve has kept from the engine
 * @param rememberedKeys those in its windows and look-ups
 * @param lagMs how far behind the cluster's time it has been judged
 * @param stepsPerSecond its work of late, in steps: events, timers, children, verdicts and doubt
 * @param waitsFor why it is further behind than its shards, if it is
 * @param suspended why it is suspended, if it is
 * @param undeclaredTypes its event types that are known to have no source
 * @param inDoubt whether a drop or a gap still puts some of its bindings in doubt
 * @param partial whether its counts and lag leave out some range of keys
 */
record RuleView(
    String name,
    String about,
    boolean shadow,
    long matches,
    long sievedMatches,
    long instances,
    Map<String, Long> instancesByState,
    Map<String, Long> instancesByAge,
    long rememberedKeys,
    @Nullable Long lagMs,
    long stepsPerSecond,
    @Nullable String waitsFor,
    @Nullable String suspended,
    List<String> undeclaredTypes,
    boolean inDoubt,
    boolean partial) {
  static final String OWN_WORK = "its own work";

  private static final int DEAREST = 5;

  /** Posted types are always kept a little behind the others, which is no wait for a source. */
  private static final long PROMPT_NS = 2_000_000_000L;

  static List<RuleView> of(Survey survey, RulesInForce rules) {
    List<ShardStatus> once = survey.oneCopyOfEachRange();
    Map<String, List<ShardStatus.RuleStatus>> byName =
        once.stream()
            .flatMap(shard -> shard.rules().stream())
            .collect(Collectors.groupingBy(ShardStatus.RuleStatus::rule));
    // A copy that is recovering lists no rule, and one that is behind lacks the newest.
    Map<String, Long> rangesByRule =
        once.stream()
            .flatMap(shard -> shard.rules().stream().map(ShardStatus.RuleStatus::rule).distinct())
            .collect(Collectors.groupingBy(rule -> rule, Collectors.counting()));
    long ranges = survey.hasEveryRange() ? once.size() : Long.MAX_VALUE;
    Predicate<String> hasNoSource = TypesInUse.hasNoSource(survey, rules);
    Map<String, String> suspended =
        survey.map().changes().isEmpty() ? Map.of() : survey.map().inForce().suspended();
    Function<String, @Nullable Long> lagsMs = lagsMs(survey);
    return rules.ruleSet().rules().stream()
        .map(rule ->
            of(
                rule,
                byName.getOrDefault(rule.name(), List.of()),
                rangesByRule.getOrDefault(rule.name(), 0L) < ranges
                    && !suspended.containsKey(rule.name()),
                suspended.get(rule.name()),
                hasNoSource,
                suspended.containsKey(rule.name()) && !byName.containsKey(rule.name())
                    ? null
                    : lagsMs.apply(rule.name()),
                survey.nowNs()))
        .toList();
  }

  /**
   * Gives a rule's lag by its name. A leading copy that is too busy to tell of its rules still says
   * how far the furthest of them is. Its twin's rules then say nothing of alerts.
   */
  static Function<String, @Nullable Long> lagsMs(Survey survey) {
    LeadingCopies leading = survey.leadingCopies();
    Map<String, Long> cutsNs = new HashMap<>();
    for (ShardStatus answer : survey.oneCopyOfEachRange()) {
      ShardCopy copy = survey.newCopyAheadOf(requireNonNull(survey.map().shard(answer.copy())));
      ShardStatus shard = survey.shards().get(copy.id());
      if (shard != null && !leading.trails(copy)) {
        shard.rules().forEach(rule -> cutsNs.merge(rule.rule(), rule.cutNs(), Math::min));
      }
    }
    long busyNs =
        survey
            .slowestCopy()
            .map(copy -> survey.busyShardsJudgedNs().get(copy.id()))
            .orElse(Long.MAX_VALUE);
    return name -> {
      long cutNs = Math.min(busyNs, cutsNs.getOrDefault(name, Long.MAX_VALUE));
      return cutNs == Long.MAX_VALUE ? null : AnswerText.lagMs(survey.nowNs(), cutNs);
    };
  }

  /** Whether it is known to have no instance, and no match since its shards started. */
  boolean lacksMatches() {
    return !partial && matches == 0 && instances == 0;
  }

  /** Of the rules that are being checked, the one that is known to be furthest behind. */
  static Optional<RuleView> slowest(List<RuleView> rules) {
    return rules.stream()
        .filter(rule -> rule.suspended == null && rule.lagMs != null)
        .max(Comparator.comparing(rule -> requireNonNull(rule.lagMs)));
  }

  /** The few rules with the most work, dearest first. */
  static List<String> dearest(List<RuleView> rules) {
    return rules.stream()
        .filter(rule -> rule.stepsPerSecond > 0)
        .sorted(Comparator.comparingLong(RuleView::stepsPerSecond).reversed())
        .limit(DEAREST)
        .map(RuleView::name)
        .toList();
  }

  static @Nullable String waitsFor(ShardStatus.RuleStatus rule, long nowNs) {
    if (rule.isInStorm()) {
      return OWN_WORK;
    }
    return rule.waitingLane() < 0 || nowNs - rule.cutNs() <= PROMPT_NS
        ? null
        : "a source of " + rule.waitingType() + " in lane " + rule.waitingLane();
  }

  static Set<String> declaredTypes(Survey survey) {
    Set<String> declared = new TreeSet<>();
    survey.lanes().values().forEach(lane -> declared.addAll(lane.acceptedByType().keySet()));
    return declared;
  }

  private static RuleView of(
      Rule rule,
      List<ShardStatus.RuleStatus> parts,
      boolean partial,
      @Nullable String suspended,
      Predicate<String> hasNoSource,
      @Nullable Long lagMs,
      long nowNs) {
    Map<String, Long> byState = new LinkedHashMap<>();
    Map<String, Long> byAge = new LinkedHashMap<>();
    for (ShardStatus.RuleStatus part : parts) {
      part.instancesByState().forEach((state, count) -> byState.merge(state, count, Long::sum));
      part.instancesByAge().forEach((age, count) -> byAge.merge(age, count, Long::sum));
    }
    return new RuleView(
        rule.name(),
        rule.info().about(),
        rule.info().shadow(),
        StatusReport.sum(parts, ShardStatus.RuleStatus::matches),
        StatusReport.sum(parts, ShardStatus.RuleStatus::sievedMatches),
        StatusReport.sum(byState.values(), Long::longValue),
        byState,
        byAge,
        StatusReport.sum(parts, ShardStatus.RuleStatus::rememberedKeys),
        lagMs,
        Math.round(parts.stream().mapToDouble(ShardStatus.RuleStatus::stepsPerSecond).sum()),
        parts.stream()
            .min(Comparator.comparingLong(ShardStatus.RuleStatus::cutNs))
            .map(slowest -> waitsFor(slowest, nowNs))
            .orElse(null),
        suspended,
        RulesInForce.typesOf(rule).stream().filter(hasNoSource).toList(),
        parts.stream().anyMatch(ShardStatus.RuleStatus::holdsDoubt),
        partial);
  }
}
