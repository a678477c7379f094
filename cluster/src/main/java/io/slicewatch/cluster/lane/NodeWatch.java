package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClockSnapshot;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Watches every node as a source of the {@link PostedTypes}, since a client may turn to any of
 * them. A node {@linkplain PostDesk.Report promises} that it has passed on the posts that reached
 * it by some time, and tells of those that it kept out.
 *
 * <p>As with any source, silence is not death: the node may be cut off together with its clients.
 * So its gap lasts until it returns, leaves the cluster, or an operator dismisses the gap. A node
 * that answers, but whose promise stays behind, counts as silent.
 *
 * <p>A node that has lately had a post holds a <em>lease</em>. One without a lease ends cleanly if
 * it is told to stop, or its host refuses connections, since no client is then left waiting. A
 * holder's clients may know no other node, so its death counts as silence. A running node that is
 * drained ends cleanly too, unless posts reach it until then.
 */
final class NodeWatch {
  /** A node that has not been heard for this long may be keeping posts out. */
  private static final long SILENCE_NS = Duration.ofMillis(1200).toNanos();

  /** It must also have left a question unanswered for this long, as the lane may have stalled. */
  private static final long UNANSWERED_NS = Duration.ofMillis(800).toNanos();

  /** A process that is found gone any later after a question may have hung before it ended. */
  private static final long PROMPT_END_NS = Duration.ofMillis(500).toNanos();

  /** A client that posted to a node within this time of its leaving may have met its end. */
  private static final long LAST_POST_NS = Duration.ofSeconds(1).toNanos();

  private static final long NO_QUESTION = Long.MAX_VALUE;
  private static final long KEEPS_UP = Long.MAX_VALUE;

  /** One process of a node. */
  private final class Watched {
    final long bootId;

    /** The last promise of the node's earlier processes, or 0 if that is not known. */
    final long earlierNs;

    /** What it was taken to have promised when this primary began to wait for it. */
    final long awaitedSinceNs;

    long promiseNs;
    long errorNs;
    long heardNs = clock.nowNs();

    /** When its last post without times had come. Until it is heard, that may be any time. */
    long lastPostNs = Long.MAX_VALUE;

    /** Since when each of its promises has been seconds old as it came. */
    long lagsSinceNs = KEEPS_UP;

    /** When the oldest question that it has not answered was sent. */
    long askedNs = NO_QUESTION;

    Watched(long bootId, long earlierNs, long promiseNs) {
      this.bootId = bootId;
      this.earlierNs = earlierNs;
      this.awaitedSinceNs = promiseNs;
      this.promiseNs = promiseNs;
    }
  }

  private final Context context;
  private final ClusterClock clock;
  private final EntryDraft draft;
  private final PostTrouble trouble;

  /** Has every node that holds a lease, unless this lane has left the watch to another. */
  private final Map<Integer, Watched> watched = new TreeMap<>();

  /** A node stays here until it is heard again. Below the third level, the log has none of it. */
  private final Map<Integer, Note.NodeEnded> ended;

  /** {@code loggedNs} is the time up to which the log accounts for all posts. */
  NodeWatch(
      Context context, ClusterClock clock, EntryDraft draft, PostTrouble trouble, long loggedNs) {
    this.context = context;
    this.clock = clock;
    this.draft = draft;
    this.trouble = trouble;
    this.ended = new TreeMap<>(draft.state().endedNodes());
    leases().forEach((node, boot) -> watched.put(node, new Watched(boot, 0, loggedNs)));
  }

  /** Asks for new promises. A process that is not watched yet is awaited from {@code sinceNs}. */
  void ask(ClusterMap map, long sinceNs) {
    for (Member node : map.members()) {
      Note.NodeEnded end = ended.get(node.id());
      if (node.bootId() != Member.NO_BOOT && (end == null || end.bootId() != node.bootId())) {
        watched.computeIfAbsent(
            node.id(), id -> new Watched(node.bootId(), endedPromiseNs(id), sinceNs));
      }
      Watched process = watched.get(node.id());
      if (process != null || node.up()) {
        context.send(PostDesk.address(node.id()), new PostDesk.Ask());
      }
      if (process != null) {
        process.askedNs = Math.min(process.askedNs, clock.nowNs());
      }
    }
    new TreeMap<>(watched).forEach((node, process) -> check(map, node, process));
    List.copyOf(ended.keySet()).stream()
        .filter(node -> map.member(node) == null)
        .forEach(node -> forgetEnd(map, node));
  }

  private void check(ClusterMap map, int node, Watched process) {
    Member member = map.member(node);
    if (member == null) {
      boolean hadClients = hasLease(node) && process.lastPostNs > process.promiseNs - LAST_POST_NS;
      if (hadClients || isSilent(process)) {
        trouble.processIsGone(process.promiseNs + 1, true);
      }
      forget(node);
    } else if (!hasLease(node) && (isStopping(member) || context.findsNoProcessAt(node))) {
      if (!isStopping(member) && waitedNs(process) >= PROMPT_END_NS) {
        trouble.processIsGone(process.promiseNs + 1, true);
      }
      end(map, member, process);
    } else if (isSilent(process)) {
      trouble.nodeIsSilent(process.promiseNs + 1, false);
    }
  }

  void heard(ClusterMap map, int node, PostDesk.Report report) {
    trouble.lastPostsWere(LastPosts.told(report.lastPosts(), report.lastPostNs()));
    Watched before = watched.get(node);
    boolean isKnown = before != null && before.bootId == report.bootId();
    Watched process =
        before != null && isKnown
            ? before
            : new Watched(
                report.bootId(),
                before == null ? endedPromiseNs(node) : before.promiseNs,
                report.doneNs());
    KeptOut posts = report.keptOut();
    if (posts != null) {
      takeKeptOut(process, posts);
      draft.afterCommit(() -> context.send(PostDesk.address(node), new PostDesk.Logged(posts)));
    }
    // An old report may come from a process that has long been dead, once a link has healed.
    boolean isStale = clock.nowNs() - report.doneNs() > PostWatermark.PATIENCE_NS;
    boolean staysEnded = before == null && !report.hasLease() && isStopping(map.member(node));
    if (!isKnown && (isStale || staysEnded)) {
      return;
    }
    if (before != null && !isKnown) {
      trouble.processIsGone(before.promiseNs + 1, true);
    }
    process.promiseNs = report.doneNs();
    process.errorNs = report.errorNs();
    process.heardNs = clock.nowNs();
    process.askedNs = NO_QUESTION;
    process.lastPostNs = report.lastPostNs();
    boolean lags = process.heardNs - process.promiseNs > PostWatermark.PATIENCE_NS - SILENCE_NS;
    process.lagsSinceNs = lags ? Math.min(process.lagsSinceNs, process.heardNs) : KEEPS_UP;
    watched.put(node, process);
    forgetEnd(map, node);
    noteLease(node, report.hasLease() ? report.bootId() : Member.NO_BOOT);
  }

  /**
   * A process also tells of earlier ones that were never ready, and may be unable to date them.
   * They ran after the node's last promise. If it never gave one, it was no part of the cluster.
   */
  private void takeKeptOut(Watched process, KeptOut posts) {
    boolean isUndated = process.earlierNs == 0 && posts.fromNs() <= ClockSnapshot.ANY_TIME_NS;
    long fromNs = Math.max(posts.fromNs(), isUndated ? process.awaitedSinceNs : process.earlierNs);
    if (fromNs <= posts.untilNs()) {
      trouble.keptOut(new KeptOut(fromNs, posts.untilNs(), posts.wereOnlySlow()));
    }
  }

  /** The least promise of the nodes that are still waited for. The others are made a gap. */
  long promiseNs() {
    long leastNs = clock.nowNs();
    for (Watched process : watched.values()) {
      if (isOverdue(process)) {
        trouble.nodeIsSilent(process.promiseNs + 1, true);
      } else {
        leastNs = Math.min(leastNs, process.promiseNs);
      }
    }
    return leastNs;
  }

  /** How wrong the clock of any node may be. */
  long greatestErrorNs() {
    return watched.values().stream().mapToLong(process -> process.errorNs).reduce(0, Math::max);
  }

  /** The nodes that keep a gap going, since they are silent or their promises lag. */
  List<Integer> overdueNodes() {
    return watched.entrySet().stream()
        .filter(node -> isOverdue(node.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** An operator answers for the posts of those nodes. One that returns still tells of them. */
  void dismissOverdueNodes(ClusterMap map) {
    for (Member node : map.members()) {
      Watched process = watched.get(node.id());
      if (process != null && isOverdue(process)) {
        end(map, node, process);
      }
    }
  }

  /** No type is posted any more, or another lane watches the nodes. */
  void stop() {
    List.copyOf(watched.keySet()).forEach(this::forget);
  }

  boolean hasLeases() {
    return !leases().isEmpty();
  }

  /** One old promise may only have waited for this lane, so it takes a run of them. */
  private boolean isOverdue(Watched process) {
    return (isSilent(process) || process.heardNs - process.lagsSinceNs > SILENCE_NS)
        && (clock.nowNs() - process.promiseNs > PostWatermark.PATIENCE_NS
            || trouble.covers(process.promiseNs + 1));
  }

  private boolean isSilent(Watched process) {
    return clock.nowNs() - process.heardNs > SILENCE_NS && waitedNs(process) > UNANSWERED_NS;
  }

  private long waitedNs(Watched process) {
    return process.askedNs == NO_QUESTION ? 0 : clock.nowNs() - process.askedNs;
  }

  private static boolean isStopping(@Nullable Member node) {
    return node != null && node.fitness() == Member.Fitness.STOPPING;
  }

  private long endedPromiseNs(int node) {
    Note.NodeEnded end = ended.get(node);
    return end == null ? 0 : end.promiseNs();
  }

  private void end(ClusterMap map, Member node, Watched process) {
    forget(node.id());
    // A process that was never heard has promised nothing.
    long promiseNs = ended.containsKey(node.id()) ? endedPromiseNs(node.id()) : process.promiseNs;
    Note.NodeEnded end = new Note.NodeEnded(node.id(), node.bootId(), promiseNs);
    ended.put(node.id(), end);
    log(map, end);
  }

  private void forgetEnd(ClusterMap map, int node) {
    if (ended.remove(node) != null) {
      log(map, new Note.NodeEnded(node, Member.NO_BOOT, 0));
    }
  }

  private void log(ClusterMap map, Note.NodeEnded end) {
    if (map.level() >= Release.THIRD_LEVEL || draft.state().endedNodes().containsKey(end.node())) {
      draft.note(end);
    }
  }

  private void forget(int node) {
    watched.remove(node);
    noteLease(node, Member.NO_BOOT);
  }

  private void noteLease(int node, long bootId) {
    if (leases().getOrDefault(node, Member.NO_BOOT) != bootId) {
      draft.note(new Note.Lease(node, bootId));
    }
  }

  private boolean hasLease(int node) {
    return leases().containsKey(node);
  }

  private Map<Integer, Long> leases() {
    return draft.state().leases();
  }
}
