package io.slicewatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka on loopback. Each broker is a process of its own, and the first is also the controller. */
final class RealKafka {
  private final Children children;
  private final Path folder;
  private final int controllerPort;
  private final String id = "--cluster-id=" + Uuid.randomUuid();
  private final String address;
  private final String moreSettings;
  private Process first;

  /**
   * Starts one broker on two ports. Its clients wait until it is up.
   *
   * @param moreSettings lines for every broker's properties
   */
  RealKafka(Children children, Path folder, int port, String... moreSettings) throws IOException {
    this.moreSettings = String.join("\n", moreSettings);
    this.children = children;
    this.folder = folder;
    this.controllerPort = port + 1;
    this.address = "127.0.0.1:" + port;
    this.first = startFirst();
  }

  private Process startFirst() throws IOException {
    String controller = ",CONTROLLER://127.0.0.1:" + controllerPort;
    return start("broker", 0, "broker,controller", address + controller);
  }

  Process first() {
    return first;
  }

  void restartFirst() throws IOException {
    Children.kill(first);
    first = startFirst();
  }

  /** Starts broker 1, or starts it again. */
  Process startSecond(int port) throws IOException {
    return start("second", 1, "broker", "127.0.0.1:" + port);
  }

  private Process start(String name, int node, String roles, String listeners) throws IOException {
    Path file = folder.resolve(name + ".properties");
    String settings =
        """
        process.roles=%s
        node.id=%d
        controller.quorum.voters=0@127.0.0.1:%d
        listeners=PLAINTEXT://%s
        controller.listener.names=CONTROLLER
        log.dirs=%s
        group.initial.rebalance.delay.ms=0
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
            .formatted(roles, node, controllerPort, listeners, folder.resolve(name));
    if (Files.notExists(file)) {
      Files.writeString(file, settings + moreSettings);
      Processes.run(java("kafka.tools.StorageTool", "format", id, "-c", file.toString()), "")
          .outIfOk();
    }
    return children.start(java("kafka.Kafka", file.toString()));
  }

  /** Runs a class of Kafka's or of Debezium's. */
  static ProcessBuilder java(String... words) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp"));
    command.add(Files.readString(Path.of("../feeds/target/broker.classpath")));
    command.addAll(List.of(words));
    return new ProcessBuilder(command);
  }

  String address() {
    return address;
  }

  Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", address));
  }

  /** Reads all of a topic, from its start. */
  KafkaConsumer<String, String> reader(String topic) {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", address, "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(each -> new TopicPartition(topic, each.partition()))
            .toList());
    return consumer;
  }

  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", address);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }
}
