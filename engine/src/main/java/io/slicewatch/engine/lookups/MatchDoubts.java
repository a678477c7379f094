package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.engine.windows.WindowPlan;
import io.slicewatch.engine.windows.WindowStep;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of one rule's failures may rest on a wrong match.
 *
 * <p>Steps always get the stamped match. If the true one may be another, each binding that the
 * event may have had is <em>marked</em>, and a mark on part of a binding holds for all that contain
 * it. A mark lasts until whatever the event could have done has timed out, and each step under it
 * renews it for that step's binding.
 *
 * <p>Events wait in a queue, and are taken in only when a failure, a notice or the rule's cut
 * reaches them. So rows are stepped at full speed, and a failure is still judged by just what came
 * before it.
 */
final class MatchDoubts {
  private static final long NO_TIME = Long.MIN_VALUE;

  /**
   * Why a binding is in doubt.
   *
   * @param unsureNs the last time at which a race left a match open, if one did. Below level 2 it
   *     may have been a drop
   * @param droppedNs the same for a drop
   * @param sinceNs a gap from this time up to {@code lastNs} could have changed a match
   * @param untilNs the last time at which any of that can matter, unless timers are lengthened
   * @param events how many the binding may have had since a match was left open
   * @param largest the size of their largest number
   */
  private record Mark(
      long unsureNs,
      long droppedNs,
      long sinceNs,
      long lastNs,
      long untilNs,
      long events,
      double largest) {
    static final Mark NONE = new Mark(NO_TIME, NO_TIME, Long.MAX_VALUE, NO_TIME, NO_TIME);

    Mark(long unsureNs, long droppedNs, long sinceNs, long lastNs, long untilNs) {
      this(unsureNs, droppedNs, sinceNs, lastNs, untilNs, 0, 0);
    }

    Mark after(long count, double size) {
      return new Mark(unsureNs, droppedNs, sinceNs, lastNs, untilNs, count, size);
    }

    Mark asDrop() {
      return new Mark(
          NO_TIME, Math.max(unsureNs, droppedNs), sinceNs, lastNs, untilNs, events, largest);
    }

    Mark join(Mark other) {
      return new Mark(
          Math.max(unsureNs, other.unsureNs),
          Math.max(droppedNs, other.droppedNs),
          Math.min(sinceNs, other.sinceNs),
          Math.max(lastNs, other.lastNs),
          Math.max(untilNs, other.untilNs),
          Times.plus(events, other.events),
          Math.max(largest, other.largest));
    }

    byte[] toBytes() {
      ByteWriter out = new ByteWriter(4 * Long.BYTES);
      LongStream.of(unsureNs, sinceNs, lastNs, untilNs).forEach(out::writeLong);
      if (events > 0 || droppedNs != NO_TIME) {
        out.writeLong(events);
        out.writeLong(Double.doubleToLongBits(largest));
      }
      if (droppedNs != NO_TIME) {
        out.writeLong(droppedNs);
      }
      return out.toArray();
    }

    static Mark of(byte[] bytes) {
      ByteReader in = new ByteReader(bytes, 0, bytes.length);
      long unsureNs = in.readLong();
      long sinceNs = in.readLong();
      long lastNs = in.readLong();
      long untilNs = in.readLong();
      long events = in.hasMore() ? in.readLong() : 0;
      double largest = in.hasMore() ? Double.longBitsToDouble(in.readLong()) : 0;
      long droppedNs = in.hasMore() ? in.readLong() : NO_TIME;
      return new Mark(unsureNs, droppedNs, sinceNs, lastNs, untilNs, events, largest);
    }
  }

  final SpillingMap marks;

  private final EngineCore engine;
  private final Doubts gapDoubts;
  private final int rule;
  private final Rule text;
  private final List<String> origins;
  private final LookupReports reports;

  /** For how long an event can bear on its binding, if that has no other. */
  private final long effectNs;

  private final boolean isRenewed;
  private final OverflowRisk risk;

  private final ArrayDeque<JoinedEvent> coming = new ArrayDeque<>();
  private final Set<Integer> markedMasks = new TreeSet<>();
  private @Nullable JoinedEvent current;

  /** The gaps that could change a match. Some are placed after the last notice, and lie ahead. */
  private @Nullable List<Stretch> gaps;

  private long noticedNs;
  private long mostEarlyNs;
  private boolean isAnyUnsure;
  private long lastAskedNs = NO_TIME;
  private long dismissedNs = NO_TIME;
  private long dropsDismissedNs = NO_TIME;

  /** From when the rule has had numbers with which a wrong match may hide an overflow. */
  private long riskyFromNs = Timer.NEVER;

  MatchDoubts(EngineCore engine, Doubts gapDoubts, int rule, Room room, LookupReports reports) {
    RuleVersion version = engine.program().rule(rule);
    WindowPlan plan = new WindowPlan(version);
    this.engine = engine;
    this.gapDoubts = gapDoubts;
    this.rule = rule;
    this.text = version.written();
    this.noticedNs = Times.plus(version.fromNs(), -1);
    this.origins = text.lookups().stream().map(Lookup::origin).distinct().toList();
    this.reports = reports;
    this.marks = new SpillingMap(room, engine.program(), new int[0], engine.spillSpace());
    this.effectNs = plan.effectNs();
    this.risk = new OverflowRisk(text);
    this.isRenewed = effectNs != Timer.NEVER && !text.openingTriggers().isEmpty();
  }

  /**
   * Queues the next event. One that the rule is not given must be {@linkplain #forgetAfter
   * forgotten}.
   */
  void expect(JoinedEvent event) {
    isAnyUnsure = (isAnyUnsure && !coming.isEmpty()) || event.isUnsure();
    mostEarlyNs =
        Math.max(
            coming.isEmpty() ? 0 : mostEarlyNs, event.time.stampNs() - event.time.earliestNs());
    coming.add(event);
  }

  void forgetAfter(long timeNs) {
    while (!coming.isEmpty() && coming.getLast().placeNs > timeNs) {
      coming.removeLast();
    }
  }

  /** Takes in the events up to a time. */
  void reach(long timeNs) {
    while (!coming.isEmpty() && coming.getFirst().placeNs <= timeNs) {
      takeNext();
    }
  }

  /** Takes in the events up to and including one that the rule's steps get. */
  void reach(EventBlock block, int event) {
    while ((current == null || !current.isOf(block, event))
        && !coming.isEmpty()
        && coming.getFirst().placeNs <= block.timeNs(event)) {
      takeNext();
    }
  }

  private void takeNext() {
    JoinedEvent event = coming.remove();
    current = event;
    if (watchesSizes(event.placeNs) && risk.isInNumber(event.largestWithMatches())) {
      riskyFromNs = event.placeNs;
    }
    if (isRenewed && marks.size() > 0) {
      for (Binding binding : event.possibleBindings(JoinLayout.BoundCells::writes)) {
        mark(binding, markOf(binding, event.placeNs), event.placeNs);
      }
    }
    if (event.needsMatch() && !event.isLate && event.input.appliesAt(event.placeNs)) {
      lastAskedNs = Math.max(lastAskedNs, event.time.latestNs());
      reports.tell(event);
      Mark own = markOf(event);
      if (own != null) {
        bindingsInDoubt(event, own).forEach(binding -> mark(binding, own, event.placeNs));
      }
      if (own != null && mayHideOverflow(own, event.placeNs)) {
        event.possibleBindings(_ -> true).forEach(binding -> mark(binding, own, event.placeNs));
      }
    }
    if (marks.size() > 0 && watchesSizes(event.placeNs)) {
      event
          .possibleBindings(JoinLayout.BoundCells::writes)
          .forEach(binding -> count(binding, event));
    }
  }

  private boolean watchesSizes(long timeNs) {
    return riskyFromNs == Timer.NEVER && isAtSecondLevel(timeNs);
  }

  private boolean isAtSecondLevel(long timeNs) {
    return engine.program().rule(rule).isAtSecondLevel(timeNs);
  }

  /** Whether a race or a drop that nobody has dismissed left a match open. */
  private boolean isOpen(Mark mark) {
    return mark.droppedNs > dropsDismissedNs
        || mark.unsureNs > (isAtSecondLevel(mark.unsureNs) ? dismissedNs : dropsDismissedNs);
  }

  /** No row shows what a marked binding's events have added up to after another match. */
  private void count(Binding binding, JoinedEvent event) {
    Mark own = stored(binding, event.placeNs);
    if (own != null && isOpen(own)) {
      Mark all = Objects.requireNonNull(markOf(binding, event.placeNs));
      Mark more =
          own.after(Times.plus(all.events, 1), Math.max(all.largest, event.largestWithMatches()));
      marks.put(binding, more.toBytes(), more.untilNs);
    }
  }

  /** Whether a step at a time has left the rule's first total that a wrong match may overflow. */
  boolean isFirstRisk(Frame instance, long timeNs) {
    return watchesSizes(timeNs) && risk.isInVariables(instance);
  }

  /** The same for a step's windows. */
  boolean isFirstRisk(WindowStep step, long timeNs) {
    return watchesSizes(timeNs) && step.hasExtreme(risk::isInWindow);
  }

  /** Notes such a step, once the events up to it have been taken in. */
  void noteRisk(long timeNs) {
    riskyFromNs = Math.min(riskyFromNs, timeNs);
  }

  /** A hidden match may have had any keys. */
  private static Collection<Binding> bindingsInDoubt(JoinedEvent event, Mark own) {
    return own.lastNs == NO_TIME
        ? event.possibleBindings(JoinLayout.BoundCells::writes)
        : event.ownBindings();
  }

  /** Says why an event's own match may be wrong, or returns null if it cannot be. */
  private @Nullable Mark markOf(JoinedEvent event) {
    boolean isHidden = mayHaveHiddenMatch(event);
    boolean isDrop = event.mayRestOnDrop && isAtSecondLevel(event.placeNs);
    return isHidden || event.isUnsure()
        ? new Mark(
            event.isUnsure() && !isDrop ? event.placeNs : NO_TIME,
            event.isUnsure() && isDrop ? event.placeNs : NO_TIME,
            isHidden ? event.sinceNs : Long.MAX_VALUE,
            isHidden ? event.time.latestNs() : NO_TIME,
            NO_TIME)
        : null;
  }

  boolean mayHaveHiddenMatch(JoinedEvent event) {
    return event.needsMatch() && meetsGap(event);
  }

  /** Whether a gap may have held a match of an event, also one that only other events use. */
  boolean meetsGap(JoinedEvent event) {
    return lastGapNs(event.sinceNs, event.time.latestNs(), event.placeNs) != NO_TIME;
  }

  /**
   * The start of a gap of late events that covers a stretch and ends with it, or else the stretch's
   * own.
   */
  long lateGapFromNs(String source, String type, long fromNs, long untilNs) {
    return gapDoubts
        .gapsKnown(rule, Long.MAX_VALUE)
        .filter(known -> known.untilNs() == untilNs)
        .map(Stretch::gap)
        .filter(gap ->
            gap.reason() == Gap.Reason.LATE
                && gap.source().equals(source)
                && gap.types().equals(List.of(type)))
        .mapToLong(Gap::fromNs)
        .reduce(fromNs, Math::min);
  }

  /** The place of the last gap that meets a stretch, of those placed by its end or by now. */
  private long lastGapNs(long fromNs, long untilNs, long nowNs) {
    List<Stretch> all = gaps();
    long lastNs = NO_TIME;
    for (int i = 0; i < all.size() && fromNs <= untilNs; i++) {
      Stretch gap = all.get(i);
      if (gap.gap().fromNs() <= untilNs
          && gap.untilNs() >= fromNs
          && gap.atNs() <= Math.max(untilNs, nowNs)) {
        lastNs = Math.max(lastNs, gap.atNs());
      }
    }
    return lastNs;
  }

  private List<Stretch> gaps() {
    List<Stretch> known = gaps;
    if (known == null) {
      known =
          gapDoubts
              .gapsKnown(rule, Math.max(noticedNs, engine.cutNs(rule)))
              .filter(gap -> RuleGaps.couldChangeMatch(text, gap.gap()))
              .toList();
      gaps = known;
    }
    return known;
  }

  private void mark(Binding binding, @Nullable Mark why, long timeNs) {
    if (why != null && (effectNs > 0 || mayHideOverflow(why, timeNs))) {
      long untilNs = effectNs == Timer.NEVER ? Timer.NEVER : Times.plus(timeNs, effectNs);
      Mark mark =
          new Mark(why.unsureNs, why.droppedNs, why.sinceNs, why.lastNs, untilNs)
              .join(Objects.requireNonNullElse(stored(binding, timeNs), Mark.NONE));
      markedMasks.add(binding.mask());
      marks.put(binding, mark.toBytes(), mark.untilNs);
    }
  }

  /** When a mark ends, as far as can be told at a time. Hidden steps renew it as others do. */
  private long endNs(Mark mark, long nowNs) {
    RuleVersion version = engine.program().rule(rule);
    long endNs = version.prolongedNs(Long.MIN_VALUE, mark.untilNs);
    if (isRenewed) {
      endNs =
          gapDoubts
              .of(rule)
              .renewedUntilNs(
                  endNs,
                  stepNs -> version.prolongedNs(Long.MIN_VALUE, Times.plus(stepNs, effectNs)),
                  nowNs);
    }
    return mayHideOverflow(mark, endNs) ? Timer.NEVER : endNs;
  }

  /** A gap is taken to hold nothing that overflows, so only an open choice of matches counts. */
  private boolean mayHideOverflow(Mark mark, long untilNs) {
    return isOpen(mark) && (untilNs >= riskyFromNs || risk.isInEvents(mark.events, mark.largest));
  }

  /** Joins the marks of a binding and of its parts. */
  private @Nullable Mark markOf(Binding binding, long timeNs) {
    Mark all = null;
    for (int mask : markedMasks) {
      all = (mask & ~binding.mask()) == 0 ? join(all, stored(binding.project(mask), timeNs)) : all;
    }
    return all;
  }

  private static @Nullable Mark join(@Nullable Mark one, @Nullable Mark other) {
    return one == null ? other : other == null ? one : one.join(other);
  }

  /** Returns what still counts of a stored mark. */
  private @Nullable Mark stored(Binding binding, long timeNs) {
    byte[] bytes = marks.get(binding);
    Mark mark = bytes == null ? null : Mark.of(bytes);
    if (mark == null || endNs(mark, timeNs) < timeNs) {
      return null;
    }
    mark = isAtSecondLevel(timeNs) && !isAtSecondLevel(mark.unsureNs) ? mark.asDrop() : mark;
    if (lastGapNs(mark.sinceNs, mark.lastNs, timeNs) != NO_TIME) {
      return mark;
    } else if (isOpen(mark)) {
      return new Mark(
          mark.unsureNs,
          mark.droppedNs,
          Long.MAX_VALUE,
          NO_TIME,
          mark.untilNs,
          mark.events,
          mark.largest);
    }
    marks.remove(binding);
    return null;
  }

  /**
   * Judges a failure, once the events up to its step have been taken in.
   *
   * @param isOfEvent whether the last of those is its step
   * @param latestNs the last moment at which it may truly have come
   */
  IndirectDoubt doubt(Binding binding, boolean isOfEvent, long timeNs, long latestNs) {
    Mark mark = markOf(binding, timeNs);
    mark = isOfEvent && current != null ? join(mark, markOf(current)) : mark;
    for (JoinedEvent later : isAnyUnsure || !gaps().isEmpty() ? coming : List.<JoinedEvent>of()) {
      if (later.placeNs - mostEarlyNs >= latestNs) {
        break;
      } else if (!later.isLate && later.time.earliestNs() < latestNs) {
        Mark own = markOf(later);
        boolean bears =
            own != null && bindingsInDoubt(later, own).stream().anyMatch(binding::contains);
        mark = bears ? join(mark, own) : mark;
      }
    }
    if (mark == null) {
      return IndirectDoubt.NONE;
    }
    long gapNs = lastGapNs(mark.sinceNs, mark.lastNs, timeNs);
    // A gap can hold a violation back only if it is placed within that one's bound.
    long placedByNs = mark.sinceNs <= timeNs ? latestNs : timeNs;
    List<Verdict.Gap> named = isOpen(mark) || gapNs > placedByNs ? named(mark, timeNs) : List.of();
    String reason = named.isEmpty() ? null : LookupReports.reason(named.getFirst());
    return gapNs == NO_TIME
        ? new IndirectDoubt(reason, List.of(), Long.MAX_VALUE, named, List.of())
        : new IndirectDoubt(reason, origins, mark.sinceNs, named, List.of());
  }

  private List<Verdict.Gap> named(Mark mark, long nowNs) {
    boolean hasRace = mark.unsureNs > dismissedNs;
    Verdict.Gap race = reports.openMatches(false, hasRace ? mark.unsureNs : nowNs, nowNs);
    if (mark.droppedNs <= dropsDismissedNs) {
      return List.of(race);
    }
    Verdict.Gap drop = reports.openMatches(true, mark.droppedNs, nowNs);
    return hasRace ? List.of(drop, race) : List.of(drop);
  }

  /** See {@link Lookups#gapsDoubting}. */
  List<Verdict.Gap> gapsDoubting(Binding binding) {
    long cutNs = engine.cutNs(rule);
    Mark mark = markOf(binding, cutNs);
    if (mark == null) {
      return List.of();
    }
    return isOpen(mark)
        ? named(mark, cutNs)
        : RuleGaps.describe(gapDoubts.of(rule).hiding(origins, mark.sinceNs, mark.lastNs));
  }

  /** Takes a notice at its place, and has the reasoning about gaps take it too. */
  void notice(GapNotice notice, Runnable tellGaps) {
    long atNs = notice.atNs();
    if (notice.precedesEvents()) {
      // A gap that is told late must not renew a mark that has ended, but is still stored.
      gapDoubts.reachGap(rule, atNs);
      advance(atNs - 1);
    } else if (!coming.isEmpty() && coming.getFirst().placeNs < atNs) {
      // Earlier events are weighed against the gaps as they were.
      gaps = gaps();
    }
    tellGaps.run();
    reach(atNs - 1);
    noticedNs = Math.max(noticedNs, atNs);
    forgetGaps();
    switch (notice) {
      case GapNotice.Opened opened -> markIfToldLate(opened.gap(), atNs);
      case Stretch stretch -> markIfToldLate(stretch.gap(), atNs);
      case GapNotice.Dismissed word -> dismiss(word);
      case GapNotice.Ended _ -> {}
    }
  }

  private void dismiss(GapNotice.Dismissed word) {
    RuleVersion version = engine.program().rule(rule);
    long atNs = word.atNs();
    if (word.gapId() == Gap.ALL) {
      long throughNs = Math.min(atNs, word.throughNs(text.eventNames()));
      dismissedNs = Math.max(dismissedNs, throughNs);
      dropsDismissedNs = Math.max(dropsDismissedNs, throughNs);
    } else if (word.gapId() == RuleGaps.unsureId(version)) {
      dismissedNs = atNs;
      dropsDismissedNs = isAtSecondLevel(atNs) ? dropsDismissedNs : atNs;
    } else if (word.gapId() == RuleGaps.unnamedDropsId(version)) {
      dropsDismissedNs = atNs;
    }
  }

  /** No record tells which events asked in a stretch that has been judged. */
  private void markIfToldLate(Gap gap, long atNs) {
    if (gap.fromNs() < atNs
        && gap.fromNs() <= lastAskedNs
        && RuleGaps.couldChangeMatch(text, gap.seenBy(engine.program().rule(rule), atNs))) {
      mark(Binding.EMPTY, new Mark(NO_TIME, NO_TIME, gap.fromNs(), atNs, NO_TIME), atNs);
    }
  }

  /** Call this when a notice arrives. */
  void forgetGaps() {
    gaps = null;
  }

  /** Hears that the rule's cut is about to move, and removes the marks that have run out. */
  void advance(long cutNs) {
    reach(cutNs);
    for (Binding due; (due = marks.firstDueBy(cutNs)) != null; ) {
      Mark mark = Mark.of(Objects.requireNonNull(marks.get(due)));
      if (endNs(mark, cutNs) > cutNs) {
        marks.put(due, mark.toBytes(), endNs(mark, cutNs));
      } else {
        marks.remove(due);
      }
    }
    marks.trim();
    if (marks.size() == 0) {
      markedMasks.clear();
    }
  }

  /** Writes all but the marks. */
  void write(ByteWriter out) {
    out.writeLong(lastAskedNs);
    out.writeLong(dismissedNs);
    out.writeAll(markedMasks, (mask, to) -> to.writeVarint(mask));
    out.writeLong(riskyFromNs);
    out.writeLong(dropsDismissedNs);
  }

  void read(ByteReader in) {
    lastAskedNs = in.readLong();
    dismissedNs = in.readLong();
    markedMasks.addAll(in.readAll(ByteReader::readCount));
    riskyFromNs = in.hasMore() ? in.readLong() : Timer.NEVER;
    dropsDismissedNs = in.hasMore() ? in.readLong() : dismissedNs;
  }
}
