package io.slicewatch.cluster.verdicts;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A stretch of the verdict log, from one batch of verdicts to the same or a later one.
 *
 * @param end the offset after its last batch
 * @param minTimeNs no verdict in it has an earlier time
 * @param maxTimeNs no verdict in it has a later time
 * @param storedNs the cluster's time when the newest was stored, or later
 * @param bytesByRule for the few rules with the most in it, at least how much they have
 */
public record VerdictRun(
    long firstOffset,
    long end,
    long verdicts,
    long bytes,
    long minTimeNs,
    long maxTimeNs,
    long storedNs,
    Map<String, Long> bytesByRule) {
  private static final int NAMED_RULES = 4;

  /** Earlier releases named no rules. */
  public VerdictRun {
    bytesByRule = Objects.requireNonNullElse(bytesByRule, Map.of());
  }

  /** The run that is one batch. */
  static VerdictRun of(long offset, byte[] batch, long nowNs) {
    long count = 0;
    long minNs = Long.MAX_VALUE;
    long maxNs = Long.MIN_VALUE;
    for (VerdictBatch verdict = VerdictBatch.withEndings(batch); verdict.next(); count++) {
      minNs = Math.min(minNs, verdict.timeNs());
      maxNs = Math.max(maxNs, verdict.timeNs());
    }
    Map<String, Long> ofRule = Map.of(VerdictBatch.ruleOf(batch), (long) batch.length);
    return new VerdictRun(offset, offset + 1, count, batch.length, minNs, maxNs, nowNs, ofRule);
  }

  VerdictRun plus(VerdictRun later) {
    Map<String, Long> both = new TreeMap<>(bytesByRule);
    later.bytesByRule.forEach((rule, more) -> both.merge(rule, more, Long::sum));
    while (both.size() > NAMED_RULES) {
      both.values().remove(Collections.min(both.values()));
    }
    return new VerdictRun(
        firstOffset,
        later.end,
        verdicts + later.verdicts,
        bytes + later.bytes,
        Math.min(minTimeNs, later.minTimeNs),
        Math.max(maxTimeNs, later.maxTimeNs),
        Math.max(storedNs, later.storedNs),
        both);
  }

  VerdictRun storedAt(long timeNs) {
    return new VerdictRun(
        firstOffset, end, verdicts, bytes, minTimeNs, maxTimeNs, timeNs, bytesByRule);
  }

  /** What is left from an offset on. Its counts and times stay, and so are only bounds. */
  VerdictRun from(long offset) {
    return new VerdictRun(
        offset, end, verdicts, bytes, minTimeNs, maxTimeNs, storedNs, bytesByRule);
  }
}
