package io.slicewatch.peer;

import io.slicewatch.bench.LoadSource;
import io.slicewatch.bench.Target;
import io.slicewatch.emitter.EventType;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A new Kafka and Flink pipeline, as the load generator sees it. */
final class PeerTarget implements Target {
  private final Processes processes;
  private final String brokers;
  private final int partitions;
  private final List<ProducerSource> sources = new CopyOnWriteArrayList<>();
  private final KafkaConsumer<byte[], byte[]> verdicts;

  PeerTarget(Processes processes, String brokers, int partitions) {
    this.processes = processes;
    this.brokers = brokers;
    this.partitions = partitions;
    verdicts =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", brokers, "auto.offset.reset", "earliest"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    verdicts.assign(List.of(new TopicPartition(LocalBrokers.VERDICTS, 0)));
    Thread.ofPlatform().daemon().start(this::promiseForEver);
  }

  @Override
  public LoadSource source(String name, List<EventType> types) {
    sources.add(new ProducerSource(brokers, sources.size(), partitions));
    return sources.getLast();
  }

  @Override
  public void applyRules(String text) {
    // The job has the standard workload's rules built in.
  }

  @Override
  public JsonNode status() {
    List<Map<String, Object>> nodes = new ArrayList<>();
    for (Process process : processes.running()) {
      double seconds = process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
      nodes.add(Map.of("id", process.pid(), "cpu_seconds", seconds));
    }
    return JsonMapper.shared().valueToTree(Map.of("nodes", nodes));
  }

  @Override
  public boolean tellsProgress() {
    return false;
  }

  @Override
  public long verdictsEnd() {
    return 0;
  }

  @Override
  public Page verdicts(long from) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    long next = from;
    for (ConsumerRecord<byte[], byte[]> verdict : verdicts.poll(Duration.ofMillis(500))) {
      lines.writeBytes(verdict.value());
      lines.write('\n');
      next = verdict.offset() + 1;
    }
    return new Page(lines.toByteArray(), next);
  }

  private void promiseForEver() {
    while (true) {
      sources.forEach(ProducerSource::promise);
      LockSupport.parkNanos(Duration.ofMillis(ProducerSource.LINGER_MS).toNanos());
    }
  }
}
