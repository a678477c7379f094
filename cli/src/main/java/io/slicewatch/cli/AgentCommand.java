package io.slicewatch.cli;

import io.slicewatch.emitter.SpoolAgent;
import io.slicewatch.feeds.clients.ClientAgent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "agent",
    description = {
      "Send the events of this host's Python and Node emitters, and the last events of Java"
          + " processes that die here.",
      "Run one on each host, as the applications' user. It runs until it is stopped."
    })
final class AgentCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(
      names = "--spool-dir",
      paramLabel = "DIR",
      defaultValue = "${env:SLICEWATCH_SPOOL_DIR}",
      description = "Where the emitters keep spools. Default: $SLICEWATCH_SPOOL_DIR, or theirs.")
  @Nullable Path spoolDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String addresses = String.join(",", cluster.endpoints());
    SpoolAgent.start(addresses, cluster.credentials(), spoolDirectory, System.out::println);
    System.err.println("watching for the spools of dead processes");
    boolean isNamed = spoolDirectory != null && !spoolDirectory.toString().isEmpty();
    new ClientAgent(isNamed ? spoolDirectory : null, RelayCalls.of(cluster), Terminal::println)
        .run();
    return 0;
  }
}
