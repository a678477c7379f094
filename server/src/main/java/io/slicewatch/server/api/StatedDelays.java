package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How far behind each rule is meant to be, since senders have said that they hold its events. */
record StatedDelays(Map<String, Long> msByRule) {
  /** By the lanes that answered the survey. */
  static StatedDelays of(Survey survey) {
    return of(
        survey.lanes().values().stream().map(lane -> lane.statedDelayNsByType()),
        RulesInForce.ruleSetOf(survey.view()));
  }

  static StatedDelays of(Stream<Map<String, Long>> ofLanes, RuleSet rules) {
    Map<String, Long> nsByType = new HashMap<>();
    ofLanes.forEach(lane -> lane.forEach((type, ns) -> nsByType.merge(type, ns, Math::max)));
    Map<String, Long> msByRule = new TreeMap<>();
    for (Rule rule : rules.rules()) {
      long longestNs =
          RulesInForce.typesOf(rule).stream()
              .mapToLong(type -> nsByType.getOrDefault(type, 0L))
              .reduce(0, Math::max);
      msByRule.put(rule.name(), NANOSECONDS.toMillis(longestNs));
    }
    return new StatedDelays(msByRule);
  }

  long ofRuleMs(String rule) {
    return msByRule.getOrDefault(rule, 0L);
  }

  /** That of the rule which may be furthest ahead, by which a shard's lag is measured. */
  long leastMs(Set<String> suspendedRules) {
    return msByRule.entrySet().stream()
        .filter(rule -> !suspendedRules.contains(rule.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(0);
  }
}
