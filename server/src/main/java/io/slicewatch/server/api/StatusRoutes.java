package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.Route;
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

  List<Route> routes() {
    return List.of(
        Route.read(
            "/v1/status",
            _ -> Answer.json(StatusReport.of(Survey.take(cluster, _ -> true), cluster.node()))),
        Route.open("/healthz", _ -> health()),
        Route.open("/readyz", _ -> readiness()));
  }

  /** The process runs, and its agent answers. */
  private Answer health() {
    var _ = cluster.view();
    return Answer.json(Map.of("healthy", true));
  }

  /** The node has cluster time and a map, and every lane has a primary that answers. */
  private Answer readiness() {
    var _ = cluster.readyView();
    List<CompletableFuture<Message>> replies =
        cluster.mapWithLogs().lanes().stream()
            .map(lane -> cluster.ask(lane.primary(), new LaneMessage.Query(false), LANE_PATIENCE))
            .toList();
    if (!replies.stream().allMatch(reply -> ClusterAccess.await(reply) != null)) {
      throw HttpFailure.unavailable("a lane is not answering");
    }
    return Answer.json(Map.of("ready", true));
  }
}
