package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes Kafka's consumers, with the settings that a relay needs. */
public final class Consumers {
  private static final Logger LOG = LoggerFactory.getLogger(Consumers.class);
  static final String SESSION = "session.timeout.ms";
  private static final String HEARTBEAT = "heartbeat.interval.ms";

  /** What a user may change. A dead relay's partitions must move well within the source wait. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          SESSION,
          "6000",
          HEARTBEAT,
          "500",
          "partition.assignment.strategy",
          CooperativeStickyAssignor.class.getName(),
          "metadata.max.age.ms",
          "5000",
          "request.timeout.ms",
          "5000",
          "fetch.max.wait.ms",
          "50",
          "max.poll.records",
          "20000");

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

  /**
   * Leaves out of a client's settings the waits that would leave a partition unread for over half
   * the source wait. Vendors' files have such, since other programs can afford them.
   *
   * @param sourceWait is asked only if a wait is longer than the relay's own
   */
  public static Map<String, String> withShortWaits(
      Map<String, String> client, Supplier<Duration> sourceWait) {
    Map<String, String> kept = new HashMap<>(client);
    DEFAULTS.forEach((name, own) -> {
      String given = client.getOrDefault(name, "").strip();
      long givenMs =
          name.endsWith(".ms") && given.matches("[0-9]{1,18}") ? Long.parseLong(given) : 0;
      if (givenMs > 0
          && givenMs > Long.parseLong(own)
          && givenMs > sourceWait.get().toMillis() / 2) {
        LOG.info("using {}={}, since {} is over half the cluster's source wait", name, own, given);
        kept.keySet().removeAll(name.equals(SESSION) ? Set.of(name, HEARTBEAT) : Set.of(name));
      }
    });
    return kept;
  }

  /** For a client that reads as the consumers do. */
  ConsumerConfig config() {
    Map<String, Object> settings = new HashMap<>(all);
    settings.put("key.deserializer", ByteArrayDeserializer.class);
    settings.put("value.deserializer", ByteArrayDeserializer.class);
    return new ConsumerConfig(settings);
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
