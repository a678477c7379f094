package io.slicewatch.feeds.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.Assumption;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import io.slicewatch.wire.Protocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The records of one partition on their way to the cluster. Only the polling thread uses it. */
final class Partition {
  private static final Logger LOG = LoggerFactory.getLogger(Partition.class);

  /** Records gather for this long, so that a trickle does not cost a request each. */
  private static final long GATHER_NS = MILLISECONDS.toNanos(50);

  /** A larger value would not fit in a batch, and becomes a bad record. */
  private static final int MAX_VALUE_BYTES = RelayBatch.MAX_BYTES - 2 * Relay.BATCH_BYTES;

  /**
   * An offset, and the epoch of a leader whose records reach it, or -1. Kafka can tell from the two
   * whether it has lost what lay before.
   */
  record Place(long offset, int epoch) {
    OffsetAndMetadata toSeek() {
      return new OffsetAndMetadata(offset, epoch < 0 ? Optional.empty() : Optional.of(epoch), "");
    }
  }

  /**
   * How the partition's records are read.
   *
   * @param producers how many producers' heartbeats are followed
   * @param standstill used if those or the records are
   */
  record Reading(RecordReader reader, PartitionIds ids, int producers, Standstill standstill) {}

  /**
   * Some offsets from one until another were missing from a backlog. They were of transactions, or
   * of records that were compacted away unread.
   */
  record Holes(long from, long until) {}

  private record Fetched(Place place, RelayBatch.Entry entry, boolean isSnapshot) {}

  /** A batch that the cluster has not answered yet, with the position that it will answer. */
  private record Sent(
      RelayBatch.Header header,
      List<Fetched> records,
      boolean hasLoss,
      long reachedBeforeNs,
      CompletableFuture<Long> position) {}

  private final Brokers.Topic topic;
  private final RelayedLog log;
  private final long errorNs;
  private final Relay relay;
  private final Deque<Fetched> fetched = new ArrayDeque<>();

  private final PartitionProgress progress;
  private final Reading reading;
  private final RareWarning unreadable = new RareWarning(LOG);
  private final RareWarning lacksId = new RareWarning(LOG);
  private final RareWarning repeated = new RareWarning(LOG);
  private final RareWarning snapshot = new RareWarning(LOG);
  private @Nullable CompletableFuture<?> awaitedSchema;
  private long fetchedBytes;
  private long batchBytes = Relay.BATCH_BYTES;
  private Place fetchedUntil;

  /**
   * What was fetched before this is known to be of this topic, and not of a new one of its name.
   */
  private Place checkedUntil;

  private long position;
  private @Nullable Sent sent;
  private long sentAtNs = System.nanoTime() - Relay.PROMISE_EVERY.toNanos();
  private boolean watched;
  private boolean hasLoss;
  private boolean lacksReplicas;
  private boolean isAtStableEnd;
  private long sentLookNs;
  private long sentAnswers;

  /** Whether the look that is being taken has read the topic's settings. */
  private boolean isPolicyFresh;

  // How far heartbeats or the records show the producers to have got, and will soon show.
  private long provedNs;
  private long comingNs;

  /** When the last look that was answered had been asked for. */
  private long lookedNs;

  private Holes holes = new Holes(0, 0);

  private Brokers.Policy policy;

  // If this partition tells of what the producers have missed: up to what time the cluster has
  // been told, and will have been with the next batch.
  private long toldUntilNs = Long.MAX_VALUE;
  private long tellingUntilNs = Long.MAX_VALUE;

  Partition(
      Brokers.Topic topic,
      Brokers.Policy policy,
      RelayedLog log,
      long errorNs,
      Relay relay,
      long position,
      Bookmark kept,
      Reading reading) {
    this.reading = reading;
    this.topic = topic;
    reading.ids.setPartitions(topic.partitions());
    this.policy = policy;
    this.log = log;
    this.errorNs = errorNs;
    this.relay = relay;
    this.progress = new PartitionProgress(topic.isReplicated(), kept);
    this.position = position;
    this.fetchedUntil = new Place(position, kept.recordEpoch());
    this.checkedUntil = fetchedUntil;
  }

  Brokers.Topic topic() {
    return topic;
  }

  /** The offset before which the cluster has every record. */
  long position() {
    return position;
  }

  /** Where the consumer must go on from. */
  Place fetchedUntil() {
    return fetchedUntil;
  }

  boolean isWatched() {
    return watched;
  }

  boolean isFull() {
    return fetchedBytes >= 2L * Relay.BATCH_BYTES;
  }

  /** Says whether the consumer has fetched all that no open transaction holds back. */
  void setAtStableEnd(boolean isAtStableEnd) {
    this.isAtStableEnd = isAtStableEnd;
  }

  boolean awaitsSchema() {
    return awaitedSchema != null && !awaitedSchema.isDone();
  }

  /**
   * Takes a poll's records. A tombstone is no event.
   *
   * @return false if it took only those before {@link #fetchedUntil}, since a schema is awaited
   */
  boolean add(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next, long nowNs) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        if (record.value() != null) {
          add(record, read(record), nowNs);
        }
      } catch (SchemaRegistry.Awaited awaited) {
        awaitedSchema = awaited.answer;
        records.stream()
            .filter(later -> later.offset() > record.offset() && later.value() != null)
            .forEach(reading.reader::prepare);
        return false;
      }
      passTo(new Place(record.offset() + 1, record.leaderEpoch().orElse(-1)), 1, nowNs);
    }
    passTo(new Place(next.offset(), next.leaderEpoch().orElse(-1)), 0, nowNs);
    return true;
  }

  private RecordReader.Content read(ConsumerRecord<byte[], byte[]> record)
      throws SchemaRegistry.Awaited {
    RecordReader.Content content = reading.reader.read(record, reading.ids);
    RowChange change = content.change();
    if (change != null) {
      reading.reader.requireAssumptions(change);
      reading.reader.requireOwnTopic(change, record.topic());
    }
    if (content.repetition() == RecordReader.Repetition.UNDATED) {
      throw new KafkaProblem(
          "%s has no time, and so may repeat one from before --id-window. Give records their times, or state with --assume %s that %s"
              .formatted(
                  nameOf(record), Assumption.RECENT_REPEATS, Assumption.RECENT_REPEATS.meaning()),
          true);
    }
    return content;
  }

  private void passTo(Place next, int records, long nowNs) {
    if (next.offset - fetchedUntil.offset > records && progress.isBehind(nowNs)) {
      Holes earlier = uncheckedHoles();
      holes =
          new Holes(earlier == null ? fetchedUntil.offset : earlier.from, next.offset - records);
    }
    fetchedUntil = next;
  }

  private void add(
      ConsumerRecord<byte[], byte[]> record, RecordReader.Content content, long nowNs) {
    RowChange change = content.change();
    if (content.problem() != null) {
      unreadable.warn(nameOf(record) + " is a gap: " + content.problem());
    } else if (content.repetition() == RecordReader.Repetition.PERHAPS) {
      unreadable.warn(nameOf(record) + " is a gap: it may or may not repeat an earlier change");
    } else if (content.repetition() == RecordReader.Repetition.BEYOND_WINDOW) {
      unreadable.warn(
          nameOf(record)
              + " is a gap, since it may repeat one whose ID is not known. Unless Kafka has"
              + " dropped records or added partitions, raise --id-window");
    } else if (content.repetition() == RecordReader.Repetition.ELSEWHERE) {
      unreadable.warn(
          nameOf(record)
              + " is a gap: it has no key, so it may repeat one in another partition. "
              + (change != null
                  ? "Give its table a primary key, or name columns in the connector's message.key.columns"
                  : "Give records a key, or pass --assume same-partition if producers choose partitions"));
    } else if (content.repetition() == RecordReader.Repetition.NO_ID) {
      lacksId.warn(nameOf(record) + " has no --id-column, so a repeat of it would count again");
    } else if (content.repetition() == RecordReader.Repetition.REPEAT) {
      repeated.warn(nameOf(record) + " repeats an earlier one, and does not count");
      return;
    }
    if (change != null && change.replacesMissedChanges()) {
      snapshot.warn(nameOf(record) + " is of a snapshot. The changes that led to it are a gap");
      lose();
    }
    long timeNs = record.timestamp() > 0 ? MILLISECONDS.toNanos(record.timestamp()) : nowNs;
    byte[] json = content.json();
    RelayBatch.Entry entry =
        new RelayBatch.Entry(timeNs, json.length > MAX_VALUE_BYTES ? new byte[0] : json);
    fetched.add(
        new Fetched(
            new Place(record.offset(), record.leaderEpoch().orElse(-1)),
            entry,
            change != null && change.isSnapshot()));
    fetchedBytes += RelayBatch.sizeOf(entry);
  }

  private String nameOf(ConsumerRecord<byte[], byte[]> record) {
    return "the record at offset " + record.offset() + " of " + log.name();
  }

  /** Makes a gap from the last promise until the next batch is sent. */
  void lose() {
    hasLoss = true;
  }

  /**
   * Passes over the records before an offset, which become a gap from the last promise until now.
   */
  void lose(long untilOffset) {
    fetchedUntil = new Place(untilOffset, -1);
    lose();
  }

  /**
   * Whether the next look must read the topic's settings again. An operator may have changed the
   * number of replicas that producers need.
   */
  boolean needsPolicy() {
    return lacksReplicas;
  }

  /**
   * The next look must find whether these held records, and if so {@linkplain #lose lose} those.
   */
  @Nullable Holes uncheckedHoles() {
    return holes.until > checkedUntil.offset
        ? new Holes(Math.max(holes.from, checkedUntil.offset), holes.until)
        : null;
  }

  /** Takes the settings that a look has read, before that look itself. */
  void follow(Brokers.Policy newer) {
    policy = newer;
    isPolicyFresh = true;
  }

  /** Has this partition make the gaps for what its producers miss after a time. */
  void tellOfMissesAfter(long timeNs) {
    toldUntilNs = timeNs;
    tellingUntilNs = timeNs;
  }

  /**
   * The time that the next relay must pass to {@link #tellOfMissesAfter}, and then the IDs' note.
   */
  String noteForSuccessor() {
    return (toldUntilNs == Long.MAX_VALUE ? "" : String.valueOf(toldUntilNs))
        + reading.ids.noteForSuccessor(position);
  }

  /** Takes the latest time before which a producer has missed events, before a look's progress. */
  void producersMissed(long untilNs) {
    if (untilNs > tellingUntilNs) {
      LOG.warn("a connector has taken a new snapshot. The changes that led to it are a gap");
      tellingUntilNs = untilNs;
      lose();
    }
  }

  /** Takes how far the heartbeats had got before a look was asked for, before that look itself. */
  void producersReached(long writtenUntilNs, long beatingUntilNs) {
    if (reading.producers > 0) {
      provedNs = writtenUntilNs;
      comingNs = beatingUntilNs;
      progress.limitTo(writtenUntilNs + log.delayNs());
    }
  }

  /**
   * Takes a look that found the topic unchanged. While producers are turned away, its end says
   * nothing.
   *
   * @param fetchedBefore how far it had been fetched when the look was asked for
   */
  void looked(
      Brokers.End end, Brokers.Copies copies, Place fetchedBefore, long askedNs, long nowNs) {
    checkedUntil = fetchedBefore;
    lookedNs = askedNs;
    lacksReplicas = !Brokers.Policy.UNKNOWN.takesWrites(copies);
    boolean takesWrites = !lacksReplicas || (isPolicyFresh && policy.takesWrites(copies));
    isPolicyFresh = false;
    if (takesWrites) {
      progress.ended(end, askedNs, nowNs);
    }
  }

  /**
   * Takes the cluster's answer if it has come, and sends the next batch if it is due.
   *
   * @return false if another relay has moved the position, so that this one must start again
   */
  boolean advance() {
    if (sent != null) {
      if (!sent.position.isDone()) {
        return true;
      }
      Sent answered = sent;
      sent = null;
      if (answered.position.isCompletedExceptionally()
          && answered.position.exceptionNow() instanceof Nodes.TooLarge
          && !answered.records.isEmpty()) {
        takeBack(answered);
        return true;
      }
      position = answered.position.join();
      if (position != answered.header.next()) {
        return false;
      }
      watched = true;
      toldUntilNs = Math.max(toldUntilNs, answered.header.promiseNs());
      batchBytes = Math.min(Relay.BATCH_BYTES, batchBytes + batchBytes / 8 + 1);
    }
    boolean hasChecked = !fetched.isEmpty() && isChecked(fetched.getFirst());
    long waitNs = hasChecked ? GATHER_NS : Relay.PROMISE_EVERY.toNanos();
    if ((hasChecked && fetchedBytes >= batchBytes) || System.nanoTime() - sentAtNs >= waitNs) {
      send();
    }
    return true;
  }

  private boolean isChecked(Fetched record) {
    return record.place.offset < checkedUntil.offset;
  }

  /** The next batch is half as large. A record that is too much by itself becomes a bad one. */
  private void takeBack(Sent refused) {
    long bytes = 0;
    for (Fetched record : refused.records.reversed()) {
      RelayBatch.Entry entry =
          refused.records.size() > 1
              ? record.entry
              : new RelayBatch.Entry(record.entry.timeNs(), new byte[0]);
      fetched.addFirst(new Fetched(record.place, entry, record.isSnapshot));
      bytes += RelayBatch.sizeOf(entry);
    }
    fetchedBytes += bytes;
    batchBytes = refused.records.size() > 1 ? bytes / 2 : batchBytes;
    hasLoss |= refused.hasLoss;
    progress.unread(refused.reachedBeforeNs);
  }

  /** The time of the last of these records that shows how far their writer has got, or 0. */
  private long lastTimeIn(List<Fetched> records) {
    return records.reversed().stream()
        .filter(record -> !record.isSnapshot)
        .mapToLong(record -> reading.reader.timeOf(record.entry.value()))
        .filter(timeNs -> timeNs != Events.ABSENT && timeNs <= lookedNs + Protocol.MAX_AHEAD_NS)
        .findFirst()
        .orElse(0);
  }

  private void send() {
    long reachedBeforeNs = progress.readUntilNs(position);
    List<Fetched> taken = new ArrayList<>();
    for (long bytes = 0; !fetched.isEmpty() && isChecked(fetched.getFirst()); ) {
      int size = RelayBatch.sizeOf(fetched.getFirst().entry);
      bytes += size;
      if (bytes > batchBytes && !taken.isEmpty()) {
        break;
      }
      taken.add(fetched.removeFirst());
      fetchedBytes -= size;
    }
    Place next =
        !fetched.isEmpty() && isChecked(fetched.getFirst())
            ? fetched.getFirst().place
            : checkedUntil;
    long readUntilNs = progress.readUntilNs(next.offset);
    boolean followsRecords = Boolean.TRUE.equals(log.followsRecords()) && reading.producers == 0;
    long vouchedNs = 0;
    if (followsRecords) {
      vouchedNs = Math.min(lookedNs, lastTimeIn(taken));
      provedNs = Math.max(provedNs, vouchedNs);
    } else if (reading.producers == 0) {
      // Heartbeats ask for no order among the records, so with them a record vouches for nothing.
      vouchedNs = progress.writableNs(next.offset);
    }
    long backlogNs =
        Boolean.TRUE.equals(log.followsRecords()) && lookedNs > 0
            ? reading.standstill.backlogNs(provedNs, comingNs, lookedNs)
            : 0;
    boolean isReading =
        next.offset > position && progress.hasBacklog(next.offset) && progress.isBehind(lookedNs);
    long answers = reading.reader.answersFor(topic.name());
    boolean isGettingSchemas = awaitsSchema() && answers > sentAnswers;
    sentAnswers = answers;
    if (isReading
        || isGettingSchemas
        || (isAtStableEnd
            && lookedNs > sentLookNs
            && progress.awaitsTransaction(next.offset, log.delayNs()))) {
      backlogNs = RelayBatch.ANY_TIME;
    }
    sentLookNs = lookedNs;
    RelayBatch.Header header =
        new RelayBatch.Header(
                log,
                position,
                next.offset,
                errorNs,
                followsRecords ? 0 : Math.max(0, readUntilNs - log.delayNs()),
                Math.max(0, vouchedNs - log.delayNs()),
                List.of(),
                false,
                progress.bookmark(next.epoch).pack(),
                backlogNs == 0 ? null : backlogNs,
                null)
            .inWholeSecondsIf(reading.reader.format().hasWholeSeconds());
    boolean tellsLoss = hasLoss;
    hasLoss = false;
    List<RelayBatch.Entry> entries = taken.stream().map(Fetched::entry).toList();
    sentAtNs = System.nanoTime();
    sent =
        new Sent(
            header,
            taken,
            tellsLoss,
            reachedBeforeNs,
            CompletableFuture.supplyAsync(
                () ->
                    relay.send(
                        new RelayBatch(
                            tellsLoss ? header.with(relay.lossSinceThePromise(errorNs)) : header,
                            entries),
                        index -> "at offset " + taken.get(index).place.offset),
                Thread::startVirtualThread));
  }
}
