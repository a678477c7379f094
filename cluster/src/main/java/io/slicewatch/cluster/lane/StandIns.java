package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.rules.program.Renames;
import io.slicewatch.wire.SourceInfo;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes gaps of events that a source has and cannot deliver. A <em>stand-in</em> has that source's
 * name and those types, and is never heard. So all that holds for a silent source holds for it.
 *
 * <p>A source that its token keeps out has one for the types that the token allows, until it is let
 * in. An emitter that sends an event under a former name has one for the new name, while it is
 * open.
 */
final class StandIns {
  private static final Logger LOG = LoggerFactory.getLogger(StandIns.class);
  private static final long REVIEW_NS = 1_000_000_000;

  /** In place of the visit, for the stand-in of a source that has made none. */
  private static final int KEPT_OUT = -1;

  private final EntryDraft draft;
  private final SourceGaps gaps;
  private final SourceWatch watch;
  private final Bridges bridges;
  private final ClusterClock clock;
  private final Supplier<Renames> renames;
  private long reviewedNs;

  /** When this primary last dismissed a gap. */
  private long dismissedNs = Long.MAX_VALUE;

  StandIns(
      EntryDraft draft,
      SourceGaps gaps,
      SourceWatch watch,
      Bridges bridges,
      ClusterClock clock,
      Supplier<Renames> renames) {
    this.draft = draft;
    this.gaps = gaps;
    this.watch = watch;
    this.bridges = bridges;
    this.clock = clock;
    this.renames = renames;
  }

  void keptOut(KeptOutSource kept) {
    SourceInfo info =
        new SourceInfo(kept.name(), kept.incarnation(), kept.host(), 0, true, List.of());
    Source real = draft.state().find(info, 0);
    Source old = findOpen(info, KEPT_OUT);
    boolean wasDismissed = old != null && old.phase == Note.Phase.DISMISSED;
    if (old != null && wasDismissed) {
      // It is still trying, so it is still losing events.
      bridges.endPause(old);
      giveUp(old);
    }
    if ((real != null && real.phase != Note.Phase.RETIRED)
        || findOpen(info, KEPT_OUT) != null
        || draft.state().openSources() >= SourceRegistry.MAX_OPEN_SOURCES) {
      return;
    }
    Source standIn = open(info, KEPT_OUT, kept.host(), kept.types());
    standIn.promiseNs =
        kept.earliestNs() > 0
            ? Math.min(kept.earliestNs(), clock.nowNs()) - 1
            : draft.state().floorNs(standIn);
    if (wasDismissed) {
      standIn.promiseNs = Math.min(draft.state().floorNs(standIn), dismissedNs);
      gaps.open(standIn);
    } else {
      watch.heard(standIn);
      gaps.noteArrears(standIn);
    }
    if (kept.isBridge()) {
      bridges.pause(standIn);
    }
  }

  /** A source that has just been opened takes over the wait for its stand-in, and any gap. */
  void letIn(Source real) {
    Source standIn = findOpen(real.info, KEPT_OUT);
    if (standIn == null || real.nextSequence > 0 || real.hasOpenGap()) {
      giveUp(standIn);
      return;
    }
    real.promiseNs =
        Math.min(real.promiseNs == 0 ? Long.MAX_VALUE : real.promiseNs, standIn.promiseNs);
    gaps.noteArrears(real);
    gaps.handOver(standIn, real, Note.Phase.RETIRED);
  }

  /** A dismissal does not cover the future, so a source that still loses events gets a new gap. */
  void dismissed() {
    dismissedNs = clock.nowNs();
    reviewedNs = 0;
  }

  /** A source that may have been kept out must now go to another lane. */
  void sentAway(SourceInfo real) {
    giveUp(findOpen(real, KEPT_OUT));
  }

  /**
   * Call this before each frontier, so that none passes an emitter's events under a former name.
   *
   * @param isChanging whether the frontier has the marker of a change
   */
  void review(boolean isChanging) {
    Renames known = renames.get();
    if (known.isEmpty() || (!isChanging && clock.nowNs() - reviewedNs < REVIEW_NS)) {
      return;
    }
    reviewedNs = clock.nowNs();
    IdentityHashMap<DeclaredTypes, List<String>> missedByTypes = new IdentityHashMap<>();
    for (Source source : List.copyOf(draft.state().sources())) {
      if (source.isEmitter()) {
        List<String> missed =
            missedByTypes.computeIfAbsent(
                source.declarations, types -> List.copyOf(known.missedBy(types.names)));
        if (isChanging || !missed.isEmpty()) {
          doubt(source, source.ended() ? List.of() : missed);
        }
      }
    }
  }

  /** The same for one source, which may end before the next review. */
  void review(Source source) {
    if (source.isEmitter() && !source.ended() && !renames.get().isEmpty()) {
      doubt(source, List.copyOf(renames.get().missedBy(source.declarations.names)));
    }
  }

  private void doubt(Source emitter, List<String> missed) {
    Source standIn = findOpen(emitter.info, emitter.visit);
    boolean wasDismissed = standIn != null && standIn.phase == Note.Phase.DISMISSED;
    if (wasDismissed && emitter.phase == Note.Phase.DISMISSED && !emitter.holdsFrontier) {
      // It may return before any frontier.
      reviewedNs = 0;
      return;
    } else if (standIn != null && !wasDismissed && standIn.declarations.names.equals(missed)) {
      return;
    }
    giveUp(standIn);
    if (!missed.isEmpty()) {
      LOG.warn(
          "{} still emits {} under an old name. That is a gap until it is stopped",
          emitter.info.name(),
          String.join(", ", missed));
      standIn = open(emitter.info, emitter.visit, PostIntake.HOST, missed);
      standIn.promiseNs =
          emitter.promiseNs > 0 && !wasDismissed
              ? emitter.promiseNs
              : draft.state().floorNs(standIn);
      gaps.open(standIn);
    }
  }

  private void giveUp(@Nullable Source standIn) {
    if (standIn != null) {
      gaps.closeUnknown(standIn, Note.Phase.RETIRED);
    }
  }

  private Source open(SourceInfo real, int visit, String host, List<String> types) {
    SourceInfo info = infoOf(real, visit, host);
    Source standIn = draft.state().find(info, 0);
    if (standIn == null) {
      int ref = draft.state().nextPostedRef();
      draft.note(new Note.Opened(ref, info.encode(), 0, 0, 0, 0));
      standIn = draft.state().source(ref);
    } else {
      draft.note(new Note.Standing(standIn.ref(), Note.Phase.WATCHED, 0, 0));
    }
    draft.note(new Note.Declared(standIn.ref(), types, 0));
    return standIn;
  }

  private @Nullable Source findOpen(SourceInfo real, int visit) {
    Source standIn = draft.state().find(infoOf(real, visit, PostIntake.HOST), 0);
    return standIn == null || standIn.ended() ? null : standIn;
  }

  private static SourceInfo infoOf(SourceInfo real, int visit, String host) {
    long incarnation = Hashing.komihash5_0().hashLongLongToLong(real.incarnation(), visit);
    return new SourceInfo(real.name(), incarnation, host, 0, true, List.of());
  }
}
