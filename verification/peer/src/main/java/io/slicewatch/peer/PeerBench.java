package io.slicewatch.peer;

import io.slicewatch.bench.Part;
import io.slicewatch.bench.Result;
import io.slicewatch.bench.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.flink.util.FileUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Plays the standard workload on Kafka and Flink, and prints the same line as {@code bench}. */
@Command(name = "verification/peer/run", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class PeerBench implements Callable<Integer> {
  private static final Duration FLINK_START = Duration.ofSeconds(10);

  @Option(names = "--rate", description = "Events a second.")
  long rate = 100_000;

  @Option(names = "--sources", description = "Producers, each with its own thread and connection.")
  int sources = 200;

  @Option(names = "--seconds", description = "How long to measure.")
  int seconds = 40;

  @Option(names = "--warmup", description = "Seconds to play first.")
  int warmup;

  @Option(names = "--seed", description = "The workload's seed.")
  long seed = 1;

  @Option(names = "--partitions", description = "Kafka partitions, and Flink's readers.")
  int partitions = 3;

  @Option(names = "--parallelism", description = "Flink's tasks for each set of rules.")
  int parallelism = 6;

  @Option(names = "--heap", description = "Flink's heap.")
  String heap = "24g";

  @Option(names = "--collector", description = "Flink's garbage collector: Parallel, G1 or Z.")
  String collector = "Parallel";

  @Option(names = "--checkpoint-seconds", description = "The pause between Flink's checkpoints.")
  int checkpointSeconds = 60;

  @Option(names = "--port", description = "The first of the brokers' six ports.")
  int port = 19_092;

  public static void main(String[] args) {
    System.exit(new CommandLine(new PeerBench()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Workload workload = new Workload(rate, sources, seconds, warmup, seed, Set.of(), 1);
    Path folder = Files.createTempDirectory("peer");
    Result result;
    try (Processes processes = new Processes(folder)) {
      String brokers = LocalBrokers.start(processes, port, partitions);
      processes.java(
          "flink",
          "-Xms" + heap,
          "-Xmx" + heap,
          "-XX:+Use" + collector + "GC",
          "-XX:+UseCompactObjectHeaders",
          FlinkJob.class.getName(),
          brokers,
          folder.resolve("checkpoints").toString(),
          "" + sources,
          "" + partitions,
          "" + parallelism,
          "" + checkpointSeconds);
      Part part =
          new Part(
              workload, 0, new PeerTarget(processes, brokers, partitions), System.err::println);
      result = new Result(workload, part.play(Instant.now().plus(FLINK_START)));
    }
    result
        .failures()
        .forEach(failure -> System.err.println("FAILED: " + failure + ". See " + folder));
    if (result.failures().isEmpty()) {
      FileUtils.deleteDirectory(folder.toFile());
    }
    System.out.println(result.toLine());
    return result.failures().isEmpty() ? 0 : 1;
  }
}
