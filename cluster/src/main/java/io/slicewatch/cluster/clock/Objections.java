package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts, among the nodes heard lately, those whose clocks disagreed with the time that the leader
 * gave them, and keeps by how much. The leader uses it to notice that it is the one that is wrong.
 */
final class Objections {
  private static final long LATELY_NS = Duration.ofSeconds(3).toNanos();

  private record Heard(@Nullable Long objection, long atNs) {}

  private final Map<Integer, Heard> byNode = new HashMap<>();
  private final Set<Integer> heeded = new HashSet<>();
  private int objectors;

  /** Takes a node's word, with the figure that it objects with, if it does. */
  void hear(int node, @Nullable Long objection, long nowNs) {
    Heard before = byNode.put(node, new Heard(objection, nowNs));
    if (objection == null) {
      objectors -= before == null || before.objection == null ? 0 : 1;
      heeded.remove(node);
    } else {
      byNode.values().removeIf(heard -> nowNs - heard.atNs > LATELY_NS);
      objectors = figures().size();
    }
  }

  /** The objectors' figures, least first. */
  List<Long> figures() {
    return byNode.values().stream()
        .filter(heard -> heard.objection != null)
        .map(Heard::objection)
        .sorted()
        .toList();
  }

  /** Whether at least as many object as do not. */
  boolean areHalf() {
    return 2 * objectors >= byNode.size();
  }

  boolean areAll() {
    return objectors == byNode.size();
  }

  /** Whether most object, and at least two. */
  boolean areMost() {
    return objectors > Math.max(1, byNode.size() / 2);
  }

  /** Returns false if this was called before, and a node that objected then still does. */
  boolean heed() {
    heeded.retainAll(byNode.keySet());
    boolean isNew = heeded.isEmpty();
    byNode.forEach((node, heard) -> {
      if (heard.objection != null) {
        heeded.add(node);
      }
    });
    return isNew;
  }
}
