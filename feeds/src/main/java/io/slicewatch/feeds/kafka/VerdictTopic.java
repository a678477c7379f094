package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.ExactJson;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ContainerNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Writes verdicts to a topic, each at least once and in the log's order. Kafka keeps the cursor of
 * the verdict log, as the note on a consumer group's offset. Its methods throw {@link
 * KafkaProblem}.
 */
public final class VerdictTopic implements AutoCloseable {
  /** Kafka takes 1 MB by default. */
  private static final int MAX_BYTES = 900_000;

  /** A verdict that must be shortened keeps this much of each text. */
  private static final int KEPT_CHARS = 1000;

  private static final List<String> ESSENTIAL =
      List.of("id", "verdict", "rule", "withdraws", "suspect", "time", "binding");

  private static final Logger LOG = LoggerFactory.getLogger(VerdictTopic.class);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final String topic;
  private final String group;
  private final TopicPartition first;
  private final List<TopicPartition> partitions;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final RareWarning down = new RareWarning(LOG);

  /** It falls when the topic refuses a record. */
  private int maxBytes = MAX_BYTES;

  public VerdictTopic(String topic, String group, Map<String, String> client) {
    this.topic = topic;
    this.group = group;
    this.first = new TopicPartition(topic, 0);
    Map<String, Object> writing = new HashMap<>(Map.of("batch.size", "262144"));
    writing.putAll(client);
    writing.putAll(Map.of("acks", "all", "enable.idempotence", "true"));
    try (Brokers brokers = new Brokers(client)) {
      partitions = KafkaProblem.awaitKafka(() -> brokers.require(topic), () -> false).all();
      admin = Admin.create(new HashMap<String, Object>(client));
      producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer());
    } catch (KafkaException | CompletionException e) {
      throw KafkaProblem.explain(e);
    }
  }

  /**
   * The cursor before which every verdict of a cluster has been written, or nothing if none has
   * been. Kafka forgets it after some days, so for a topic that has had records it is then 0.
   */
  public OptionalLong cursor(String clusterId) {
    try {
      OffsetAndMetadata kept =
          KafkaProblem.awaitKafka(
                  () ->
                      Brokers.of(
                              admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                          .join(),
                  () -> false)
              .get(first);
      if (kept == null) {
        return KafkaProblem.awaitKafka(this::hasHadRecords, () -> false)
            ? OptionalLong.of(0)
            : OptionalLong.empty();
      }
      String note = kept.metadata();
      if (!note.matches("\\S+ [0-9]{1,18}")) {
        throw new KafkaProblem("the group '" + group + "' is a consumer's. Name another", true);
      }
      return note.startsWith(clusterId + " ")
          ? OptionalLong.of(Long.parseLong(note.substring(clusterId.length() + 1)))
          : OptionalLong.empty();
    } catch (CompletionException e) {
      throw KafkaProblem.explain(e);
    }
  }

  private boolean hasHadRecords() {
    Map<TopicPartition, OffsetSpec> ends =
        partitions.stream().collect(Collectors.toMap(id -> id, _ -> OffsetSpec.latest()));
    return Brokers.of(admin.listOffsets(ends).all()).join().values().stream()
        .anyMatch(end -> end.offset() > 0);
  }

  /** Writes verdicts and then the cursor after them, through any outage of Kafka's. */
  public void write(List<String> verdicts, String clusterId, long cursor) {
    while (true) {
      try {
        if (!send(verdicts)) {
          continue;
        }
        OffsetAndMetadata note = new OffsetAndMetadata(0, clusterId + " " + cursor);
        Brokers.of(admin.alterConsumerGroupOffsets(group, Map.of(first, note)).all()).join();
        return;
      } catch (KafkaException | CompletionException e) {
        if (!(e.getCause() instanceof RetriableException cause)) {
          throw KafkaProblem.explain(e);
        }
        down.warn("verdicts are waiting for Kafka: " + cause.getMessage());
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /**
   * It stops at the first failure, since each send may wait a minute for a broker.
   *
   * @return false if they must be sent again, since one was too large and can be made shorter
   */
  private boolean send(List<String> verdicts) {
    CompletableFuture<Failure> failed = new CompletableFuture<>();
    for (int i = 0; i < verdicts.size() && !failed.isDone(); i++) {
      ProducerRecord<String, String> record = recordOf(topic, verdicts.get(i), maxBytes);
      var _ =
          producer.send(
              record,
              (_, cause) -> {
                var _ = cause != null && failed.complete(new Failure(record, cause));
              });
    }
    producer.flush();
    if (!failed.isDone()) {
      return true;
    }
    Failure failure = failed.join();
    int bytes = bytesOf(failure.record.value());
    if (!(failure.cause instanceof RecordTooLargeException) || bytes > maxBytes) {
      throw new CompletionException(failure.cause);
    }
    maxBytes = bytes / 2;
    LOG.warn(
        "{} refused a verdict of {} bytes, so those of over half that are shortened", topic, bytes);
    return false;
  }

  private record Failure(ProducerRecord<String, String> record, Exception cause) {}

  private static int bytesOf(String text) {
    return text.getBytes(UTF_8).length;
  }

  /**
   * Leaves out the evidence, then long lists and the ends of long texts, and then all that it can.
   */
  private static String shortened(ObjectNode verdict, int maxBytes) {
    verdict.putArray("evidence");
    if (bytesOf(verdict.toString()) > maxBytes) {
      verdict
          .properties()
          .forEach(member ->
              member.setValue(
                  ESSENTIAL.contains(member.getKey())
                      ? member.getValue()
                      : cut(member.getValue())));
    }
    return (bytesOf(verdict.toString()) > maxBytes ? verdict.retain(ESSENTIAL) : verdict)
        .toString();
  }

  private static JsonNode cut(JsonNode value) {
    if (value.toString().length() <= KEPT_CHARS) {
      return value;
    }
    return value instanceof ContainerNode<?> large
        ? large.removeAll()
        : StringNode.valueOf(
            value
                    .asString()
                    .codePoints()
                    .limit(KEPT_CHARS)
                    .collect(
                        StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                + "...");
  }

  /** A withdrawal has its violation's key, so it follows that, and replaces it in compaction. */
  static ProducerRecord<String, String> recordOf(String topic, String line, int maxBytes) {
    ObjectNode verdict = (ObjectNode) ExactJson.MAPPER.readTree(line);
    String key = verdict.path(verdict.has("withdraws") ? "withdraws" : "id").asString();
    String value = bytesOf(line) <= maxBytes ? line : shortened(verdict, maxBytes);
    ProducerRecord<String, String> record = new ProducerRecord<>(topic, key, value);
    for (String name : List.of("verdict", "rule")) {
      record.headers().add(name, verdict.path(name).asString().getBytes(UTF_8));
    }
    return record;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
  }
}
