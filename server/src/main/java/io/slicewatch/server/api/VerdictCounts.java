package io.slicewatch.server.api;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.server.api.MetricFamilies.Samples;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts stored verdicts by rule and kind, from a node's first scrape on. Each node that holds the
 * verdict log counts all of them, so that one goes on counting when the other fails.
 */
final class VerdictCounts {
  private static final List<VerdictKind> KINDS = List.of(VerdictKind.values());

  private final ClusterAccess cluster;
  private final Map<String, long[]> byRule = new HashMap<>();
  private @Nullable VerdictFollower follower;

  VerdictCounts(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Has zeros too, since Prometheus sees no increase in a series that starts above zero. */
  synchronized Samples read(Survey survey, RulesInForce rules) {
    Samples samples = new Samples();
    if (survey.map().logs().isEmpty()
        || !survey.map().log(LogChain.VERDICTS).open().holders().contains(cluster.node())) {
      follower = null;
      return samples;
    }
    if (follower == null) {
      follower = new VerdictFollower(cluster, VerdictFollower.END);
    }
    follower.readOn(
        verdict -> countsOf(verdict.rule().name())[KINDS.indexOf(VerdictKind.of(verdict))]++);
    Set<String> inForce =
        rules.ruleSet().rules().stream().map(Rule::name).collect(Collectors.toSet());
    byRule.keySet().retainAll(inForce);
    for (String rule : inForce) {
      long[] counts = countsOf(rule);
      for (int i = 0; i < counts.length; i++) {
        samples.add((double) counts[i], "rule", rule, "kind", AnswerText.of(KINDS.get(i)));
      }
    }
    return samples;
  }

  private long[] countsOf(String rule) {
    return byRule.computeIfAbsent(rule, _ -> new long[KINDS.size()]);
  }
}
