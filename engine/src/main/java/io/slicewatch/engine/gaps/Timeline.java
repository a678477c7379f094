package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gaps of one rule whose keys are not known, seen in two ways.
 *
 * <p>The <em>gaps</em> are those that still count. One leaves when it proves empty or is dismissed,
 * and the worlds that rested on it go with it. The <em>windows</em> say when hidden events were
 * thought possible, and never shrink. Beliefs are carried across windows lazily, so they must come
 * out the same whether that is done before or after a gap leaves.
 *
 * <p>Closed gaps and windows are bounded by merging the oldest, which only adds doubt. Open gaps
 * are bounded by the number of sources.
 */
final class Timeline {
  static final long OPEN = Long.MAX_VALUE;
  private static final int MAX_CLOSED_GAPS = 32;
  private static final int MAX_WINDOWS = 8;
  private static final int MAX_PARTS = 1024;

  /**
   * What a gap's hidden events may renew: the effect of any step that lasts until {@code fromNs}.
   *
   * @param fromNs the gap's start. For one that reached back into judged time it is when that was
   *     told: what had ended by then may be forgotten, and the gap left every binding in any state
   */
  record Renewal(long fromNs, long untilNs) {}

  /**
   * A gap, and the events that it may hold, of the types that can change an instance.
   *
   * @param wasTooLate whether it reached back to steps that were judged without allowing for it.
   *     False for a joined gap, which only adds doubt
   */
  private record Entry(Stretch stretch, Cause reach, boolean wasTooLate) {
    static final Comparator<Entry> BY_START =
        Comparator.<Entry>comparingLong(entry -> entry.reach.fromNs()).thenComparingLong(Entry::id);
    static final Comparator<Entry> BY_END =
        Comparator.<Entry>comparingLong(entry -> entry.reach.untilNs())
            .thenComparingLong(Entry::id);

    long id() {
      return stretch.gapId();
    }

    Renewal renewal() {
      return new Renewal(wasTooLate ? stretch.atNs() : reach.fromNs(), reach.untilNs());
    }

    /** A joined gap has lost the reasons of its parts. */
    boolean mayBeOfLateEvent() {
      return stretch.gap().reason() == Gap.Reason.LATE || !stretch.parts().isEmpty();
    }
  }

  private final Map<Long, Entry> open;
  private final Map<Long, TreeSet<Entry>> openByTypes;
  private final List<Entry> closed;
  private final long marginNs;
  private final List<Cause> windows;
  private final LongPredicate isAtSecondLevel;

  Timeline() {
    this(_ -> true);
  }

  Timeline(LongPredicate isAtSecondLevel) {
    this.isAtSecondLevel = isAtSecondLevel;
    this.open = new HashMap<>();
    this.openByTypes = new TreeMap<>();
    this.closed = new ArrayList<>();
    this.windows = new ArrayList<>();
    this.marginNs = 0;
  }

  private Timeline(Timeline exact, long marginNs) {
    this.isAtSecondLevel = exact.isAtSecondLevel;
    this.open = exact.open;
    this.openByTypes = exact.openByTypes;
    this.closed = exact.closed;
    this.windows = exact.windows.stream().map(window -> window.widened(marginNs)).toList();
    this.marginNs = marginNs;
  }

  /** Returns a view, for reading, as steps see it whose times may be off by so much. */
  Timeline widened(long byNs) {
    return byNs == 0 ? this : new Timeline(this, byNs);
  }

  boolean has(long gapId) {
    return open.containsKey(gapId)
        || closed.stream().anyMatch(entry -> Joined.has(entry.stretch, gapId));
  }

  /** Adds a gap, which is open if it lasts until {@link #OPEN}, without a window. */
  void add(Stretch stretch, long types, boolean wasTooLate) {
    Entry entry =
        new Entry(stretch, new Cause(types, stretch.gap().fromNs(), stretch.untilNs()), wasTooLate);
    if (stretch.untilNs() == OPEN) {
      open.put(entry.id(), entry);
      openByTypes.computeIfAbsent(types, _ -> new TreeSet<>(Entry.BY_START)).add(entry);
      return;
    }
    closed.add(entry);
    closed.sort(Entry.BY_END);
    if (closed.size() > MAX_CLOSED_GAPS) {
      mergeOldest();
    }
  }

  /**
   * Mass loss is merged only with mass loss, since the suspects of other gaps are all listed. Each
   * other kind of known loss keeps apart too, since dismissing it releases nothing.
   */
  private void mergeOldest() {
    boolean keepsLossesApart =
        closed.stream().anyMatch(entry -> isAtSecondLevel.test(entry.stretch.atNs()));
    Map<List<?>, Entry> oldestByKind = new HashMap<>();
    for (int i = 0; ; i++) {
      Entry entry = closed.get(i);
      Gap.Reason reason = entry.stretch.gap().reason();
      boolean isMassLoss = entry.stretch.isMassLoss();
      boolean isApart = keepsLossesApart ? reason.isKnownLoss() : reason == Gap.Reason.FORGOTTEN;
      List<?> kind = isApart ? List.of(isMassLoss, reason) : List.of(isMassLoss);
      Entry older =
          i == 0 && reason == Gap.Reason.PAST ? null : oldestByKind.putIfAbsent(kind, entry);
      if (older != null) {
        List<Long> parts = Joined.parts(older.stretch, entry.stretch, MAX_PARTS);
        closed.set(i, merge(older, entry, Joined.id(older.id(), entry.id()), parts));
        closed.remove(older);
        closed.sort(Entry.BY_END);
        return;
      }
    }
  }

  private static Entry merge(Entry first, Entry second, long id, List<Long> parts) {
    Gap one = first.stretch.gap();
    Gap other = second.stretch.gap();
    Cause reach = first.reach.join(second.reach);
    Gap.Reason reason = RuleShape.unsettlesOrder(one) ? one.reason() : other.reason();
    Gap both =
        new Gap(
            id,
            one.source().equals(other.source()) ? one.source() : Gap.SEVERAL_SOURCES,
            Stream.concat(one.types().stream(), other.types().stream()).distinct().toList(),
            reach.fromNs(),
            reason);
    long lostEvents =
        second.stretch.isMassLoss()
            ? Math.max(first.stretch.lostEvents(), second.stretch.lostEvents())
            : 0;
    long atNs = Math.max(first.stretch.atNs(), second.stretch.atNs());
    return new Entry(new Stretch(atNs, both, reach.untilNs(), lostEvents, parts), reach, false);
  }

  /** Gives an open gap an end. */
  void close(long gapId, long atNs, long untilNs) {
    Entry entry = removeOpen(gapId, Math.max(atNs, untilNs));
    if (entry != null && untilNs >= entry.reach.fromNs()) {
      addWindow(new Cause(entry.reach.types(), atNs, untilNs));
      add(
          new Stretch(entry.stretch.atNs(), entry.stretch.gap(), untilNs),
          entry.reach.types(),
          entry.wasTooLate);
    }
  }

  /** Forgets an open gap, since all that it held is known. */
  void clear(long gapId, long atNs) {
    removeOpen(gapId, atNs);
  }

  /** Forgets gaps of any kind. */
  void dismiss(Predicate<Stretch> covered, long atNs) {
    List<Stretch> wereOpen = open.values().stream().map(Entry::stretch).filter(covered).toList();
    wereOpen.forEach(stretch -> clear(stretch.gapId(), atNs));
    List<Entry> before = List.copyOf(closed);
    closed.clear();
    for (Entry entry : before) {
      Stretch left = Joined.without(entry.stretch, covered);
      if (left != null) {
        closed.add(new Entry(left, entry.reach, entry.wasTooLate));
      }
    }
  }

  /**
   * Returns the reach of each gap that is known to have held events, and that a dismissal will end.
   * Any gap that was joined below level 2 may have such a part. Look-ups make such gaps of late
   * events.
   */
  List<Cause> knownLossesEndedBy(Predicate<Stretch> dismissed, boolean hasLookups) {
    return Stream.concat(closed.stream(), open.values().stream())
        .filter(entry ->
            entry.stretch.isKnownLoss()
                || (hasLookups && entry.mayBeOfLateEvent())
                || !(entry.stretch.parts().isEmpty() || isAtSecondLevel.test(entry.stretch.atNs())))
        .filter(entry -> Joined.without(entry.stretch, dismissed) == null)
        .map(Entry::reach)
        .toList();
  }

  /**
   * Before an overflow is dismissed, adds it to each gap that may have met an instance which began
   * in it. That instance may have been accepted, and have left no mark because the overflow stood
   * for it: see {@link Marker}.
   */
  void bequeath(Predicate<Stretch> dismissed, RuleShape shape, long atNs) {
    Predicate<Stretch> covered = gap -> Joined.without(gap, dismissed) == null;
    for (Entry leaving : closed.stream().filter(entry -> covered.test(entry.stretch)).toList()) {
      bequeath(leaving, covered, shape, atNs);
    }
  }

  private void bequeath(Entry leaving, Predicate<Stretch> covered, RuleShape shape, long atNs) {
    if (leaving.stretch.gap().reason() != Gap.Reason.OVERFLOW
        || shape.longestStayNs() == 0
        || !shape.mayCreate(leaving.reach.types())) {
      return;
    }
    long untilNs = Value.later(leaving.reach.untilNs(), shape.longestStayNs());
    Cause lives = new Cause(Cause.ALL_TYPES, leaving.reach.fromNs(), untilNs);
    closed.replaceAll(heir ->
        !covered.test(heir.stretch) && heir.reach.overlaps(lives)
            ? merge(
                leaving,
                heir,
                heir.id(),
                isAtSecondLevel.test(atNs) ? Joined.partsOf(heir.stretch) : heir.stretch.parts())
            : heir);
    closed.sort(Entry.BY_END);
  }

  private @Nullable Entry removeOpen(long gapId, long endNs) {
    Entry entry = open.remove(gapId);
    if (entry != null) {
      long types = entry.reach.types();
      openByTypes.computeIfPresent(
          types, (_, all) -> all.remove(entry) && all.isEmpty() ? null : all);
      if (!openByTypes.containsKey(types)) {
        windows.replaceAll(w ->
            w.types() == types && w.untilNs() == OPEN ? new Cause(types, w.fromNs(), endNs) : w);
      }
    }
    return entry;
  }

  /** Whether some gap could have held the event that a cause asks for. */
  boolean allows(Cause asked) {
    Cause cause = asked.widened(marginNs);
    for (TreeSet<Entry> sameTypes : openByTypes.values()) {
      if (sameTypes.first().reach.overlaps(cause)) {
        return true;
      }
    }
    for (Entry entry : closed) {
      if (entry.reach.overlaps(cause)) {
        return true;
      }
    }
    return false;
  }

  /** Whether gaps that allow a cause cannot have changed a step all the same. */
  boolean spares(long stepNs, Cause cause, RuleShape shape) {
    return areForgottenBy(stepNs, shape) || onlyMovedReaders(stepNs, cause, shape);
  }

  private boolean areForgottenBy(long stepNs, RuleShape shape) {
    long memoryNs = shape.asOf(stepNs).memoryNs;
    Cause remembered = new Cause(Cause.ALL_TYPES, Times.plus(stepNs, -memoryNs), stepNs);
    // A replaced text starts no instance, so there an event's effect depends on what it meets.
    return memoryNs != Timer.NEVER
        && stepNs < shape.version.drainFromNs()
        && !allows(remembered.widened(2L * Protocol.MAX_ERROR_NS));
  }

  /** Whether they all ended before a step, and moved only events that read. */
  private boolean onlyMovedReaders(long stepNs, Cause cause, RuleShape shape) {
    return closed.stream().anyMatch(entry -> entry.reach.overlaps(cause))
        && openByTypes.values().stream().noneMatch(same -> same.first().reach.overlaps(cause))
        && closed.stream()
            .filter(entry -> entry.reach.overlaps(cause))
            .allMatch(entry ->
                entry.reach.untilNs() < stepNs && shape.onlyMovesReaders(entry.stretch.gap()));
  }

  /** Returns the first overflow that could have held the event that a cause asks for. */
  @Nullable Stretch overflowAllowing(Cause cause) {
    for (Entry entry : closed) {
      if (entry.reach.overlaps(cause) && entry.stretch.gap().reason() == Gap.Reason.OVERFLOW) {
        return entry.stretch;
      }
    }
    return null;
  }

  /** Whether a mass loss that lasted until a time allows a cause. */
  boolean massLossAllows(Cause cause, long sinceNs) {
    for (Entry entry : closed) {
      if (entry.stretch.isMassLoss()
          && entry.reach.overlaps(cause)
          && entry.reach.untilNs() >= sinceNs) {
        return true;
      }
    }
    return false;
  }

  /** Whether an overflow could have held an event of one type at a time, and replays imagine so. */
  boolean overflowHides(long typeBit, long timeNs) {
    return (hiddenBetween(timeNs, timeNs) & typeBit) != 0
        && overflowAllowing(new Cause(typeBit, timeNs, timeNs)) != null;
  }

  /** Whether accepted events of a stretch may have happened in another order. */
  boolean unsettlesOrder(long fromNs, long untilNs) {
    return closed.stream()
        .map(Entry::reach)
        .anyMatch(reach ->
            reach.types() == Cause.ALL_TYPES
                && reach.overlaps(new Cause(Cause.ALL_TYPES, fromNs, untilNs)));
  }

  /**
   * Whether there are gaps, and each ended before a time and may hold events of all these types.
   */
  boolean eachHides(long types, long beforeNs) {
    for (Entry entry : closed) {
      if ((types & ~entry.reach.types()) != 0 || entry.reach.untilNs() >= beforeNs) {
        return false;
      }
    }
    return open.isEmpty() && !closed.isEmpty();
  }

  boolean hasOpenGapBefore(long timeNs) {
    return openByTypes.values().stream().anyMatch(same -> same.first().reach.fromNs() < timeNs);
  }

  boolean hasOpenGap() {
    return !open.isEmpty();
  }

  /**
   * Whether one open gap could have held every event that a cause describes. A closed one will not
   * do, as it may have been widened after cases were carried across it.
   */
  boolean covers(Cause cause) {
    return openByTypes.values().stream().anyMatch(same -> same.first().reach.covers(cause));
  }

  /**
   * Whether a closed gap of this very source could have held every event that a cause describes.
   * One that has been joined or widened counts only for its own parts, since the time between them
   * was judged as exact. One that look-ups may have made of a late event never counts, since it
   * withdrew the violations of that event's slices only.
   */
  boolean closedCovers(Stretch news, Cause cause, boolean hasLookups) {
    Gap gap = news.gap();
    boolean trustsJoined = !isAtSecondLevel.test(news.atNs());
    String source = gap.source();
    return closed.stream()
        .filter(entry -> !(hasLookups && entry.mayBeOfLateEvent()))
        .filter(entry ->
            trustsJoined || entry.stretch.parts().isEmpty() || Joined.has(entry.stretch, gap.id()))
        .anyMatch(
            entry -> entry.stretch.gap().source().equals(source) && entry.reach.covers(cause));
  }

  /**
   * Whether a gap starts inside an open one of the same source and types. All the events that it
   * may hold have then been allowed for, and none was judged in a wrong place.
   */
  boolean isInSilenceOfItsSource(Stretch stretch) {
    Gap gap = stretch.gap();
    boolean isNamed = !gap.source().equals(Gap.SEVERAL_SOURCES);
    return open.values().stream()
        .map(entry -> entry.stretch.gap())
        .anyMatch(silence ->
            (silence.id() == stretch.openGapId()
                    || (isNamed && silence.source().equals(gap.source())))
                && silence.fromNs() <= gap.fromNs()
                && silence.types().containsAll(gap.types()));
  }

  /** Returns the first few gaps that allow a cause, closed ones first. */
  List<Stretch> blamedFor(Cause cause, int limit) {
    List<Stretch> blamed = new ArrayList<>();
    closed.stream().filter(e -> e.reach.overlaps(cause)).forEach(e -> blamed.add(e.stretch));
    for (TreeSet<Entry> sameTypes : openByTypes.values()) {
      sameTypes.stream()
          .limit(limit)
          .filter(entry -> entry.reach.overlaps(cause))
          .forEach(entry -> blamed.add(entry.stretch));
    }
    return List.copyOf(blamed.subList(0, Math.min(limit, blamed.size())));
  }

  /** Returns a value that differs whenever {@link #allows} might. */
  List<Cause> coverage() {
    return Stream.concat(closed.stream(), openByTypes.values().stream().map(TreeSet::first))
        .map(Entry::reach)
        .toList();
  }

  /**
   * Of the open gaps with the same types, the first that was told in time covers all later ones.
   */
  List<Renewal> renewals() {
    List<Renewal> renewals = new ArrayList<>();
    closed.forEach(entry -> renewals.add(entry.renewal()));
    for (TreeSet<Entry> sameTypes : openByTypes.values()) {
      for (Entry entry : sameTypes) {
        renewals.add(entry.renewal());
        if (!entry.wasTooLate) {
          break;
        }
      }
    }
    renewals.sort(Comparator.comparingLong(Renewal::fromNs));
    return renewals;
  }

  /** The IDs of the gaps that were told too late. {@link #write} leaves that out. */
  List<Long> toldTooLate() {
    return Stream.concat(closed.stream(), openByTypes.values().stream().flatMap(TreeSet::stream))
        .filter(Entry::wasTooLate)
        .map(Entry::id)
        .toList();
  }

  /** Restores one of {@link #toldTooLate}. */
  void markTooLate(long gapId) {
    closed.replaceAll(
        entry -> entry.id() == gapId ? new Entry(entry.stretch, entry.reach, true) : entry);
    Entry entry = open.get(gapId);
    if (entry != null) {
      Objects.requireNonNull(openByTypes.get(entry.reach.types())).remove(entry);
      add(entry.stretch, entry.reach.types(), true);
    }
  }

  void addWindow(Cause window) {
    if (window.fromNs() > window.untilNs() || windows.stream().anyMatch(w -> absorbs(w, window))) {
      return;
    }
    windows.add(window);
    windows.sort(Comparator.comparingLong(Cause::untilNs).thenComparingLong(Cause::types));
    if (windows.size() > MAX_WINDOWS && windows.get(1).untilNs() != OPEN) {
      windows.addFirst(windows.removeFirst().join(windows.removeFirst()));
    }
  }

  /** An open window may yet end at any time, so it stands only for another like it. */
  private static boolean absorbs(Cause window, Cause other) {
    return window.covers(other)
        && (window.untilNs() != OPEN
            || (other.untilNs() == OPEN && other.types() == window.types()));
  }

  /** Returns the types that may be hidden at a time, and until when that stays so. */
  Cause segmentAt(long timeNs) {
    Cause segment = betweenEdgesAt(timeNs);
    while (segment.untilNs() != OPEN) {
      Cause next = betweenEdgesAt(segment.untilNs() + 1);
      if (next.types() != segment.types()) {
        break;
      }
      segment = segment.join(next);
    }
    return segment;
  }

  private Cause betweenEdgesAt(long timeNs) {
    long types = 0;
    long untilNs = OPEN;
    for (Cause window : windows) {
      if (timeNs < window.fromNs()) {
        untilNs = Math.min(untilNs, window.fromNs() - 1);
      } else if (timeNs <= window.untilNs()) {
        types |= window.types();
        untilNs = Math.min(untilNs, window.untilNs());
      }
    }
    return new Cause(types, timeNs, untilNs);
  }

  /** Returns the types of all windows, and the stretch from the first to the last. */
  @Nullable Cause extent() {
    return windows.stream().reduce(Cause::join).orElse(null);
  }

  /**
   * Returns the start of the first window whose events can still matter at a time, or {@code
   * Long.MAX_VALUE}. They matter for so long, and again if another window comes by then.
   */
  long firstHiddenNs(long memoryNs, long timeNs) {
    long firstNs = Long.MAX_VALUE;
    for (long before = 0; before != firstNs; ) {
      before = firstNs;
      for (Cause window : windows) {
        if (Value.later(window.untilNs(), memoryNs) >= Math.min(timeNs, firstNs)) {
          firstNs = Math.min(firstNs, window.fromNs());
        }
      }
    }
    return firstNs;
  }

  /** Returns the types that may be hidden at any moment of a stretch. */
  long hiddenBetween(long fromNs, long untilNs) {
    long types = 0;
    for (Cause window : windows) {
      types |= window.fromNs() <= untilNs && fromNs <= window.untilNs() ? window.types() : 0;
    }
    return types;
  }

  void forgetWindows() {
    windows.clear();
  }

  /** Returns a hash of the open gaps, and perhaps of the closed ones and the windows. */
  long digest(boolean withClosed) {
    Stream<Entry> entries =
        Stream.concat(open.values().stream(), closed.stream().filter(_ -> withClosed));
    return entries.mapToLong(entry -> entry.id() * entry.reach.digest()).sum()
        + windows.stream().filter(_ -> withClosed).distinct().mapToLong(Cause::digest).sum();
  }

  void write(ByteWriter out) {
    List<Entry> entries = new ArrayList<>(closed);
    openByTypes.values().forEach(entries::addAll);
    List<Stretch> notices = entries.stream().map(Entry::stretch).toList();
    out.writeAll(notices, DoubtCodec::writeNotice);
    out.writeAll(windows, DoubtCodec::writeCause);
  }

  /** Adds what {@link #write} wrote to what is here. */
  void read(ByteReader in, RuleShape shape) {
    for (GapNotice notice : in.readAll(DoubtCodec::readNotice)) {
      if (notice instanceof Stretch stretch && !has(stretch.gapId())) {
        add(stretch, shape.hiddenBy(stretch.gap()), false);
      }
    }
    in.readAll(DoubtCodec::readCause).stream()
        .filter(window -> !windows.contains(window))
        .forEach(windows::add);
  }
}
