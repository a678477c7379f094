package io.slicewatch.server.api;

import io.slicewatch.server.http.Route;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every route of a node. {@code openapi.json} describes the same ones, and a test compares them.
 */
public final class Api {
  private Api() {}

  public static List<Route> routes(ClusterAccess cluster) {
    return Stream.of(
            new StatusRoutes(cluster).routes(),
            new RuleRoutes(cluster).routes(),
            new VerdictRoutes(cluster).routes(),
            new SourceRoutes(cluster).routes(),
            new NodeRoutes(cluster).routes(),
            new TokenRoutes(cluster).routes())
        .flatMap(List::stream)
        .toList();
  }
}
