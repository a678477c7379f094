package io.slicewatch.cli;

import io.slicewatch.emitter.SpoolAgent;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "agent",
    description = {
      "Send the last events of processes that die on this host.",
      "Run one on each host, as the applications' user. It runs until it is stopped."
    })
final class AgentCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster;

  @Option(
      names = "--spool-dir",
      paramLabel = "DIR",
      description = "Where the emitters keep spools. Default: $SLICEWATCH_SPOOL_DIR, or theirs.")
  @Nullable Path spoolDirectory;

  @Override
  public Integer call() throws InterruptedException {
    String addresses = String.join(",", cluster.endpoints());
    SpoolAgent.start(addresses, cluster.credentials(), spoolDirectory, System.out::println);
    System.err.println("watching for the spools of dead processes");
    Thread.currentThread().join();
    return 0;
  }
}
