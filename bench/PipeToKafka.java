import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * {@code PipeToKafka PIPE FOLDER PORT} runs a broker, and writes each line from a pipe to its topic
 * {@code events}. A source keeps to one partition. The broker also uses the next port. The file
 * {@code FOLDER/longest-delay-ms} has the longest time from an event to the broker's answer.
 */
final class PipeToKafka {
  private static final String TOPIC = "events";
  private static final String SOURCE = "\"source\":\"";

  private static long longestDelayMs = -1;

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[2]);
    Path folder = Files.createDirectory(Path.of(args[1]));
    startBroker(folder, port);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", "127.0.0.1:" + port, "linger.ms", 20, "batch.size", 1 << 18);
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.partitionsFor(TOPIC);
      System.out.println("ready");
      try (BufferedReader lines = Files.newBufferedReader(Path.of(args[0]))) {
        for (String line; (line = lines.readLine()) != null; ) {
          int source = line.indexOf(SOURCE) + SOURCE.length();
          String key = line.substring(source, line.indexOf('"', source));
          long timeNs = Long.parseLong(line, line.lastIndexOf(':') + 1, line.length() - 1, 10);
          producer.send(new ProducerRecord<>(TOPIC, key, line), (_, _) -> noteDelay(timeNs, folder));
        }
      }
    }
  }

  /** Runs on the producer's one thread. */
  private static void noteDelay(long timeNs, Path folder) {
    long delayMs = System.currentTimeMillis() - timeNs / 1_000_000;
    if (delayMs > longestDelayMs) {
      longestDelayMs = delayMs;
      try {
        Files.writeString(folder.resolve("longest-delay-ms"), Long.toString(delayMs));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void startBroker(Path folder, int port) throws Exception {
    String settings =
        """
        process.roles=broker,controller
        node.id=0
        controller.quorum.voters=0@127.0.0.1:%2$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        log.dirs=%3$s/log
        num.partitions=6
        group.initial.rebalance.delay.ms=0
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        """
            .formatted(port, port + 1, folder);
    String file = Files.writeString(folder.resolve("broker.properties"), settings).toString();
    StorageTool.execute(
        new String[] {"format", "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk", "-c", file}, System.out);
    Thread.ofPlatform().start(() -> kafka.Kafka.main(new String[] {file}));
  }
}
