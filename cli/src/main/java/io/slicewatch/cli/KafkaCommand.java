package io.slicewatch.cli;

import io.slicewatch.feeds.kafka.Consumers;
import io.slicewatch.feeds.kafka.KafkaProblem;
import io.slicewatch.feeds.kafka.KafkaRelay;
import io.slicewatch.feeds.kafka.KafkaSettings;
import io.slicewatch.feeds.kafka.TopicFormat;
import io.slicewatch.traces.TraceOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
      "Feed the cluster from Kafka topics, counting each record once.",
      "It runs until it is stopped. Several with one --group share the partitions."
    })
final class KafkaCommand implements Callable<Integer> {

  private static final long LEAVE_SECONDS = 5;

  /** What shows up to what time a partition is complete. */
  enum ProgressBy {
    CLOCK,
    RECORDS
  }

  @Parameters(paramLabel = "TOPIC", arity = "1..*", description = "The topics to read.")
  List<String> topics = List.of();

  @Mixin KafkaClientOptions kafka;
  @Mixin ClusterOption cluster;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "The consumer group. A new one starts at the topics' ends. Default: the cluster's own.")
  @Nullable String group;

  // Keeps other rules from waiting for Kafka, by --max-delay and through its outages. It is off
  // because a type that is left out is not waited for, and gives false violations. Use it when the
  // rules also have events from elsewhere. See journal/switches.md.
  @Option(
      names = "--types",
      paramLabel = "EVENT",
      split = ",",
      description = "The event types in the topics. Only their rules wait for Kafka. Default: all.")
  @Nullable List<String> types;

  @Mixin TimeErrorOption timeError;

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

  // Has rules wait for a producer that has stopped, so --max-delay need not cover its outages. It
  // is
  // off because the producers must send heartbeats. Use it for change capture or an outbox. See
  // journal/kafka-progress.md.
  @Option(
      names = "--heartbeats",
      paramLabel = "TOPIC[:KEY]",
      split = ",",
      description =
          "Where each producer sends heartbeats. Rules wait for all of them, and --max-delay need"
              + " only cover a producer that is running.")
  List<String> heartbeats = List.of();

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
      names = "--schema-registry",
      paramLabel = "URL",
      split = ",",
      description = "The registry with the schemas of Avro and Protobuf records.")
  List<URI> registries = List.of();

  @Mixin WrappingOptions wrapping = new WrappingOptions();

  // Lets rules read a record's topic, key and headers. It is off because the command must then
  // parse and rewrite each record. Use it if a rule's `from` names one. See
  // journal/kafka-formats.md.
  @Option(
      names = "--metadata",
      description =
          "Give each record the members @topic, @key and @header.NAME. An option that names one implies this.")
  boolean addsMetadata;

  // Keeps a record that was written twice from counting twice. It is off because only the user
  // knows which member is unique. Use it if a producer or connector may repeat records. See
  // journal/kafka-formats.md.
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The member with a record's ID. A repeat in its partition does not count.")
  @Nullable String idColumn;

  @Option(
      names = "--id-window",
      paramLabel = "N",
      description =
          "How many offsets back a repeat is recognized. A record that may repeat an earlier one is a gap. Default: 100000.")
  int idWindow = 100_000;

  @Mixin LayoutOptions.WithSources columns = new LayoutOptions.WithSources();

  @Override
  public Integer call() throws IOException, InterruptedException {
    TraceOptions layout =
        new TraceOptions(
            columns.eventColumn,
            columns.timeColumn,
            columns.sourceColumn == null && wrapping.isDebezium
                ? "source.name"
                : columns.sourceColumn,
            columns.afterColumn,
            columns.lostColumn,
            columns.timeUnit,
            columns.zone,
            false,
            null,
            wrapping.eventsIn,
            null,
            wrapping.assumed);
    KafkaSettings settings =
        new KafkaSettings(
            topics,
            group,
            () -> RelayCalls.awaitAnswer(cluster.client()::clusterId),
            Consumers.withShortWaits(
                kafka.settings(), () -> RelayCalls.awaitAnswer(cluster.client()::sourceWait)),
            layout,
            types,
            timeError.value(),
            maxDelay(),
            progress == ProgressBy.RECORDS,
            fresh,
            oneProducer,
            format(),
            heartbeats);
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
      throw KafkaClientOptions.failureOf(problem);
    } finally {
      left.complete(null);
    }
  }

  /** No default is safe: a producer that is down looks like one with nothing to say. */
  private Duration maxDelay() {
    if (!heartbeats.isEmpty()
        && (maxDelay == null || maxDelay.isZero() || progress == ProgressBy.RECORDS)) {
      throw CommandFailure.badInput(
          "--heartbeats replaces --progress records, and needs --max-delay: how long a running"
              + " producer's record may take to reach Kafka. Heartbeats must come more often than that");
    } else if (maxDelay == null && progress == ProgressBy.CLOCK) {
      throw CommandFailure.badInput(
          "say with --max-delay how long a record may take to reach Kafka, since a later one can"
              + " cause a false alert. Alerts wait as long. Kafka's producers retry for 2m by"
              + " default, and a connector may be down for longer. If each partition has one writer,"
              + " which sends heartbeats, give --progress records instead");
    }
    return Objects.requireNonNullElse(maxDelay, Duration.ZERO);
  }

  private TopicFormat format() {
    for (URI registry : registries) {
      if (!String.valueOf(registry.getScheme()).matches("https?")
          || registry.getHost() == null
          || registry.getUserInfo() != null) {
        throw CommandFailure.badInput(
            "--schema-registry takes URLs such as https://registry:8081. A password goes in the"
                + " --config file, as basic.auth.user.info=USER:PASSWORD");
      }
    }
    boolean eventsUseMetadata =
        addsMetadata
            || Stream.of(
                    columns.eventColumn,
                    columns.timeColumn,
                    columns.sourceColumn,
                    columns.afterColumn,
                    columns.lostColumn)
                .anyMatch(TopicFormat::isMetadata);
    if (idWindow < 0) {
      throw CommandFailure.badInput("--id-window is a number of offsets, or 0 to keep repeats");
    } else if (wrapping.eventsIn != null && (eventsUseMetadata || wrapping.isDebezium)) {
      throw CommandFailure.badInput(
          "with --events-in, nothing outside that member is read, so it goes with neither --debezium nor a record's topic, key or headers");
    }
    return new TopicFormat(
        registries,
        wrapping.isDebezium,
        eventsUseMetadata || TopicFormat.isMetadata(idColumn),
        idColumn,
        idWindow,
        timeError.hasWholeSeconds);
  }
}
