package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.feeds.kafka.KafkaProblem;
import io.slicewatch.feeds.kafka.VerdictTopic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies the verdict log to a Kafka topic. */
@Command(
    name = "kafka-alerts",
    sortOptions = false,
    description = {
      "Write every verdict to a Kafka topic, at least once, keyed by its ID.",
      "It runs until it is stopped, and goes on from there when it is started again."
    })
final class KafkaAlertsCommand implements Callable<Integer> {
  /** Kafka forgets a group's offsets some days after they were last written. */
  private static final Duration RENEW_EVERY = Duration.ofMinutes(10);

  @Parameters(paramLabel = "TOPIC", description = "The topic, which must exist.")
  String topic = "";

  @Mixin KafkaClientOptions kafka;
  @Mixin ClusterOption cluster;

  @Option(names = "--rule", paramLabel = "NAME", description = "Write only this rule's verdicts.")
  @Nullable String rule;

  @Option(
      names = "--team",
      paramLabel = "TEAM",
      description = "Write only the verdicts of this team's rules.")
  @Nullable String team;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "The consumer group under which Kafka keeps how far this has got. Default: one for the"
              + " cluster, --rule and --team.")
  @Nullable String group;

  private long cursor;
  private long completeFrom;
  private long savedNs = System.nanoTime() - 2 * RENEW_EVERY.toNanos();

  /** The cluster whose verdicts have been written before, which may have been none yet. */
  private String followed = "";

  private boolean isReady;

  @Override
  public Integer call() throws IOException {
    Map<String, String> filter = new TreeMap<>();
    Optional.ofNullable(rule).ifPresent(name -> filter.put("rule", name));
    Optional.ofNullable(team).ifPresent(name -> filter.put("team", name));
    Map<String, String> settings = kafka.settings();
    ClusterClient client = cluster.client();
    String clusterId =
        RelayCalls.awaitAnswer(() -> client.verdicts(ClusterClient.END, 0, filter, null).cluster());
    StringBuilder usualGroup = new StringBuilder("slicewatch-alerts-" + clusterId);
    filter.forEach((kind, name) -> usualGroup.append('-').append(kind).append('-').append(name));
    try (VerdictTopic target =
        new VerdictTopic(
            topic, Objects.requireNonNullElse(group, usualGroup.toString()), settings)) {
      OptionalLong kept = target.cursor(clusterId);
      cursor = kept.orElse(0);
      followed = kept.isPresent() ? clusterId : "";
      new VerdictFeed(client, cursor, filter, true).follow(page -> write(page, target));
      return 0;
    } catch (KafkaProblem problem) {
      throw KafkaClientOptions.failureOf(problem);
    }
  }

  private void write(ClusterClient.VerdictPage page, VerdictTopic target) {
    List<String> lines = new ArrayList<>();
    // The cluster takes a reader at cursor 0 for a new one, which has missed nothing.
    boolean hasSkipped = page.hasSkipped() || (cursor == 0 && page.cluster().equals(followed));
    completeFrom = page.cluster().equals(followed) ? completeFrom : 0;
    followed = page.cluster();
    if (hasSkipped && page.completeFrom() > completeFrom) {
      String why = "some verdicts left the log, or were lost, before they could be written";
      System.err.println("slicewatch: " + why + "; see 'slicewatch retention'");
      lines.add(
          "{\"id\":\"missed-%s-%d\",\"verdict\":\"inconclusive\",\"rule\":\"\",\"binding\":{},\"reason\":\"%s\"}"
              .formatted(page.cluster(), page.completeFrom(), why));
    }
    completeFrom = page.completeFrom();
    new String(page.lines(), UTF_8).lines().forEach(lines::add);
    if (page.next() != cursor
        || !lines.isEmpty()
        || System.nanoTime() - savedNs > RENEW_EVERY.toNanos()) {
      target.write(lines, page.cluster(), page.next());
      if (!isReady) {
        isReady = true;
        Terminal.println("ready: writing verdicts to " + topic + ", from cursor " + cursor);
      }
      cursor = page.next();
      savedNs = System.nanoTime();
    }
  }
}
