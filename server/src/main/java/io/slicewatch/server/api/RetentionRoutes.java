package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.control.Reply;
import io.slicewatch.cluster.control.Request;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.Route;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows and changes how many verdicts are kept. */
final class RetentionRoutes {
  /**
   * What is absent stays as it is.
   *
   * @param maxBytes 0 leaves the size to the disk
   */
  record Change(@Nullable Long ageMs, @Nullable Long maxBytes) {}

  record Report(
      long ageMs, @Nullable Long maxBytes, long diskLimitBytes, long verdicts, long bytes) {}

  private static final long MAX_AGE_MS = DAYS.toMillis(100_000);

  private final ClusterAccess cluster;

  RetentionRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<Route> routes() {
    return List.of(
        Route.read("/v1/retention", _ -> report()),
        Route.admin("/v1/retention", call -> change(call.json(Change.class))));
  }

  private Answer report() {
    VerdictMessage.Summary log =
        cluster.askPrimary(
            LogChain.VERDICTS, new VerdictMessage.Query(), 0, VerdictMessage.Summary.class);
    Retention retention = Retention.of(cluster.map().settings());
    return Answer.json(
        new Report(
            NANOSECONDS.toMillis(retention.ageNs()),
            retention.maxBytes() == Long.MAX_VALUE ? null : retention.maxBytes(),
            log.diskLimitBytes(),
            log.verdicts(),
            log.bytes()));
  }

  private Answer change(Change change) {
    Long ageMs = change.ageMs();
    Long maxBytes = change.maxBytes();
    if (ageMs == null && maxBytes == null) {
      throw HttpFailure.badRequest("give \"age_ms\", \"max_bytes\" or both");
    }
    if (ageMs != null && (ageMs < 1000 || ageMs > MAX_AGE_MS)) {
      throw HttpFailure.badRequest("verdicts are kept for 1 s to 100,000 days");
    }
    if (maxBytes != null && maxBytes != 0 && maxBytes < Retention.LEAST_BYTES) {
      throw HttpFailure.badRequest(
          "verdicts get at least " + (Retention.LEAST_BYTES >> 20) + " MiB");
    }
    if (ageMs != null) {
      set(Retention.AGE_KEY, Long.toString(MILLISECONDS.toNanos(ageMs)));
    }
    if (maxBytes != null) {
      set(Retention.SIZE_KEY, maxBytes == 0 ? null : maxBytes.toString());
    }
    return Answer.json(Map.of("message", "Changed how many verdicts are kept."));
  }

  private void set(String key, @Nullable String value) {
    cluster.control(new Request.SetValue(key, value), Reply.Done.class);
  }
}
