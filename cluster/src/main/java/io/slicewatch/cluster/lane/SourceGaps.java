package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import java.util.random.RandomGenerator;

/** Writes the gaps of a lane's sources into its log, each at the earliest place still open. */
final class SourceGaps {
  private final Draft draft;
  private final ClusterClock clock;
  private final RandomGenerator random;

  SourceGaps(Draft draft, ClusterClock clock, RandomGenerator random) {
    this.draft = draft;
    this.clock = clock;
    this.random = random;
  }

  /** Opens a gap after a silent source's last promise. */
  void open(Source source) {
    Gap gap =
        new Gap(
            newId(),
            source.info.name(),
            source.declarations.names,
            source.promiseNs + 1,
            Gap.Reason.SILENT);
    draft.gap(new GapNotice.Opened(placeOf(gap), gap));
    draft.note(new Note.Standing(source.ref(), Note.Phase.SILENT, gap.id(), gap.fromNs()));
  }

  /** Records a stretch whose contents will never be known. */
  void stretch(Source source, List<String> types, long fromNs, long untilNs, Gap.Reason reason) {
    stretch(source.info.name(), types, fromNs, untilNs, reason);
  }

  /** Records such a stretch for posts, whose sources are not open. */
  void stretch(String source, List<String> types, long fromNs, long untilNs, Gap.Reason reason) {
    Gap gap = new Gap(newId(), source, types, fromNs, reason);
    draft.gap(new GapNotice.Stretch(placeOf(gap), gap, Math.max(fromNs, untilNs)));
  }

  /** Ends the gap of a source that has returned and sent all that is too old to be accepted. */
  void caughtUp(Source source) {
    endKnown(source);
    draft.note(new Note.Standing(source.ref(), Note.Phase.WATCHED, 0, 0));
  }

  /** Ends a source whose every record is in the log. */
  void closeWhole(Source source) {
    if (source.hasOpenGap()) {
      endKnown(source);
    }
    end(source, Note.Phase.CLOSED);
  }

  /** Ends a source that may have emitted anything between its last promise and now. */
  void closeUnknown(Source source, Note.Phase phase) {
    long untilNs = Math.max(clock.nowNs(), commonNs());
    if (source.hasOpenGap()) {
      draft.gap(new GapNotice.Ended(untilNs + 1, source.gapId, untilNs, false));
    } else {
      stretch(source, source.declarations.names, source.promiseNs + 1, untilNs, Gap.Reason.DIED);
    }
    end(source, phase);
  }

  void dismiss(long gapId) {
    draft.gap(new GapNotice.Dismissed(Math.max(clock.nowNs(), commonNs()) + 1, gapId));
    for (Source source : draft.state().sources()) {
      if (source.phase == Note.Phase.SILENT && (gapId == Gap.ALL || gapId == source.gapId)) {
        draft.note(
            new Note.Standing(source.ref(), Note.Phase.DISMISSED, source.gapId, source.sinceNs));
      }
    }
  }

  private void endKnown(Source source) {
    long untilNs = Math.max(source.sinceNs, draft.state().floorNs(source));
    draft.gap(new GapNotice.Ended(Math.max(untilNs, commonNs()) + 1, source.gapId, untilNs, true));
  }

  private void end(Source source, Note.Phase phase) {
    source.holdsFrontier = false;
    draft.note(new Note.Standing(source.ref(), phase, 0, clock.nowNs()));
  }

  private long commonNs() {
    return draft.state().frontier().commonNs();
  }

  private long placeOf(Gap gap) {
    return Math.max(gap.fromNs(), draft.state().frontier().ofAny(gap.types()) + 1);
  }

  private long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
