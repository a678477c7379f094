package io.slicewatch.cli;

import io.slicewatch.feeds.kafka.KafkaProblem;
import io.slicewatch.feeds.kafka.KafkaRelay;
import io.slicewatch.feeds.kafka.KafkaSettings;
import io.slicewatch.traces.Times;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Feeds a cluster from Kafka. Kafka's own classes are on the class path of this command only. */
@Command(
    name = "kafka",
    sortOptions = false,
    description = {
      "Feed the cluster from Kafka topics of JSON events, counting each record once.",
      "It runs until it is stopped. Several with one --group share the partitions."
    })
final class KafkaCommand implements Callable<Integer> {
  private static final String SERVERS = "bootstrap.servers";
  private static final String DEFAULT_GROUP = "slicewatch";
  private static final long LEAVE_SECONDS = 5;

  /** What shows up to what time a partition is complete. */
  enum ProgressBy {
    CLOCK,
    RECORDS
  }

  @Parameters(paramLabel = "TOPIC", arity = "1..*", description = "The topics to read.")
  List<String> topics = List.of();

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT,...",
      description = "Any of Kafka's brokers.")
  @Nullable String servers;

  @Mixin ClusterOption cluster;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "The consumer group. A new one starts at the topics' ends. Default: the cluster's own.")
  @Nullable String group;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A properties file for Kafka's client, as for TLS or SASL.")
  @Nullable Path config;

  // Keeps other rules from waiting for Kafka, by --max-delay and through its outages. It is off
  // because a type that is left out is not waited for, and gives false violations. Use it when the
  // rules also have events from elsewhere. See journal/switches.md.
  @Option(
      names = "--types",
      paramLabel = "EVENT",
      split = ",",
      description = "The event types in the topics. Only their rules wait for Kafka. Default: all.")
  @Nullable List<String> types;

  @Option(
      names = "--time-error",
      paramLabel = "DURATION",
      description = "How wrong the events' times may be, up to 1s. 0 means exact. Default: 50ms.")
  String timeError = "50ms";

  @Option(
      names = "--max-delay",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = {
        "The longest that a record may take from its time to Kafka, through retries and restarts."
            + " Alerts wait as long. Required, unless --progress is records.",
        "Then it is how far a partition's times may be out of order, and 0 by default."
      })
  @Nullable Duration maxDelay;

  // With records, alerts need no long delay, and a writer that has stopped is waited for. It is off
  // because rules then stand still on an idle partition. Use it if each partition has one writer,
  // which sends heartbeats. See journal/kafka-progress.md.
  @Option(
      names = "--progress",
      paramLabel = "clock|records",
      description =
          "What shows how far a partition is complete: the clock less --max-delay, or the times in"
              + " its records, which need one writer and heartbeats. Default: clock.")
  ProgressBy progress = ProgressBy.CLOCK;

  // Makes rules exact from the first start. It is off because an earlier record that does matter
  // would then give a false violation. Use it for a topic whose keys so far are finished. See
  // journal/relayed-logs.md.
  @Option(
      names = "--fresh",
      description = "Say that the records from before the first start do not matter: no gap.")
  boolean fresh;

  // Keeps close records of a partition from racing. It is off because it gave 81 false violations
  // in 200 cases when two producers shared a partition. Use it only if one producer writes each
  // partition. See journal/switches.md.
  @Option(
      names = "--one-producer",
      description = "Say that a partition's records without a source happened in its order.")
  boolean oneProducer;

  @Option(
      names = "--event-column",
      paramLabel = "NAME",
      description = "The member with the event's type. Default: event.")
  String eventColumn = TraceOptions.DEFAULT.eventColumn();

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      description = "The member with the time. Default: time, or else the record's timestamp.")
  String timeColumn = TraceOptions.DEFAULT.timeColumn();

  @Option(
      names = "--source-column",
      paramLabel = "NAME",
      description =
          "The member with the source, or none. Default: source, in Slicewatch's own JSON.")
  @Nullable String sourceColumn;

  @Option(
      names = "--after-column",
      paramLabel = "NAME",
      description = "The same for the causal tag, whose default is after.")
  @Nullable String afterColumn;

  @Option(
      names = "--lost-column",
      paramLabel = "NAME",
      description = "The same for the mark of a drop, whose default is lost.")
  @Nullable String lostColumn;

  @Option(
      names = "--time-unit",
      paramLabel = "s|ms|us|ns",
      description = "The unit of times that are numbers. Default: the one that gives 1990 to 2200.")
  Times.@Nullable Unit timeUnit;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone of times that give none, such as UTC. Default: refuse them.")
  @Nullable ZoneId zone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TraceOptions layout =
        new TraceOptions(
            eventColumn,
            timeColumn,
            sourceColumn,
            afterColumn,
            lostColumn,
            timeUnit,
            zone,
            false,
            null);
    KafkaSettings settings =
        new KafkaSettings(
            topics,
            Objects.requireNonNullElse(group, DEFAULT_GROUP),
            this::groupId,
            client(),
            layout,
            types,
            timeError(),
            maxDelay(),
            progress == ProgressBy.RECORDS,
            fresh,
            oneProducer);
    CompletableFuture<Void> stop = new CompletableFuture<>();
    CompletableFuture<@Nullable Void> left = new CompletableFuture<>();
    // Leaving the group hands the partitions on at once.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              stop.cancel(false);
              left.completeOnTimeout(null, LEAVE_SECONDS, TimeUnit.SECONDS).join();
            }));
    try {
      KafkaRelay.run(settings, RelayCalls.of(cluster), Terminal::println, stop);
      return 0;
    } catch (KafkaProblem problem) {
      String message = String.valueOf(problem.getMessage());
      throw problem.isBadSetting()
          ? CommandFailure.badInput(message)
          : CommandFailure.unfinished(message);
    } finally {
      left.complete(null);
    }
  }

  /** Two clusters in one group would each get half of a topic. */
  private String groupId() {
    return group != null ? group : DEFAULT_GROUP + "-" + cluster.client().clusterId();
  }

  /** No default is safe: a producer that is down looks like one with nothing to say. */
  private Duration maxDelay() {
    if (maxDelay == null && progress == ProgressBy.CLOCK) {
      throw CommandFailure.badInput(
          "say with --max-delay how long a record may take to reach Kafka, since a later one can"
              + " cause a false alert. Alerts wait as long. Kafka's producers retry for 2m by"
              + " default, and a connector may be down for longer. If each partition has one writer,"
              + " which sends heartbeats, give --progress records instead");
    }
    return Objects.requireNonNullElse(maxDelay, Duration.ZERO);
  }

  private Duration timeError() {
    Duration error = timeError.matches("0(ms|s)?") ? Duration.ZERO : Units.durationIn(timeError);
    if (error == null || error.toNanos() > Protocol.MAX_ERROR_NS) {
      throw CommandFailure.badInput("--time-error is from 0 to 1s, such as 50ms");
    }
    return error;
  }

  private Map<String, String> client() throws IOException {
    Properties file = new Properties();
    if (config != null) {
      try (Reader reader = Files.newBufferedReader(config)) {
        file.load(reader);
      }
    }
    Map<String, String> client = new HashMap<>();
    file.stringPropertyNames().forEach(name -> client.put(name, file.getProperty(name)));
    if (servers != null) {
      client.put(SERVERS, servers);
    } else if (!client.containsKey(SERVERS)) {
      throw CommandFailure.badInput(
          "name one of Kafka's brokers with --bootstrap-server HOST:PORT");
    }
    return client;
  }
}
