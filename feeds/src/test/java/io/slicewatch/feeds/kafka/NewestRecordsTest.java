package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.traces.TraceOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

/** A command that reads "holds", and follows the connector "shop". */
class NewestRecordsTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final TopicFormat FORMAT = new TopicFormat(List.of(), true, false, null, 0, false);

  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("latest");
  private final Map<String, List<PartitionInfo>> all = new HashMap<>();
  private final NewestRecords newest =
      new NewestRecords(
          new KafkaSettings(
              List.of("holds"),
              null,
              () -> "id",
              Map.of(),
              TraceOptions.DEFAULT,
              null,
              Duration.ZERO,
              Duration.ZERO,
              false,
              false,
              false,
              FORMAT,
              List.of("beats")),
          new Consumers(Map.of()),
          new RecordReader(FORMAT, TraceOptions.DEFAULT, null),
          "shop"::equals);

  @Test
  void aLongStandstillFindsTheConnectorsOtherTopicsWhateverTheirNames() {
    for (String topic : List.of("holds", "ledger", "others", "secret", "__consumer_offsets")) {
      all.put(topic, List.of(new PartitionInfo(topic, 0, Node.noNode(), new Node[0], new Node[0])));
      consumer.updateEndOffsets(Map.of(new TopicPartition(topic, 0), 0L));
    }
    assertThat(newest.poll(consumer, all, false)).isEmpty();
    assertThat(consumer.assignment()).extracting(TopicPartition::topic).containsOnly("holds");

    consumer.setPollException(new TopicAuthorizationException(Set.of("secret")));
    assertThat(newest.poll(consumer, all, true)).isEmpty();
    write("ledger", "shop", NOW_MS);
    write("ledger", "crm", NOW_MS + 1);
    consumer.addRecord(new ConsumerRecord<>("others", 0, 0, new byte[0], "{}".getBytes(UTF_8)));
    assertThat(newest.poll(consumer, all, true)).containsExactly(NOW_MS * 1_000_000);

    assertThat(newest.poll(consumer, all, true)).isEmpty();
    assertThat(consumer.assignment())
        .extracting(TopicPartition::topic)
        .containsOnly("holds", "ledger");
  }

  private void write(String topic, String connector, long timeMs) {
    String json =
        "{\"op\":\"c\",\"source\":{\"name\":\"%s\",\"ts_ms\":%d}}".formatted(connector, timeMs);
    consumer.addRecord(
        new ConsumerRecord<>(topic, 0, timeMs - NOW_MS, new byte[0], json.getBytes(UTF_8)));
  }
}
