package io.slicewatch.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * How far a cluster's status says that it has judged the run's rules.
 *
 * @param nowNs the cluster's time
 * @param judgedNs every rule has been judged up to this time, for every key; or {@link #UNKNOWN}
 * @param unpublished the verdicts that shards have made and the verdict log does not have yet
 */
record Progress(long nowNs, long judgedNs, long unpublished) {
  static final long UNKNOWN = Long.MIN_VALUE;
  static final Progress NONE = new Progress(0, UNKNOWN, 0);

  static Progress of(JsonNode status, Set<String> rules) {
    if (!status.hasNonNull("time")) {
      return NONE;
    }
    long nowNs = epochNs(status.required("time").asString());
    List<JsonNode> shards = status.path("shards").valueStream().toList();
    List<Long> lagsMs =
        status
            .path("rules")
            .valueStream()
            .filter(rule -> rules.contains(rule.path("name").asString("")))
            .filter(rule -> rule.hasNonNull("lag_ms"))
            // A busy copy shows a lag of its own, but is left out of its rules' lags.
            .filter(rule -> !rule.path("partial").asBoolean(false))
            .map(rule -> rule.required("lag_ms").asLong())
            .toList();
    if (lagsMs.size() < rules.size() || !answerForEveryKey(shards)) {
      return new Progress(nowNs, UNKNOWN, 0);
    }
    // A lag is given in whole milliseconds.
    long lagNs = (lagsMs.stream().reduce(0L, Math::max) + 1) * Workload.MILLISECOND_NS;
    return new Progress(
        nowNs,
        nowNs - lagNs,
        shards.stream().mapToLong(shard -> shard.path("unpublished_verdicts").asLong(0)).sum());
  }

  static long epochNs(String time) {
    return Duration.between(Instant.EPOCH, Instant.parse(time)).toNanos();
  }

  /** A rule's lag leaves out the ranges of keys for which no copy answered. */
  private static boolean answerForEveryKey(List<JsonNode> shards) {
    List<JsonNode> running =
        shards.stream()
            .filter(shard -> shard.hasNonNull("lag_ms") && shard.path("live").asBoolean(false))
            .sorted(Comparator.comparing(shard -> position(shard, "first"), Long::compareUnsigned))
            .toList();
    long next = 0;
    for (JsonNode shard : running) {
      long last = position(shard, "last");
      if (Long.compareUnsigned(position(shard, "first"), next) > 0) {
        return false;
      }
      if (last == -1) {
        return true;
      }
      next = Long.compareUnsigned(last, next) >= 0 ? last + 1 : next;
    }
    return false;
  }

  private static long position(JsonNode shard, String end) {
    return Long.parseUnsignedLong(shard.required(end).asString(), 16);
  }
}
