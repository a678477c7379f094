package io.slicewatch.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/**
 * Three Kafka brokers on loopback, which sync two copies of a record before they acknowledge it.
 */
final class LocalBrokers {
  static final String EVENTS = "events";
  static final String VERDICTS = "verdicts";

  private static final int COUNT = 3;

  private LocalBrokers() {}

  /** Starts them on six ports from the one given, makes the topics, and returns their addresses. */
  static String start(Processes processes, int port, int partitions)
      throws IOException, InterruptedException, ExecutionException {
    String cluster = Uuid.randomUuid().toString();
    String voters = list(id -> id + "@127.0.0.1:" + (port + COUNT + id));
    for (int id = 0; id < COUNT; id++) {
      Path settings = processes.folder().resolve("broker-" + id + ".properties");
      Files.writeString(
          settings,
          """
          process.roles=broker,controller
          node.id=%d
          controller.quorum.voters=%s
          listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
          controller.listener.names=CONTROLLER
          log.dirs=%s
          log.flush.interval.messages=1
          log.retention.ms=120000
          log.retention.check.interval.ms=10000
          log.segment.bytes=268435456
          min.insync.replicas=2
          """
              .formatted(
                  id,
                  voters,
                  port + id,
                  port + COUNT + id,
                  processes.folder().resolve("broker-" + id)));
      processes
          .java(
              "format-" + id,
              "kafka.tools.StorageTool",
              "format",
              "-t",
              cluster,
              "-c",
              settings.toString())
          .waitFor();
      processes.java(
          "broker-" + id,
          "-Xms2g",
          "-Xmx2g",
          "-XX:+UseParallelGC",
          "-XX:ParallelGCThreads=2",
          "kafka.Kafka",
          settings.toString());
    }
    String addresses = list(id -> "127.0.0.1:" + (port + id));
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", addresses))) {
      while (admin.describeCluster().nodes().get().size() < COUNT) {
        Thread.sleep(200);
      }
      admin
          .createTopics(
              List.of(
                  new NewTopic(EVENTS, partitions, (short) 2),
                  new NewTopic(VERDICTS, 1, (short) 2)))
          .all()
          .get();
    }
    return addresses;
  }

  private static String list(IntFunction<String> item) {
    return IntStream.range(0, COUNT).mapToObj(item).collect(Collectors.joining(","));
  }
}
