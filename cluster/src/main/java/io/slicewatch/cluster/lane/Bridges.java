package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rules waiting from one process of a bridge to the next.
 *
 * <p>A bridge relays events from elsewhere, which go on while it is down. So unless it closes for
 * good it <em>pauses</em>: all that it sent is in the log, but its source stays open, and is waited
 * for like any that has gone quiet. Its <em>successor</em> is the next bridge of its name to be
 * heard, which {@link HomeLanes} brings to this lane. That takes over the wait, and the gap if the
 * pause has become one, so to the shards it looks as if the first source had returned. It does so
 * only for its own types, and its events come after its predecessor's.
 */
final class Bridges {
  /** Times this close may be one instant, since each tag and post lifts them a little. */
  private static final long INSTANT_NS = 1_000_000;

  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final Supplier<Set<String>> declaredTypes;
  private final Map<String, List<Source>> pausedByName = new HashMap<>();

  Bridges(EntryDraft draft, SourceGaps gaps, Supplier<Set<String>> declaredTypes) {
    this.draft = draft;
    this.gaps = gaps;
    this.declaredTypes = declaredTypes;
    draft.state().sources().stream().filter(source -> source.isPaused).forEach(this::remember);
  }

  void pause(Source bridge) {
    if (!bridge.isPaused) {
      draft.note(new Note.Paused(bridge.ref(), true));
      remember(bridge);
    }
  }

  /** The source has gone on by itself or is about to end, and needs no successor. */
  void endPause(Source source) {
    if (source.isPaused) {
      draft.note(new Note.Paused(source.ref(), false));
      pausedByName.computeIfPresent(
          source.info.name(), (_, all) -> all.remove(source) && all.isEmpty() ? null : all);
    }
  }

  private void remember(Source paused) {
    pausedByName.computeIfAbsent(paused.info.name(), _ -> new ArrayList<>()).add(paused);
  }

  /** The first bridge of this name that waits for a successor, if any does. */
  @Nullable Source paused(String name) {
    List<Source> paused = pausedByName.get(name);
    return paused == null ? null : paused.getFirst();
  }

  /** Ends the paused bridges of this one's name. Call it before taking what this one has sent. */
  void succeed(Source successor) {
    List<Source> paused = pausedByName.get(successor.info.name());
    if (paused != null && !successor.isPaused && successor.holdsFrontier) {
      for (Source predecessor : List.copyOf(paused)) {
        Set<String> others = new TreeSet<>(predecessor.awaitedTypes());
        others.retainAll(declaredTypes.get());
        successor.awaitedTypes().forEach(others::remove);
        if (others.isEmpty() || predecessor.sharesTypeWith(successor)) {
          goOnAwaiting(others, predecessor);
          handOver(predecessor, successor);
        }
      }
    }
  }

  /** Leaves a paused source in a bridge's place, for the types that its successor lacks. */
  private void goOnAwaiting(Set<String> types, Source bridge) {
    if (types.isEmpty() || bridge.phase == Note.Phase.DISMISSED) {
      return;
    }
    int ref = draft.state().nextPostedRef();
    long incarnation = Hashing.komihash5_0().hashLongLongToLong(bridge.info.incarnation(), ref);
    var info = new SourceInfo(bridge.info.name(), incarnation, PostIntake.HOST, 0, true, List.of());
    draft.note(new Note.Opened(ref, info.encode(), 0, 0, 0, 0));
    draft.note(new Note.Declared(ref, List.copyOf(types), 0));
    Source rest = draft.state().source(ref);
    rest.promiseNs = bridge.promiseNs;
    rest.heardAtNs = bridge.heardAtNs;
    rest.holdsFrontier = !bridge.hasOpenGap();
    pause(rest);
    if (bridge.hasOpenGap()) {
      gaps.open(rest);
    } else {
      gaps.noteArrears(rest);
    }
  }

  /**
   * Takes the time of a bridge's next event. If that is its first, and would be sorted before the
   * last event of an earlier bridge, this gives the time that it must be lifted to. Otherwise 0.
   */
  static long startOf(LaneState state, Source bridge, long timeNs, long errorNs) {
    if (bridge.hasRecords()) {
      return 0;
    }
    long behindNs = bridge.predecessorsLastNs - timeNs;
    long startNs = behindNs >= 0 && behindNs < Protocol.MAX_AHEAD_NS ? timeNs + behindNs + 1 : 0;
    for (Source other : state.sources()) {
      // A tag may have lifted that event. A source that is still open may be running beside it.
      long reachNs = other.ended() ? Protocol.MAX_AHEAD_NS : INSTANT_NS;
      if (timeNs <= other.lastNs
          && timeNs > other.lastNs - reachNs
          && other.info.ownTimes()
          && other.hasRecords()
          && isNamesake(other, bridge)) {
        startNs = Math.max(startNs, other.lastNs + 1);
      }
    }
    if (timeNs <= bridge.repeatsUntilNs) {
      // A repeat is no progress, though it is lifted.
      bridge.repeatsUntilNs = Math.max(bridge.repeatsUntilNs, startNs);
    }
    bridge.firstExactNs = errorNs == 0 ? Math.max(timeNs, startNs) : 0;
    return startNs;
  }

  private static boolean isNamesake(Source other, Source bridge) {
    return other.info.name().equals(bridge.info.name()) && other.sharesTypeWith(bridge);
  }

  /**
   * Call this when a source is new. If its rules are held up, it may be the next start of a bridge
   * that keeps dying without a pause. It then ends no source, but may inherit a silence. Under a
   * new name it is known by its types, and by starting exactly where the other is stuck.
   */
  void started(Source source, long earliestNs) {
    long promiseNs = Math.max(source.promiseNs, earliestNs - 1);
    LaneState state = draft.state();
    String name = source.info.name();
    if (source.info.ownTimes()
        && paused(name) == null
        && state.floorNs(source) < state.frontier().commonNs()) {
      state.sources().stream()
          .filter(other -> other.holdsFrontier && !other.equals(source))
          .filter(other ->
              isNamesake(other, source)
                  || (other.info.ownTimes()
                      && other.promiseNs == promiseNs
                      && other.awaitedTypes().equals(source.awaitedTypes())))
          .max(Comparator.comparingLong(other -> other.firstSeenNs))
          .ifPresent(previous -> passOnSilence(previous, source));
    }
  }

  private void handOver(Source predecessor, Source successor) {
    endPause(predecessor);
    // The numbers of a source that posts are kept, so that a late retry is still known as one.
    Note.Phase phase = predecessor.ref() < 0 ? Note.Phase.RETIRED : Note.Phase.CLOSED;
    long lastNs = predecessor.hasRecords() ? predecessor.lastNs : predecessor.predecessorsLastNs;
    successor.predecessorsLastNs = Math.max(successor.predecessorsLastNs, lastNs);
    long overlapNs = predecessor.lastNs - successor.firstExactNs;
    if (predecessor.hasRecords() && overlapNs >= 0 && overlapNs < INSTANT_NS) {
      // Its last events came after the successor's first, as from an adopted spool, too late to
      // lift them.
      gaps.stretch(
          successor.info.name(),
          successor.awaitedTypes(),
          successor.firstExactNs,
          predecessor.lastNs,
          Gap.Reason.CLOCK);
    }
    boolean isNew = !successor.hasRecords() && !successor.hasOpenGap();
    if (isNew) {
      long ownNs = successor.promiseNs == 0 ? Long.MAX_VALUE : successor.promiseNs;
      successor.promiseNs = Math.min(ownNs, predecessor.promiseNs);
      gaps.noteArrears(successor);
    }
    passOnSilence(predecessor, successor);
    if (isNew || !predecessor.hasOpenGap()) {
      gaps.handOver(predecessor, successor, phase);
    } else {
      // What the successor has had refused was not put down to this gap, which may have held it.
      gaps.closeUnknown(predecessor, phase);
    }
  }

  /**
   * A successor is waited for afresh only if its predecessor got on. Otherwise a bridge that
   * crashes at each start would stop its rules for ever, with no gap.
   */
  private void passOnSilence(Source predecessor, Source successor) {
    successor.inheritedPromiseNs =
        Math.max(predecessor.promiseNs, draft.state().floorNs(predecessor));
    if (predecessor.promiseNs <= predecessor.inheritedPromiseNs
        && successor.promiseNs <= successor.inheritedPromiseNs) {
      successor.heardAtNs = predecessor.inheritedAtNs;
      // A source that has sent no record has the time of its hello for its last.
      long relayedNs =
          Math.min(predecessor.lastNs, predecessor.promiseNs + 1 + Protocol.MAX_ERROR_NS);
      successor.repeatsUntilNs =
          Math.max(predecessor.repeatsUntilNs, Math.max(predecessor.promiseNs, relayedNs));
    }
    successor.inheritedAtNs = successor.heardAtNs;
  }

  /**
   * The promise that is taken for granted of a new bridge that has made none. It may be about to
   * relay the backlog of an open source of its name, whose pause is still on its way.
   */
  long firstPromiseNs(Source bridge) {
    return draft.state().sources().stream()
        .filter(other -> other.phase == Note.Phase.WATCHED || other.phase == Note.Phase.SILENT)
        .filter(other -> !other.equals(bridge) && isNamesake(other, bridge))
        .mapToLong(other -> other.promiseNs)
        .reduce(draft.state().floorNs(bridge), Math::min);
  }

  /** Takes the types that a bridge has added since its last hello. */
  void widen(Source bridge, List<EventSchema> schemas) {
    DeclaredTypes before = bridge.declarations;
    if (schemas.size() > before.schemas.size()) {
      draft.note(
          new Note.Widened(
              bridge.ref(), List.copyOf(schemas.subList(before.schemas.size(), schemas.size()))));
      before.moveCountsTo(bridge.declarations);
    }
  }

  /** Waits for an emitter on its own types, and every one that the rules declare, now or later. */
  void awaitOnAll(Source bridge) {
    Set<String> types = new TreeSet<>(bridge.awaitedTypes());
    types.addAll(declaredTypes.get());
    types.addAll(bridge.declarations.names);
    if (!bridge.ended() && (bridge.allTypes == null || types.size() > bridge.allTypes.size())) {
      draft.note(new Note.AwaitedOnAll(bridge.ref(), List.copyOf(types)));
      gaps.widen(bridge);
    }
  }

  void rulesChanged() {
    draft.state().sources().stream()
        .filter(source -> source.allTypes != null)
        .forEach(this::awaitOnAll);
  }
}
