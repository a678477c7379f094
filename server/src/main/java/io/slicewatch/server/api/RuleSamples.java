package io.slicewatch.server.api;

import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Each rule's rate of events and its lag, as this node has seen them over the last day. */
public final class RuleSamples {
  static final Duration KEPT = Duration.ofDays(1);

  private static final Duration LEAST_PERIOD = Duration.ofSeconds(30);

  /** Every node asks every other, so the cluster as a whole does that only this often. */
  private static final Duration PERIOD_FOR_A_NODE = Duration.ofSeconds(10);

  private static final long LEAST_APART_NS = TimeUnit.SECONDS.toNanos(2);

  /** With many rules, this ends the history before a day does. */
  private static final int MOST_VALUES = 400_000;

  /** What is not known is null. */
  record Point(String time, @Nullable Float eventsPerSecond, @Nullable Float lagMs) {}

  /** The arrays go by {@code rules}, and have NaN for what is not known. */
  private record Sample(long timeNs, Map<String, Integer> rules, float[] rates, float[] lagsMs) {}

  private final ClusterAccess cluster;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private Map<Long, Map<String, Long>> matchesByCopy = Map.of();
  private int values;

  public RuleSamples(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Takes samples for as long as the process lives. */
  public void start() {
    Thread.ofVirtual()
        .name("trends")
        .start(() -> {
          for (int nodes = 0; ; ) {
            LockSupport.parkNanos(
                Math.max(LEAST_PERIOD.toNanos(), nodes * PERIOD_FOR_A_NODE.toNanos()));
            try {
              nodes = cluster.map().members().size();
              sample();
            } catch (HttpFailure notReady) {
              // The chart has no point for this moment.
            }
          }
        });
  }

  /** A rule's points from a time up to now. */
  synchronized List<Point> since(String rule, long fromNs) {
    sample();
    List<Point> points = new ArrayList<>();
    for (Sample sample : samples) {
      Integer index = sample.rules.get(rule);
      if (index != null && sample.timeNs >= fromNs) {
        points.add(
            new Point(
                VerdictJson.time(sample.timeNs),
                known(sample.rates[index]),
                known(sample.lagsMs[index])));
      }
    }
    return points;
  }

  private static @Nullable Float known(float value) {
    return Float.isNaN(value) ? null : value;
  }

  private synchronized void sample() {
    Sample last = samples.peekLast();
    long nowNs = Objects.requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
    if (last != null && nowNs - last.timeNs < LEAST_APART_NS) {
      return;
    }
    Survey survey = Survey.take(cluster, _ -> true);
    Map<String, Integer> named = new HashMap<>();
    survey.shards().values().stream()
        .flatMap(shard -> shard.rules().stream())
        .map(ShardStatus.RuleStatus::rule)
        .distinct()
        .sorted()
        .forEach(name -> named.put(name, named.size()));
    Map<String, Integer> rules = last != null && last.rules.equals(named) ? last.rules : named;
    Map<Long, Map<String, Long>> before = matchesByCopy;
    matchesByCopy = new HashMap<>();
    survey.shards().forEach((copy, shard) -> matchesByCopy.put(copy, matches(shard)));

    Sample sample = new Sample(nowNs, rules, new float[rules.size()], new float[rules.size()]);
    for (ShardStatus shard : survey.oneCopyOfEachRange()) {
      add(
          sample,
          shard,
          before.getOrDefault(shard.copy(), Map.of()),
          last == null ? 0 : nowNs - last.timeNs);
    }
    if (!survey.hasEveryRange()) {
      Arrays.fill(sample.rates, Float.NaN);
      Arrays.fill(sample.lagsMs, Float.NaN);
    }
    samples.add(sample);
    values += rules.size();
    while (values > MOST_VALUES || samples.getFirst().timeNs < nowNs - KEPT.toNanos()) {
      values -= samples.remove().rules.size();
    }
  }

  /** Each copy counts from its own start, so only one copy's two counts give a rate. */
  private static void add(
      Sample sample, ShardStatus shard, Map<String, Long> before, long elapsedNs) {
    Map<String, Long> matches = matches(shard);
    Map<String, Long> cutsNs = new HashMap<>();
    shard.rules().forEach(rule -> cutsNs.merge(rule.rule(), rule.cutNs(), Math::min));
    sample.rules.forEach((name, i) -> {
      Long lagMs = AnswerText.lagMs(sample.timeNs, cutsNs.getOrDefault(name, 0L));
      sample.lagsMs[i] = lagMs == null ? Float.NaN : Math.max(sample.lagsMs[i], lagMs.floatValue());
      long added = matches.getOrDefault(name, 0L) - before.getOrDefault(name, Long.MAX_VALUE);
      sample.rates[i] +=
          lagMs == null || added < 0 ? Float.NaN : 1e9f * (float) added / (float) elapsedNs;
    });
  }

  private static Map<String, Long> matches(ShardStatus shard) {
    Map<String, Long> counts = new HashMap<>();
    shard.rules().forEach(rule -> counts.merge(rule.rule(), rule.matches(), Long::sum));
    return counts;
  }
}
