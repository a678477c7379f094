package io.slicewatch.feeds.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where reading a partition starts, and goes on after its records have gone. It blocks.
 *
 * <p>Every command makes all of a topic's partitions known to the cluster, whoever is to read them,
 * so that rules wait for all. They start at one time, so that no cause is read without its effect.
 * The cluster keeps that time, in milliseconds, as the position of a log with the topic's name.
 * That log holds the rules until the partitions do.
 */
final class StartOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(StartOffsets.class);

  /** In place of a time, for a topic whose every record is wanted. */
  private static final long FROM_THE_START = 0;

  /** A topic whose time to start at is more recent is being started by several commands at once. */
  private static final long STARTING_MS = Duration.ofMinutes(1).toMillis();

  /** How far back heartbeats are searched for a snapshot's, if no note says. */
  private static final long UNNOTED_NS = Duration.ofHours(1).toNanos();

  /** The cluster lacks a position that it had, since it was restored or has given up a lane. */
  static final class Forgotten extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final KafkaSettings settings;
  private final String clusterId;
  private final NewestRecords newest;

  /** By a topic's ID and a log's name, the name under which the default group keeps that log. */
  private final Map<String, String> keptUnder = new ConcurrentHashMap<>();

  /** By topic, the time that it started at. */
  private final Map<String, Long> startedNs = new ConcurrentHashMap<>();

  /** By topic, when this command last found that it had gained partitions. */
  private final Map<Uuid, Long> grownNs = new ConcurrentHashMap<>();

  private final Nodes nodes;
  private final Brokers brokers;
  private final ClusterTimes times;
  private final Consumers consumers;
  private final RecordReader reader;
  private final long errorNs;
  private final Map<String, Brokers.Topic> registered = new ConcurrentHashMap<>();
  private final Set<Uuid> deleted = new HashSet<>();
  private volatile boolean isFresh;

  StartOffsets(
      KafkaSettings settings,
      Nodes nodes,
      Brokers brokers,
      ClusterTimes times,
      Consumers consumers,
      RecordReader reader,
      NewestRecords newest) {
    this.newest = newest;
    this.clusterId = settings.clusterId().get();
    this.consumers = consumers;
    this.reader = reader;
    this.settings = settings;
    this.nodes = nodes;
    this.brokers = brokers;
    this.times = times;
    this.errorNs = settings.timeError().toNanos();
  }

  /** Kafka's consumer group. Two clusters in one would each get half of a topic. */
  String groupId() {
    return Objects.requireNonNullElse(settings.group(), DefaultGroup.NAME + "-" + clusterId);
  }

  /** Waits for the cluster, and throws {@link Forgotten} if another has taken its place. */
  void requireSameCluster() {
    if (!settings.clusterId().get().equals(clusterId)) {
      throw new Forgotten();
    }
  }

  /**
   * Registers the topics when the command starts. The records so far are too old to judge.
   *
   * @param isFresh whether they make no gap
   */
  synchronized void begin(List<Brokers.Topic> topics, boolean isFresh) {
    this.isFresh = isFresh;
    Relay relay = new Relay(nodes.forLog(0));

    long nowMs = NANOSECONDS.toMillis(nowNs());
    long proposedMs = nowMs;
    Map<Brokers.Topic, Long> startsMs = new LinkedHashMap<>();
    for (Brokers.Topic topic :
        topics.stream().sorted(Comparator.comparing(Brokers.Topic::name)).toList()) {
      long startMs = agreeOnStart(topic, proposedMs, relay);
      proposedMs = nowMs - startMs < STARTING_MS ? startMs : proposedMs;
      startsMs.put(topic, startMs);
      startedNs.put(topic.name(), MILLISECONDS.toNanos(startMs));
    }
    startsMs.forEach(this::registerPartitions);
    startsMs.forEach((topic, _) -> close(logOf(topic, topic.name()), List.of(), relay));
  }

  /**
   * From what time on the cluster may not have been told what Debezium's connectors have missed.
   * Only their heartbeats may show that, and each topic's first partition tells it.
   */
  OptionalLong missesUntoldFromNs() {
    return settings.topics().stream()
        .filter(_ -> followsConnectors())
        .mapToLong(this::missesToldUntilNs)
        .min();
  }

  private boolean followsConnectors() {
    return settings.format().isDebezium() && !settings.heartbeats().isEmpty();
  }

  private long missesToldUntilNs(String topic) {
    String note = brokers.noteOf(groupId(), new TopicPartition(topic, 0)).split(" ", 2)[0];
    return note.matches("[1-8][0-9]{18}")
        ? Long.parseLong(note)
        : Math.max(startedNs.getOrDefault(topic, 0L), nowNs() - UNNOTED_NS);
  }

  boolean isRegistered(Brokers.Topic topic) {
    Brokers.Topic known = registered.get(topic.name());
    return known != null
        && known.id().equals(topic.id())
        && known.partitions() >= topic.partitions();
  }

  /**
   * Registers a topic that has gained partitions, or has been made again, while the command runs.
   */
  synchronized void register(Brokers.Topic topic) {
    // A broker that lags may still tell of the topic that was deleted.
    if (isRegistered(topic) || deleted.contains(topic.id())) {
      return;
    }
    Relay relay = new Relay(nodes.forLog(0));
    Brokers.Topic before = registered.get(topic.name());
    registerPartitions(topic, agreeOnStart(topic, FROM_THE_START, relay));
    close(logOf(topic, topic.name()), List.of(), relay);
    if (before != null && !before.id().equals(topic.id())) {
      LOG.warn("{} was deleted and made again. What was unread of it is a gap", topic.name());
      deleted.add(before.id());
      before.all().forEach(id -> close(logOf(before, id), List.of(untilNow()), relay));
    }
  }

  /**
   * Gives the time that the topic's partitions start at. The first command to propose one decides.
   */
  private long agreeOnStart(Brokers.Topic topic, long proposedMs, Relay relay) {
    RelayedLog log = logOf(topic, topic.name());
    long startMs = relay.ask(log).position();
    if (startMs != RelayBatch.NO_POSITION) {
      return startMs;
    }
    // An earlier release kept no such time, so a partition that it never read is an added one.
    boolean wasRead = !where(topic.all(), id -> isKnown(topic, id)).isEmpty();
    return send(log, wasRead ? FROM_THE_START : proposedMs, List.of(), null, relay).position();
  }

  private void registerPartitions(Brokers.Topic topic, long startMs) {
    List<TopicPartition> unknown = where(topic.all(), id -> !isKnown(topic, id));
    where(unknown, id -> register(topic, id, MILLISECONDS.toNanos(startMs)));
    Brokers.Topic before = registered.get(topic.name());
    List<TopicPartition> added = new ArrayList<>(unknown);
    if (before != null && before.id().equals(topic.id())) {
      if (before.partitions() < topic.partitions()) {
        grownNs.put(topic.id(), nowNs());
      }
      added.addAll(
          topic
              .all()
              .subList(Math.min(before.partitions(), topic.partitions()), topic.partitions()));
    }
    TopicPartition sibling =
        topic.all().stream().filter(id -> !added.contains(id)).findFirst().orElse(null);
    if (sibling != null && !where(added, id -> brokers.oldest(id).offset() >= 0).isEmpty()) {
      // Those records may be late in their own lane. This partition has held the rules until now.
      LOG.warn(
          "a new partition of {} had records before it was found, which are a gap", topic.name());
      tell(logOf(topic, sibling), List.of(untilNow()), false, new Relay(nodes.forLog(0)));
    }
    registered.put(topic.name(), topic);
  }

  /** Tests partitions side by side. */
  private static List<TopicPartition> where(
      List<TopicPartition> ids, Predicate<TopicPartition> test) {
    Map<TopicPartition, CompletableFuture<Boolean>> results = new HashMap<>();
    ids.forEach(id ->
        results.put(
            id, CompletableFuture.supplyAsync(() -> test.test(id), Thread::startVirtualThread)));
    return ids.stream().filter(id -> requireNonNull(results.get(id)).join()).toList();
  }

  private boolean isKnown(Brokers.Topic topic, TopicPartition id) {
    Relay relay = new Relay(nodes.forLog(id.partition()));
    return relay.ask(logOf(topic, id)).position() != RelayBatch.NO_POSITION;
  }

  private RelayBatch.Loss untilNow() {
    return new Relay(nodes.forLog(0)).lossSinceThePromise(errorNs);
  }

  /** Tells whether the partition starts where this command says, and not where another did. */
  private boolean register(Brokers.Topic topic, TopicPartition id, long startNs) {
    Relay relay = new Relay(nodes.forLog(id.partition()));
    RelayedLog log = logOf(topic, id);
    int epoch = brokers.epoch(id);
    long first = brokers.start(id);
    long start = startNs == FROM_THE_START ? first : brokers.firstFrom(id, startNs);
    Brokers.Oldest oldest = brokers.oldest(id);
    List<RelayBatch.Loss> losses = new ArrayList<>();
    if (oldest.offset() >= 0 && oldest.offset() < start && !isFresh) {
      // A writer whose records are followed may have been any time behind.
      long fromNs = oldest.timeNs() - log.delayNs() - errorNs;
      losses.add(
          followsProducers()
              ? RelayBatch.Loss.sinceAnyTime(RelayBatch.Cause.LATE, startNs + errorNs)
              : RelayBatch.Loss.since(RelayBatch.Cause.LATE, fromNs, startNs + errorNs));
      LOG.warn("{} starts at offset {}. Its earlier records are too old, and are a gap", id, start);
    } else {
      LOG.info("{} starts at offset {}", id, start);
    }
    if (first > 0 && nowNs() - startNs > MILLISECONDS.toNanos(STARTING_MS)) {
      losses.add(relay.lossUntilNow(startNs, errorNs));
      LOG.warn("offsets 0 to {} of {} were deleted unread, and are a gap", first - 1, id);
    }
    return send(log, start, losses, new Bookmark(epoch, epoch, false).pack(), relay).position()
        == start;
  }

  /** If a topic has grown, what has been read since the last look may repeat other partitions. */
  boolean mustOpenAgain(Partition partition, Brokers.Topic now) {
    return !now.id().equals(partition.topic().id())
        || (settings.format().dropsRepeats() && now.partitions() > partition.topic().partitions());
  }

  /** Starts at the cluster's position. */
  Partition open(TopicPartition id, Relay relay) {
    Brokers.Topic topic = brokers.describe(id.topic()).join();
    register(topic);
    RelayedLog log = logOf(topic, id);
    RelayBatch.Receipt kept = relay.ask(log);
    if (kept.position() == RelayBatch.NO_POSITION) {
      throw id.partition() < topic.partitions() && isRegistered(topic)
          ? new Forgotten()
          : new UnknownTopicOrPartitionException("its topic has no such partition");
    }
    LOG.info("{} goes on from offset {}", id, kept.position());
    brokers.connectTo(topic.copiesOf(id));
    Brokers.Policy policy = brokers.policy(id.topic());
    PartitionIds ids = reader.newIds(log.delayNs(), this::nowNs);
    boolean dropsRepeats = settings.format().dropsRepeats();
    String note = dropsRepeats ? brokers.noteOf(groupId(), id) : "";
    if (dropsRepeats && kept.position() > 0) {
      RelayBatch.Header catchingUp =
          new RelayBatch.Header(
              log,
              kept.position(),
              kept.position(),
              errorNs,
              0,
              0,
              List.of(),
              false,
              kept.bookmark(),
              RelayBatch.ANY_TIME,
              null);
      recall(id, note, ids, topic, relay, catchingUp);
    }
    if (dropsRepeats) {
      ids.allowForGrowth(
          note.isEmpty() ? brokers.noteOf(groupId(), new TopicPartition(id.topic(), 0)) : note,
          topic.partitions(),
          grownNs.getOrDefault(topic.id(), 0L));
    }
    Partition partition =
        new Partition(
            topic,
            policy,
            log,
            errorNs,
            relay,
            kept.position(),
            Bookmark.unpack(kept.bookmark()),
            new Partition.Reading(
                reader,
                ids,
                settings.heartbeats().size(),
                new Standstill(log.delayNs(), settings.format().isDebezium(), newest::latestUpTo)));
    if (id.partition() == 0 && followsConnectors()) {
      partition.tellOfMissesAfter(missesToldUntilNs(id.topic()));
    }
    if (kept.bookmark() == null && topic.isReplicated() && brokers.epoch(id) > 0) {
      LOG.warn(
          "an early release left {} with no epoch, so its offsets may have been used again. That is a gap",
          id);
      partition.lose();
    }
    return partition;
  }

  /**
   * Reads the IDs before a position again, and meanwhile tells the cluster that it is catching up.
   */
  private void recall(
      TopicPartition id,
      String note,
      PartitionIds ids,
      Brokers.Topic topic,
      Relay relay,
      RelayBatch.Header catchingUp) {
    long position = catchingUp.from();
    long from = ids.beginRecall(note, position);
    long start = Math.clamp(brokers.start(id), from, position);
    if (start > from) {
      ids.missRecords(start);
    }
    RecalledHoles holes =
        new RecalledHoles(
            ids, start, (hole, until) -> brokers.hasAll(topic, id, hole, until).join());
    Runnable moved = () -> relay.send(new RelayBatch(catchingUp, List.of()), _ -> "");
    try (KafkaConsumer<byte[], byte[]> consumer = consumers.alone("earliest")) {
      RecentIds.recall(
          consumer,
          id,
          from,
          position,
          record -> {
            holes.passTo(record.offset(), consumer.position(id));
            if (record.value() != null) {
              reader.readOrWait(record, ids);
            }
          },
          relay::isStopped,
          moved);
      long end = Math.min(position, consumer.position(id));
      holes.passTo(end, end);
      ids.endRecall((writtenNs, with) ->
          RecentIds.recall(
              consumer,
              id,
              brokers.firstFrom(id, writtenNs),
              from,
              record -> {
                if (record.value() != null) {
                  reader.readOrWait(record, with);
                }
              },
              relay::isStopped,
              moved));
    }
  }

  /**
   * Deals with a partition that lacks the offset that was to be read next, or what was before it.
   *
   * @return false if the topic is a new one, whose partitions must be opened afresh
   */
  boolean recover(TopicPartition id, Partition partition) {
    if (!brokers.describe(id.topic()).join().id().equals(partition.topic().id())) {
      return false;
    }
    long start = brokers.start(id);
    long next = partition.fetchedUntil().offset();
    if (start <= next) {
      throw new KafkaProblem(
          ("Kafka has lost records of %s that were counted, before offset %d, and may use their"
                  + " offsets again. Go on with a new --group, and retire the old group's sources")
              .formatted(id, next),
          true);
    }
    LOG.warn("offsets {} to {} of {} were deleted unread, and are a gap", next, start - 1, id);
    partition.lose(start);
    return true;
  }

  private void close(RelayedLog log, List<RelayBatch.Loss> losses, Relay relay) {
    tell(log, losses, true, relay);
  }

  /** Says something of a log at whatever position it has, and leaves it there. */
  private void tell(RelayedLog log, List<RelayBatch.Loss> losses, boolean closes, Relay relay) {
    long position = RelayBatch.NO_POSITION;
    for (RelayBatch.Receipt kept = relay.ask(log); kept.position() != position; ) {
      position = kept.position();
      RelayBatch.Header header =
          new RelayBatch.Header(
              log, position, position, errorNs, 0, 0, losses, closes, kept.bookmark());
      kept = relay.receiptOf(new RelayBatch(header, List.of()), _ -> "");
    }
  }

  /** Sends a batch without records or a promise. */
  private RelayBatch.Receipt send(
      RelayedLog log,
      long position,
      List<RelayBatch.Loss> losses,
      @Nullable Long bookmark,
      Relay relay) {
    RelayBatch.Header header =
        new RelayBatch.Header(log, position, position, errorNs, 0, 0, losses, false, bookmark);
    return relay.receiptOf(new RelayBatch(header, List.of()), _ -> "");
  }

  private RelayedLog logOf(Brokers.Topic topic, TopicPartition id) {
    return logOf(topic, id.topic() + "-" + id.partition());
  }

  private RelayedLog logOf(Brokers.Topic topic, String name) {
    if (!groupId().equals(DefaultGroup.NAME + "-" + clusterId)) {
      return logOf(groupId(), topic, name);
    }
    String keeper = keptUnder.get(topic.id() + name);
    if (keeper == null) {
      Relay relay = new Relay(nodes.forLog(0));
      keeper =
          DefaultGroup.keeperOf(
              groupId(),
              group -> logOf(group, topic, name),
              relay,
              other -> close(other, List.of(), relay));
      keptUnder.put(topic.id() + name, keeper);
    }
    return logOf(keeper, topic, name);
  }

  /** The cluster keeps a position under this name and hash, so neither may ever change. */
  private RelayedLog logOf(String group, Brokers.Topic topic, String name) {
    return new RelayedLog(
        name,
        Hashing.komihash5_0().hashCharsToLong(group + "/" + topic.id()),
        settings.types(),
        settings.layout(),
        settings.maxDelay().toNanos(),
        null,
        settings.oneProducer(),
        null,
        followsProducers(),
        null);
  }

  private boolean followsProducers() {
    return settings.followsRecords() || !settings.heartbeats().isEmpty();
  }

  private long nowNs() {
    return times.readings().earliestAt(System.nanoTime());
  }
}
