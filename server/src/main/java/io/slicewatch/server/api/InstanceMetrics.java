package io.slicewatch.server.api;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.OldestInstances;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.shard.ShardStatus.RuleStatus;
import io.slicewatch.server.api.MetricFamilies.Samples;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The metrics of a node's instances by state, and of their ends. */
final class InstanceMetrics {
  /** A scrape gives the search for the oldest this long, and the next goes on with it. */
  private static final Duration SEARCH_TIME = Duration.ofMillis(200);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Counted(long copy, String rule, String version) {}

  private record Ends(long passed, long failed) {
    static final Ends NONE = new Ends(0, 0);

    Ends plus(Ends other) {
      return new Ends(passed + other.passed, failed + other.failed);
    }

    /** A copy that has loaded its state again counts from 0. */
    Ends since(Ends last) {
      return passed < last.passed || failed < last.failed
          ? this
          : new Ends(passed - last.passed, failed - last.failed);
    }
  }

  private final ClusterAccess cluster;
  private final Map<Counted, Ends> lastEnds = new HashMap<>();

  /** These only rise, though copies and versions come and go. */
  private final Map<String, Ends> endsByRule = new HashMap<>();

  private final Map<Long, OldestInstances> oldestByCopy = new HashMap<>();

  InstanceMetrics(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  synchronized void addTo(MetricFamilies out, Survey survey) {
    List<ShardCopy> copies =
        survey.map().shards().stream()
            .filter(copy -> copy.node() == cluster.node() && (copy.live() || copy.founding()))
            .toList();
    Samples byState = new Samples();
    Map<Counted, Ends> ends = new HashMap<>();
    for (ShardCopy copy : copies) {
      ShardStatus shard = survey.shards().get(copy.id());
      for (RuleStatus rule : shard == null ? List.<RuleStatus>of() : shard.rules()) {
        rule.instancesByState()
            .forEach(
                (state, count) -> byState.add((double) count, "rule", rule.rule(), "state", state));
        ends.merge(
            new Counted(copy.id(), rule.rule(), rule.version()),
            new Ends(rule.passed(), rule.failed()),
            Ends::plus);
      }
    }
    Samples oldest = oldest(copies, byState);
    out.gauge("state_instances", "Live instances in this node's copies, by state.", byState);
    out.gauge("state_oldest_seconds", "How long the oldest of them has been in its state.", oldest);
    out.counter(
        "instances_ended",
        "Instances that have ended in this node's copies, by whether their last step failed.",
        ended(ends, survey));
  }

  private Samples ended(Map<Counted, Ends> ends, Survey survey) {
    ends.forEach((counted, now) ->
        endsByRule.merge(
            counted.rule, now.since(lastEnds.getOrDefault(counted, Ends.NONE)), Ends::plus));
    // A copy that was too busy to answer, or is loading its state, has not gone.
    lastEnds
        .keySet()
        .removeIf(counted ->
            survey.shards().containsKey(counted.copy)
                || survey.map().shards().stream().noneMatch(copy -> copy.id() == counted.copy));
    lastEnds.putAll(ends);
    Set<String> inForce = new HashSet<>();
    RulesInForce.of(survey.view()).ruleSet().rules().forEach(rule -> inForce.add(rule.name()));
    endsByRule.keySet().retainAll(inForce);
    Samples samples = new Samples();
    endsByRule.forEach((rule, total) ->
        samples
            .add((double) total.passed, "rule", rule, "outcome", "passed")
            .add((double) total.failed, "rule", rule, "outcome", "failed"));
    return samples;
  }

  /** Also gives the counts a 0 for each state, since a rule that no event has reached has none. */
  private Samples oldest(List<ShardCopy> copies, Samples counts) {
    Set<Long> searching = new HashSet<>(copies.stream().map(ShardCopy::id).toList());
    oldestByCopy.keySet().retainAll(searching);
    long untilNanos = System.nanoTime() + SEARCH_TIME.toNanos();
    while (!searching.isEmpty() && System.nanoTime() - untilNanos < 0) {
      Map<Long, CompletableFuture<Message>> asked = new HashMap<>();
      for (long copy : searching) {
        Address shard = Address.shard(cluster.node(), copy);
        asked.put(copy, cluster.ask(shard, new OldestInstances.Query(), PATIENCE));
      }
      searching.clear();
      asked.forEach((copy, reply) -> {
        if (ClusterAccess.await(reply) instanceof OldestInstances answer) {
          oldestByCopy.put(copy, answer);
          if (!answer.isFresh()) {
            searching.add(copy);
          }
        }
      });
    }
    Samples samples = new Samples();
    for (OldestInstances answer : oldestByCopy.values()) {
      answer
          .agesNs()
          .forEach((rule, byState) ->
              byState.forEach((state, ageNs) -> {
                samples.raiseTo(ageNs / 1e9, "rule", rule, "state", state);
                counts.add(0, "rule", rule, "state", state);
              }));
    }
    return samples;
  }
}
