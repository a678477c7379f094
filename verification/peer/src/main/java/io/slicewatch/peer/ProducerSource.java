package io.slicewatch.peer;

import io.slicewatch.bench.LoadSource;
import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.EventType;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A source with its own Kafka producer. Like an emitter, it keeps to one partition and sends
 * promises.
 */
final class ProducerSource implements LoadSource {
  static final int LINGER_MS = 250;

  // The offset between the two clocks is meant to be fixed once.
  @SuppressWarnings("TimeInStaticInitializer")
  private static final long EPOCH_NS =
      Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();

  private final KafkaProducer<byte[], byte[]> producer;
  private final int partition;
  private final Payment event = new Payment();
  private final Payment promise = new Payment();
  private final AtomicLong accepted = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final Callback counting =
      (_, error) -> (error == null ? accepted : failed).incrementAndGet();
  private long lastNs;
  private long eventNs;
  private CompletableFuture<Boolean> nextPromise = new CompletableFuture<>();

  ProducerSource(String brokers, int number, int partitions) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "acks",
            "all",
            "linger.ms",
            LINGER_MS,
            "batch.size",
            256 << 10,
            "buffer.memory",
            32 << 20);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    partition = number % partitions;
    event.source = number;
    promise.source = number;
    promise.type = Payment.PROMISE;
  }

  synchronized void promise() {
    CompletableFuture<Boolean> acknowledged = nextPromise;
    nextPromise = new CompletableFuture<>();
    send(promise, 0, (_, error) -> acknowledged.complete(error == null));
  }

  @Override
  public LoadSource event(EventType type) {
    event.type = (byte) Payment.TYPES.indexOf(type.schema().name());
    return this;
  }

  @Override
  public LoadSource set(String field, CharSequence value) {
    if (field.equals("account")) {
      event.accountHigh = PackedKey.accountWord(value, 0);
      event.accountLow = PackedKey.accountWord(value, 1);
    } else {
      event.holdHigh = PackedKey.uuidWord(value, 0);
      event.holdLow = PackedKey.uuidWord(value, 1);
    }
    return this;
  }

  @Override
  public LoadSource set(String field, long value) {
    if (field.equals("amount")) {
      event.amount = value;
    } else {
      event.holdLow = value;
    }
    return this;
  }

  @Override
  public LoadSource set(String field, boolean value) {
    throw new IllegalArgumentException("the standard workload has no bool field");
  }

  @Override
  public synchronized boolean emit(long afterNs) {
    send(event, afterNs, counting);
    eventNs = lastNs;
    return true;
  }

  @Override
  public long tag() {
    return eventNs;
  }

  @Override
  public long clusterTimeNs() {
    return EPOCH_NS + System.nanoTime();
  }

  @Override
  public CompletableFuture<?> connected() {
    return flushAsync();
  }

  @Override
  public synchronized CompletableFuture<?> flushAsync() {
    return nextPromise;
  }

  /** The promises go on, since only they move Flink's time. */
  @Override
  public CompletableFuture<?> closeAsync() {
    return flushAsync();
  }

  @Override
  public EmitterStats stats() {
    return new EmitterStats(accepted.get(), 0, failed.get(), 0, "");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the result.
  private void send(Payment payment, long afterNs, Callback done) {
    lastNs = Math.max(clusterTimeNs(), Math.max(lastNs, afterNs) + 1);
    payment.timeNs = lastNs;
    producer.send(
        new ProducerRecord<>(LocalBrokers.EVENTS, partition, null, payment.toBytes()), done);
  }
}
