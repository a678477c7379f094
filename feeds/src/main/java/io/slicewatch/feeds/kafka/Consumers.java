package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes Kafka's consumers, with the settings that a relay needs. */
final class Consumers {
  /** What a user may change. A dead relay's partitions must move well within the source wait. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "session.timeout.ms", "6000",
          "heartbeat.interval.ms", "500",
          "partition.assignment.strategy", CooperativeStickyAssignor.class.getName(),
          "metadata.max.age.ms", "5000",
          "request.timeout.ms", "5000",
          "fetch.max.wait.ms", "50",
          "max.poll.records", "20000");

  /** What counting each record once depends on. */
  private static final Map<String, String> FIXED =
      Map.of(
          "isolation.level", "read_committed",
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "allow.auto.create.topics", "false",
          "group.protocol", "classic");

  private final Map<String, Object> all = new HashMap<>(DEFAULTS);

  Consumers(Map<String, String> client) {
    all.putAll(client);
    FIXED.forEach((name, value) -> {
      Object given = all.put(name, value);
      if (given != null && !given.equals(value)) {
        throw new KafkaProblem("Kafka's setting " + name + " must be " + value, true);
      }
    });
  }

  KafkaConsumer<byte[], byte[]> inGroup(String groupId) {
    Map<String, Object> settings = new HashMap<>(all);
    settings.put("group.id", groupId);
    return with(settings);
  }

  /** Makes one that is in no group, and without an offset starts at "earliest" or "latest". */
  KafkaConsumer<byte[], byte[]> alone(String reset) {
    Map<String, Object> settings = new HashMap<>(all);
    settings.keySet().removeAll(Set.of("group.id", "group.instance.id", "client.id"));
    settings.put("auto.offset.reset", reset);
    return with(settings);
  }

  /** Polls every partition that the topics have by now, with a consumer that is in no group. */
  static ConsumerRecords<byte[], byte[]> pollAll(
      Consumer<byte[], byte[]> consumer, List<String> topics, Duration patience) {
    Set<TopicPartition> all = new HashSet<>(consumer.assignment());
    for (String topic : topics) {
      try {
        consumer
            .partitionsFor(topic, patience)
            .forEach(each -> all.add(new TopicPartition(topic, each.partition())));
      } catch (TimeoutException _) {
        // The next poll asks again.
      }
    }
    if (all.isEmpty()) {
      return ConsumerRecords.empty();
    } else if (!all.equals(consumer.assignment())) {
      consumer.assign(all);
    }
    return consumer.poll(patience);
  }

  private static KafkaConsumer<byte[], byte[]> with(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
