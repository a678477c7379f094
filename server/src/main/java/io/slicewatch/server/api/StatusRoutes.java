package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Status, health and readiness. */
final class StatusRoutes {
  private static final Duration LANE_PATIENCE = Duration.ofMillis(500);

  private final ClusterAccess cluster;

  StatusRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.read("/v1/status", _ -> Answer.json(cluster.status())),
        HttpRoute.open("/healthz", _ -> health()),
        HttpRoute.open("/readyz", _ -> readiness()));
  }

  /** The process runs as a member, and its agent answers. */
  private Answer health() {
    var _ = cluster.memberView();
    return Answer.json(Map.of("healthy", true));
  }

  /** The node has cluster time and a map, and every lane accepts events. */
  private Answer readiness() {
    var _ = cluster.readyView();
    List<LogChain> lanes = cluster.mapWithLogs().lanes();
    List<CompletableFuture<Message>> owners = askAll(lanes, new LaneMessage.Query(false));
    List<CompletableFuture<Message>> logs = askAll(lanes, new LogStatus.Query());
    for (int i = 0; i < lanes.size(); i++) {
      String refusal =
          StatusWaits.whyNotAccepting(
              (LaneStatus) ClusterAccess.await(owners.get(i)),
              (LogStatus) ClusterAccess.await(logs.get(i)));
      if (refusal != null) {
        throw HttpFailure.unavailable("lane " + lanes.get(i).id() + " " + refusal);
      }
    }
    return Answer.json(Map.of("ready", true));
  }

  private List<CompletableFuture<Message>> askAll(List<LogChain> lanes, Message query) {
    return lanes.stream().map(lane -> cluster.ask(lane.primary(), query, LANE_PATIENCE)).toList();
  }
}
