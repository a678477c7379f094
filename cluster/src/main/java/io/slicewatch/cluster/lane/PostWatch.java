package io.slicewatch.cluster.lane;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.node.Programs;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Keeps the frontier of the types that are posted without times behind every post on its way.
 *
 * <p>Each node {@linkplain PostDesk.Report reports} how far it has got with its posts, and the
 * frontier stays behind the slowest. That covers every post that a node holds.
 *
 * <p>It cannot cover a post that was turned away, or sent to a node that has gone silent. The
 * client will send that again, and nothing marks the retry as old. So the frontier stands still
 * until clients have had time to retry. If a post arrives in that time, the stretch is a gap for
 * its types, and afterwards only for the keys that were posted in it. If none does, the wait was
 * all that it cost.
 */
final class PostWatch {
  // Clients back off, so they retry within about as long again as the trouble has lasted. After a
  // node's death they may also have to time out.
  private static final long SHORTEST_RETRY_NS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_RETRY_NS = Duration.ofSeconds(15).toNanos();

  /** No client gives up on a node within a second. A node is asked five times a second or more. */
  private static final long SILENCE_NS = Duration.ofMillis(1200).toNanos();

  /** A wait is extended by this much more, so that lasting trouble is logged once a second. */
  private static final long STEP_NS = Duration.ofSeconds(1).toNanos();

  /**
   * Trouble that lasts longer becomes a gap at once. A held frontier pins the log, which could be
   * the very cause of the backpressure.
   */
  private static final long LONGEST_WAIT_NS = Duration.ofSeconds(30).toNanos();

  private static final long IDLE_NS = Duration.ofMinutes(1).toNanos();
  private static final long REMEMBERED_NS = Duration.ofDays(7).toNanos();
  private static final long NOTED_EVERY_NS = Duration.ofHours(1).toNanos();

  private record Keys(int[] hashes, long atNs) {}

  private record Heard(PostDesk.Report report, long atNs) {}

  /** The latest stretch that gaps cover without a break. */
  private record Span(long fromNs, long untilNs) {
    static final Span NONE = new Span(0, 0);
  }

  private final Context context;
  private final ClusterClock clock;
  private final Programs programs;
  private final Draft draft;
  private final SourceGaps gaps;
  private final Map<Integer, Heard> heardByNode = new TreeMap<>();
  private final Map<String, Span> gapByType = new HashMap<>();

  /** The types whose retries an operator has answered for, until there is new trouble. */
  private final Set<String> excused = new HashSet<>();

  private final Deque<Keys> recent = new ArrayDeque<>();
  private long troubleSinceNs;

  PostWatch(Context context, ClusterClock clock, Programs programs, Draft draft, SourceGaps gaps) {
    this.context = context;
    this.clock = clock;
    this.programs = programs;
    this.draft = draft;
    this.gaps = gaps;
    this.troubleSinceNs = clock.nowNs();
  }

  /** Events of these types may be posted without times. */
  void expect(Collection<String> types) {
    long nowNs = clock.nowNs();
    for (String type : types) {
      if (nowNs - draft.state().postedNs().getOrDefault(type, 0L) > NOTED_EVERY_NS) {
        draft.note(new Note.Posted(type, nowNs));
      }
    }
  }

  /** Posts may have gone to nodes that will never account for them. */
  void postsMayBeLost() {
    awaitRetries(clock.nowNs(), LONGEST_RETRY_NS);
  }

  /** The cluster has been keeping posts out since this time. */
  void keptOut(long sinceNs) {
    long lastedNs = clock.nowNs() - (awaitsRetries() ? Math.min(sinceNs, troubleSinceNs) : sinceNs);
    awaitRetries(sinceNs, Math.clamp(lastedNs, SHORTEST_RETRY_NS, LONGEST_RETRY_NS));
  }

  /**
   * Events of these types are about to be stamped, having arrived no earlier than {@code
   * earliestNs}. Tells whether they fall in a gap that reaches back to that time.
   *
   * @param isSlow whether they need such a gap even if no retries are awaited
   */
  boolean arrived(Collection<String> types, long earliestNs, boolean isSlow) {
    expect(types);
    noticeSilence();
    boolean awaits = awaitsRetries() && (excused.isEmpty() || !excused.containsAll(types));
    if (awaits) {
      openGaps(types, earliestNs);
    } else if (isSlow && !types.isEmpty()) {
      gaps.delayed(List.copyOf(types), earliestNs, clock.nowNs() + Protocol.MAX_AHEAD_NS);
    }
    return awaits || isSlow;
  }

  /**
   * A post without times was refused. It may be a retry, as an accepted one may. If some of its
   * keys cannot be read, the gaps of this wait stay gaps for every key.
   */
  void refused(Post post) {
    noticeSilence();
    List<String> awaited = postedTypes().stream().filter(this::awaitsRetries).toList();
    Set<String> types = new TreeSet<>();
    boolean lacksKeys = false;
    for (RefusedPost.Event event : RefusedPost.eventsOf(post)) {
      if (awaited.contains(event.type())) {
        types.add(event.type());
        lacksKeys |= event.keys() == null;
      }
    }
    openGaps(types, Long.MAX_VALUE);
    noteKeys(post);
    if (lacksKeys && !draft.state().delays().gapIds().isEmpty()) {
      Note.Delay all = draft.state().delays().all();
      draft.note(new Note.DelayOver());
      draft.note(new Note.Delay(List.of(), all.keys(), all.filter()));
    }
  }

  /**
   * Counts a post's keys among those that may have been delayed. Trouble is noticed only after it
   * has begun, so they are kept for as long as a gap that opens may reach back to them.
   */
  void noteKeys(Post post) {
    recent.add(new Keys(Delays.keysOf(post), clock.nowNs()));
    if (awaitsRetries() || !draft.state().delays().isEmpty()) {
      List<Integer> keys =
          draft
              .state()
              .delays()
              .lacking(recent.stream().flatMapToInt(each -> IntStream.of(each.hashes)));
      recent.clear();
      if (!keys.isEmpty()) {
        draft.note(new Note.Delay(List.of(), keys, null));
      }
    }
  }

  /**
   * A gap is logged up to the end of its wait. Once it may have been dismissed, it must not stand
   * for trouble that comes later in that time.
   */
  void dismissed(long gapId) {
    if (gapId == Gap.ALL) {
      gapByType.keySet().stream()
          .filter(type -> gapEndNs(type) > clock.nowNs())
          .forEach(excused::add);
    }
    gapByType.clear();
  }

  boolean isWatching() {
    return !postedTypes().isEmpty();
  }

  /** Call this every tick. */
  void ask(ClusterMap map) {
    long passedNs = Math.max(draft.state().frontier().leastNs(), clock.nowNs() - LONGEST_WAIT_NS);
    while (!recent.isEmpty() && recent.element().atNs < passedNs) {
      recent.remove();
    }
    if (!draft.state().delays().isEmpty()
        && clock.nowNs() > draft.state().delayedUntilNs() + Protocol.MAX_AHEAD_NS) {
      gaps.narrowDelays(rulesOfPosts(map), map.shards().size());
    }
    if (!isWatching()) {
      heardByNode.clear();
      return;
    }
    List<Member> up = map.members().stream().filter(Member::up).toList();
    heardByNode.entrySet().removeIf(node -> hasLeftIdle(map, node.getKey(), node.getValue()));
    boolean anyLost = heardByNode.keySet().retainAll(up.stream().map(Member::id).collect(toSet()));
    for (Member node : up) {
      // Clients may know of a node from when the map names its process, before it first reports.
      if (node.bootId() != Member.NO_BOOT && !heardByNode.containsKey(node.id())) {
        heardByNode.put(
            node.id(), new Heard(new PostDesk.Report(node.bootId(), 0, 0, 0, 0), clock.nowNs()));
      }
    }
    if (anyLost) {
      postsMayBeLost();
    }
    noticeSilence();
    up.forEach(node -> context.send(PostDesk.address(node.id()), new PostDesk.Ask()));
  }

  /** How many texts of rules that still run use a type that has been posted without a time. */
  private long rulesOfPosts(ClusterMap map) {
    return programs.latest(map).rules().stream()
        .filter(rule -> rule.untilNs() > draft.state().frontier().leastNs())
        .filter(rule -> !Collections.disjoint(rule.eventNames(), draft.state().postedNs().keySet()))
        .count();
  }

  /** No client was using a node that has left in good order and had no post for a long while. */
  private boolean hasLeftIdle(ClusterMap map, int node, Heard last) {
    return map.member(node) == null
        && clock.nowNs() - last.atNs <= SILENCE_NS
        && last.report.doneNs() > 0
        && clock.nowNs() - Math.max(last.report.postedNs(), last.report.turnedAwayNs()) > IDLE_NS;
  }

  void heard(int node, PostDesk.Report report) {
    if (heardByNode.isEmpty()) {
      return;
    }
    noticeSilence();
    long nowNs = clock.nowNs();
    Heard before = heardByNode.put(node, new Heard(report, nowNs));
    if (before != null && before.report.bootId() != report.bootId()) {
      postsMayBeLost();
    }
    PostDesk.Kept kept = report.kept();
    if (kept != null && (before == null || !kept.equals(before.report.kept()))) {
      passedOver(kept);
    }
    boolean isNews = before == null || report.turnedAwayNs() != before.report.turnedAwayNs();
    if (isNews && nowNs - report.turnedAwayNs() < LONGEST_RETRY_NS) {
      keptOut(before == null || before.report.doneNs() == 0 ? nowNs : before.report.doneNs());
    }
  }

  /**
   * A node that nobody waited for has turned posts away. Their retries may have been stamped
   * already, and nobody knows their keys.
   */
  private void passedOver(PostDesk.Kept kept) {
    LaneFrontier frontier = draft.state().frontier();
    long untilNs = Math.min(clock.nowNs(), kept.untilNs() + LONGEST_RETRY_NS);
    List<String> types =
        postedTypes().stream()
            .filter(type -> frontier.ofType(type) >= kept.fromNs())
            .filter(type ->
                gapStartNs(type) > kept.fromNs()
                    || gapEndNs(type) < Math.min(untilNs, frontier.ofType(type)))
            .toList();
    if (!types.isEmpty()) {
      gaps.delayedUnseen(types, kept.fromNs(), untilNs);
    }
  }

  /** How wrong the clock of any node that takes posts may be. */
  long greatestErrorNs() {
    return heardByNode.values().stream()
        .mapToLong(heard -> heard.report.errorNs())
        .reduce(clock.errorNs(), Math::max);
  }

  /** Holds back the posted types in the next frontier, as far as a post could be on its way. */
  LaneFrontier hold(LaneFrontier next) {
    List<String> types = postedTypes();
    if (awaitsRetries() && clock.nowNs() - troubleSinceNs > LONGEST_WAIT_NS) {
      openGaps(types.stream().filter(this::awaitsRetries).toList(), Long.MAX_VALUE);
    }
    long doneNs =
        heardByNode.values().stream().mapToLong(each -> each.report.doneNs()).min().orElse(0);
    Map<String, Long> limits = new HashMap<>();
    for (String type : types) {
      // A gap's last second is only for tags. Posts that arrive in it are waited for as usual.
      long coveredNs = gapEndNs(type) - Protocol.MAX_AHEAD_NS;
      limits.put(type, Math.max(coveredNs, awaitsRetries(type) ? 0 : doneNs));
    }
    return next.holding(limits, draft.state().frontier());
  }

  /** Call this once nothing else will hold the next frontier back. */
  LaneFrontier tellScouts(LaneFrontier next) {
    return next.withPosted(postedTypes());
  }

  /** The types that rules are waiting for, because clients may still be retrying. */
  List<String> awaited() {
    long nowNs = clock.nowNs();
    return awaitsRetries()
        ? postedTypes().stream()
            .filter(type -> awaitsRetries(type) && gapEndNs(type) < nowNs)
            .toList()
        : List.of();
  }

  private void noticeSilence() {
    long heardNs =
        heardByNode.values().stream().mapToLong(Heard::atNs).min().orElse(Long.MAX_VALUE);
    if (heardNs < clock.nowNs() - SILENCE_NS) {
      keptOut(heardNs);
    }
  }

  private boolean awaitsRetries() {
    return clock.nowNs() <= draft.state().delayedUntilNs();
  }

  private boolean awaitsRetries(String type) {
    return awaitsRetries() && !excused.contains(type);
  }

  private void awaitRetries(long sinceNs, long forNs) {
    excused.clear();
    troubleSinceNs = awaitsRetries() ? troubleSinceNs : sinceNs;
    long untilNs = clock.nowNs() + forNs;
    if (untilNs > draft.state().delayedUntilNs()) {
      draft.note(new Note.Delayed(untilNs + STEP_NS));
    }
  }

  /** A gap starts at its type's frontier, or earlier for a post that is known to be older. */
  private void openGaps(Collection<String> types, long earliestNs) {
    // A causal tag can place an event this far after its arrival.
    long untilNs = draft.state().delayedUntilNs() + Protocol.MAX_AHEAD_NS;
    long neededNs = clock.nowNs() + Protocol.MAX_AHEAD_NS;
    LaneFrontier frontier = draft.state().frontier();
    types.stream()
        .filter(type -> gapEndNs(type) < neededNs || earliestNs < gapStartNs(type))
        .collect(groupingBy(frontier::ofType, TreeMap::new, toList()))
        .forEach((frontierNs, alike) -> {
          long fromNs = Math.min(earliestNs, frontierNs + 1);
          gaps.delayed(alike, fromNs, untilNs);
          for (String type : alike) {
            boolean joins = gapEndNs(type) >= fromNs - 1;
            gapByType.put(
                type, new Span(joins ? Math.min(fromNs, gapStartNs(type)) : fromNs, untilNs));
          }
        });
  }

  /** They are forgotten by the frontier's time, so that a long outage forgets none. */
  private List<String> postedTypes() {
    if (draft.state().postedNs().isEmpty()) {
      return List.of();
    }
    LaneFrontier frontier = draft.state().frontier();
    return draft.state().postedNs().entrySet().stream()
        .filter(posted -> frontier.ofType(posted.getKey()) - posted.getValue() < REMEMBERED_NS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private long gapStartNs(String type) {
    return gapByType.getOrDefault(type, Span.NONE).fromNs;
  }

  private long gapEndNs(String type) {
    return gapByType.getOrDefault(type, Span.NONE).untilNs;
  }
}
