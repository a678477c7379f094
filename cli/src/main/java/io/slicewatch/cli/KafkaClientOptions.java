package io.slicewatch.cli;

import io.slicewatch.feeds.kafka.KafkaProblem;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches Kafka. */
final class KafkaClientOptions {
  private static final String SERVERS = "bootstrap.servers";

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT,...",
      description = "Any of Kafka's brokers.")
  @Nullable String servers;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A properties file for Kafka's client, as for TLS or SASL.")
  @Nullable Path config;

  Map<String, String> settings() throws IOException {
    Properties file = new Properties();
    if (config != null) {
      try (Reader reader = Files.newBufferedReader(config)) {
        file.load(reader);
      }
    }
    Map<String, String> client = new HashMap<>();
    file.stringPropertyNames().forEach(name -> client.put(name, file.getProperty(name)));
    if (servers != null) {
      client.put(SERVERS, servers);
    } else if (!client.containsKey(SERVERS)) {
      throw CommandFailure.badInput(
          "name one of Kafka's brokers with --bootstrap-server HOST:PORT");
    }
    return client;
  }

  static CommandFailure failureOf(KafkaProblem problem) {
    String message = Terminal.safe(String.valueOf(problem.getMessage()));
    return problem.isBadSetting()
        ? CommandFailure.badInput(message)
        : CommandFailure.unfinished(message);
  }
}
