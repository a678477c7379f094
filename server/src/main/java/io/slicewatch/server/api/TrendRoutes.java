package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpRoute;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One rule's events, verdicts and lag over time. */
final class TrendRoutes {
  private static final int BUCKETS = 60;
  private static final int PAGE_BYTES = 512 << 10;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /**
   * The counts are of stored verdicts, by their times, in equal parts of the stretch.
   *
   * @param violations those that have not been withdrawn
   * @param partial whether there were too many verdicts to count them all
   */
  record Trends(
      String from,
      String until,
      List<RuleSamples.Point> points,
      long[] violations,
      long[] suspects,
      long[] otherInconclusive,
      boolean partial) {}

  private final ClusterAccess cluster;

  TrendRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(HttpRoute.read("/v1/trends", this::trends).reservingItself());
  }

  private Answer trends(Call call) {
    String rule = Call.required(call.parameter("rule"), "rule");
    long spanNs =
        TimeUnit.MINUTES.toNanos(
            Math.max(1, call.number("minutes", 60, RuleSamples.KEPT.toMinutes())));
    long fromNs =
        Objects.requireNonNull(cluster.viewWithRules().services()).clock().nowNs() - spanNs;
    List<RuleSamples.Point> points = cluster.ruleSamples().since(rule, fromNs);
    call.reserve(4L * PAGE_BYTES);
    long[] violations = new long[BUCKETS];
    long[] suspects = new long[BUCKETS];
    long[] others = new long[BUCKETS];
    boolean isWhole =
        readVerdicts(
            rule,
            fromNs,
            verdict -> {
              long[] counts =
                  verdict.model().isViolation()
                      ? violations
                      : verdict.model().suspect() ? suspects : others;
              int bucket =
                  (int) Math.min(BUCKETS - 1, (verdict.timeNs() - fromNs) / (spanNs / BUCKETS));
              counts[bucket]++;
              // A withdrawal has its violation's time, and follows it unless that has expired.
              if (verdict.model().withdraws() != null && violations[bucket] > 0) {
                violations[bucket]--;
              }
            });
    return Answer.json(
        new Trends(
            VerdictJson.time(fromNs),
            VerdictJson.time(fromNs + spanNs),
            points,
            violations,
            suspects,
            others,
            !isWhole));
  }

  /** Shows each of a rule's verdicts from a time on, and tells whether there was time for all. */
  private boolean readVerdicts(String rule, long fromNs, Consumer<VerdictBatch> visitor) {
    VerdictLog log = VerdictLog.of(cluster);
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    for (long cursor = log.firstSince(fromNs); System.nanoTime() - giveUpNs < 0; ) {
      VerdictMessage.Page page = log.read(VerdictMessage.Read.inOrder(cursor, PAGE_BYTES, 0));
      for (byte[] bytes : page.batches()) {
        VerdictBatch batch = new VerdictBatch(bytes);
        for (boolean isOfRule = VerdictBatch.ruleOf(bytes).equals(rule);
            isOfRule && batch.next(); ) {
          if (batch.timeNs() >= fromNs) {
            visitor.accept(batch);
          }
        }
      }
      cursor = page.next();
      if (cursor >= page.end()) {
        return true;
      }
    }
    return false;
  }
}
