package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.traces.Repeats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A partition is taken over at offset 3. Each poll gives one record, whose ID is its offset. */
class RecentIdsTest {
  private static final TopicPartition PARTITION = new TopicPartition("pay", 0);

  private int moves;
  private final Repeats ids = new Repeats(10);
  private final List<Thread> decoders = new ArrayList<>();

  @Test
  void theWindowIsNotDecodedOnAVirtualThread() {
    CompletableFuture.runAsync(() -> recall(() -> false), Thread::startVirtualThread).join();

    assertThat(decoders).hasSize(3).noneMatch(Thread::isVirtual);
    assertThat(ids.add(Repeats.Id.of("1"), 3)).isEqualTo(Repeats.Seen.YES);
    assertThat(ids.add(Repeats.Id.of("4"), 4)).isEqualTo(Repeats.Seen.NO);
  }

  @Test
  void theClusterIsToldOfEachStep() {
    recall(() -> false);
    assertThat(moves).isEqualTo(3);
  }

  @Test
  void aPartitionThatIsGivenUpIsReadNoFurther() {
    assertThatThrownBy(() -> recall(() -> !decoders.isEmpty()))
        .isInstanceOf(CancellationException.class);

    assertThat(decoders).hasSize(1);
  }

  private void recall(BooleanSupplier isGivenUp) {
    try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest")) {
      consumer.updateEndOffsets(Map.of(PARTITION, 3L));
      for (int offset = 0; offset < 3; offset++) {
        ConsumerRecord<byte[], byte[]> record =
            new ConsumerRecord<>("pay", 0, offset, new byte[0], new byte[0]);
        consumer.schedulePollTask(() -> consumer.addRecord(record));
      }
      RecentIds.recall(consumer, PARTITION, 0, 3, this::note, isGivenUp, () -> moves++);
    }
  }

  private void note(ConsumerRecord<byte[], byte[]> record) {
    decoders.add(Thread.currentThread());
    ids.add(Repeats.Id.of("" + record.offset()), record.offset());
  }
}
