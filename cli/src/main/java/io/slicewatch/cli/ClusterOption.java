package io.slicewatch.cli;

import io.slicewatch.server.security.ClusterKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster. */
final class ClusterOption {
  private static final Pattern ENDPOINT =
      Pattern.compile("(\\[[0-9a-fA-F:.]+]|[A-Za-z0-9_.-]+):([0-9]{1,5})");

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:SLICEWATCH_CLUSTER}",
      description = "Any of the cluster's nodes. Default: $SLICEWATCH_CLUSTER.")
  @Nullable String cluster;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:SLICEWATCH_CREDENTIALS}",
      description = "Credentials for a secured cluster. Default: $SLICEWATCH_CREDENTIALS.")
  @Nullable Path credentials;

  /** The nodes, each as {@code host:port}. */
  List<String> endpoints() {
    if (cluster == null) {
      throw CommandFailure.badInput(
          "name a node of the cluster with --cluster HOST:PORT, or in SLICEWATCH_CLUSTER");
    }
    return parse(cluster);
  }

  @Nullable Path credentials() {
    return credentials;
  }

  ClusterClient client() {
    return new ClusterClient(endpoints(), credentials);
  }

  /** The same, for an order that may need the cluster's key: the file may be a node's. */
  ClusterClient clientThatMayHaveKey() {
    try {
      return credentials != null
              && Files.isReadable(credentials)
              && !Files.isDirectory(credentials)
              && ClusterKey.isIn(credentials)
          ? ClusterClient.ofNode(endpoints(), ClusterKey.read(credentials))
          : client();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<String> parse(String list) {
    List<String> endpoints = new ArrayList<>();
    for (String part : list.split(",", -1)) {
      var match = ENDPOINT.matcher(part.strip());
      int port = match.matches() ? Integer.parseInt(match.group(2)) : 0;
      if (port < 1 || port > 65535) {
        throw CommandFailure.badInput("'" + part + "' is not HOST:PORT, such as 127.0.0.1:7400");
      }
      endpoints.add(part.strip());
    }
    return endpoints;
  }
}
