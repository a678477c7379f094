package io.slicewatch.cli;

import io.slicewatch.feeds.otlp.OtlpReceiver;
import io.slicewatch.feeds.otlp.OtlpSettings;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Feeds a cluster from OpenTelemetry's exporters. */
@Command(
    name = "otlp",
    sortOptions = false,
    description = {
      "Feed the cluster with OpenTelemetry's logs and spans, which it receives over HTTP.",
      "Unless they are numbered, a failure that a missing one could have averted is a suspect."
    })
final class OtlpCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;

  @Mixin ClusterOption cluster;

  @Option(
      names = "--types",
      paramLabel = "EVENT",
      split = ",",
      required = true,
      description = "All the event types that come this way, by their names in the rules.")
  List<String> types = List.of();

  @Option(
      names = "--max-delay",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      required = true,
      description =
          "The longest that a record may take from its time to here. Alerts wait as long. By"
              + " default, SDKs hold logs for 1s and spans for 5s.")
  Duration maxDelay = Duration.ZERO;

  // Makes every rule conclusive. It is off because no SDK numbers records by itself. Use it once
  // all senders do. See journal/otlp.md.
  @Option(
      names = "--numbered",
      description = "Say that every sender numbers its records and sends heartbeats.")
  boolean isNumbered;

  @Option(names = "--port", paramLabel = "PORT", description = "Default: 4318.")
  int port = 4318;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The address to listen on. Default: loopback. Any other needs --token-file.")
  InetAddress bind = InetAddress.getLoopbackAddress();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file with the bearer token that senders must give.")
  @Nullable Path tokenFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "This receiver's source. It must differ from others', and last through restarts. Default: otlp.")
  String name = "otlp";

  @Mixin TimeErrorOption timeError;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > MAX_PORT) {
      throw CommandFailure.badInput("--port is from 0 to " + MAX_PORT);
    }
    InetSocketAddress address = new InetSocketAddress(bind, port);
    OtlpSettings settings =
        new OtlpSettings(
            name,
            address,
            token(),
            types,
            timeError.value(),
            timeError.hasWholeSeconds,
            maxDelay,
            isNumbered);
    try {
      OtlpReceiver.run(settings, RelayCalls.of(cluster), Terminal::println);
    } catch (BindException e) {
      throw CommandFailure.badInput("cannot listen on port " + port + ": " + e.getMessage());
    }
    throw CommandFailure.badInput(
        "another receiver is called '" + name + "'. Give each its own --name");
  }

  private @Nullable String token() throws IOException {
    if (tokenFile == null) {
      if (!bind.isLoopbackAddress()) {
        throw CommandFailure.badInput("to listen beyond loopback, give --token-file");
      }
      return null;
    }
    String token = Files.readString(tokenFile).strip();
    if (!token.matches("[!-~]{16,}")) {
      throw CommandFailure.badInput(
          tokenFile + " must hold one token of at least 16 ASCII characters");
    }
    return token;
  }
}
