package io.slicewatch.feeds.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The records of one partition on their way to the cluster. Only the polling thread uses it. */
final class Partition {
  /** Records gather for this long, so that a trickle does not cost a request each. */
  private static final long GATHER_NS = MILLISECONDS.toNanos(50);

  /** A larger value would not fit in a batch, and becomes a bad record. */
  private static final int MAX_VALUE_BYTES = RelayBatch.MAX_BYTES - 2 * Relay.BATCH_BYTES;

  private record Fetched(long offset, RelayBatch.Entry entry) {}

  /** A batch that the cluster has not answered yet, with the position that it will answer. */
  private record Sent(long next, CompletableFuture<Long> position) {}

  private final RelayedLog log;
  private final long errorNs;
  private final Relay relay;
  private final Deque<Fetched> fetched = new ArrayDeque<>();
  private final List<RelayBatch.Loss> losses = new ArrayList<>();
  private final Progress progress = new Progress();
  private long fetchedBytes;
  private long fetchedUntil;
  private long position;
  private @Nullable Sent sent;
  private long sentAtNs = System.nanoTime() - Relay.PROMISE_EVERY.toNanos();
  private boolean watched;

  Partition(RelayedLog log, long errorNs, Relay relay, long position) {
    this.log = log;
    this.errorNs = errorNs;
    this.relay = relay;
    this.position = position;
    this.fetchedUntil = position;
  }

  RelayedLog log() {
    return log;
  }

  Progress progress() {
    return progress;
  }

  /** The offset before which the cluster has every record. */
  long position() {
    return position;
  }

  /** The offset that the consumer must go on from. */
  long fetchedUntil() {
    return fetchedUntil;
  }

  boolean isWatched() {
    return watched;
  }

  boolean isFull() {
    return fetchedBytes >= 2L * Relay.BATCH_BYTES;
  }

  /** Takes a poll's records. A tombstone is no event. */
  void add(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, long nowNs) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      byte[] value = record.value();
      if (value != null) {
        long timeNs = record.timestamp() > 0 ? MILLISECONDS.toNanos(record.timestamp()) : nowNs;
        RelayBatch.Entry entry =
            new RelayBatch.Entry(timeNs, value.length > MAX_VALUE_BYTES ? new byte[0] : value);
        fetched.add(new Fetched(record.offset(), entry));
        fetchedBytes += RelayBatch.sizeOf(entry);
      }
    }
    fetchedUntil = nextOffset;
  }

  /** Passes over the records before an offset, which become a gap. */
  void lose(long untilOffset, RelayBatch.Loss loss) {
    fetchedUntil = untilOffset;
    losses.add(loss);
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
      position = sent.position.join();
      boolean taken = position == sent.next;
      sent = null;
      if (!taken) {
        return false;
      }
      watched = true;
    }
    long waitNs = fetched.isEmpty() ? Relay.PROMISE_EVERY.toNanos() : GATHER_NS;
    if (fetchedBytes >= Relay.BATCH_BYTES || System.nanoTime() - sentAtNs >= waitNs) {
      send();
    }
    return true;
  }

  private void send() {
    List<Fetched> taken = new ArrayList<>();
    long leftBytes = fetchedBytes - Relay.BATCH_BYTES;
    while (!fetched.isEmpty() && fetchedBytes > leftBytes) {
      taken.add(fetched.removeFirst());
      fetchedBytes -= RelayBatch.sizeOf(taken.getLast().entry);
    }
    long next = fetched.isEmpty() ? fetchedUntil : fetched.getFirst().offset;
    RelayBatch.Header header =
        new RelayBatch.Header(
            log,
            position,
            next,
            errorNs,
            Math.max(0, progress.readUntilNs(next) - log.delayNs()),
            Math.max(0, progress.writableNs() - log.delayNs()),
            List.copyOf(losses),
            false);
    losses.clear();
    RelayBatch batch = new RelayBatch(header, taken.stream().map(Fetched::entry).toList());
    sentAtNs = System.nanoTime();
    sent =
        new Sent(
            next,
            CompletableFuture.supplyAsync(
                () -> relay.send(batch, index -> "at offset " + taken.get(index).offset),
                Thread::startVirtualThread));
  }
}
