package io.slicewatch.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows the cluster's state. */
@Command(
    name = "status",
    description = "Show nodes, shards, sources, lag, and what the cluster is waiting for.")
final class StatusCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(names = "--json", description = "Print one line of JSON.")
  boolean json;

  @Option(names = "--all", description = "List every row of the long tables.")
  boolean all;

  @Override
  public Integer call() {
    JsonNode status = cluster.client().status();
    Terminal.print(json ? status + "\n" : new StatusText(status, all).render());
    return 0;
  }
}
