package io.slicewatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;

/** One Kafka broker on loopback, in a process of its own. */
final class RealKafka {
  private final String address;

  /** Starts it on two ports. Its clients wait until it is up. */
  RealKafka(Children children, Path folder, int port) throws IOException {
    address = "127.0.0.1:" + port;
    Path file = folder.resolve("broker.properties");
    String settings =
        """
        process.roles=broker,controller
        node.id=0
        controller.quorum.voters=0@127.0.0.1:%2$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        log.dirs=%3$s
        group.initial.rebalance.delay.ms=0
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
            .formatted(port, port + 1, folder.resolve("broker"));
    Files.writeString(file, settings);
    String id = "--cluster-id=" + Uuid.randomUuid();
    Processes.run(java("kafka.tools.StorageTool", "format", id, "-c", file.toString()), "")
        .outIfOk();
    children.start(java("kafka.Kafka", file.toString()));
  }

  private static ProcessBuilder java(String... words) throws IOException {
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

  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", address);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }
}
