package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds routed batches from several inputs, and applies them in the trace's order, to each rule up
 * to its own frontier.
 *
 * <p>Rules with the same cut and frontier form a cohort, and share one sort and one pass. Normally
 * that is all of them. A rule that waits for a source drops out, its input stays here, on disk if
 * need be, and it joins the others again when it reaches their cut.
 *
 * <p>The cuts belong to the sink, so several sinks can read one inbox at their own pace. An event
 * at or before a rule's cut is never applied to it, which makes replay after a restart harmless.
 *
 * <pre>
 * inbox.add(input, offset, batch);
 * while (inbox.advance(TraceSink.of(engine), rule -> frontierNs)) {}
 * inbox.release(engine::cutNs, maxBytes);
 * </pre>
 */
public final class Inbox {
  /** Bounds the time that one call takes, and keeps a sort inside the processor's cache. */
  private static final int MOST_WINDOW_EVENTS = 32_768;

  private static final int LEAST_WINDOW_EVENTS = 2048;

  /** A window's arrays, here and in the engine, for each event that it is meant to hold. */
  private static final int WINDOW_BYTES_PER_EVENT = 1024;

  /** A window is one block if it can be, since the engine would push the rest out of the cache. */
  private static final int MOST_BLOCK_EVENTS = 2 * MOST_WINDOW_EVENTS;

  private static final int LEAST_BLOCK_EVENTS = 256;

  /** The arrays that a backlog needed are let go of afterwards, unless they are this small. */
  private static final int KEPT_WINDOW_EVENTS = 8192;

  /** Reads ahead of the frontiers, so that input may arrive for times that it has passed. */
  public interface Latecomers {
    long passedNs();

    /** Takes, in no order, new events that are at or before {@link #passedNs}. */
    void take(EventBlock events);

    /** Takes every new notice. */
    void take(GapNotice notice);
  }

  /** A lookahead sees at least this far past a window, and further if that gets it nowhere. */
  private static final long LEAST_AHEAD_NS = 1_000_000;

  private static final int AHEAD_GROWTH = 8;

  /** A window of large events may always take this much. */
  private static final long LEAST_WINDOW_BYTES = 2 << 20;

  /** The types that each have less than this part of a crowd are tried without the others. */
  private static final int LIGHT_TYPE_PARTS = 16;

  /** After this long in a crowd a rule looks whether it is out, so that its gap ends soon after. */
  private static final long CROWD_STEP_NS = 20_000_000;

  /** What an attempt at a window came to. */
  private sealed interface Outcome {}

  private enum Went implements Outcome {
    /** Another attempt would get further. */
    ON,
    TO_A_STOP
  }

  /** No step is possible without more of a stretch than fits in memory. */
  private record Crowded(long afterNs, long untilNs) implements Outcome {}

  /** Rules with the same cut, stop and frontier, that have had as much of the next instant. */
  private record Cohort(long cutNs, long stopNs, long frontierNs, @Nullable Place reached) {
    static final Comparator<Cohort> LEADERS_FIRST =
        Comparator.comparingLong(Cohort::cutNs)
            .thenComparingLong(Cohort::stopNs)
            .thenComparingLong(Cohort::frontierNs)
            .reversed()
            .thenComparing(
                Cohort::reached,
                Comparator.nullsFirst(
                    Comparator.comparingInt(Place::source).thenComparingLong(Place::sequence)));
  }

  /** The batch at an offset has something at this time, and no earlier batch has anything later. */
  private record Mark(long offset, long maxNs) {}

  private record Input(SourceRefs refs, ArrayDeque<Mark> marks) {}

  private final InputSources inputSources;
  private final Sources sources;
  private final HeldEvents held;

  private final Map<Integer, Input> inputs = new HashMap<>();
  private final List<GapNotice> notices = new ArrayList<>();
  private Consumer<GapNotice> arrivals = _ -> {};
  private EventBlock block = new EventBlock(LEAST_BLOCK_EVENTS);
  private EventBlock around = new EventBlock(0);
  private Window window;
  private int windowEvents = MOST_WINDOW_EVENTS;
  private long windowBytes = Long.MAX_VALUE;
  private long crowdBytes = Long.MAX_VALUE;
  private Program program;
  private @Nullable Latecomers latecomers;
  private boolean noticesSorted = true;

  /** With no {@code spill}, the caller must bound what it adds ahead of the frontiers. */
  public Inbox(Program program, Sources sources, @Nullable Spill spill) {
    this(program, new InputSources(sources), spill);
  }

  /** Makes one of several inboxes that read the same inputs. */
  public Inbox(Program program, InputSources inputSources, @Nullable Spill spill) {
    this.program = program;
    this.inputSources = inputSources;
    this.sources = inputSources.sources();
    this.held = new HeldEvents(spill);
    this.window = new Window(sources);
  }

  /** Also shows each notice to a listener as it is added, whether or not a rule will get it. */
  public void onNotice(Consumer<GapNotice> listener) {
    arrivals = listener;
  }

  /**
   * Sets the most memory that the events of one instant, or those within reach of a race, may take
   * together. More is a {@linkplain Crowds crowd}. There is no limit at first, and one needs a
   * spill.
   */
  public void limitCrowds(long bytes) {
    crowdBytes = bytes;
    windowBytes = Math.min(windowBytes, bytes);
  }

  /** Moves to the program for a longer history. What is held stays valid, as indexes only grow. */
  public void setProgram(Program program) {
    this.program = program;
  }

  /**
   * Takes a batch from a {@link Router}, without copying it, and returns its number of events.
   *
   * @param input tells apart routers with different {@link SourceNames}
   * @param offset where in the input the batch starts; never less than the one before
   */
  public int add(int input, long offset, byte[] bytes) {
    Input from =
        inputs.computeIfAbsent(input, _ -> new Input(inputSources.of(input), new ArrayDeque<>()));
    Batch batch = new Batch(bytes, from.refs);
    batch.learnNames(sources);
    long maxNs = batch.maxNs;
    for (GapNotice notice : batch.notices()) {
      notices.add(notice);
      arrivals.accept(notice);
      if (latecomers != null) {
        latecomers.take(notice);
      }
      noticesSorted = false;
      maxNs = Math.max(maxNs, notice.atNs());
    }
    if (from.marks.isEmpty() || from.marks.getLast().maxNs < maxNs) {
      from.marks.add(new Mark(offset, maxNs));
    }
    if (batch.count > 0) {
      held.add(batch);
      if (latecomers != null && batch.minNs <= latecomers.passedNs()) {
        show(batch, latecomers);
      }
    }
    return batch.count;
  }

  /**
   * Takes a batch of events that was routed in this process, under the numbers of this inbox's own
   * {@link Sources}. It need name no source, so such batches may be added in any order.
   */
  public void addLocal(byte[] bytes) {
    held.add(new Batch(bytes, null));
  }

  /** Sets who is shown new input that it has already read past, or nobody. */
  public void setLatecomers(@Nullable Latecomers reader) {
    latecomers = reader;
  }

  private void show(Batch batch, Latecomers reader) {
    window.pick(batch, Long.MIN_VALUE, reader.passedNs());
    for (int event = 0; event < window.events.size(); event++) {
      window.events.addTo(block, event);
      if (block.isFull() || event == window.events.size() - 1) {
        reader.take(block);
        block.clear();
      }
    }
    window.clear();
  }

  /** Does the same with no stop before the frontiers. */
  public boolean advance(TraceSink sink, IntToLongFunction frontierNs) {
    return advance(sink, frontierNs, frontierNs);
  }

  /**
   * Applies one window of events to each cohort that is short of its stop. Where times have errors,
   * a rule stays short of its frontier by as much as input that is yet to come could race with.
   *
   * @param stopNs for each rule, how far to go
   * @param frontierNs for each rule, a time by which no input that has yet to be added happened
   * @return whether another call would get further. It is false while a read from the {@link Spill}
   *     is all that is missing
   */
  public boolean advance(TraceSink sink, IntToLongFunction stopNs, IntToLongFunction frontierNs) {
    boolean more = false;
    for (Map.Entry<Cohort, BitSet> entry : cohorts(sink, stopNs, frontierNs).entrySet()) {
      more |= advance(sink, entry.getKey(), entry.getValue());
    }
    return more;
  }

  private boolean advance(TraceSink sink, Cohort cohort, BitSet rules) {
    Crowds crowds = sink.crowds();
    if (crowds != null && cohort.reached != null) {
      return advanceInInstant(sink, crowds, cohort, rules);
    }
    Outcome outcome = tryWindow(sink, cohort, rules, held.view(null));
    if (crowds == null || !(outcome instanceof Crowded crowded)) {
      return outcome == Went.ON;
    }
    boolean more = false;
    for (BitSet some : lightAndHeavy(rules, crowded)) {
      Outcome alone = tryWindow(sink, cohort, some, held.view(typesOf(some)));
      more |=
          alone instanceof Crowded ? advanceInCrowd(sink, crowds, cohort, some) : alone == Went.ON;
    }
    return more;
  }

  /** Parts the rules that use none of a crowd's main types from those that do. */
  private List<BitSet> lightAndHeavy(BitSet rules, Crowded crowd) {
    BitSet heavy = new BitSet();
    for (int type : typesOf(rules).stream().toArray()) {
      BitSet only = new BitSet();
      only.set(type);
      if (held.view(only).weight(crowd.afterNs, crowd.untilNs) > crowdBytes / LIGHT_TYPE_PARTS) {
        Arrays.stream(program.type(type).routes()).forEach(r -> heavy.set(r.rule().index()));
      }
    }
    heavy.and(rules);
    BitSet light = (BitSet) rules.clone();
    light.andNot(heavy);
    return Stream.of(light, heavy).filter(some -> !some.isEmpty()).toList();
  }

  private BitSet typesOf(BitSet rules) {
    BitSet types = new BitSet();
    rules.stream()
        .forEach(rule -> program.rule(rule).routes().forEach(r -> types.set(r.type().index())));
    return types;
  }

  private Outcome tryWindow(TraceSink sink, Cohort cohort, BitSet rules, HeldView view) {
    long cutNs = cohort.cutNs;
    long loadedNs = view.windowEndNs(cutNs, cohort.stopNs, windowEvents, windowBytes);
    if (view.outweighs(cutNs, loadedNs, crowdBytes)) {
      return new Crowded(cutNs, loadedNs);
    } else if (!view.load(cutNs, loadedNs)) {
      return Went.TO_A_STOP;
    }
    long untilNs = view.narrowed(cutNs, loadedNs, windowEvents);
    if (untilNs < cohort.stopNs) {
      long nextNs = view.windowEndNs(untilNs, cohort.stopNs, windowEvents, windowBytes);
      if (!view.outweighs(untilNs, nextNs, windowBytes)) {
        view.load(untilNs, nextNs);
      }
    }
    Lookahead lookahead = sink.lookahead();
    if (lookahead != null
        && !(lookahead.isIdle() && view.bounds(cutNs, untilNs).equals(Bounds.NONE))) {
      return tryWithRaces(sink, lookahead, cohort, rules, view, untilNs);
    }
    applyWindow(sink, rules, view, cutNs, untilNs);
    return untilNs < cohort.stopNs ? Went.ON : Went.TO_A_STOP;
  }

  private void applyWindow(TraceSink sink, BitSet rules, HeldView view, long cutNs, long untilNs) {
    view.pick(window, cutNs, untilNs, _ -> untilNs);
    sortWindow(rules, cutNs);
    apply(sink, rules, cutNs, untilNs);
    held.unload(cutNs, untilNs);
  }

  /** Shows a stretch and its surroundings to the lookahead, and applies as much as that allows. */
  private Outcome tryWithRaces(
      TraceSink sink,
      Lookahead lookahead,
      Cohort cohort,
      BitSet rules,
      HeldView view,
      long stopNs) {
    long cutNs = cohort.cutNs;
    long afterNs = view.lookBackNs(cutNs);
    long aheadNs = Math.max(LEAST_AHEAD_NS, view.bounds(stopNs, stopNs).spanNs());
    for (; ; aheadNs *= AHEAD_GROWTH) {
      long wantedNs = Math.min(cohort.frontierNs, Times.plus(stopNs, aheadNs));
      long horizonNs =
          HeldView.lastTime(
              cutNs, wantedNs, ns -> !view.outweighs(afterNs, view.lookOnNs(ns), crowdBytes));
      long lastNs = view.lookOnNs(horizonNs);
      if (horizonNs == cutNs) {
        return new Crowded(afterNs, view.lookOnNs(wantedNs));
      } else if (!view.load(afterNs, lastNs)) {
        return Went.TO_A_STOP;
      }
      view.pick(
          window,
          afterNs,
          lastNs,
          each -> Math.min(lastNs, Times.plus(horizonNs, each.mostEarlyNs)));
      sortWindow(rules, afterNs);
      long untilNs = prepareAndApply(sink, lookahead, rules, cutNs, stopNs, horizonNs);
      boolean awaitsInput = untilNs < stopNs && horizonNs == cohort.frontierNs;
      if (awaitsInput) {
        lookahead.await(rules, horizonNs);
      }
      if (awaitsInput || untilNs > cutNs) {
        held.unload(Long.MIN_VALUE, view.lookBackNs(untilNs));
        return !awaitsInput && untilNs < cohort.stopNs ? Went.ON : Went.TO_A_STOP;
      } else if (horizonNs < wantedNs) {
        return new Crowded(afterNs, view.lookOnNs(wantedNs));
      }
    }
  }

  /** Returns how far the lookahead, which is shown the sorted window, let the rules go. */
  private long prepareAndApply(
      TraceSink sink, Lookahead lookahead, BitSet rules, long cutNs, long stopNs, long horizonNs) {
    if (around.capacity() < window.size()) {
      around = new EventBlock(window.size() * 3 / 2);
    }
    window.fill(around, 0, window.size());
    long untilNs = lookahead.prepare(around, rules, cutNs, Math.min(stopNs, horizonNs), horizonNs);
    if (untilNs > cutNs) {
      apply(sink, rules, cutNs, untilNs);
    }
    lookahead.applied();
    around.clear();
    window.clear();
    return untilNs;
  }

  /** Applies a window, or starts an instant, that no lookahead can be shown. */
  private boolean advanceInCrowd(TraceSink sink, Crowds crowds, Cohort cohort, BitSet rules) {
    HeldView view = held.view(typesOf(rules));
    long cutNs = cohort.cutNs;
    long stopNs = Math.min(cohort.stopNs, Times.plus(cutNs, CROWD_STEP_NS));
    long untilNs = view.windowEndNs(cutNs, stopNs, windowEvents, windowBytes);
    boolean isInstant = untilNs == cutNs + 1 && view.outweighs(cutNs, untilNs, windowBytes);
    if (!isInstant && !view.load(cutNs, untilNs)) {
      return false;
    }
    Lookahead lookahead = sink.lookahead();
    BitSet unsure = new BitSet();
    for (int rule : lookahead == null ? new int[0] : rules.stream().toArray()) {
      BitSet only = new BitSet();
      only.set(rule);
      boolean isExact = held.view(typesOf(only)).bounds(cutNs, untilNs).equals(Bounds.NONE);
      unsure.set(rule, !isExact || !Objects.requireNonNull(lookahead).isIdle(rule, untilNs));
    }
    long reachNs = view.bounds(cutNs, untilNs).spanNs();
    crowds.doubt(sink, program, unsure, cutNs + 1, Times.plus(untilNs, reachNs));
    if (isInstant) {
      return advanceInInstant(sink, crowds, cohort, rules);
    }
    applyWindow(sink, rules, view, cutNs, untilNs);
    return untilNs < cohort.stopNs;
  }

  /** Applies the next piece of the instant after the cut. */
  private boolean advanceInInstant(TraceSink sink, Crowds crowds, Cohort cohort, BitSet rules) {
    long timeNs = cohort.cutNs + 1;
    held.spillInstant(timeNs, windowBytes, new Window(sources));
    HeldView.Piece piece =
        held.view(typesOf(rules)).piece(timeNs, cohort.reached, Place.order(sources), windowBytes);
    if (!piece.pickIfLoaded(window)) {
      return false;
    }
    window.sort(null);
    List<GapNotice> due = sortedNotices().stream().filter(n -> n.atNs() == timeNs).toList();
    due.stream()
        .filter(notice -> cohort.reached == null && notice.precedesEvents())
        .forEach(notice -> sink.apply(notice, rules));
    applyEvents(sink, rules, 0, timeNs);
    window.clear();
    crowds.setReached(rules, piece.last());
    if (piece.last() == null) {
      due.stream().filter(n -> !n.precedesEvents()).forEach(notice -> sink.apply(notice, rules));
      sink.advance(rules, timeNs);
    }
    return piece.last() != null || timeNs < cohort.stopNs;
  }

  private long lookBackNs(long cutNs) {
    return held.view(null).lookBackNs(cutNs);
  }

  private Map<Cohort, BitSet> cohorts(
      TraceSink sink, IntToLongFunction stopNs, IntToLongFunction frontierNs) {
    Map<Cohort, BitSet> cohorts = new TreeMap<>(Cohort.LEADERS_FIRST);
    Lookahead lookahead = sink.lookahead();
    Crowds crowds = sink.crowds();
    Cohort last = null;
    BitSet members = new BitSet();
    for (int rule = 0; rule < program.rules().size(); rule++) {
      long cutNs = sink.cutNs(rule);
      long limitNs = stopNs.applyAsLong(rule);
      long knownNs = frontierNs.applyAsLong(rule);
      Place reached = crowds == null ? null : crowds.reached(rule);
      if (limitNs <= cutNs
          || (reached == null && lookahead != null && lookahead.awaits(rule, knownNs))) {
        continue;
      }
      if (last == null
          || last.cutNs != cutNs
          || last.stopNs != limitNs
          || last.frontierNs != knownNs
          || !Objects.equals(last.reached, reached)) {
        last = new Cohort(cutNs, limitNs, knownNs, reached);
        members = cohorts.computeIfAbsent(last, _ -> new BitSet());
      }
      members.set(rule);
    }
    return cohorts;
  }

  /** Sorts the picked events, less those that none of some rules uses. */
  private void sortWindow(BitSet rules, long afterNs) {
    window.sort(
        rules.cardinality() == program.rules().size()
            ? null
            : afterNsByType(rule -> rules.get(rule) ? afterNs : Long.MAX_VALUE));
  }

  private List<GapNotice> sortedNotices() {
    if (!noticesSorted) {
      notices.sort(GapNotice.ORDER);
      noticesSorted = true;
    }
    return notices;
  }

  /** Applies a stretch of the sorted window. */
  private void apply(TraceSink sink, BitSet rules, long cutNs, long untilNs) {
    int rank = window.firstAfter(cutNs, 0);
    for (GapNotice notice : sortedNotices()) {
      if (notice.atNs() > cutNs && notice.atNs() <= untilNs) {
        rank = applyEvents(sink, rules, rank, notice.atNs() - (notice.precedesEvents() ? 1 : 0));
        sink.apply(notice, rules);
      }
    }
    applyEvents(sink, rules, rank, untilNs);
    window.clear();
    sink.advance(rules, untilNs);
  }

  /** Applies the window from a rank up to a time, and returns the rank after that. */
  private int applyEvents(TraceSink sink, BitSet rules, int from, long untilNs) {
    int end = window.firstAfter(untilNs, from);
    if (block.capacity() < Math.min(MOST_BLOCK_EVENTS, end - from)) {
      block = new EventBlock(Math.min(MOST_BLOCK_EVENTS, (end - from) * 3 / 2));
    }
    for (int rank = from; rank < end; rank += block.capacity()) {
      int to = Math.min(end, rank + block.capacity());
      if (around.size() > 0) {
        block.addAll(around, rank, to);
      } else {
        window.fill(block, rank, to);
      }
      sink.apply(block, rules);
      block.clear();
    }
    return end;
  }

  /** For each event type, the least cut of the rules that use it. */
  private long[] afterNsByType(IntToLongFunction cutNs) {
    long[] afterNs = new long[program.types().size()];
    Arrays.fill(afterNs, Long.MAX_VALUE);
    for (int type = 0; type < afterNs.length; type++) {
      for (Route route : program.type(type).routes()) {
        afterNs[type] = Math.min(afterNs[type], cutNs.applyAsLong(route.rule().index()));
      }
    }
    return afterNs;
  }

  /**
   * Forgets what every rule has passed, and spills some of the rest if it takes over {@code
   * maxBytes} of memory. Later windows are sized to take no more than that again.
   *
   * @param cutNs for each rule, its least cut in any sink that still reads this inbox
   */
  public void release(IntToLongFunction cutNs, long maxBytes) {
    long leastNs = Long.MAX_VALUE;
    long leadNs = Long.MIN_VALUE;
    for (int rule = 0; rule < program.rules().size(); rule++) {
      long ruleNs = cutNs.applyAsLong(rule);
      leastNs = Math.min(leastNs, ruleNs);
      leadNs = Math.max(leadNs, ruleNs);
    }
    release(lookBackNs(leastNs));
    windowEvents =
        Math.clamp(maxBytes / WINDOW_BYTES_PER_EVENT, LEAST_WINDOW_EVENTS, MOST_WINDOW_EVENTS);
    windowBytes = Math.min(crowdBytes, Math.max(LEAST_WINDOW_BYTES, maxBytes));
    if (window.events.capacity() > Math.max(KEPT_WINDOW_EVENTS, 2 * held.events())) {
      window = new Window(sources);
      block = new EventBlock(LEAST_BLOCK_EVENTS);
      around = new EventBlock(0);
    }
    if (held.memoryBytes() > maxBytes) {
      // A window of its own, since this one may grow far larger than any that is applied.
      held.fit(maxBytes, leadNs, () -> neededAfterNs(cutNs), new Window(sources));
    }
  }

  /** For each event type, the time after which some rule has yet to see or look back at events. */
  private long[] neededAfterNs(IntToLongFunction cutNs) {
    Map<Long, Long> byCut = new HashMap<>();
    return afterNsByType(rule -> byCut.computeIfAbsent(cutNs.applyAsLong(rule), this::lookBackNs));
  }

  private void release(long untilNs) {
    held.release(untilNs);
    notices.removeIf(notice -> notice.atNs() <= untilNs);
    for (Input input : inputs.values()) {
      while (!input.marks.isEmpty() && input.marks.getFirst().maxNs <= untilNs) {
        input.marks.removeFirst();
      }
    }
  }

  /** How long before its time any event that is held may have happened, of those around a time. */
  public int mostEarlyNs(long timeNs) {
    return held.view(null).bounds(timeNs, timeNs).earlyNs();
  }

  /** Forgets all input, and frees what was spilled. */
  public void clear() {
    release(Long.MAX_VALUE);
  }

  /** The offset of an input's first batch that is not released, or {@code Long.MAX_VALUE}. */
  public long lowestOffset(int input) {
    Input from = inputs.get(input);
    return from == null || from.marks.isEmpty() ? Long.MAX_VALUE : from.marks.getFirst().offset;
  }

  public long memoryBytes() {
    return held.memoryBytes();
  }

  public long spilledBytes() {
    return held.spilledBytes();
  }

  /**
   * Whether the spill gave back a damaged page. Rules that need it go no further, so start a new
   * inbox from each input's {@link #lowestOffset}.
   */
  public boolean isDamaged() {
    return held.isDamaged();
  }
}
