package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.traces.ExactJson;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes verdicts to a topic, each at least once and in the log's order. Kafka keeps the cursor of
 * the verdict log, as the note on a consumer group's offset. Its methods throw {@link
 * KafkaProblem}.
 */
public final class VerdictTopic implements AutoCloseable {
  /** Kafka takes 1 MB by default, and a character has up to 3 bytes. */
  private static final int MAX_CHARS = 300_000;

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final String topic;
  private final String group;
  private final TopicPartition first;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final RareWarning down = new RareWarning(LoggerFactory.getLogger(VerdictTopic.class));

  public VerdictTopic(String topic, String group, Map<String, String> client) {
    this.topic = topic;
    this.group = group;
    this.first = new TopicPartition(topic, 0);
    Map<String, Object> writing = new HashMap<>(Map.of("batch.size", "262144"));
    writing.putAll(client);
    writing.putAll(Map.of("acks", "all", "enable.idempotence", "true"));
    try (Brokers brokers = new Brokers(client)) {
      var _ = brokers.require(topic);
      admin = Admin.create(new HashMap<String, Object>(client));
      producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer());
    } catch (KafkaException | CompletionException e) {
      throw KafkaProblem.explain(e);
    }
  }

  /** The cursor before which every verdict of a cluster has been written, or 0. */
  public long cursor(String clusterId) {
    try {
      OffsetAndMetadata kept =
          Brokers.of(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
              .join()
              .get(first);
      String note = kept == null ? clusterId + " 0" : kept.metadata();
      if (!note.matches("\\S+ [0-9]{1,18}")) {
        throw new KafkaProblem("the group '" + group + "' is a consumer's. Name another", true);
      }
      return note.startsWith(clusterId + " ")
          ? Long.parseLong(note.substring(clusterId.length() + 1))
          : 0;
    } catch (CompletionException e) {
      throw KafkaProblem.explain(e);
    }
  }

  /** Writes verdicts and then the cursor after them, through any outage of Kafka's. */
  public void write(List<String> verdicts, String clusterId, long cursor) {
    while (true) {
      try {
        send(verdicts);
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

  /** It stops at the first failure, since each send may wait a minute for a broker. */
  private void send(List<String> verdicts) {
    CompletableFuture<Void> failed = new CompletableFuture<>();
    for (int i = 0; i < verdicts.size() && !failed.isDone(); i++) {
      var _ =
          producer.send(
              recordOf(topic, verdicts.get(i)),
              (_, failure) -> {
                var _ = failure != null && failed.completeExceptionally(failure);
              });
    }
    producer.flush();
    if (failed.isDone()) {
      failed.join();
    }
  }

  /** A withdrawal has its violation's key, so it follows that, and replaces it in compaction. */
  static ProducerRecord<String, String> recordOf(String topic, String line) {
    ObjectNode verdict = (ObjectNode) ExactJson.MAPPER.readTree(line);
    String key = verdict.path(verdict.has("withdraws") ? "withdraws" : "id").asString();
    String value =
        line.length() <= MAX_CHARS ? line : verdict.set("evidence", verdict.arrayNode()).toString();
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
