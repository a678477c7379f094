package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The event types that clients post without promises, as a lane's log remembers them. */
final class PostedTypes {
  private static final long REMEMBERED_NS = Duration.ofDays(7).toNanos();
  private static final long NOTED_EVERY_NS = Duration.ofHours(1).toNanos();

  private final ClusterClock clock;
  private final EntryDraft draft;

  PostedTypes(ClusterClock clock, EntryDraft draft) {
    this.clock = clock;
    this.draft = draft;
  }

  void add(Collection<String> types) {
    types.forEach(type -> add(type, clock.nowNs()));
  }

  void add(String type, long postedNs) {
    if (postedNs - draft.state().postedNs().getOrDefault(type, 0L) > NOTED_EVERY_NS) {
      draft.note(new Note.Posted(type, postedNs));
    }
  }

  /** Those of the last 7 days. It counts by the frontier, so that a long outage forgets none. */
  List<String> all() {
    if (draft.state().postedNs().isEmpty()) {
      return List.of();
    }
    LaneFrontier frontier = draft.state().frontier();
    return draft.state().postedNs().entrySet().stream()
        .filter(posted -> frontier.ofType(posted.getKey()) - posted.getValue() < REMEMBERED_NS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether a type's frontier may have got where it is before anyone waited for its posts. */
  boolean isNew(String type) {
    return draft.state().postedNs().getOrDefault(type, Long.MAX_VALUE)
        > draft.state().frontier().ofType(type);
  }

  /**
   * The time of arrival up to which the logged frontier shows all posts to be accounted for. A
   * type's own frontier may be earlier, by its {@linkplain SenderDelays senders' delay}.
   */
  long frontierNs() {
    List<String> all = all();
    List<String> awaited = all.stream().filter(type -> !isNew(type)).toList();
    LaneFrontier frontier = draft.state().frontier();
    long leastNs =
        all.stream()
            .mapToLong(type -> frontier.ofType(type) + delayNs(type))
            .reduce(frontier.commonNs(), Math::min);
    return awaited.isEmpty() ? leastNs : Math.max(leastNs, frontier.ofAny(awaited));
  }

  /** How long before its post's arrival an event of this type may have happened. */
  long delayNs(String type) {
    Note.SenderDelay last = draft.state().senderDelays().get(type);
    return last == null ? 0 : last.delayNs();
  }

  /** The same, or 0 unless it is known to have been in force ever since that time. */
  long delayNsSince(String type, long sinceNs) {
    Note.SenderDelay last = draft.state().senderDelays().get(type);
    return last == null || last.atNs() >= sinceNs ? 0 : last.delayNs();
  }
}
