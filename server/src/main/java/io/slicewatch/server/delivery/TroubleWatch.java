package io.slicewatch.server.delivery;

import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.Findings;
import io.slicewatch.server.api.Trouble;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the cluster's troubles: what {@code status} waits for, once that has lasted a while. */
final class TroubleWatch {
  /** Failovers and short stalls pass sooner than this, and should page nobody. */
  private static final Duration PATIENCE = Duration.ofSeconds(9);

  /** For how long a stand-in still reports under a leader, so that a failed call is tried again. */
  private static final Duration HANDING_BACK = Duration.ofSeconds(30);

  /**
   * The present troubles.
   *
   * @param reports false if another node leads the controller, and this has no more to say
   * @param isWhole false if this node has no leader, or has only just seen one, and so cannot tell
   *     that a trouble has ended
   */
  record Look(List<Trouble> troubles, boolean reports, boolean isWhole) {}

  private final int node;
  private final Map<String, Long> firstSeenNanos = new HashMap<>();

  /** The troubles of the last look, by their IDs, and since when some have not been seen. */
  private final Map<String, Trouble> listed = new TreeMap<>();

  private final Map<String, Long> goneSinceNanos = new HashMap<>();

  /** It has reported for want of a leader. One that returns may never have known those troubles. */
  private boolean standsIn;

  private @Nullable Long ledSinceNanos;
  private volatile boolean hasStoodIn;
  private volatile boolean hasLeft;

  TroubleWatch(int node) {
    this.node = node;
  }

  /** Whether it has told of troubles that nobody else may know, and so can end. */
  boolean hasStoodIn() {
    return hasStoodIn;
  }

  /** The node is no member any more. It knows no troubles, and can only end those that it told. */
  void leave() {
    hasLeft = true;
  }

  Look look(ClusterAccess cluster) {
    if (hasLeft) {
      return lastLook();
    }
    Findings findings = Findings.of(cluster);
    return look(findings.leader(), findings.troubles(), System.nanoTime());
  }

  Look look(@Nullable Integer leader, List<Trouble> seen, long nowNanos) {
    if (hasLeft) {
      return lastLook();
    }
    if (leader == null && ledSinceNanos != null) {
      // It can no longer see what the leader knew, and so must not go on reporting that.
      listed.clear();
    }
    List<Trouble> present = lasting(seen, nowNanos);
    if (leader == null) {
      ledSinceNanos = null;
      if (!present.isEmpty()) {
        standsIn = true;
        hasStoodIn = true;
      }
      return new Look(present, !present.isEmpty(), false);
    }
    ledSinceNanos = ledSinceNanos == null ? nowNanos : ledSinceNanos;
    // Until then its list lacks what it could not see, and would tell a webhook that all is well.
    boolean isWhole = nowNanos - ledSinceNanos >= PATIENCE.toNanos();
    boolean reports = isWhole && (standsIn || leader == node);
    standsIn &= nowNanos - ledSinceNanos < HANDING_BACK.toNanos();
    return new Look(present, reports, isWhole);
  }

  private Look lastLook() {
    Look last = new Look(List.of(), standsIn, false);
    standsIn = false;
    return last;
  }

  /**
   * A trouble that gets worse may go by another ID. So while a new one has yet to last, those that
   * have gone stay listed: for as long as that takes, or else the list would say that all is well.
   */
  private List<Trouble> lasting(List<Trouble> seen, long nowNanos) {
    Map<String, Trouble> present = new TreeMap<>();
    seen.forEach(trouble -> present.put(trouble.id(), trouble));
    firstSeenNanos.keySet().retainAll(present.keySet());
    boolean anyIsNew =
        present
            .keySet()
            .removeIf(id -> !hasLasted(firstSeenNanos, id, nowNanos) && !listed.containsKey(id));
    goneSinceNanos.keySet().removeAll(present.keySet());
    listed
        .keySet()
        .removeIf(id ->
            !present.containsKey(id)
                && (!anyIsNew || (hasLasted(goneSinceNanos, id, nowNanos) && !present.isEmpty())));
    listed.putAll(present);
    goneSinceNanos.keySet().retainAll(listed.keySet());
    return List.copyOf(listed.values());
  }

  private static boolean hasLasted(Map<String, Long> sinceNanos, String id, long nowNanos) {
    return nowNanos - sinceNanos.computeIfAbsent(id, _ -> nowNanos) >= PATIENCE.toNanos();
  }
}
