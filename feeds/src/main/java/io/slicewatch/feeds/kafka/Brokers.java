package io.slicewatch.feeds.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.RareWarning;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Questions to the brokers, from any thread. A failure is the cause of a CompletionException. */
final class Brokers implements AutoCloseable {
  /** The oldest record that a partition still has. Its offset is negative if there is none. */
  record Oldest(long offset, long timeNs) {}

  /**
   * A topic at some moment.
   *
   * @param id new when it is deleted and made again
   * @param copies by partition
   * @param leaders of the partitions that have one
   */
  record Topic(String name, Uuid id, List<Copies> copies, Map<Integer, Node> leaders) {
    static Topic of(TopicDescription found) {
      return new Topic(
          found.name(),
          found.topicId(),
          found.partitions().stream().map(Copies::of).toList(),
          found.partitions().stream()
              .filter(each -> each.leader() != null && !each.leader().isEmpty())
              .collect(
                  Collectors.toMap(TopicPartitionInfo::partition, TopicPartitionInfo::leader)));
    }

    int partitions() {
      return copies.size();
    }

    /** A broker that lags may not know a partition yet, which then seems to have none in sync. */
    Copies copiesOf(TopicPartition partition) {
      return partition.partition() < copies.size()
          ? copies.get(partition.partition())
          : new Copies(Integer.MAX_VALUE, List.of(), List.of());
    }

    /** Whether a leader may have to wait for followers. */
    boolean isReplicated() {
      return copies.stream().anyMatch(each -> each.count > 1);
    }

    List<TopicPartition> all() {
      return IntStream.range(0, partitions()).mapToObj(i -> new TopicPartition(name, i)).toList();
    }
  }

  /**
   * A partition's replicas.
   *
   * @param followers the brokers that its leader waits for, before it shows a record
   * @param inSync those and the leader
   */
  record Copies(int count, List<Integer> followers, List<Integer> inSync) {
    static Copies of(TopicPartitionInfo partition) {
      return new Copies(
          partition.replicas().size(),
          partition.isr().stream()
              .filter(node -> !node.equals(partition.leader()))
              .map(Node::id)
              .toList(),
          partition.isr().stream().map(Node::id).toList());
    }
  }

  /**
   * A topic's settings.
   *
   * @param leastInSync a partition with fewer replicas in sync turns producers away
   */
  record Policy(int leastInSync) {
    /** For a topic whose settings cannot be read, and which may need every replica. */
    static final Policy UNKNOWN = new Policy(Integer.MAX_VALUE);

    boolean takesWrites(Copies copies) {
      return 1 + copies.followers.size() >= Math.min(leastInSync, copies.count);
    }
  }

  /**
   * Where a partition ends, with its open transactions.
   *
   * @param isWhole false if its leader may have further records, which it shows once they are
   *     replicated
   * @param epoch its leader's, or -1
   */
  record End(long offset, boolean isWhole, int epoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(Brokers.class);

  /** Under the second that {@link PartitionProgress} takes for an outage. */
  private static final int PING_MS = 700;

  private static final Executor SOON =
      CompletableFuture.delayedExecutor(20, MILLISECONDS, Thread::startVirtualThread);

  // In place of a time, as in Kafka's protocol.
  private static final long LATEST = -1;
  private static final long EARLIEST = -2;

  private record Moment(TopicPartition partition, long timeMs) {
    OffsetSpec spec() {
      return timeMs == LATEST
          ? OffsetSpec.latest()
          : timeMs == EARLIEST ? OffsetSpec.earliest() : OffsetSpec.forTimestamp(timeMs);
    }
  }

  private record Kept(String group, TopicPartition partition) {}

  private final Admin admin;

  /**
   * Kafka's client sends a question that any broker can answer to an idle one, which a frozen one
   * always is. On a client that asks nothing else, the one that answered last is idle too.
   */
  private final Admin describer;

  private final SharedQuestions<Topic> descriptions =
      new SharedQuestions<>(
          this::askToDescribe,
          waitNs ->
              CompletableFuture.delayedExecutor(waitNs, NANOSECONDS, Thread::startVirtualThread),
          System::nanoTime);

  private final GatheredCalls<Moment, ListOffsetsResultInfo> offsets =
      new GatheredCalls<>(this::askForOffsets, SOON);
  private final GatheredCalls<Kept, String> notes = new GatheredCalls<>(this::askForNotes, SOON);
  private final GatheredCalls<String, Config> configs =
      new GatheredCalls<>(eachAlone(this::askForConfig), SOON);
  private final GatheredCalls<Integer, Boolean> greetings =
      new GatheredCalls<>(eachAlone(this::answers), SOON);
  private final OffsetAudit audit;
  private final RareWarning lacksRight = new RareWarning(LOG);

  Brokers(Map<String, String> client) {
    Map<String, Object> settings = new HashMap<>(client);
    // The user's timeouts are the consumer's. A look that takes long says nothing.
    settings.put("request.timeout.ms", "5000");
    settings.put("default.api.timeout.ms", "15000");
    // A broker that Kafka has given up on is soon asked no more.
    settings.put("metadata.max.age.ms", "5000");
    admin = Admin.create(settings);
    describer = Admin.create(settings);
    audit = new OffsetAudit(() -> new Consumers(client).config());
  }

  CompletableFuture<Topic> describe(String topic) {
    return requireNonNull(describe(Set.of(topic)).get(topic));
  }

  /** Describes a topic that the operator has named. */
  Topic require(String topic) {
    try {
      return describe(topic).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UnknownTopicOrPartitionException
          ? new KafkaProblem("Kafka has no topic '" + topic + "'", true)
          : e;
    }
  }

  /** Asks for topics together. Each has its own answer. */
  Map<String, CompletableFuture<Topic>> describe(Set<String> topics) {
    return descriptions.about(topics);
  }

  private Map<String, CompletableFuture<Topic>> askToDescribe(Set<String> topics) {
    Map<String, CompletableFuture<Topic>> answers = new HashMap<>();
    describer
        .describeTopics(topics)
        .topicNameValues()
        .forEach((name, asked) -> answers.put(name, of(asked).thenApply(Topic::of)));
    return answers;
  }

  /** Whether a broker answers promptly. That takes no rights, and every version can be asked. */
  CompletableFuture<Boolean> answers(int broker) {
    DescribeFeaturesOptions options =
        new DescribeFeaturesOptions().nodeId(broker).timeoutMs(PING_MS);
    return of(admin.describeFeatures(options).featureMetadata())
        .handle((_, failure) -> failure == null);
  }

  /**
   * Kafka's client would rather wait for a connection that it has begun than begin another, and may
   * never give up on a frozen broker's greeting. So it must be given a live one by name.
   */
  void connectTo(Copies copies) {
    copies.inSync.stream().map(greetings::ask).toList().forEach(CompletableFuture::join);
  }

  /** Whether a partition still has every record from one offset until another. */
  CompletableFuture<Boolean> hasAll(Topic topic, TopicPartition partition, long from, long until) {
    return CompletableFuture.supplyAsync(
        () -> {
          Node leader = topic.leaders.get(partition.partition());
          if (leader == null) {
            throw new LeaderNotAvailableException(partition + " has no leader");
          }
          return audit.hasAll(leader, topic.id, partition, from, until);
        },
        Thread::startVirtualThread);
  }

  /** The note on a group's offset in a partition, or an empty one. */
  String noteOf(String group, TopicPartition partition) {
    return notes.ask(new Kept(group, partition)).join();
  }

  private Map<Kept, CompletableFuture<String>> askForNotes(Set<Kept> asked) {
    Map<String, ListConsumerGroupOffsetsSpec> groups = new HashMap<>();
    asked.stream()
        .collect(
            Collectors.groupingBy(
                Kept::group, Collectors.mapping(Kept::partition, Collectors.toList())))
        .forEach((group, some) ->
            groups.put(group, new ListConsumerGroupOffsetsSpec().topicPartitions(some)));
    var result = admin.listConsumerGroupOffsets(groups);
    return eachAlone((Kept each) ->
            of(result.partitionsToOffsetAndMetadata(each.group))
                .thenApply(all -> {
                  OffsetAndMetadata kept = all.get(each.partition);
                  return kept == null ? "" : kept.metadata();
                }))
        .apply(asked);
  }

  private static <K, V> Function<Set<K>, Map<K, CompletableFuture<V>>> eachAlone(
      Function<K, CompletableFuture<V>> ask) {
    return all -> all.stream().collect(Collectors.toMap(each -> each, ask));
  }

  private CompletableFuture<Config> askForConfig(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return of(admin.describeConfigs(List.of(resource)).all())
        .thenApply(all -> all.values().iterator().next());
  }

  /** The epoch of a partition's leader, or -1. */
  int epoch(TopicPartition partition) {
    return offset(partition, LATEST).leaderEpoch().orElse(-1);
  }

  Policy policy(String topic) {
    try {
      Config config = configs.ask(topic).join();
      ConfigEntry least = config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
      return new Policy(
          least == null || least.value() == null ? 1 : Integer.parseInt(least.value()));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof AuthorizationException)) {
        throw e;
      }
      lacksRight.warn(
          "without DescribeConfigs on "
              + topic
              + ", rules wait whenever one of its replicas is out of sync");
      return Policy.UNKNOWN;
    }
  }

  Oldest oldest(TopicPartition partition) {
    ListOffsetsResultInfo first = offset(partition, 0);
    return new Oldest(first.offset(), MILLISECONDS.toNanos(first.timestamp()));
  }

  long start(TopicPartition partition) {
    return offset(partition, EARLIEST).offset();
  }

  /** The offset of the first record from a time on, or else of the next that will be committed. */
  long firstFrom(TopicPartition partition, long timeNs) {
    long end = offset(partition, LATEST).offset();
    long found = offset(partition, Math.max(0, NANOSECONDS.toMillis(timeNs))).offset();
    return found < 0 ? end : Math.min(found, end);
  }

  /**
   * Asks where partitions end. Each has its own answer.
   *
   * <p>The end that Kafka tells stands still while a follower is missing. But the leader then
   * declines to name its record with the greatest timestamp, as it otherwise does only when it has
   * none, or has moved them all to tiered storage.
   */
  Map<TopicPartition, CompletableFuture<End>> ends(
      Collection<TopicPartition> partitions, Collection<TopicPartition> replicated) {
    ListOffsetsResult newest = list(replicated, OffsetSpec.maxTimestamp());
    ListOffsetsResult starts = list(replicated, OffsetSpec.earliest());
    ListOffsetsResult localStarts = list(replicated, OffsetSpec.earliestLocal());
    ListOffsetsResult ends = list(partitions, OffsetSpec.latest());
    Map<TopicPartition, CompletableFuture<End>> answers = new HashMap<>();
    for (TopicPartition id : partitions) {
      answers.put(
          id,
          of(ends.partitionResult(id))
              .thenApply(end -> new End(end.offset(), true, end.leaderEpoch().orElse(-1))));
    }
    for (TopicPartition id : replicated) {
      CompletableFuture<Long> shown =
          of(newest.partitionResult(id))
              .thenApply(ListOffsetsResultInfo::offset)
              .exceptionallyCompose(Brokers::zeroIfUnsupported);
      CompletableFuture<Long> localStart =
          of(localStarts.partitionResult(id))
              .thenApply(ListOffsetsResultInfo::offset)
              .exceptionallyCompose(Brokers::zeroIfUnsupported)
              .thenCombine(
                  of(starts.partitionResult(id)),
                  (local, start) -> Math.max(local, start.offset()));
      answers.computeIfPresent(
          id,
          (_, asked) ->
              asked
                  .thenCombine(
                      localStart,
                      (end, start) -> new End(end.offset, end.offset <= start, end.epoch))
                  .thenCombine(
                      shown,
                      (end, offset) ->
                          new End(
                              offset > 0 ? Math.max(end.offset, offset + 1) : end.offset,
                              end.isWhole || offset >= 0,
                              end.epoch)));
    }
    return answers;
  }

  /** Older brokers cannot be asked for every kind of offset. */
  private static CompletableFuture<Long> zeroIfUnsupported(Throwable failure) {
    return failure.getCause() instanceof UnsupportedVersionException
        ? CompletableFuture.completedFuture(0L)
        : CompletableFuture.failedFuture(failure);
  }

  private ListOffsetsResult list(Collection<TopicPartition> partitions, OffsetSpec which) {
    return admin.listOffsets(
        partitions.stream().collect(Collectors.toMap(each -> each, _ -> which)),
        new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED));
  }

  private ListOffsetsResultInfo offset(TopicPartition partition, long timeMs) {
    return offsets.ask(new Moment(partition, timeMs)).join();
  }

  /** A request can name a partition only once. */
  private Map<Moment, CompletableFuture<ListOffsetsResultInfo>> askForOffsets(Set<Moment> asked) {
    Map<Moment, CompletableFuture<ListOffsetsResultInfo>> answers = new HashMap<>();
    while (answers.size() < asked.size()) {
      Map<TopicPartition, Moment> some = new HashMap<>();
      asked.stream()
          .filter(each -> !answers.containsKey(each))
          .forEach(each -> some.put(each.partition, each));
      ListOffsetsResult result =
          admin.listOffsets(
              some.values().stream().collect(Collectors.toMap(Moment::partition, Moment::spec)),
              new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
      some.forEach((partition, each) -> answers.put(each, of(result.partitionResult(partition))));
    }
    return answers;
  }

  static <T> CompletableFuture<T> of(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    describer.close(Duration.ZERO);
    audit.close();
  }
}
