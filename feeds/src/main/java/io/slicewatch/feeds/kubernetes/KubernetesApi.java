package io.slicewatch.feeds.kubernetes;

import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.coordination.v1.Lease;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.KubernetesClientException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads an API server's present state, and never a cache.
 *
 * <p>Every read is a list, so that only a successful answer can show that something is missing. A
 * proxy's 404 is an error.
 */
public final class KubernetesApi {
  private final KubernetesClient client;

  private KubernetesApi(Config config) {
    // The caller asks again soon.
    config.setRequestRetryBackoffLimit(1);
    this.client = new KubernetesClientBuilder().withConfig(config).build();
  }

  /**
   * Uses a kubeconfig's current context, or else the pod's own service account.
   *
   * @throws IllegalArgumentException if neither names a server. The library would guess one
   */
  public static KubernetesApi of(@Nullable Path kubeconfig) throws IOException {
    if (kubeconfig == null) {
      if (System.getenv().getOrDefault("KUBERNETES_SERVICE_HOST", "").isEmpty()
          || System.getenv().getOrDefault("KUBERNETES_SERVICE_PORT", "").isEmpty()) {
        throw new IllegalArgumentException("outside a pod, give --kubeconfig FILE");
      }
      System.setProperty(Config.KUBERNETES_AUTH_TRYKUBECONFIG_SYSTEM_PROPERTY, "false");
      return new KubernetesApi(Config.autoConfigure(null));
    }
    if (!Files.isRegularFile(kubeconfig)) {
      throw new NoSuchFileException(kubeconfig.toString());
    }
    Config config;
    try {
      config = Config.fromKubeconfig(kubeconfig.toFile());
    } catch (RuntimeException malformed) {
      // A parser's message may quote a token.
      throw new IllegalArgumentException(kubeconfig + " is not a kubeconfig", malformed);
    }
    if (config.getCurrentContext() == null
        || config.getMasterUrl().equals(Config.empty().getMasterUrl())) {
      throw new IllegalArgumentException(kubeconfig + " has no current context with a server");
    }
    return new KubernetesApi(config);
  }

  public String url() {
    return client.getMasterUrl().toString();
  }

  Optional<Node> node(String name) throws IOException {
    return read(() -> client.nodes().withField("metadata.name", name).list().getItems()).stream()
        .findAny();
  }

  List<Pod> podsOn(String node) throws IOException {
    return read(
        () -> client.pods().inAnyNamespace().withField("spec.nodeName", node).list().getItems());
  }

  /**
   * A text that changes each time that a node's kubelet reaches the API server, about every 10 s.
   */
  String heartbeatOf(String node) throws IOException {
    List<Lease> leases =
        read(() ->
            client
                .leases()
                .inNamespace("kube-node-lease")
                .withField("metadata.name", node)
                .list()
                .getItems());
    return leases.isEmpty() ? "" : String.valueOf(leases.getFirst().getSpec().getRenewTime());
  }

  private static <T> T read(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (KubernetesClientException e) {
      boolean isAnswer = e.getStatus() != null || e.getCause() == null;
      throw new IOException(isAnswer ? e.getMessage() : String.valueOf(e.getCause()), e);
    }
  }
}
