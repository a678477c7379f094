package io.slicewatch.feeds.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where reading a partition starts, and goes on after its records have gone. It blocks. */
final class Starts {
  private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

  private final KafkaSettings settings;
  private final Brokers brokers;
  private final ClusterTimes times;

  /** New partitions all start at this one time, so that no effect is read without its cause. */
  private final AtomicLong firstOpenedNs = new AtomicLong();

  Starts(KafkaSettings settings, Brokers brokers, ClusterTimes times) {
    this.settings = settings;
    this.brokers = brokers;
    this.times = times;
  }

  /** Starts at the cluster's position. If it has none, the records so far are too old to judge. */
  Partition open(TopicPartition id, Relay relay) {
    RelayedLog log = describe(id);
    long cutNs = firstOpenedNs.updateAndGet(first -> first == 0 ? nowNs() : first);
    long errorNs = settings.timeError().toNanos();
    long none = RelayBatch.NO_POSITION;
    RelayBatch.Header question = new RelayBatch.Header(log, none, none, 0, 0, 0, List.of(), false);
    long position = relay.send(new RelayBatch(question, List.of()), _ -> "");
    if (position != none) {
      LOG.info("{} goes on from offset {}", id, position);
      return new Partition(log, errorNs, relay, position);
    }
    long start = brokers.firstFrom(id, cutNs);
    Brokers.Oldest oldest = brokers.oldest(id);
    Partition partition = new Partition(log, errorNs, relay, start);
    if (oldest.offset() >= 0 && oldest.offset() < start && !settings.fresh()) {
      long fromNs = Math.max(1, oldest.timeNs() - log.delayNs() - errorNs);
      partition.lose(start, new RelayBatch.Loss(RelayBatch.Cause.LATE, fromNs, cutNs + errorNs));
      LOG.warn("{} starts at offset {}. Its earlier records are too old, and are a gap", id, start);
    } else {
      LOG.info("{} starts at offset {}", id, start);
    }
    return partition;
  }

  /**
   * Deals with a partition that lacks the offset that was to be read next.
   *
   * @return false if the topic is a new one, whose partitions must be opened afresh
   */
  boolean recover(TopicPartition id, Partition partition) {
    if (describe(id).incarnation() != partition.log().incarnation()) {
      return false;
    }
    long start = brokers.start(id);
    if (start <= partition.fetchedUntil()) {
      throw new KafkaProblem(
          ("Kafka has lost records of %s that were counted, before offset %d, and may use their"
                  + " offsets again. Go on with a new --group, and retire the old group's sources")
              .formatted(id, partition.fetchedUntil()),
          true);
    }
    LOG.warn(
        "offsets {} to {} of {} were deleted unread, and are a gap",
        partition.fetchedUntil(),
        start - 1,
        id);
    long untilNs = nowNs() + settings.timeError().toNanos();
    partition.lose(start, new RelayBatch.Loss(RelayBatch.Cause.LATE, 0, untilNs));
    return true;
  }

  /** The cluster keeps a position under this name and hash, so neither may ever change. */
  private RelayedLog describe(TopicPartition id) {
    long incarnation =
        Hashing.komihash5_0().hashCharsToLong(settings.group() + "/" + brokers.idOf(id.topic()));
    return new RelayedLog(
        id.topic() + "-" + id.partition(),
        incarnation,
        settings.types(),
        settings.layout(),
        settings.maxDelay().toNanos(),
        null,
        settings.oneProducer());
  }

  private long nowNs() {
    return times.readings().earliestAt(System.nanoTime());
  }
}
