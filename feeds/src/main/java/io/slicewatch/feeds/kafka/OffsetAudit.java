package io.slicewatch.feeds.kafka;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Tells what became of offsets for which a consumer got no record. It sees the same hole for a
 * transaction's marker, an aborted record and one that was compacted away. The batches as the
 * broker stores them differ, but Kafka's public client does not show those, so this uses the
 * classes beneath it.
 */
final class OffsetAudit implements AutoCloseable {
  private static final int FETCH_BYTES = 1 << 20;
  private static final int ANSWER_BYTES = 8 << 20;
  private static final int PATIENCE_MS = 5000;

  /** For a broker that gives its topics no IDs. */
  private static final short LAST_VERSION_WITH_NAMES = 12;

  /** It is asked only when records are read, since a producer's settings may not fit it. */
  private final Supplier<ConsumerConfig> configs;

  /** One for each broker, so that a frozen one holds up no other's partitions. */
  private final Map<Integer, Link> links = new ConcurrentHashMap<>();

  OffsetAudit(Supplier<ConsumerConfig> configs) {
    this.configs = configs;
  }

  /**
   * Whether a partition still has every record from one offset until another. It blocks.
   *
   * @throws org.apache.kafka.common.KafkaException if its leader does not say
   */
  boolean hasAll(Node leader, Uuid topic, TopicPartition partition, long from, long until) {
    Link link = links.computeIfAbsent(leader.id(), _ -> new Link());
    for (long next = from; next < until; ) {
      long asked = next;
      for (RecordBatch batch : link.batchesFrom(leader, topic, partition, asked)) {
        if (next < until && batch.nextOffset() > next) {
          if (batch.baseOffset() > next || !isWhole(batch)) {
            return false;
          }
          next = batch.nextOffset();
        }
      }
      if (next == asked) {
        return false;
      }
    }
    return true;
  }

  /** Compaction leaves a batch its offsets. A marker that it has emptied never was an event. */
  private static boolean isWhole(RecordBatch batch) {
    Integer count = batch.countOrNull();
    return batch.isControlBatch()
        || (count != null && count == batch.nextOffset() - batch.baseOffset());
  }

  private record Question(
      Uuid topic,
      TopicPartition partition,
      long offset,
      CompletableFuture<Iterable<? extends RecordBatch>> answer) {}

  /** Questions that wait share a request, or a look would take a round trip for each partition. */
  private final class Link {
    private final Queue<Question> waiting = new ConcurrentLinkedQueue<>();
    private final ConsumerConfig config = configs.get();
    private final Metrics metrics = new Metrics();
    private final KafkaClient client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "audit",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            PATIENCE_MS,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);

    /** There are none if the offset is no longer stored. */
    Iterable<? extends RecordBatch> batchesFrom(
        Node leader, Uuid topic, TopicPartition partition, long offset) {
      Question question = new Question(topic, partition, offset, new CompletableFuture<>());
      waiting.add(question);
      Thread.startVirtualThread(() -> askAll(leader));
      try {
        return question.answer.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }

    private synchronized void askAll(Node leader) {
      while (!waiting.isEmpty()) {
        Map<TopicPartition, Question> some = new LinkedHashMap<>();
        waiting.forEach(each -> some.putIfAbsent(each.partition, each));
        List<Question> questions = List.copyOf(some.values());
        try {
          FetchResponse answer = ask(leader, requestFor(questions));
          answer.error().maybeThrow();
          questions.forEach(each -> settle(each, answer, each.equals(questions.getFirst())));
        } catch (RuntimeException | Error failure) {
          questions.forEach(each -> each.answer.completeExceptionally(failure));
        }
        waiting.removeIf(each -> each.answer.isDone());
      }
    }

    private static FetchRequest.Builder requestFor(List<Question> questions) {
      Map<TopicPartition, FetchRequest.PartitionData> parts = new LinkedHashMap<>();
      for (Question each : questions) {
        parts.put(
            each.partition,
            new FetchRequest.PartitionData(
                each.topic, each.offset, -1, FETCH_BYTES, Optional.empty()));
      }
      boolean hasIds = questions.stream().noneMatch(each -> each.topic.equals(Uuid.ZERO_UUID));
      return FetchRequest.Builder.forConsumer(
              hasIds ? ApiKeys.FETCH.latestVersion() : LAST_VERSION_WITH_NAMES, 0, 0, parts)
          .setMaxBytes(ANSWER_BYTES);
    }

    /**
     * Only a request's first partition is sure of room in the answer. Others may be asked again.
     */
    private static void settle(Question question, FetchResponse answer, boolean isFirst) {
      try {
        FetchResponseData.PartitionData part =
            answer.data().responses().stream()
                .filter(each ->
                    each.topicId().equals(Uuid.ZERO_UUID)
                        ? each.topic().equals(question.partition.topic())
                        : each.topicId().equals(question.topic))
                .flatMap(each -> each.partitions().stream())
                .filter(each -> each.partitionIndex() == question.partition.partition())
                .findFirst()
                .orElseThrow(() -> new TimeoutException("its broker is throttling"));
        Errors.forCode(part.errorCode()).maybeThrow();
        if (part.highWatermark() <= question.offset) {
          // A new leader shows nothing past this until its followers have confirmed it.
          throw new OffsetNotAvailableException(
              question.partition + " does not show " + question.offset + " yet");
        }
        Iterable<? extends RecordBatch> batches = FetchResponse.recordsOrFail(part).batches();
        if (isFirst || batches.iterator().hasNext()) {
          question.answer.complete(batches);
        }
      } catch (OffsetOutOfRangeException deleted) {
        question.answer.complete(List.of());
      } catch (RuntimeException failure) {
        question.answer.completeExceptionally(failure);
      }
    }

    private FetchResponse ask(Node leader, FetchRequest.Builder request) {
      try {
        if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, PATIENCE_MS)) {
          throw new IOException("no connection");
        }
        var sent =
            client.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true);
        return (FetchResponse)
            NetworkClientUtils.sendAndReceive(client, sent, Time.SYSTEM).responseBody();
      } catch (IOException away) {
        client.close(leader.idString());
        throw new NetworkException("broker " + leader.id() + " does not answer", away);
      }
    }

    void close() {
      client.initiateClose();
      synchronized (this) {
        Utils.closeQuietly(client, "the audit's client");
        metrics.close();
      }
    }
  }

  @Override
  public void close() {
    links.values().forEach(Link::close);
  }
}
