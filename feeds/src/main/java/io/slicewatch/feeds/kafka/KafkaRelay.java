package io.slicewatch.feeds.kafka;

import static java.util.Objects.requireNonNull;

import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays its share of a consumer group's partitions to a cluster.
 *
 * <p>It keeps no state. The cluster has each partition's position, and refuses a batch that starts
 * elsewhere, so the group only shares out the work: two relays that both think they own a partition
 * do no harm. One thread polls, and never waits for the cluster, so that it stays in the group.
 */
public final class KafkaRelay {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaRelay.class);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final long LOOK_EVERY_NS = Duration.ofMillis(100).toNanos();
  private static final long CUT_OFF_NS = Duration.ofSeconds(5).toNanos();
  private static final long COMMIT_EVERY_NS = Duration.ofSeconds(2).toNanos();

  /** A question about where a partition ends, and whether its topic is still the same. */
  private record Look(
      long askedNs,
      long writtenUntilNs,
      long comingNs,
      Partition.Place fetched,
      CompletableFuture<Brokers.End> end,
      CompletableFuture<Brokers.Topic> topic,
      CompletableFuture<Boolean> hasAllRecords,
      @Nullable CompletableFuture<Brokers.Policy> policy) {
    boolean isAnswered() {
      return end.isDone()
          && topic.isDone()
          && hasAllRecords.isDone()
          && (policy == null || policy.isDone());
    }
  }

  /** A partition that the group has given to this relay. */
  private static final class Assigned {
    final Relay relay;
    final CompletableFuture<Partition> opening;
    @Nullable Partition partition;
    @Nullable Look look;

    Assigned(Relay relay, CompletableFuture<Partition> opening) {
      this.relay = relay;
      this.opening = opening;
    }
  }

  private final Nodes nodes;
  private final Consumer<String> out;
  private final Brokers brokers;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final ClusterTimes times;
  private final StartOffsets starts;
  private final HeartbeatTopics heartbeats;
  private final Map<TopicPartition, Assigned> assigned = new HashMap<>();
  private final RareWarning trouble = new RareWarning(LOG);
  private long lookedNs = System.nanoTime();
  private long committedNs = System.nanoTime();
  private boolean announced = true;

  private KafkaRelay(
      Nodes nodes,
      Consumer<String> out,
      Brokers brokers,
      KafkaConsumer<byte[], byte[]> consumer,
      ClusterTimes times,
      StartOffsets starts,
      HeartbeatTopics heartbeats) {
    this.nodes = nodes;
    this.out = out;
    this.brokers = brokers;
    this.consumer = consumer;
    this.times = times;
    this.starts = starts;
    this.heartbeats = heartbeats;
  }

  /**
   * Relays until {@code stop} completes, and then leaves the group.
   *
   * @param out is told whenever the cluster watches all the partitions that this relay has
   * @throws KafkaProblem if it cannot go on
   */
  public static void run(
      KafkaSettings settings, Nodes nodes, Consumer<String> out, CompletableFuture<?> stop)
      throws InterruptedException {
    Consumers consumers = new Consumers(settings.client());
    TopicFormat format = settings.format();
    RecordReader reader =
        new RecordReader(
            format,
            settings.layout(),
            format.registries().isEmpty()
                ? null
                : new SchemaRegistry(format.registries(), settings.client()));
    try (Brokers brokers = new Brokers(settings.client());
        HeartbeatTopics heartbeats = new HeartbeatTopics(settings, reader);
        NewestRecords newest =
            new NewestRecords(settings, consumers, reader, heartbeats::follows)) {
      for (String topic :
          Stream.concat(settings.topics().stream(), heartbeats.topics().stream()).toList()) {
        KafkaProblem.awaitKafka(() -> brokers.require(topic), stop::isDone);
      }
      ClusterTimes times = ClusterTimes.start(nodes, null);
      boolean awaitsHeartbeats = !heartbeats.topics().isEmpty();
      for (boolean isFresh = settings.fresh(); !stop.isDone(); isFresh = false) {
        StartOffsets starts =
            new StartOffsets(settings, nodes, brokers, times, consumers, reader, newest);
        try (KafkaConsumer<byte[], byte[]> consumer = consumers.inGroup(starts.groupId())) {
          boolean makesNoGap = isFresh;
          OptionalLong untoldFromNs =
              KafkaProblem.awaitKafka(
                  () -> {
                    starts.begin(
                        settings.topics().stream().map(brokers::require).toList(), makesNoGap);
                    return starts.missesUntoldFromNs();
                  },
                  stop::isDone);
          if (awaitsHeartbeats) {
            awaitsHeartbeats = false;
            heartbeats.start(
                consumers.alone("latest"),
                () -> times.readings().earliestAt(System.nanoTime()),
                untoldFromNs);
          }
          new KafkaRelay(nodes, out, brokers, consumer, times, starts, heartbeats)
              .run(settings.topics(), stop);
        } catch (StartOffsets.Forgotten _) {
          LOG.warn(
              "the cluster has lost its positions in the topics, so this command starts again");
        }
      }
    } catch (KafkaException | CompletionException e) {
      throw KafkaProblem.explain(e);
    }
  }

  /** A relay that is cut off from the cluster leaves its partitions to others until it is back. */
  private void run(List<String> topics, CompletableFuture<?> stop) throws InterruptedException {
    while (!stop.isDone()) {
      if (times.unansweredForNs() > CUT_OFF_NS) {
        if (!consumer.subscription().isEmpty()) {
          LOG.warn("no node answers, so this command leaves its group until one does");
          consumer.unsubscribe();
        }
        Thread.sleep(POLL);
      } else if (consumer.subscription().isEmpty()) {
        starts.requireSameCluster();
        consumer.subscribe(topics, new Rebalances());
      } else {
        step();
      }
    }
  }

  private void step() {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      long nowNs = nowNs();
      records
          .nextOffsets()
          .forEach((id, next) -> {
            if (!opened(id).add(records.records(id), next, nowNs)) {
              consumer.seek(id, opened(id).fetchedUntil().toSeek());
            }
          });
    } catch (OffsetOutOfRangeException e) {
      e.partitions().forEach(this::recover);
    }
    for (TopicPartition id : List.copyOf(assigned.keySet())) {
      advance(id, entryOf(id));
    }
    if (System.nanoTime() - lookedNs >= LOOK_EVERY_NS) {
      lookAtEnds();
    }
    if (System.nanoTime() - committedNs >= COMMIT_EVERY_NS) {
      commit();
    }
    if (!announced
        && assigned.values().stream()
            .allMatch(a -> a.partition != null && a.partition.isWatched())) {
      announced = true;
      out.accept("ready: relaying " + assigned.size() + " of the group's partitions");
    }
  }

  private Assigned entryOf(TopicPartition id) {
    return requireNonNull(assigned.get(id));
  }

  private Partition opened(TopicPartition id) {
    return entryOf(id).opening.join();
  }

  /** Starts on a partition afresh. Nothing is fetched until its position is known. */
  private void open(TopicPartition id) {
    drop(id);
    consumer.pause(Set.of(id));
    // Without some position, a poll would fail.
    consumer.seek(id, 0);
    Relay relay = new Relay(nodes.forLog(assigned.size()));
    assigned.put(
        id,
        new Assigned(
            relay,
            CompletableFuture.supplyAsync(
                () -> starts.open(id, relay), Thread::startVirtualThread)));
  }

  private void drop(TopicPartition id) {
    Assigned old = assigned.remove(id);
    if (old != null) {
      old.relay.stop();
    }
  }

  private void advance(TopicPartition id, Assigned entry) {
    if (entry.partition == null) {
      if (!entry.opening.isDone()) {
        return;
      }
      try {
        entry.partition = entry.opening.join();
      } catch (CompletionException e) {
        retryOrThrow(id, e);
        return;
      }
      consumer.seek(id, entry.partition.fetchedUntil().toSeek());
    }
    Partition partition = entry.partition;
    Look look = entry.look;
    if (look != null && look.isAnswered()) {
      entry.look = null;
      try {
        Brokers.Topic topic = look.topic.join();
        if (starts.mustOpenAgain(partition, topic)) {
          open(id);
          return;
        }
        Brokers.Copies copies = topic.copiesOf(id);
        if (!look.hasAllRecords.join()) {
          trouble.warn("records of " + id + " were compacted away unread, and are a gap");
          partition.lose();
        }
        if (look.policy != null) {
          partition.follow(look.policy.join());
        }
        partition.setAtStableEnd(consumer.currentLag(id).orElse(1) <= 0);
        partition.producersMissed(heartbeats.missedUntilNs());
        partition.producersReached(look.writtenUntilNs, look.comingNs);
        partition.looked(look.end.join(), copies, look.fetched, look.askedNs, nowNs());
      } catch (CompletionException e) {
        trouble.warn("cannot find the end of " + id + ": " + e.getMessage());
      }
    }
    if (!partition.advance()) {
      open(id);
    } else if (partition.isFull() || partition.awaitsSchema()) {
      consumer.pause(Set.of(id));
    } else {
      consumer.resume(Set.of(id));
    }
  }

  private void recover(TopicPartition id) {
    try {
      if (starts.recover(id, opened(id))) {
        consumer.seek(id, opened(id).fetchedUntil().toSeek());
      } else {
        open(id);
      }
    } catch (CompletionException e) {
      retryOrThrow(id, e);
    }
  }

  private void retryOrThrow(TopicPartition id, CompletionException failure) {
    if (failure.getCause() instanceof StartOffsets.Forgotten forgotten) {
      throw forgotten;
    }
    if (!(failure.getCause() instanceof RetriableException cause)) {
      throw failure;
    }
    trouble.warn(id + " is waiting for Kafka: " + cause.getMessage());
    open(id);
  }

  private void lookAtEnds() {
    lookedNs = System.nanoTime();
    List<TopicPartition> due =
        assigned.keySet().stream()
            .filter(id -> entryOf(id).look == null && entryOf(id).partition != null)
            .toList();
    if (due.isEmpty()) {
      return;
    }
    long askedNs = nowNs();
    long writtenUntilNs = heartbeats.writtenUntilNs();
    Map<String, CompletableFuture<Brokers.Topic>> topics = new HashMap<>();
    brokers
        .describe(due.stream().map(TopicPartition::topic).collect(Collectors.toSet()))
        .forEach((name, asked) -> topics.put(name, registered(asked)));
    Map<String, CompletableFuture<Brokers.Policy>> policies = new HashMap<>();
    Map<Integer, CompletableFuture<Boolean>> pings = new ConcurrentHashMap<>();
    brokers
        .ends(due, due.stream().filter(id -> opened(id).topic().isReplicated()).toList())
        .forEach((id, end) -> {
          CompletableFuture<Brokers.Topic> topic = requireNonNull(topics.get(id.topic()));
          CompletableFuture<Brokers.End> checked =
              topic.thenCompose(found -> withFollowers(end, found.copiesOf(id), pings));
          CompletableFuture<Brokers.Policy> policy =
              opened(id).needsPolicy()
                  ? policies.computeIfAbsent(id.topic(), this::policyOf)
                  : null;
          Partition.Holes holes = opened(id).uncheckedHoles();
          CompletableFuture<Boolean> hasAllRecords =
              holes == null
                  ? CompletableFuture.completedFuture(true)
                  : topic.thenCompose(
                      found -> brokers.hasAll(found, id, holes.from(), holes.until()));
          entryOf(id).look =
              new Look(
                  askedNs,
                  writtenUntilNs,
                  heartbeats.comingNs(),
                  opened(id).fetchedUntil(),
                  checked,
                  topic,
                  hasAllRecords,
                  policy);
        });
  }

  private CompletableFuture<Brokers.Policy> policyOf(String topic) {
    return CompletableFuture.supplyAsync(() -> brokers.policy(topic), Thread::startVirtualThread);
  }

  /** A leader that waits for a follower which has gone may hide records, and show no sign of it. */
  private CompletableFuture<Brokers.End> withFollowers(
      CompletableFuture<Brokers.End> asked,
      Brokers.Copies copies,
      Map<Integer, CompletableFuture<Boolean>> pings) {
    CompletableFuture<Brokers.End> checked = asked;
    for (int follower : copies.followers()) {
      checked =
          checked.thenCombine(
              pings.computeIfAbsent(follower, brokers::answers),
              (end, answers) ->
                  new Brokers.End(end.offset(), end.isWhole() && answers, end.epoch()));
    }
    return checked;
  }

  /** No partition may promise while its topic has another that the cluster does not wait for. */
  private CompletableFuture<Brokers.Topic> registered(CompletableFuture<Brokers.Topic> asked) {
    return asked.thenApplyAsync(
        topic -> {
          if (!starts.isRegistered(topic)) {
            starts.register(topic);
          }
          return topic;
        },
        Thread::startVirtualThread);
  }

  /**
   * Committed offsets are never read. They are for the tools that show a group's lag, and carry a
   * note.
   */
  private void commit() {
    committedNs = System.nanoTime();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    assigned.forEach((id, entry) -> {
      if (entry.partition != null) {
        offsets.put(
            id,
            new OffsetAndMetadata(entry.partition.position(), entry.partition.noteForSuccessor()));
      }
    });
    if (!offsets.isEmpty()) {
      consumer.commitAsync(offsets, (_, _) -> {});
    }
  }

  private long nowNs() {
    return times.readings().earliestAt(System.nanoTime());
  }

  /** A partition that is given up stays open in the cluster, which waits for its next relay. */
  private final class Rebalances implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      partitions.forEach(KafkaRelay.this::open);
      announced = false;
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      partitions.forEach(KafkaRelay.this::drop);
    }
  }
}
