package io.slicewatch.cli;

import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a whole cluster on this machine. */
@Command(
    name = "up",
    description = {
      "Run a cluster on this machine until stopped.",
      "On an existing folder it resumes that cluster. It prints a line that starts with 'ready' once events can be accepted. It does not restart a node that dies."
    })
final class UpCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description =
          "The cluster's folder. Node i keeps its data in DIR/node-i, and logs to DIR/logs/node-i.log.")
  Path data;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes. More than last time adds some. Default: as last time, or 3.")
  @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Node i serves on P+i. Default: as last time, or 7400.")
  @Nullable Integer port;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.Memory.class,
      description =
          "Each node's memory, such as 2g. Default: an equal share of 80%% of the machine's.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Secure the cluster with the folder that 'credentials create' made.")
  @Nullable Path credentials;

  @Mixin FoundingOptions founding;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster;
    try {
      cluster =
          new LocalCluster(
              new LocalCluster.Plan(
                  data, nodes, port, memoryBytes, credentials, founding.arguments()));
    } catch (DataFolder.Unusable e) {
      throw CommandFailure.badInput(String.valueOf(e.getMessage()));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster)));
    cluster.start();
    Terminal.println("ready " + String.join(",", cluster.endpoints()));
    List<Process> processes = cluster.processes();
    for (int i = 0; i < processes.size(); i++) {
      String node =
          "Node "
              + i
              + " has ended with status %d. Its log is "
              + cluster.logOf(i).toString().replace("%", "%%")
              + ".%n";
      var _ =
          processes
              .get(i)
              .onExit()
              .thenAccept(ended -> {
                if (!cluster.isClosed()) {
                  System.err.printf(node, ended.exitValue());
                }
              });
    }
    return new CompletableFuture<Integer>().join();
  }

  /** A signal is the usual way to stop, so it is not a failure. */
  private static void stop(LocalCluster cluster) {
    if (!cluster.isClosed()) {
      cluster.close();
      Runtime.getRuntime().halt(0);
    }
  }
}
