package io.slicewatch.server.api;

import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.rules.ast.Rule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A rule as operators see it, over all of its versions that still have instances.
 *
 * @param matches the events that it has matched since its shards last started
 * @param lagMs how far behind the cluster's time it has been judged
 * @param undeclaredTypes its event types that no source has declared
 */
record RuleView(
    String name,
    String about,
    boolean shadow,
    long matches,
    long instances,
    Map<String, Long> instancesByState,
    Map<String, Long> instancesByAge,
    @Nullable Long lagMs,
    List<String> undeclaredTypes) {

  static List<RuleView> of(Survey survey, RulesInForce rules) {
    Map<String, List<ShardStatus.RuleStatus>> byName =
        survey.oneCopyOfEachRange().stream()
            .flatMap(shard -> shard.rules().stream())
            .collect(Collectors.groupingBy(ShardStatus.RuleStatus::rule));
    Set<String> declared = declaredTypes(survey);
    return rules.ruleSet().rules().stream()
        .map(
            rule -> of(rule, byName.getOrDefault(rule.name(), List.of()), declared, survey.nowNs()))
        .toList();
  }

  static Set<String> declaredTypes(Survey survey) {
    Set<String> declared = new TreeSet<>();
    survey.lanes().values().forEach(lane -> declared.addAll(lane.acceptedByType().keySet()));
    return declared;
  }

  private static RuleView of(
      Rule rule, List<ShardStatus.RuleStatus> parts, Set<String> declared, long nowNs) {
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
        StatusReport.sum(byState.values(), Long::longValue),
        byState,
        byAge,
        Words.lagMs(nowNs, parts.stream().mapToLong(ShardStatus.RuleStatus::cutNs).min().orElse(0)),
        RulesInForce.typesOf(rule).stream().filter(type -> !declared.contains(type)).toList());
  }
}
