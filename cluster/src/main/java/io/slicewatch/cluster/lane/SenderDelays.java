package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.Program;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the frontier behind the events that senders may still be holding.
 *
 * <p>A post with {@link Post.Batching} makes no promise, and its sender cannot be told from any
 * other. So the lane waits by event type, for the longest delay that has lately been stated.
 */
final class SenderDelays {
  /** A shorter delay replaces one that no post has stated for this long. */
  private static final long OUTLASTS_SHORTER_NS = Duration.ofHours(1).toNanos();

  private static final long NOTED_EVERY_NS = Duration.ofMinutes(5).toNanos();

  private final ClusterClock clock;
  private final EntryDraft draft;
  private final PostedTypes types;
  private final Supplier<Program> program;

  SenderDelays(ClusterClock clock, EntryDraft draft, PostedTypes types, Supplier<Program> program) {
    this.clock = clock;
    this.draft = draft;
    this.types = types;
    this.program = program;
  }

  /** Takes a post's {@link Post#delayNsByType}. */
  void stated(Map<String, Long> delayNsByType) {
    delayNsByType.forEach((type, delayNs) -> {
      Note.SenderDelay last = draft.state().senderDelays().get(type);
      if (last == null ? delayNs > 0 && hasRoomFor(type) : replaces(delayNs, last)) {
        draft.note(new Note.SenderDelay(type, delayNs, clock.nowNs()));
        types.add(List.of(type));
      }
    });
  }

  /**
   * Gives each newly declared type the wait that posts had under its former name or its spelling.
   */
  void rulesChanged() {
    List<String> posted = types.all();
    for (String type : posted) {
      for (String heir : program.get().renames().heirsOf(type)) {
        if (!posted.contains(heir)) {
          types.add(List.of(heir));
        }
        Note.SenderDelay old = draft.state().senderDelays().get(type);
        Note.SenderDelay own = draft.state().senderDelays().get(heir);
        if (old != null && (own == null || own.atNs() < old.atNs())) {
          stated(Map.of(heir, old.delayNs()));
        }
      }
    }
    if (draft.state().senderDelays().isEmpty()) {
      return;
    }
    for (EventDeclaration event : program.get().latest().declarations().values()) {
      String spelling = event.spelling();
      long delayNs = Math.max(types.delayNs(spelling), types.delayNs(PastTypes.hashed(spelling)));
      if (delayNs > 0 && !posted.contains(event.name())) {
        stated(Map.of(event.name(), delayNs));
      }
    }
  }

  /** By type, the delays that hold the frontier back. */
  Map<String, Long> inForce() {
    return types.all().stream()
        .filter(type -> types.delayNs(type) > 0)
        .collect(Collectors.toMap(type -> type, types::delayNs));
  }

  /** The same, with the delays of the relayed logs that are waited for. */
  Map<String, Long> withRelays() {
    Map<String, Long> all = new HashMap<>(inForce());
    for (Source source : draft.state().sources()) {
      if (source.holdsFrontier && source.usualLagNs > 0) {
        source.awaitedTypes().forEach(type -> all.merge(type, source.usualLagNs, Math::max));
      }
    }
    return all;
  }

  private boolean hasRoomFor(String type) {
    Map<String, Long> postedNs = draft.state().postedNs();
    return postedNs.size() < PostIntake.MAX_AWAITED_NAMES
        || postedNs.containsKey(type)
        || program.get().latest().events().containsKey(type);
  }

  private boolean replaces(long delayNs, Note.SenderDelay last) {
    long lastsNs = NOTED_EVERY_NS + (delayNs < last.delayNs() ? OUTLASTS_SHORTER_NS : 0);
    return delayNs > last.delayNs() || clock.nowNs() - last.atNs() > lastsNs;
  }

  /**
   * Takes a frontier up to which all posts have arrived, and holds each type its delay behind. That
   * leaves room for the retries of posts that a backlog has kept out.
   *
   * @param arrivedNs a later time up to which they have arrived, if a full disk can be freed only
   *     by judging all that is before that frontier
   */
  LaneFrontier hold(LaneFrontier next, long arrivedNs) {
    if (draft.state().senderDelays().isEmpty()) {
      return next;
    }
    Map<String, Long> limits = new HashMap<>();
    for (String type : types.all()) {
      limits.put(type, Math.max(next.ofType(type), arrivedNs) - types.delayNs(type));
    }
    return next.holding(limits, draft.state().frontier());
  }
}
