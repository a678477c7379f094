package io.slicewatch.cluster.lane;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the cluster's own delays from being blamed on events that are posted without times.
 *
 * <p>Such an event is stamped on arrival, which is wrong by as long as an outage, a silent node or
 * backpressure kept it out. From the start of any of these until clients have had time to retry,
 * the lane holds the frontier of the types that are posted this way. If one of them then arrives,
 * that stretch is a gap for its type. If none does, the wait was all that it cost.
 */
final class PostDelays {
  /** How long after the trouble has ended a delayed post may still arrive. */
  private static final long RETRY_NS = Duration.ofSeconds(15).toNanos();

  /** A wait is extended by this much more, so that lasting trouble is logged once a second. */
  private static final long STEP_NS = Duration.ofSeconds(1).toNanos();

  /**
   * Trouble that lasts longer becomes a gap at once. A held frontier pins the log, which could be
   * the very cause of the backpressure.
   */
  private static final long LONGEST_WAIT_NS = Duration.ofSeconds(30).toNanos();

  private static final long REMEMBERED_NS = Duration.ofDays(7).toNanos();
  private static final long NOTED_EVERY_NS = Duration.ofHours(1).toNanos();

  private final ClusterClock clock;
  private final Draft draft;
  private final Watch watch;
  private final SourceGaps gaps;

  /** A post may be stuck in any node, so all that are up are asked whether they are there. */
  private final RollCall nodes;

  private final Map<String, Long> gapEndNsByType = new HashMap<>();
  private long waitingSinceNs;

  PostDelays(Context context, ClusterClock clock, Draft draft, Watch watch, SourceGaps gaps) {
    this.nodes = new RollCall(context, clock);
    this.clock = clock;
    this.draft = draft;
    this.watch = watch;
    this.gaps = gaps;
    this.waitingSinceNs = clock.nowNs();
    if (watch.isInOutage()) {
      troubled();
    }
  }

  /** Events of these types were turned away for now. */
  void refused(Collection<String> types) {
    remember(types);
    troubled();
  }

  /** Events of these types are about to be stamped. */
  void arrived(Collection<String> types) {
    noticeOutage();
    remember(types);
    if (isDelayed()) {
      openGaps(types);
    }
  }

  private void openGaps(Collection<String> types) {
    long nowNs = clock.nowNs();
    // A causal tag can place an event this far after its arrival.
    long untilNs = draft.state().delayedUntilNs() + Protocol.MAX_AHEAD_NS;
    types.stream()
        .filter(type -> gapEndNs(type) < nowNs + Protocol.MAX_AHEAD_NS)
        .collect(groupingBy(draft.state().frontier()::ofType, TreeMap::new, toList()))
        .forEach((frontierNs, alike) -> {
          gaps.delayed(alike, frontierNs + 1, untilNs);
          alike.forEach(type -> gapEndNsByType.put(type, untilNs));
        });
  }

  boolean isWatching() {
    return nodes.size() > 0;
  }

  void heard(int node) {
    nodes.heard(node);
  }

  /** Must be called before the watch hears of a commit. */
  void noticeOutage() {
    if (watch.isInOutage() && !postedTypes().isEmpty()) {
      troubled();
    }
  }

  /** Holds back the posted types in the next frontier, as far as a post could be on its way. */
  LaneFrontier hold(ClusterMap map, LaneFrontier next) {
    List<String> types = postedTypes();
    if (types.isEmpty()) {
      nodes.call(List.of());
      return next;
    }

    noticeOutage();
    long allHeardNs = watchNodes(map);
    boolean delayed = isDelayed();
    if (delayed && clock.nowNs() - waitingSinceNs > LONGEST_WAIT_NS) {
      openGaps(types);
    }

    Map<String, Long> lagging = new TreeMap<>(next.lagging());
    for (String type : types) {
      long safeNs = Math.max(gapEndNs(type), delayed ? 0 : allHeardNs);
      long heldNs = Math.max(safeNs, draft.state().frontier().ofType(type));
      if (heldNs < next.ofType(type)) {
        lagging.put(type, heldNs);
      }
    }
    return new LaneFrontier(next.commonNs(), lagging, next.change(), next.markNs());
  }

  /** The types that rules are waiting for, because clients may still be retrying. */
  List<String> awaited() {
    long nowNs = clock.nowNs();
    return isDelayed()
        ? postedTypes().stream().filter(type -> gapEndNs(type) < nowNs).toList()
        : List.of();
  }

  private boolean isDelayed() {
    return clock.nowNs() <= draft.state().delayedUntilNs();
  }

  /** Gives the time up to which every node that is up has been heard. */
  private long watchNodes(ClusterMap map) {
    boolean anyLeft =
        nodes.call(map.members().stream().filter(Member::up).map(Member::id).collect(toSet()));
    long heardNs = nodes.heardNs(nodes.size());
    if (anyLeft || clock.nowNs() - heardNs > Watch.OUTAGE_NS) {
      troubled();
    }
    return heardNs;
  }

  private void troubled() {
    waitingSinceNs = isDelayed() ? waitingSinceNs : clock.nowNs();
    long untilNs = clock.nowNs() + RETRY_NS;
    if (untilNs > draft.state().delayedUntilNs()) {
      draft.note(new Note.Delayed(untilNs + STEP_NS));
    }
  }

  private void remember(Collection<String> types) {
    long nowNs = clock.nowNs();
    for (String type : types) {
      if (nowNs - draft.state().postedNs().getOrDefault(type, 0L) > NOTED_EVERY_NS) {
        draft.note(new Note.Posted(type, nowNs));
      }
    }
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

  private long gapEndNs(String type) {
    return gapEndNsByType.getOrDefault(type, 0L);
  }
}
