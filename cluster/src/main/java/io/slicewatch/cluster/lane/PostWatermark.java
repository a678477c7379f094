package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the frontier of the posted types behind the posts that nodes have yet to pass on.
 *
 * <p>A node that has lately had a post holds a <em>lease</em>, which the log records. The
 * <em>watermark</em> is the time up to which all the holders have {@linkplain PostDesk.Report
 * reported} their posts done. One that falls silent is {@link PostTrouble} instead, for as long as
 * it may be alive: it may be cut off together with its clients.
 *
 * <p>A client may turn to any other node, however long ago the last post was. So those are waited
 * for too, though asked less often, and one that falls silent is trouble until the map has it down.
 * One whose process is seen to end is no trouble, since clients are turned away at once.
 */
final class PostWatermark {
  /** A watermark stays this far behind the clock, so that another node has time to take a lease. */
  private static final long SLACK_NS = Duration.ofMillis(600).toNanos();

  /** A node that has left a question unanswered for this long may be keeping posts out. */
  private static final long SILENCE_NS = Duration.ofMillis(1200).toNanos();

  /** A silent node is waited for this long, unless a gap already stands for its posts. */
  private static final long PATIENCE_NS = Duration.ofSeconds(5).toNanos();

  /** So that every node's last word is newer than the watermark. */
  private static final long ASK_ALL_EVERY_NS = Duration.ofMillis(400).toNanos();

  /** Lanes tick a little before round times, and all ask at the same ones. */
  private static final long TICK_LEAD_NS = Duration.ofMillis(80).toNanos();

  /** A process that is found gone any later after a question may have hung before it ended. */
  private static final long PROMPT_END_NS = Duration.ofMillis(500).toNanos();

  /** A node's last word. */
  private record Word(long bootId, long doneNs, long errorNs, long heardNs) {}

  private final Context context;
  private final ClusterClock clock;
  private final EntryDraft draft;
  private final PostedTypes types;
  private final PostTrouble trouble;
  private final Map<Integer, Word> wordByNode = new TreeMap<>();
  private final Map<Integer, Long> unansweredSinceNs = new HashMap<>();
  private final Map<Integer, Long> endedBootByNode = new HashMap<>();
  private long lastRound;
  private boolean inheritsPosts;

  PostWatermark(
      Context context,
      ClusterClock clock,
      EntryDraft draft,
      PostedTypes types,
      PostTrouble trouble) {
    this.context = context;
    this.clock = clock;
    this.draft = draft;
    this.types = types;
    this.trouble = trouble;
    inheritsPosts = !types.all().isEmpty();
    leases()
        .forEach((node, boot) ->
            wordByNode.put(node, new Word(boot, types.frontierNs(), 0, clock.nowNs())));
  }

  /**
   * The lane has been without a primary. Clients may have waited meanwhile at nodes that will never
   * tell of it, unless the break was short and every node that is down was seen to end.
   */
  void afterOutage(ClusterMap map) {
    long sinceNs = types.frontierNs() + 1;
    boolean mayHideClients =
        clock.nowNs() - sinceNs > PATIENCE_NS
            || map.members().stream().anyMatch(node -> !node.up() && !hasEnded(node, 0));
    trouble.processIsGone(sinceNs, inheritsPosts && mayHideClients);
  }

  private boolean hasEnded(Member node, long waitedNs) {
    return node.fitness() == Member.Fitness.STOPPING
        || (waitedNs < PROMPT_END_NS && context.findsNoProcessAt(node.id()));
  }

  /** Call this every tick. */
  void ask(ClusterMap map) {
    if (types.all().isEmpty() && leases().isEmpty()) {
      wordByNode.clear();
      unansweredSinceNs.clear();
      return;
    }
    long nowNs = clock.nowNs();
    long round = (nowNs + TICK_LEAD_NS) / ASK_ALL_EVERY_NS;
    boolean asksAll = round != lastRound;
    // A new primary cannot know what the nodes had told the one before it.
    long sinceNs = inheritsPosts ? types.frontierNs() : nowNs - SLACK_NS;
    inheritsPosts = false;
    lastRound = round;
    for (Member node : map.members()) {
      if (node.up()
          && node.bootId() != Member.NO_BOOT
          && node.bootId() != endedBootByNode.getOrDefault(node.id(), Member.NO_BOOT)) {
        wordByNode.putIfAbsent(node.id(), new Word(node.bootId(), sinceNs, 0, nowNs));
      }
      if (hasLease(node.id()) || (asksAll && node.up())) {
        context.send(PostDesk.address(node.id()), new PostDesk.Ask());
        if (wordByNode.containsKey(node.id())) {
          unansweredSinceNs.putIfAbsent(node.id(), nowNs);
        }
      }
    }
    new TreeMap<>(wordByNode).forEach((node, last) -> check(map.member(node), node, last));
  }

  private void check(@Nullable Member member, int node, Word last) {
    long waitedNs = clock.nowNs() - unansweredSinceNs.getOrDefault(node, clock.nowNs());
    if (member == null) {
      if (hasLease(node)) {
        trouble.processIsGone(last.doneNs + 1, true);
      }
      forget(node);
    } else if (hasLease(node)) {
      if (isSilent(node, last)) {
        trouble.nodeIsSilent(last.doneNs + 1, false);
      }
    } else if (hasEnded(member, waitedNs)) {
      endedBootByNode.put(node, last.bootId);
      forget(node);
    } else if (!member.up()) {
      trouble.processIsGone(last.doneNs + 1, true);
      forget(node);
    } else if (isSilent(node, last)) {
      trouble.nodeIsSilent(last.doneNs + 1, false);
    }
  }

  void heard(int node, PostDesk.Report report) {
    Word last = wordByNode.get(node);
    // An old report may come from a process that has long been dead, once a link has healed.
    if ((last != null && last.bootId == report.bootId())
        || clock.nowNs() - report.doneNs() <= PATIENCE_NS) {
      takeWord(node, report);
    }
    KeptOut posts = report.keptOut();
    if (posts != null) {
      trouble.keptOut(posts);
      draft.afterCommit(() -> context.send(PostDesk.address(node), new PostDesk.Logged(posts)));
    }
  }

  private void takeWord(int node, PostDesk.Report report) {
    unansweredSinceNs.remove(node);
    endedBootByNode.remove(node, report.bootId());
    Word before =
        wordByNode.put(
            node, new Word(report.bootId(), report.doneNs(), report.errorNs(), clock.nowNs()));
    if (before != null && before.bootId != report.bootId()) {
      trouble.processIsGone(before.doneNs + 1, true);
    }
    noteLease(node, report.hasLease() ? report.bootId() : Member.NO_BOOT);
  }

  /** Holds the posted types in the next frontier at the watermark. */
  LaneFrontier hold(LaneFrontier next) {
    long watermarkNs = clock.nowNs() - SLACK_NS;
    for (Map.Entry<Integer, Word> word : wordByNode.entrySet()) {
      Word last = word.getValue();
      if (isOverdue(word.getKey())) {
        trouble.nodeIsSilent(last.doneNs + 1, true);
      } else {
        watermarkNs = Math.min(watermarkNs, last.doneNs);
      }
    }
    Map<String, Long> limits = new HashMap<>();
    for (String type : types.all()) {
      limits.put(type, watermarkNs);
    }
    LaneFrontier held = next.holding(limits, draft.state().frontier());
    trouble.beforeFrontier(held);
    return held;
  }

  /** How wrong the clock of any node that takes posts may be. */
  long greatestErrorNs() {
    return wordByNode.values().stream().mapToLong(Word::errorNs).reduce(clock.errorNs(), Math::max);
  }

  /** The holders of leases that keep a gap going. */
  List<Integer> overdueNodes() {
    return leases().keySet().stream().filter(this::isOverdue).toList();
  }

  /** An operator answers for the posts of those nodes. One that returns still tells of them. */
  void forgetOverdueNodes() {
    for (int node : overdueNodes()) {
      endedBootByNode.put(node, requireNonNull(wordByNode.get(node)).bootId);
      forget(node);
    }
  }

  private boolean isOverdue(int node) {
    Word last = requireNonNull(wordByNode.get(node));
    return isSilent(node, last)
        && (clock.nowNs() - last.doneNs > PATIENCE_NS || trouble.covers(last.doneNs + 1));
  }

  /**
   * A node without a lease is seldom asked, so part of its silence may be for want of a question.
   */
  private boolean isSilent(int node, Word last) {
    long waitedNs = clock.nowNs() - unansweredSinceNs.getOrDefault(node, clock.nowNs());
    long unaskedNs = leases().isEmpty() ? 0 : ASK_ALL_EVERY_NS;
    return clock.nowNs() - last.heardNs > SILENCE_NS
        && (hasLease(node) || waitedNs > SILENCE_NS - unaskedNs);
  }

  private void forget(int node) {
    wordByNode.remove(node);
    unansweredSinceNs.remove(node);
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
