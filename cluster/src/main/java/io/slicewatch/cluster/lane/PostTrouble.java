package io.slicewatch.cluster.lane;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Logs a gap when a fault may have kept posts out of the cluster, as when a node turned them away,
 * fell silent or died. The gap has no keys, and covers all the {@link PostedTypes}.
 *
 * <p>The cluster stamps a retry with the time of its arrival, and cannot tell that it is a repeat
 * if it has no idempotency key. So the gap starts where the trouble did, and lasts until clients
 * have had time to retry. Only in a gap with an end can rules allow for events whose times have
 * moved, so lasting trouble is logged as a series of closed gaps that join.
 *
 * <p>Trouble that no post is known to have met is only suspected. It becomes a gap if a post
 * arrives between its start and the end of the time for retries, and otherwise leaves no trace.
 * Once its time has been judged, a gap would withdraw violations, and so is only for the types that
 * are then posted. A retry may have a backlog of other types behind it, so each post leaves time
 * for the next, and posts that go on for too long make it a gap for all types.
 */
final class PostTrouble {
  // Clients back off, so they retry within about as long again as the trouble has lasted. After a
  // node's death they may also have to time out.
  private static final long SHORTEST_RETRY_NS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_RETRY_NS = Duration.ofSeconds(15).toNanos();

  /** Trouble is extended by this much more, so that it is logged at most once a second. */
  private static final long STEP_NS = Duration.ofSeconds(1).toNanos();

  /** A client with a backlog posts it within this time of its last answer. */
  private static final long NEXT_POST_NS = Duration.ofSeconds(1).toNanos();

  private static final int MOST_CLIENT_GAPS = 256;

  private final ClusterClock clock;
  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final PostedTypes types;

  /** The newest gaps of single clients, so that one which is always late logs one a second. */
  private final Deque<Note.PostGap> clientGaps = new ArrayDeque<>();

  /** The waits that each logged backlog is made of. One from an earlier primary counts as one. */
  private final Map<Long, List<Note.Backlog>> waitsByClient = new HashMap<>();

  private LastPosts lastPosts = LastPosts.NONE;
  private long nextPostDueNs;

  PostTrouble(ClusterClock clock, EntryDraft draft, SourceGaps gaps, PostedTypes types) {
    this.clock = clock;
    this.draft = draft;
    this.gaps = gaps;
    this.types = types;
  }

  /** Posts were kept out, perhaps long ago. */
  void keptOut(KeptOut posts) {
    long untilNs = posts.untilNs() + retryNs(posts.fromNs(), posts.untilNs());
    // Slow answers matter only if a client had more to send.
    boolean isGap =
        !posts.wereOnlySlow() || lastPosts.latestNs() > posts.fromNs() + Protocol.MAX_ERROR_NS;
    if (untilNs >= clock.nowNs()) {
      extend(posts.fromNs(), untilNs, isGap);
    }
    if (isGap) {
      logGap(posts.fromNs(), Math.min(untilNs, clock.nowNs()), untilNs + STEP_NS);
    } else {
      nextPostDueNs = Math.max(nextPostDueNs, posts.untilNs() + NEXT_POST_NS);
    }
  }

  /**
   * One client's events were held up, perhaps by itself. That is no trouble for other types. The
   * gap lasts until it has had time to send its backlog.
   *
   * @param fromNs where the part begins that no gap stands for yet, if that is after {@code
   *     beganNs}
   */
  void clientWasHeld(Collection<String> held, long beganNs, long fromNs, long untilNs) {
    logGapOf(held, fromNs, backlogEndNs(beganNs, untilNs));
  }

  /**
   * A numbered client has stated a long wait. Its backlog may have types that it has never sent, so
   * the lane remembers that for {@link #clientAdds}. Each wait counts until its own backlog is
   * over, however many follow it.
   */
  void clientHasBacklog(long incarnation, long sinceNs) {
    long untilNs = backlogEndNs(sinceNs, clock.nowNs());
    Note.Backlog known = backlogOf(incarnation);
    List<Note.Backlog> open =
        known == null ? List.of() : waitsByClient.getOrDefault(incarnation, List.of(known));
    if (open.stream().anyMatch(wait -> wait.covers(sinceNs, untilNs))) {
      return;
    }
    Note.Backlog stated = new Note.Backlog(incarnation, sinceNs, untilNs + STEP_NS);
    List<Note.Backlog> waits = new ArrayList<>(open);
    waits.removeIf(
        wait -> wait.untilNs() < clock.nowNs() || stated.covers(wait.sinceNs(), wait.untilNs()));
    waits.add(stated);
    if (waitsByClient.size() > 2 * Note.Backlog.MOST) {
      waitsByClient.keySet().retainAll(draft.state().backlogs().keySet());
    }
    waitsByClient.put(incarnation, waits);
    Note.Backlog all = waits.stream().reduce(stated, Note.Backlog::and);
    if (!all.equals(known)) {
      draft.note(all);
    }
  }

  /** A numbered client sends these types for the first time. */
  void clientAdds(long incarnation, Collection<String> added) {
    Note.Backlog backlog = backlogOf(incarnation);
    if (backlog != null) {
      logGapOf(added, backlog.sinceNs(), backlog.untilNs() - STEP_NS);
    }
  }

  private Note.@Nullable Backlog backlogOf(long incarnation) {
    Note.Backlog last = draft.state().backlogs().get(incarnation);
    return last != null && clock.nowNs() <= last.untilNs() ? last : null;
  }

  private static long backlogEndNs(long beganNs, long nowNs) {
    return nowNs + Math.clamp(nowNs - beganNs, SHORTEST_RETRY_NS, LONGEST_RETRY_NS);
  }

  /** Logs a gap for some types, unless there is one as far as {@code neededNs}. */
  private void logGapOf(Collection<String> held, long fromNs, long neededNs) {
    clientGaps.removeIf(gap -> gap.untilNs() < clock.nowNs());
    List<String> names = List.copyOf(held);
    if (names.isEmpty()
        || clientGaps.stream().anyMatch(gap -> gap.covers(names, fromNs, neededNs))) {
      return;
    }
    Note.PostGap before =
        clientGaps.stream()
            .filter(gap -> gap.covers(names, fromNs, fromNs))
            .findFirst()
            .orElse(null);
    long startNs = before == null ? fromNs : before.untilNs() + 1;
    long endNs = neededNs + STEP_NS;
    gaps.stretch(
        PostIntake.HOST, names, startNs, endNs + Protocol.MAX_AHEAD_NS, Gap.Reason.DELAYED);
    clientGaps.addFirst(new Note.PostGap(names, before == null ? fromNs : before.fromNs(), endNs));
    if (clientGaps.size() > MOST_CLIENT_GAPS) {
      clientGaps.removeLast();
    }
  }

  /**
   * A node has not been heard since this time. Call this for as long as that is so.
   *
   * @param isGap whether it is likely to have posts
   */
  void nodeIsSilent(long sinceNs, boolean isGap) {
    suspect(sinceNs, retryNs(sinceNs, clock.nowNs()), isGap);
  }

  /** Posts that were sent since this time may have gone to a process that will never answer. */
  void processIsGone(long sinceNs, boolean isGap) {
    suspect(sinceNs, LONGEST_RETRY_NS, isGap);
    if (isGap) {
      // The frontier may stand still until the trouble is over, as after every node was down.
      logGap();
    }
  }

  /** A post had come by this time, which may be a retry whether or not it is accepted. */
  void postArrived(Post post, long arrivalNs) {
    LastPosts posts = LastPosts.of(post.typeNames(), arrivalNs);
    lastPosts = lastPosts.and(posts);
    mayBeRetries(posts);
  }

  /** Every promise and every watermark tells of the last posts, however long ago they came. */
  void lastPostsWere(LastPosts posts) {
    mayBeRetries(posts.newTo(lastPosts, trouble().sinceNs()));
    lastPosts = lastPosts.and(posts);
  }

  private void mayBeRetries(LastPosts posts) {
    if (!lasts() || posts.latestNs() == 0) {
      return;
    }
    long sinceNs = trouble().sinceNs();
    long nowNs = clock.nowNs();
    boolean needsLonger = nowNs + SHORTEST_RETRY_NS > trouble().untilNs();
    boolean goesOn = needsLonger && nowNs - sinceNs > LONGEST_RETRY_NS;
    if (trouble().isGap() || types.frontierNs() < sinceNs || posts.othersNs() > 0 || goesOn) {
      extend(sinceNs, 0, true);
      logGap();
      return;
    } else if (needsLonger) {
      long mostNs = sinceNs + LONGEST_RETRY_NS + SHORTEST_RETRY_NS;
      extend(sinceNs, Math.min(backlogEndNs(sinceNs, nowNs), mostNs), false);
    }
    for (String type : posts.nsByType().keySet()) {
      logGapOf(List.of(type), sinceNs - types.delayNs(type), trouble().untilNs() - STEP_NS);
    }
  }

  LastPosts lastPosts() {
    return lastPosts;
  }

  /**
   * Takes the nodes' promise, and gives how far posts may be judged. A client that had a slow
   * answer may have kept events back, so the stretch is judged only once it has had time to post.
   */
  long hold(long promiseNs) {
    boolean waits = promiseNs < nextPostDueNs && lasts() && !trouble().isGap();
    return waits ? Math.min(promiseNs, trouble().sinceNs() - 1) : promiseNs;
  }

  /** Call this with each next frontier, so that none passes the trouble before its gap is there. */
  void beforeFrontier(LaneFrontier next) {
    LaneFrontier before = draft.state().frontier();
    if (lasts()
        && trouble().isGap()
        && types.all().stream().anyMatch(type -> next.ofType(type) > before.ofType(type))) {
      logGap();
    }
  }

  /** Whether the gap runs without a break from this time until now. */
  boolean covers(long sinceNs) {
    return draft.state().postGap().covers(types.all(), sinceNs, clock.nowNs());
  }

  /** The same for some types, whose gap begins earlier by their senders' delay. */
  boolean covers(Collection<String> some, long sinceNs) {
    long fromNs = draft.state().postGap().fromNs();
    long roomNs = some.stream().mapToLong(type -> types.delayNsSince(type, fromNs)).min().orElse(0);
    return covers(sinceNs + roomNs);
  }

  /**
   * A gap is logged ahead of the clock. Once it may have been dismissed, it must not stand for
   * trouble that comes later. Dismissing all gaps also answers for the retries that are still due.
   */
  void dismissed(long gapId) {
    clientGaps.clear();
    if (lasts()) {
      long sinceNs = Math.max(trouble().sinceNs(), types.frontierNs() + 1);
      draft.note(
          gapId == Gap.ALL
              ? Note.Trouble.NONE
              : new Note.Trouble(
                  trouble().isGap() ? sinceNs : trouble().sinceNs(),
                  trouble().untilNs(),
                  trouble().isGap()));
    }
    Note.PostGap logged = draft.state().postGap();
    if (gapId == Gap.ALL) {
      // Posts that a node reports later are news, even if they lie in what was dismissed.
      draft.note(Note.PostGap.NONE);
    } else if (logged.untilNs() > types.frontierNs()) {
      draft.note(new Note.PostGap(logged.types(), logged.fromNs(), types.frontierNs()));
    }
  }

  private Note.Trouble trouble() {
    return draft.state().trouble();
  }

  private boolean lasts() {
    return clock.nowNs() <= trouble().untilNs();
  }

  private long retryNs(long sinceNs, long untilNs) {
    long firstNs = lasts() ? Math.min(sinceNs, trouble().sinceNs()) : sinceNs;
    return Math.clamp(untilNs - firstNs, SHORTEST_RETRY_NS, LONGEST_RETRY_NS);
  }

  private void suspect(long sinceNs, long retryNs, boolean isGap) {
    // Trouble is noticed only after it has begun, so a retry may have come first.
    boolean hasMetPost = lastPosts.latestNs() >= sinceNs;
    extend(sinceNs, clock.nowNs() + retryNs, isGap || hasMetPost);
    if (hasMetPost) {
      logGap();
    }
  }

  private void extend(long sinceNs, long untilNs, boolean isGap) {
    Note.Trouble old = lasts() ? trouble() : new Note.Trouble(sinceNs, 0, false);
    Note.Trouble next =
        new Note.Trouble(
            Math.min(sinceNs, old.sinceNs()),
            untilNs > old.untilNs() ? untilNs + STEP_NS : old.untilNs(),
            isGap || old.isGap());
    if (!next.equals(trouble())) {
      draft.note(next);
    }
  }

  private void logGap() {
    logGap(trouble().sinceNs(), clock.nowNs(), trouble().untilNs());
  }

  /** Logs a gap up to {@code untilNs}, unless the log has one as far as {@code neededNs}. */
  private void logGap(long fromNs, long neededNs, long untilNs) {
    List<String> all = types.all();
    Note.PostGap logged = draft.state().postGap();
    if (all.isEmpty() || logged.covers(all, fromNs, neededNs)) {
      return;
    }
    boolean continues = logged.covers(all, fromNs, fromNs);
    long startNs = continues ? logged.untilNs() + 1 : fromNs;
    // A causal tag can place an event this far after its arrival.
    long endNs = untilNs + Protocol.MAX_AHEAD_NS;
    all.stream()
        .collect(groupingBy(type -> continues ? 0 : types.delayNs(type), TreeMap::new, toList()))
        .forEach((delayNs, alike) ->
            gaps.stretch(PostIntake.HOST, alike, startNs - delayNs, endNs, Gap.Reason.DELAYED));
    if (untilNs >= logged.untilNs()) {
      draft.note(new Note.PostGap(all, continues ? logged.fromNs() : fromNs, untilNs));
    }
  }
}
