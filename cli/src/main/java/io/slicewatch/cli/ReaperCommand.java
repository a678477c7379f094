package io.slicewatch.cli;

import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.kubernetes.GoneHosts;
import io.slicewatch.feeds.kubernetes.KubernetesApi;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Retires the silent sources whose hosts Kubernetes proves gone. */
@Command(
    name = "reaper",
    description = {
      "Retire the silent sources whose pod or node Kubernetes proves gone.",
      "It runs until it is stopped, and keeps nothing, so it may be restarted or run twice."
    })
final class ReaperCommand implements Callable<Integer> {
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** A lane retires no source that it has heard more recently. */
  private static final long LEAST_SILENCE_MS = 2000;

  @Mixin ClusterOption cluster;

  @Option(
      names = "--kubernetes",
      required = true,
      paramLabel = "NAME",
      description = "This Kubernetes cluster's name, as the sources' SLICEWATCH_PLACE starts.")
  String name = "";

  @Option(
      names = "--kubeconfig",
      paramLabel = "FILE",
      defaultValue = "${env:KUBECONFIG}",
      description = "Default: $KUBECONFIG, or else the service account of the pod that it is in.")
  @Nullable Path kubeconfig;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!name.matches("[\\w.-]{1,63}")) {
      throw CommandFailure.badInput("--kubernetes takes up to 63 letters, digits and . - _");
    }
    ClusterClient client = cluster.client();
    KubernetesApi api;
    try {
      api = KubernetesApi.of(kubeconfig);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(String.valueOf(e.getMessage()));
    }
    GoneHosts gone = new GoneHosts(api, name);
    gone.checkAccess();
    RareWarning trouble = new RareWarning(LoggerFactory.getLogger(ReaperCommand.class));
    System.err.println("asking " + api.url() + " about the silent sources of " + name);
    while (true) {
      try {
        retire(client, gone);
      } catch (IOException e) {
        trouble.warn("retiring nothing, since Kubernetes gives no answer: " + e.getMessage());
      } catch (CommandFailure failure) {
        if (failure.exitStatus() != CommandFailure.UNFINISHED) {
          throw failure;
        }
        trouble.warn(String.valueOf(failure.getMessage()));
      }
      Thread.sleep(EVERY);
    }
  }

  private static void retire(ClusterClient client, GoneHosts gone) throws IOException {
    List<JsonNode> silent = silentSources(client, "?only=behind");
    if (silent.size() >= LaneStatus.MAX_SOURCES) {
      // The short list may have left some out.
      silent = silentSources(client, "");
    }
    Map<String, String> proofs =
        gone.among(
            silent.stream()
                .map(source -> source.path("host").asString())
                .collect(Collectors.toSet()));
    if (proofs.isEmpty()) {
      return;
    }
    List<JsonNode> retired =
        client
            .call("POST", "/v1/sources/retire", Map.of("gone_hosts", proofs.keySet()))
            .path("retired")
            .valueStream()
            .toList();
    for (JsonNode source : silent) {
      String host = source.path("host").asString();
      if (proofs.containsKey(host) && retired.contains(source.path("name"))) {
        Terminal.println(
            "Retired %s on %s: %s."
                .formatted(Terminal.text(source.path("name")), host, proofs.get(host)));
      }
    }
  }

  private static List<JsonNode> silentSources(ClusterClient client, String query) {
    return client
        .call("GET", "/v1/sources" + query, null)
        .path("sources")
        .valueStream()
        .filter(source -> source.path("silent_ms").asLong() >= LEAST_SILENCE_MS)
        .toList();
  }
}
