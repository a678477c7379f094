package io.slicewatch.server.delivery;

import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.Findings;
import io.slicewatch.server.api.Trouble;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the cluster's troubles: what {@code status} waits for, once that has lasted a while. */
final class TroubleWatch {
  /** Failovers and short stalls pass sooner than this, and should page nobody. */
  private static final Duration PATIENCE = Duration.ofSeconds(9);

  /**
   * The present troubles.
   *
   * @param reports false if another node leads the controller, and this has no more to say
   */
  record Look(List<Trouble> troubles, boolean reports) {}

  private final ClusterAccess cluster;
  private final Map<String, Long> firstSeenNanos = new HashMap<>();

  /** It has reported for want of a leader. One that returns may never have known those troubles. */
  private boolean standsIn;

  private volatile boolean hasStoodIn;

  TroubleWatch(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Whether it has told of troubles that nobody else may know, and so can end. */
  boolean hasStoodIn() {
    return hasStoodIn;
  }

  Look look() {
    Findings findings = Findings.of(cluster);
    Map<String, Trouble> present = new TreeMap<>();
    findings.troubles().forEach(trouble -> present.put(trouble.id(), trouble));
    long nowNanos = System.nanoTime();
    firstSeenNanos.keySet().retainAll(present.keySet());
    present
        .keySet()
        .removeIf(id ->
            nowNanos - firstSeenNanos.computeIfAbsent(id, _ -> nowNanos) < PATIENCE.toNanos());
    boolean reports = standsIn || (findings.leader() == null && !present.isEmpty());
    standsIn = reports && !present.isEmpty();
    if (standsIn) {
      hasStoodIn = true;
    }
    reports |= findings.leader() != null && findings.leader() == cluster.node();
    return new Look(List.copyOf(present.values()), reports);
  }
}
