package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;

import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpRoute;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/** The routes that report on the cluster and steer it. */
public final class Api {
  private Api() {}

  public static List<HttpRoute> routes(ClusterAccess cluster) {
    EventRoutes events = new EventRoutes(cluster);
    return Stream.of(
            new StatusRoutes(cluster).routes(),
            new RuleRoutes(cluster).routes(),
            new RuleListRoutes(cluster).routes(),
            new MuteRoutes(cluster).routes(),
            new TeamRoutes(cluster).routes(),
            events.routes(),
            new RelayRoutes(cluster, events).routes(),
            new VerdictRoutes(cluster).routes(),
            new RetentionRoutes(cluster).routes(),
            new KeptEventRoutes(cluster).routes(),
            new TrendRoutes(cluster).routes(),
            new InstanceRoutes(cluster).routes(),
            new MachineRoutes(cluster).routes(),
            new MetricRoutes(cluster).routes(),
            List.of(HttpRoute.open("/v1/openapi.json", _ -> description())),
            new SourceRoutes(cluster).routes(),
            new NodeRoutes(cluster).routes(),
            new TokenRoutes(cluster).routes())
        .flatMap(List::stream)
        .toList();
  }

  private static Answer description() {
    try (InputStream in = requireNonNull(Api.class.getResourceAsStream("openapi.json"))) {
      return Answer.ok("application/json", in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
