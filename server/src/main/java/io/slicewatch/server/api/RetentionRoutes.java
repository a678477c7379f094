package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Shows and changes how many verdicts and events are kept. */
final class RetentionRoutes {
  /**
   * What is absent stays as it is.
   *
   * @param maxBytes 0 leaves the size to the disk
   * @param eventsAgeMs 0 keeps no events
   */
  record Change(
      @Nullable Long ageMs,
      @Nullable Long maxBytes,
      @Nullable Long eventsAgeMs,
      @Nullable Long eventsMaxBytes) {}

  record Report(
      long ageMs,
      @Nullable Long maxBytes,
      long diskLimitBytes,
      long verdicts,
      long bytes,
      long eventsAgeMs,
      long eventsMaxBytes,
      long eventsBytes) {}

  private static final long MAX_AGE_MS = DAYS.toMillis(100_000);

  private final ClusterAccess cluster;

  RetentionRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/retention", cluster.whenCurrent(_ -> report())),
        HttpRoute.admin("/v1/retention", call -> change(call.json(Change.class))));
  }

  private Answer report() {
    VerdictMessage.Summary log =
        cluster.askPrimary(
            LogChain.VERDICTS, new VerdictMessage.Query(), 0, VerdictMessage.Summary.class);
    Retention retention = Retention.of(cluster.map().settings());
    EventRetention events = EventRetention.of(cluster.map().settings());
    return Answer.json(
        new Report(
            NANOSECONDS.toMillis(retention.ageNs()),
            retention.maxBytes() == Long.MAX_VALUE ? null : retention.maxBytes(),
            log.diskLimitBytes(),
            log.verdicts(),
            log.bytes(),
            NANOSECONDS.toMillis(events.ageNs()),
            events.maxBytes(),
            events.isOn() ? new KeptEventRoutes(cluster).catalog().bytes() : 0));
  }

  private Answer change(Change change) {
    Long ageMs = change.ageMs();
    Long maxBytes = change.maxBytes();
    Long eventsAgeMs = change.eventsAgeMs();
    Long eventsMaxBytes = change.eventsMaxBytes();
    boolean isOfVerdicts = ageMs != null || maxBytes != null;
    boolean isOfEvents = eventsAgeMs != null || eventsMaxBytes != null;
    if (!isOfVerdicts && !isOfEvents) {
      throw HttpFailure.badRequest(
          "give \"age_ms\", \"max_bytes\", \"events_age_ms\" or \"events_max_bytes\"");
    }
    if (eventsAgeMs != null
        && eventsAgeMs != 0
        && (eventsAgeMs < 1000 || eventsAgeMs > MAX_AGE_MS)) {
      throw HttpFailure.badRequest("events are kept for 1 s to 100,000 days");
    }
    if (eventsMaxBytes != null && eventsMaxBytes < EventRetention.LEAST_BYTES) {
      throw HttpFailure.badRequest(
          "events get at least " + (EventRetention.LEAST_BYTES >> 20) + " MiB");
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
    if (isOfEvents) {
      cluster.control(new OperatorRequest.CatchUp(), OperatorReply.Done.class);
      long nowNs = Objects.requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
      EventRetention.of(cluster.map().settings())
          .beforeChangeAt(nowNs)
          .forEach((key, value) -> set(key, value.toString()));
    }
    if (eventsMaxBytes != null) {
      set(EventRetention.SIZE_KEY, eventsMaxBytes.toString());
    }
    if (eventsAgeMs != null) {
      set(
          EventRetention.AGE_KEY,
          eventsAgeMs == 0 ? null : Long.toString(MILLISECONDS.toNanos(eventsAgeMs)));
    }
    String what =
        isOfVerdicts && isOfEvents ? "verdicts and events" : isOfEvents ? "events" : "verdicts";
    return Answer.json(Map.of("message", "Changed how many " + what + " are kept."));
  }

  private void set(String key, @Nullable String value) {
    cluster.control(OperatorRequest.SetValue.of(key, value), OperatorReply.Done.class);
  }
}
