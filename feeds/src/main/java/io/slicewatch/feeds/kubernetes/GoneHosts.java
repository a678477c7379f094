package io.slicewatch.feeds.kubernetes;

import io.fabric8.kubernetes.api.model.ContainerStatus;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.Pod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts of silent sources are proved gone. See {@code docs/kubernetes.md}.
 *
 * <p>A missing pod is not proof by itself: one that is deleted by force goes on running on a node
 * that is cut off. Nor is another boot ID, since a node's status may be old. Both count once the
 * node's kubelet has been in touch for a whole heartbeat since, in which it kills such pods and
 * corrects its status.
 */
public final class GoneHosts {
  /** As the emitter's {@code SourceHost} writes it. Up to 0.2.0, a pod's had no boot ID. */
  private static final Pattern HOST =
      Pattern.compile(
          "([\\w.-]+)/([\\w.-]+)(?=/)(?:/pod/([0-9a-f-]{32,36}))?(?:/boot/(?:0|([0-9a-f-]{32,36})))?");

  private static final String OUT_OF_SERVICE = "node.kubernetes.io/out-of-service";
  private static final Set<String> FINAL_PHASES = Set.of("Succeeded", "Failed");

  /** The one that was there already, and two new ones. */
  private static final int HEARTBEATS_TO_CONFIRM = 3;

  /** The pod's UID and the boot ID have no hyphens, and each is empty if the host lacks it. */
  private record Place(String host, String pod, String boot) {
    boolean isPod() {
      return !pod.isEmpty();
    }
  }

  private final KubernetesApi api;
  private final String cluster;
  private final Map<String, String> proofs = new TreeMap<>();
  private final Map<String, Set<String>> heartbeatsSinceMissing = new HashMap<>();

  /** Takes the name that sources give for this Kubernetes cluster. Others' nodes are not here. */
  public GoneHosts(KubernetesApi api, String cluster) {
    this.api = api;
    this.cluster = cluster;
  }

  /** Makes each kind of request once, so that a missing right shows before a pod has died. */
  public void checkAccess() throws IOException {
    api.node(cluster);
    api.podsOn(cluster);
    api.heartbeatOf(cluster);
  }

  /** Gives those of some hosts that are gone, each with the proof in words. */
  public Map<String, String> among(Set<String> hosts) throws IOException {
    proofs.keySet().retainAll(hosts);
    heartbeatsSinceMissing.keySet().retainAll(hosts);
    Map<String, List<Place>> byNode = new HashMap<>();
    for (String host : hosts) {
      Matcher parts = HOST.matcher(host);
      if (parts.matches() && parts.group(1).equals(cluster) && !proofs.containsKey(host)) {
        byNode
            .computeIfAbsent(parts.group(2), _ -> new ArrayList<>())
            .add(new Place(host, digits(parts.group(3)), digits(parts.group(4))));
      }
    }
    for (Map.Entry<String, List<Place>> node : byNode.entrySet()) {
      examine(node.getKey(), node.getValue());
    }
    return new TreeMap<>(proofs);
  }

  private void examine(String name, List<Place> places) throws IOException {
    Optional<Node> node = api.node(name);
    if (node.isEmpty() || isOutOfService(node.get())) {
      String proof = node.isEmpty() ? "its node was deleted" : "its node is out of service";
      places.forEach(place -> proofs.put(place.host(), proof));
      return;
    }
    Map<String, Pod> pods = new HashMap<>();
    for (Pod pod : places.stream().anyMatch(Place::isPod) ? api.podsOn(name) : List.<Pod>of()) {
      // A static pod knows itself by this, and not by the UID of its mirror in the API.
      String uid =
          pod.getMetadata()
              .getAnnotations()
              .getOrDefault("kubernetes.io/config.mirror", pod.getMetadata().getUid());
      pods.put(digits(uid), pod);
    }
    String boot = bootOf(node.get());
    Map<String, String> missing = new HashMap<>();
    for (Place place : places) {
      Pod pod = pods.get(place.pod());
      boolean isOtherBoot =
          !boot.isEmpty() && !place.boot().isEmpty() && !boot.equals(place.boot());
      if (pod != null && FINAL_PHASES.contains(String.valueOf(pod.getStatus().getPhase()))) {
        proofs.put(place.host(), "its pod has ended");
      } else if (place.isPod() && pod == null) {
        missing.put(place.host(), "its pod was deleted");
      } else if (isOtherBoot && (pod == null || mayHaveRebooted(pod))) {
        missing.put(place.host(), "its node has rebooted");
      } else {
        heartbeatsSinceMissing.remove(place.host());
      }
    }
    if (!missing.isEmpty()) {
      confirm(missing, api.heartbeatOf(name));
    }
  }

  /** A sandbox's boot ID is not its node's. But no container's first run outlasts a reboot. */
  private static boolean mayHaveRebooted(Pod pod) {
    return pod.getStatus().getContainerStatuses().stream().noneMatch(GoneHosts::isFirstRun)
        && pod.getStatus().getInitContainerStatuses().stream().noneMatch(GoneHosts::isFirstRun)
        && pod.getSpec().getRuntimeClassName() == null;
  }

  private static boolean isFirstRun(ContainerStatus container) {
    return container.getRestartCount() == 0 && container.getState().getRunning() != null;
  }

  private void confirm(Map<String, String> missing, String heartbeat) {
    missing.forEach((host, proof) -> {
      Set<String> seen = heartbeatsSinceMissing.computeIfAbsent(host, _ -> new HashSet<>());
      seen.add(heartbeat);
      if (seen.size() >= HEARTBEATS_TO_CONFIRM) {
        proofs.put(host, proof);
      }
    });
  }

  private static boolean isOutOfService(Node node) {
    return node.getSpec() != null
        && node.getSpec().getTaints().stream()
            .anyMatch(taint -> OUT_OF_SERVICE.equals(taint.getKey()));
  }

  private static String bootOf(Node node) {
    return Optional.ofNullable(node.getStatus())
        .map(status -> status.getNodeInfo())
        .map(info -> info.getBootID())
        .map(GoneHosts::digits)
        .orElse("");
  }

  private static String digits(@Nullable String id) {
    return id == null ? "" : id.replace("-", "");
  }
}
