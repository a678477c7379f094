package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Writes the gaps of a lane's sources into its log, each at the earliest place still open.
 *
 * <p>A few gaps are logged one by one. When many come at once, closed ones are joined in a {@link
 * GapPool}, and silent sources with the same types share one open gap, which lasts until the last
 * of them has returned or ended.
 */
final class SourceGaps {
  /** This many gaps in one period get a notice each, and a shared gap takes sources for as long. */
  private static final int MOST_SEPARATE_GAPS = 32;

  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(10);

  /** With its frontier this far behind, a lane may be held by shards that are full of doubt. */
  private static final long HELD_NS = TimeUnit.SECONDS.toNanos(3);

  private static final int MOST_ENDED_SILENCES = 1024;

  private final EntryDraft draft;
  private final ClusterClock clock;
  private final RandomGenerator random;
  private final GapPool pool;
  private final MassLoss massLoss = new MassLoss();
  private final LoggedOverflows overflows = new LoggedOverflows();
  private final Map<Long, Set<Source>> sourcesByOpenGap = new HashMap<>();
  private final Map<List<String>, Gap> sharedByTypes = new HashMap<>();
  private final Queue<Long> endedSilences = new ArrayDeque<>();

  private long periodEndNs;
  private int gapsInPeriod;

  SourceGaps(EntryDraft draft, ClusterClock clock, RandomGenerator random) {
    this.draft = draft;
    this.clock = clock;
    this.random = random;
    this.pool = new GapPool(draft, overflows, this::newId);
    draft.state().sources().stream().filter(Source::hasOpenGap).forEach(this::join);
  }

  /** Tells the next primary for how long a source has been awaited. */
  void noteSilence(Source source, long forNs) {
    if (forNs != source.silentNs) {
      draft.note(new Note.Silent(source.ref(), forNs));
    }
  }

  /**
   * Tells the next primary whether a source may still owe events from before its floor, as a
   * newcomer may. Otherwise the frontier stands for its promises.
   */
  void noteArrears(Source source) {
    boolean isBehind =
        source.promiseNs < draft.state().frontier().commonNs()
            && source.promiseNs < draft.state().floorNs(source);
    if (source.phase == Note.Phase.WATCHED && isBehind != source.isInArrears()) {
      long sinceNs = isBehind ? source.promiseNs + 1 : 0;
      draft.note(new Note.Standing(source.ref(), Note.Phase.WATCHED, 0, sinceNs));
    }
  }

  /** Tells the next primary whether a source that has an open gap is awaited all the same. */
  void noteReturn(Source source) {
    if (source.hasOpenGap() && source.holdsFrontier != source.isBack) {
      draft.note(new Note.Returned(source.ref(), source.holdsFrontier));
    }
  }

  /**
   * A new source dates its first events by counting back from now. If a guess of the time lies in
   * between, they may truly have followed events that have later times.
   */
  void doubtCountingBack(Source source, long earliestNs) {
    long untilNs = clock.guess().overlapUntilNs();
    boolean isNew =
        source.ref() >= 0 || source.taken == 0 || source.firstSeenNs >= clock.guess().atNs();
    if (isNew && untilNs > 0 && earliestNs <= untilNs) {
      long fromNs = Math.clamp(draft.state().floorNs(source) + 1, earliestNs, untilNs);
      stretch(source.info.name(), source.awaitedTypes(), fromNs, untilNs, Gap.Reason.CLOCK);
    }
  }

  /**
   * Opens a gap after a silent source's last promise, or retires one that can have lost nothing.
   */
  void open(Source source) {
    if (source.actsOnceAccepted) {
      end(source, Note.Phase.RETIRED);
    } else {
      open(source, source.promiseNs + 1);
    }
  }

  private void open(Source source, long fromNs) {
    List<String> types = source.awaitedTypes();
    Gap gap = isOneOfMany() ? sharedGap(source, fromNs) : open(source.info.name(), types, fromNs);
    draft.note(new Note.Standing(source.ref(), Note.Phase.SILENT, gap.id(), fromNs));
    join(source);
  }

  /** Replaces a silent source's open gap by one that has the types that it has gained. */
  void widen(Source source) {
    if (source.phase == Note.Phase.SILENT) {
      long narrowId = source.gapId;
      boolean wasLast = leave(source);
      open(source, source.sinceNs);
      if (wasLast) {
        // The new gap, which is placed first, stands for all that this one may have held.
        long untilNs = Math.max(source.sinceNs, commonNs() + 1);
        draft.gap(new GapNotice.Ended(untilNs + 1, narrowId, untilNs, true));
      }
    }
  }

  /** Gives every silent source a new gap, since shards may have read an end that the log lost. */
  void openAgain(long fromNs) {
    sharedByTypes.clear();
    for (Source source : draft.state().sources()) {
      if (source.phase == Note.Phase.SILENT) {
        long oldId = source.gapId;
        boolean wasLast = leave(source);
        open(source, fromNs);
        if (wasLast) {
          draft.gap(new GapNotice.Ended(fromNs + 1, oldId, fromNs, false));
        }
      }
    }
  }

  private Gap open(String source, List<String> types, long fromNs) {
    Gap gap = new Gap(newId(), source, types, fromNs, Gap.Reason.SILENT);
    draft.gap(new GapNotice.Opened(placeOf(gap), gap));
    return gap;
  }

  /** It starts at the frontier, which the sources that are yet to join it have been holding. */
  private Gap sharedGap(Source source, long fromNs) {
    List<String> types = source.awaitedTypes();
    Gap gap = sharedByTypes.get(types);
    if (gap == null || gap.fromNs() > fromNs || !sourcesByOpenGap.containsKey(gap.id())) {
      gap = open(Gap.SEVERAL_SOURCES, types, Math.min(fromNs, draft.state().floorNs(source) + 1));
      sharedByTypes.put(types, gap);
    }
    return gap;
  }

  private boolean isOneOfMany() {
    if (clock.nowNs() >= periodEndNs) {
      periodEndNs = clock.nowNs() + PERIOD_NS;
      gapsInPeriod = 0;
      sharedByTypes.clear();
    }
    return ++gapsInPeriod > MOST_SEPARATE_GAPS;
  }

  private void join(Source source) {
    sourcesByOpenGap.computeIfAbsent(source.gapId, _ -> new HashSet<>()).add(source);
  }

  /** Takes a source out of its open gap, and tells whether it was the last one there. */
  private boolean leave(Source source) {
    return sourcesByOpenGap.computeIfPresent(
            source.gapId, (_, all) -> all.remove(source) && all.isEmpty() ? null : all)
        == null;
  }

  /**
   * Counts drops of a source. If they are part of a {@link MassLoss} this records them as such, and
   * otherwise it returns false and the caller must.
   */
  boolean takeIfMassLoss(
      Source source, List<String> types, long count, long fromNs, long untilNs, Gap.Reason reason) {
    boolean isInOne = reason == Gap.Reason.OVERFLOW && overflows.cover(types, fromNs, untilNs);
    boolean isMassLoss = massLoss.includes(source, count, untilNs, isInOne, clock.nowNs());
    if (isMassLoss) {
      pool.add(
          new Gap(source.gapId, source.info.name(), types, fromNs, reason),
          untilNs,
          massLoss.lostEvents(),
          count);
    }
    return isMassLoss;
  }

  /** Tells the next primary a source's former promise, if the new one has passed a guess. */
  void notePromiseBeforeGuess(Source source, long formerNs) {
    long guessNs = clock.guess().atNs();
    if (formerNs > 0 && formerNs < guessNs && source.promiseNs >= guessNs) {
      draft.note(new Note.PromisedBeforeGuess(source.ref(), formerNs));
    }
  }

  /** Records a stretch whose contents will never be known. */
  void stretch(Source source, List<String> types, long fromNs, long untilNs, Gap.Reason reason) {
    // A cluster that has had to guess the time since is the one that contradicts the promise.
    long promiseNs =
        source.promiseNs < clock.guess().atNs() ? source.promiseNs : source.promiseBeforeGuessNs;
    long sinceNs = reason == Gap.Reason.CLOCK ? Math.max(fromNs, promiseNs + 1) : fromNs;
    stretch(new Gap(source.gapId, source.info.name(), types, sinceNs, reason), untilNs);
  }

  /** Records such a stretch for posts, whose sources are not open. */
  void stretch(String source, List<String> types, long fromNs, long untilNs, Gap.Reason reason) {
    stretch(new Gap(0, source, types, fromNs, reason), untilNs);
  }

  /** Takes a gap that has for its ID its source's open gap, or 0. */
  void stretch(Gap told, long untilNs) {
    if (isOneOfMany()) {
      pool.add(told, untilNs, 0, 0);
    } else {
      Gap gap = new Gap(newId(), told.source(), told.types(), told.fromNs(), told.reason());
      draft.gap(
          new GapNotice.Stretch(placeOf(gap), gap, Math.max(gap.fromNs(), untilNs))
              .during(told.id()));
    }
  }

  /** Records the events of one refused post that has too many for their keys to be logged. */
  void massLoss(Gap told, long count, long untilNs) {
    pool.add(told, untilNs, count, count);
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

  /** Ends a paused bridge. If it has an open gap, that goes to its successor, which has none. */
  void handOver(Source paused, Source successor, Note.Phase phase) {
    if (paused.hasOpenGap()) {
      draft.note(new Note.Standing(successor.ref(), paused.phase, paused.gapId, paused.sinceNs));
      join(successor);
      var _ = leave(paused);
      if (!Set.copyOf(paused.awaitedTypes()).containsAll(successor.awaitedTypes())) {
        widen(successor);
      }
      noteReturn(successor);
    }
    end(paused, phase);
  }

  /** Records that a source may have emitted anything between its last promise and now. */
  void unknownTail(Source source) {
    long untilNs = Math.max(clock.nowNs(), commonNs());
    stretch(source, source.awaitedTypes(), source.promiseNs + 1, untilNs, Gap.Reason.DIED);
  }

  /** Ends a source that may have emitted anything between its last promise and now. */
  void closeUnknown(Source source, Note.Phase phase) {
    long untilNs = Math.max(clock.nowNs(), commonNs());
    List<String> types = source.awaitedTypes();
    if (!source.hasOpenGap()) {
      if (!source.actsOnceAccepted) {
        unknownTail(source);
      }
    } else if (leave(source)) {
      pool.forgetSilencesIn(source.gapId);
      endedSilences.add(source.gapId);
      if (endedSilences.size() > MOST_ENDED_SILENCES) {
        endedSilences.remove();
      }
      draft.gap(new GapNotice.Ended(untilNs + 1, source.gapId, untilNs, false));
    } else if (source.phase != Note.Phase.DISMISSED) {
      // The others may yet return and clear the shared gap, so this source's part must stay.
      pool.add(
          new Gap(source.gapId, source.info.name(), types, source.sinceNs, Gap.Reason.SILENT),
          untilNs,
          0,
          0);
    }
    end(source, phase);
  }

  /**
   * Retires a source that had no event after a time. What lies before that is a gap of its own. So
   * its open gap ends as if it had returned, which reports the violations that only this held back.
   */
  void closeDead(Source source, long lastEventNs) {
    long fromNs = source.hasOpenGap() ? source.sinceNs : source.promiseNs + 1;
    if (source.phase != Note.Phase.DISMISSED && !source.actsOnceAccepted) {
      stretch(source, source.awaitedTypes(), fromNs, lastEventNs, Gap.Reason.DIED);
    }
    if (source.hasOpenGap()) {
      endKnown(source);
    }
    end(source, Note.Phase.RETIRED);
  }

  /**
   * Dismisses one gap, or all so far. A later gap may yet be placed anywhere after {@code logged},
   * so those that are there already are dismissed by their IDs.
   */
  void dismiss(long gapId, LaneFrontier logged) {
    sharedByTypes.clear();
    overflows.forget();
    long atNs = Math.max(clock.nowNs(), commonNs()) + 1;
    Set<Long> ids = new TreeSet<>();
    if (gapId == Gap.ALL) {
      draft.gap(new GapNotice.Dismissed(atNs, gapId, logged.commonNs(), logged.lagging()));
      ids.addAll(sourcesByOpenGap.keySet());
      ids.addAll(draft.state().noticePlaces().stretchesAfter(logged.leastNs()));
    } else {
      ids.add(gapId);
    }
    ids.forEach(id -> draft.gap(new GapNotice.Dismissed(atNs, id)));
    if (atNs - commonNs() > HELD_NS) {
      // All that a silence held back is reported when it is dismissed, so sooner changes no more.
      Stream.concat(sourcesByOpenGap.keySet().stream(), endedSilences.stream())
          .filter(id -> gapId == Gap.ALL || id == gapId)
          .sorted()
          .forEach(id -> draft.gap(new GapNotice.Dismissed(commonNs() + 1, id)));
    }
    for (Source source : draft.state().sources()) {
      if (source.phase == Note.Phase.SILENT && (gapId == Gap.ALL || gapId == source.gapId)) {
        draft.note(
            new Note.Standing(source.ref(), Note.Phase.DISMISSED, source.gapId, source.sinceNs));
      }
    }
  }

  /** The gaps that are open and not dismissed, in order of ID. */
  List<Gap> openGaps() {
    return openGaps(sourcesByOpenGap);
  }

  static List<Gap> openGaps(Map<Long, Set<Source>> sourcesByOpenGap) {
    List<Gap> gaps = new ArrayList<>();
    new TreeMap<>(sourcesByOpenGap)
        .forEach((id, sources) -> {
          if (sources.stream().anyMatch(source -> source.phase != Note.Phase.DISMISSED)) {
            Set<String> types = new TreeSet<>();
            sources.forEach(source -> types.addAll(source.awaitedTypes()));
            long fromNs = sources.stream().mapToLong(source -> source.sinceNs).min().orElseThrow();
            String name =
                sources.size() == 1 ? sources.iterator().next().info.name() : Gap.SEVERAL_SOURCES;
            gaps.add(new Gap(id, name, List.copyOf(types), fromNs, Gap.Reason.SILENT));
          }
        });
    return gaps;
  }

  private void endKnown(Source source) {
    long untilNs = Math.max(source.sinceNs, draft.state().floorNs(source));
    if (leave(source)) {
      long atNs = Math.max(untilNs, commonNs()) + 1;
      draft.gap(new GapNotice.Ended(atNs, source.gapId, untilNs, true));
    }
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
