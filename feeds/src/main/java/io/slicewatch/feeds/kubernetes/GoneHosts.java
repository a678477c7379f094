package io.slicewatch.feeds.kubernetes;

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

/**
 * Decides which hosts of silent sources are proved gone. See {@code docs/kubernetes.md}.
 *
 * <p>A missing pod is not proof by itself: one that is deleted by force goes on running on a node
 * that is cut off. Nor is another boot ID, since a node's status may be old. Both count once the
 * node's kubelet has been in touch for a whole heartbeat since, in which it kills such pods and
 * corrects its status.
 */
public final class GoneHosts {
  /** As the emitter's {@code SourceHost} writes it. */
  private static final Pattern HOST =
      Pattern.compile("([\\w.-]+)/([\\w.-]+)/(pod|boot)/([0-9a-f-]{32,36})");

  private static final String OUT_OF_SERVICE = "node.kubernetes.io/out-of-service";
  private static final Set<String> FINAL_PHASES = Set.of("Succeeded", "Failed");

  /** The one that was there already, and two new ones. */
  private static final int HEARTBEATS_TO_CONFIRM = 3;

  private record Place(String host, boolean isPod, String id) {}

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
            .add(new Place(host, parts.group(3).equals("pod"), digits(parts.group(4))));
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
    Map<String, String> phases = new HashMap<>();
    for (Pod pod : places.stream().anyMatch(Place::isPod) ? api.podsOn(name) : List.<Pod>of()) {
      // A static pod knows itself by this, and not by the UID of its mirror in the API.
      String uid =
          pod.getMetadata()
              .getAnnotations()
              .getOrDefault("kubernetes.io/config.mirror", pod.getMetadata().getUid());
      phases.put(digits(uid), String.valueOf(pod.getStatus().getPhase()));
    }
    String boot = bootOf(node.get());
    List<Place> missing = new ArrayList<>();
    for (Place place : places) {
      String phase = phases.get(place.id());
      if (phase != null && FINAL_PHASES.contains(phase)) {
        proofs.put(place.host(), "its pod has ended");
      } else if (place.isPod() ? phase == null : !boot.isEmpty() && !boot.equals(place.id())) {
        missing.add(place);
      } else {
        heartbeatsSinceMissing.remove(place.host());
      }
    }
    if (!missing.isEmpty()) {
      confirm(missing, api.heartbeatOf(name));
    }
  }

  private void confirm(List<Place> missing, String heartbeat) {
    for (Place place : missing) {
      Set<String> seen = heartbeatsSinceMissing.computeIfAbsent(place.host(), _ -> new HashSet<>());
      seen.add(heartbeat);
      if (seen.size() >= HEARTBEATS_TO_CONFIRM) {
        proofs.put(place.host(), place.isPod() ? "its pod was deleted" : "its node has rebooted");
      }
    }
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

  private static String digits(String id) {
    return id.replace("-", "");
  }
}
