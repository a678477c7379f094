package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.NodeServices;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes all rules wait for new sources that could not connect because the cluster was down or busy.
 * They have reached no lane, so nothing else waits for them. Only the rules' types are held back,
 * and not the common frontier, so the lane goes on taking events at its full rate.
 *
 * <p>After every node was down, it holds them once, for as long as a silent source is waited for.
 * Only time in which the lane serves counts, and the wait does not end while sources may still
 * queue to reach it. To recognise such an outage, the log records the voters' processes. A primary
 * whose own process is not among them waits, until one of those processes turns out to have
 * survived.
 *
 * <p>It also holds them while clients are stuck in the node's queue for TLS handshakes, and again
 * no longer than a silent source is waited for.
 */
final class NewSourceWait {
  /** What is left of a wait is logged in these steps, so that a new primary can go on with it. */
  private static final long STEP_NS = 1_000_000_000;

  /** The time for a client that has left the node's queue to finish its handshake and say hello. */
  private static final long AFTER_QUEUE_NS = 2_000_000_000;

  private final Context context;
  private final NodeServices services;
  private final EntryDraft draft;
  private final SourceWatch watch;

  /** What was left of a wait that an earlier primary began. */
  private final long inheritedNs;

  /** How long the lane must have served in this term before the wait is over. */
  private long waitNs;

  /** The recorded processes, while it is not known whether any has survived. */
  private Map<Integer, Long> unheard = Map.of();

  // The latest unbroken stretch of monotonic time in which sources may have been on their way.
  private long expectedSinceNs;
  private long expectedUntilNs;

  private long sourceWaitNs;

  NewSourceWait(
      Context context,
      NodeServices services,
      EntryDraft draft,
      SourceWatch watch,
      ClusterMap map,
      boolean newLane) {
    this.context = context;
    this.services = services;
    this.draft = draft;
    this.watch = watch;
    expectedUntilNs = context.monotonicNs();
    sourceWaitNs = map.sourceWaitNs();
    Note.Voters before = draft.state().voters();
    inheritedNs = before.newcomerWaitNs();
    waitNs = inheritedNs;
    if (!newLane && !before.bootIdByNode().containsValue(services.bootId())) {
      unheard = before.bootIdByNode();
      waitNs = map.sourceWaitNs();
    }
  }

  boolean areAwaited() {
    long nowNs = context.monotonicNs();
    return watch.listenedNs() < waitNs
        || (nowNs - expectedUntilNs < 0 && nowNs - expectedSinceNs < sourceWaitNs);
  }

  /** Call this every tick. */
  void ask(ClusterMap map) {
    sourceWaitNs = map.sourceWaitNs();
    if (context.keepsClientsWaiting()) {
      long nowNs = context.monotonicNs();
      expectedSinceNs = nowNs - expectedUntilNs < 0 ? expectedSinceNs : nowNs;
      expectedUntilNs = nowNs + AFTER_QUEUE_NS;
    }
    if (watch.servedNs() >= waitNs && !watch.maySourcesQueue()) {
      waitNs = 0;
    }
    if (areAwaited()) {
      unheard.keySet().forEach(node -> context.send(PostDesk.address(node), new PostDesk.Ask()));
    }
    Map<Integer, Long> bootIds = new TreeMap<>();
    for (int node : map.voters()) {
      Member voter = map.member(node);
      if (voter != null) {
        bootIds.put(node, voter.bootId());
      }
    }
    long leftNs = watch.listenedNs() < waitNs ? Math.max(1, waitNs - watch.servedNs()) : 0;
    Note.Voters voters = new Note.Voters(bootIds, Math.ceilDiv(leftNs, STEP_NS) * STEP_NS);
    if (!voters.equals(draft.state().voters())) {
      draft.note(voters);
    }
  }

  void heard(int node, long bootId) {
    if (Long.valueOf(bootId).equals(unheard.get(node))) {
      unheard = Map.of();
      waitNs = inheritedNs;
    }
  }

  LaneFrontier hold(ClusterMap map, LaneFrontier next) {
    if (!areAwaited()) {
      return next;
    }
    Map<String, Long> limits = new HashMap<>();
    services.programs().latest(map).types().forEach(type -> limits.put(type.name(), 0L));
    return next.holding(limits, draft.state().frontier());
  }
}
