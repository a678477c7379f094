package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.traces.TraceOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** One producer, whose events are in the member "e", and whose heartbeats count at once. */
class HeartbeatTopicsTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long NOW_NS = NOW_MS * 1_000_000;
  private static final TraceOptions LAYOUT =
      new TraceOptions(
          "event", "time", null, null, null, null, null, false, null, "e", null, Set.of());
  private static final TopicFormat FORMAT =
      new TopicFormat(List.of(), false, false, null, 0, false);

  private final HeartbeatTopics heartbeats =
      new HeartbeatTopics(
          new KafkaSettings(
              List.of("pay"),
              null,
              () -> "id",
              Map.of(),
              LAYOUT,
              null,
              Duration.ZERO,
              Duration.ZERO,
              false,
              false,
              false,
              FORMAT,
              List.of("beats")),
          new RecordReader(FORMAT, LAYOUT, null));

  @Test
  void aHeartbeatIsWrappedLikeTheEvents() {
    beat("{\"e\":{\"event\":\"beat\",\"time\":" + NOW_MS + "}}", NOW_MS);
    assertThat(heartbeats.writtenUntilNs()).isEqualTo(NOW_NS - 1);
  }

  @Test
  void oneFromAFastClockDoesNotCountThoughItsTimestampAgrees() {
    for (long ms : new long[] {NOW_MS + 3_600_000, NOW_MS}) {
      beat("{\"event\":\"beat\",\"time\":" + ms + "}", ms);
    }
    assertThat(heartbeats.writtenUntilNs()).isEqualTo(NOW_NS - 1);
  }

  @Test
  void aPartitionThatIsAddedIsReadToo() {
    try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("latest")) {
      for (int count = 1; count <= 2; count++) {
        consumer.updateEndOffsets(Map.of(new TopicPartition("beats", count - 1), 0L));
        consumer.updatePartitions(
            "beats",
            IntStream.range(0, count)
                .mapToObj(
                    i -> new PartitionInfo("beats", i, Node.noNode(), new Node[0], new Node[0]))
                .toList());
        var _ = Consumers.pollAll(consumer, List.of("beats"), Duration.ZERO);
        assertThat(consumer.assignment()).hasSize(count);
      }
    }
  }

  private void beat(String json, long stampMs) {
    heartbeats.take(
        new ConsumerRecord<>(
            "beats",
            0,
            0,
            stampMs,
            TimestampType.CREATE_TIME,
            0,
            0,
            new byte[0],
            json.getBytes(UTF_8),
            new RecordHeaders(),
            Optional.empty()),
        NOW_NS);
  }
}
