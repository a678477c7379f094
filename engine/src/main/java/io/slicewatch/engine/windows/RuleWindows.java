package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.engine.gaps.RuleShape;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.program.Condition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Varints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One rule version's windows, for all the bindings of one engine. */
final class RuleWindows {
  private static final String UNSETTLED =
      "window: error bounds or dropped events leave open which events a window held, and the rule may not be broken by all that it could have";

  private static final int REVIEWS_BETWEEN_RELIEFS = 4096;

  final SpillingMap map;

  private final EngineCore engine;
  private final Doubts gapDoubts;
  private final StepDigests sink;
  private final int rule;
  private final Frame frame;
  private final ByteWriter fields = new ByteWriter(64);
  private WindowPlan plan;
  private final OpenEntries<BindingWindows> open;

  /** The next steps of a block, which have their windows and have yet to enter them. */
  private final ArrayDeque<WindowStep> fetched = new ArrayDeque<>();

  /** The steps that have been looked ahead at, and that the rule's rows have yet to reach. */
  private final ArrayDeque<WindowStep> coming = new ArrayDeque<>();

  /** Owns the steps of {@link #ignored} events, and stays empty. */
  private final BindingWindows nobody;

  /** The windows' fields for such a step. Each is a varint of 0. */
  private final byte[] emptyValues;

  private final IgnoredEvents ignored;
  private @Nullable WindowStep current;
  private int[] offsets = {};

  RuleWindows(
      EngineCore engine, Doubts gapDoubts, StepDigests sink, int rule, Room room, Frame scratch) {
    this.engine = engine;
    this.gapDoubts = gapDoubts;
    this.sink = sink;
    this.rule = rule;
    this.frame = scratch;
    this.map = new SpillingMap(room, engine.program(), new int[0], engine.spillSpace());
    this.plan = new WindowPlan(engine.program().rule(rule));
    this.open = new OpenEntries<>(map, binding -> new BindingWindows(binding, plan, map));
    this.nobody = new BindingWindows(Binding.EMPTY, plan, map);
    this.emptyValues = new byte[plan.windows.stream().mapToInt(w -> w.fields().size()).sum()];
    this.ignored = new IgnoredEvents(frame);
  }

  /** The plan for steps at a time, which knows of no later edit. */
  private WindowPlan plan(long timeNs) {
    RuleVersion version = engine.program().rule(rule).asOf(timeNs);
    if (!plan.version.equals(version)) {
      plan = new WindowPlan(version);
    }
    return plan;
  }

  /** Forgets what has been looked ahead at. Nothing may have been applied since the last cut. */
  void forgetStretch() {
    open.forget();
    fetched.clear();
    coming.clear();
    current = null;
  }

  /**
   * Takes in the events of a stretch, and those around it, before the rule's rows do. Returns the
   * time just before the first that an event past the horizon could have come before.
   */
  long lookAhead(EventBlock block, long horizonNs) {
    forgetStretch();
    long cutNs = engine.cutNs(rule);
    long untilNs = Long.MAX_VALUE;
    for (int first = 0; first < block.size(); first += OpenEntries.BATCH_EVENTS) {
      fetch(block, first);
      for (WindowStep step; (step = fetched.poll()) != null; ) {
        enter(step, block, step.event);
        block.setWindowStep(step.event, step.route, step);
        if (step.timeNs <= cutNs) {
          step.owner.reached++;
        } else {
          coming.add(step);
          boolean isOpen = block.latestNs(step.event) > horizonNs;
          untilNs = isOpen ? Math.min(untilNs, step.timeNs - 1) : untilNs;
        }
      }
    }
    return untilNs;
  }

  /**
   * Takes in the event that the rule's rows are about to, and tells whether they need it. It may be
   * given again.
   */
  boolean apply(Route route, EventBlock block, int event) {
    WindowStep step = current;
    if (step == null || !step.isOf(route, block, event)) {
      step = coming.peek();
      step =
          step != null && step.isOf(route, block, event)
              ? coming.remove()
              : enter(stepOf(route, block, event), block, event);
      current = step;
      if (!isIgnored(step)) {
        reach(step, block, event);
      }
    }
    block.setWindowStep(event, route, step);
    return !isIgnored(step);
  }

  private boolean isIgnored(WindowStep step) {
    return step.owner.equals(nobody);
  }

  /** Returns an event's step. Fetched ones that the engine has passed over are dropped. */
  private WindowStep stepOf(Route route, EventBlock block, int event) {
    WindowStep step = takeFetched(route, block, event);
    if (step == null) {
      fetch(block, event);
      step = Objects.requireNonNull(takeFetched(route, block, event));
    }
    return step;
  }

  private @Nullable WindowStep takeFetched(Route route, EventBlock block, int event) {
    WindowStep step = fetched.poll();
    while (step != null && !step.isOf(route, block, event)) {
      step = fetched.poll();
    }
    return step;
  }

  private void fetch(EventBlock block, int first) {
    Route[] routes = engine.program().rule(rule).routes().toArray(new Route[0]);
    for (int event = first;
        event < Math.min(block.size(), first + OpenEntries.BATCH_EVENTS);
        event++) {
      for (Route route : routes) {
        if (takes(route, block, event)) {
          fetch(route, block, event);
        }
      }
    }
    List<Binding> chunks = new ArrayList<>();
    for (BindingWindows owner : open.readAdded()) {
      owner.addFarChunks(chunks);
    }
    map.warm(chunks);
  }

  /** The block may have the event for other rules, and this one's binding be another shard's. */
  private void fetch(Route route, EventBlock block, int event) {
    locateFields(route, block, event);
    Binding binding = Binding.of(route, block.bytes(event), offsets);
    if (engine.range().overlaps(binding.range(engine.program(), route.rule()))) {
      BindingWindows owner = ignored.has(route, block, event) ? nobody : open.add(binding);
      fetched.add(new WindowStep(owner, route, engine.sources(), block, event));
    }
  }

  private static boolean takes(Route route, EventBlock block, int event) {
    return route.type().index() == block.type(event)
        && route.hasWindows()
        && block.bearsOn(route, event);
  }

  /** Fills {@link #offsets}, and returns where the event's fields end. */
  private int locateFields(Route route, EventBlock block, int event) {
    int count = route.type().fieldTypes().length;
    offsets = offsets.length < count ? new int[count] : offsets;
    return route
        .type()
        .locateFields(block.bytes(event), block.offset(event), block.flags(event) != 0, offsets);
  }

  private WindowStep enter(WindowStep step, EventBlock block, int event) {
    Route route = step.route;
    BindingWindows owner = step.owner;
    byte[] bytes = block.bytes(event);
    int offset = block.offset(event);
    fields.clear();
    fields.writeRaw(bytes, offset, locateFields(route, block, event) - offset);
    if (isIgnored(step)) {
      fields.writeRaw(emptyValues, 0, emptyValues.length);
      step.fields = fields.toArray();
      return step;
    }
    List<WindowPlan.@Nullable Intake> intakes = plan.intakes(route);
    for (int window = 0; window < owner.logs.length; window++) {
      WindowLog log = owner.logs[window];
      WindowPlan.Intake intake = intakes.get(window);
      if (intake != null) {
        classify(step, window, intake, block, event);
      }
      long own = step.hasEntered(window) ? 1 : 0;
      if (step.timeNs <= engine.cutNs(rule)) {
        // It is in the log already.
        long before =
            owner.steps.isEmpty()
                ? log.firstFrom(step.timeNs, log.size())
                : owner.steps.getLast().ends[window];
        step.ends[window] = Math.min(log.size(), before + own);
      } else {
        if (intake != null && own > 0) {
          log.add(
              step, intake.field() < 0 ? 0 : Varints.readSigned(bytes, offsets[intake.field()]));
        }
        step.ends[window] = log.size();
      }
      writeValue(step, window);
    }
    step.fields = fields.toArray();
    step.place = owner.steps.size();
    owner.steps.add(step);
    owner.worstErrorNs = Math.max(owner.worstErrorNs, step.errorNs());
    owner.hasDrops |= step.mayHaveEntered != 0;
    return step;
  }

  private void classify(
      WindowStep step, int window, WindowPlan.Intake intake, EventBlock block, int event) {
    Condition condition = intake.condition();
    boolean isSure =
        !step.isDropped || (block.flags(event) == EventBlock.LOST && intake.countsLost());
    if (isSure && condition != null) {
      if (condition.rejects(block.bytes(event), block.offset(event), frame)) {
        return;
      }
      isSure = !frame.overflowed();
    }
    step.entered |= isSure ? 1 << window : 0;
    step.mayHaveEntered |= isSure ? 0 : 1 << window;
  }

  private void writeValue(WindowStep step, int window) {
    WindowLog log = step.owner.logs[window];
    WindowRange range = new WindowRange(log);
    range.add(log.startAt(step.timeNs), step.ends[window], true);
    fields.writeSigned(range.value().low());
    if (log.window.kind() == Window.Kind.SUM) {
      fields.writeSigned(range.second().low());
    } else if (log.window.kind().mayBeAbsent()) {
      fields.writeVarint(range.second().low());
    }
  }

  private void reach(WindowStep step, EventBlock block, int event) {
    BindingWindows owner = step.owner;
    WindowDoubt doubt = owner.doubt;
    WindowPlan now = plan(step.timeNs);
    RuleGaps gaps = gapDoubts.of(rule);
    owner.noteEdit(now.version, step.timeNs);
    doubt.runBefore = doubt.run;
    doubt.review(now, gaps, owner.logs, step.timeNs);
    owner.reached = step.place + 1;
    for (int window = 0; window < owner.logs.length; window++) {
      WindowLog log = owner.logs[window];
      log.applied = step.ends[window];
      if ((step.mayHaveEntered >>> window & 1) != 0) {
        log.lastDropNs = Math.max(log.lastDropNs, step.latestNs);
      }
    }
    if (!step.isDropped) {
      sink.add(now.version, step.timeNs, step.fields);
    }
    if (now.keepsInstances
        && (step.isDropped || !owner.isFarFrom(now.farLimits(step.route.trigger()), step))) {
      weigh(step, gaps, (block.flags(event) & EventBlock.LATE) != 0);
    }
    if (now.version.isAtSecondLevel(step.timeNs)) {
      remember(step, gaps, block, event);
    } else {
      doubt.forgetTail();
    }
  }

  /** Notes what else a step means for later ones. */
  private void remember(WindowStep step, RuleGaps gaps, EventBlock block, int event) {
    WindowDoubt doubt = step.owner.doubt;
    if (step.mayHaveEntered != 0) {
      doubt.drops = RuleGaps.withDrop(doubt.drops, step.route, engine.sources(), block, event);
    }
    if (!step.isDropped && doubt.mintedNs == WindowDoubt.NO_TIME) {
      doubt.mintedNs =
          mintsAfterGap(step.route, step.earliestNs, gaps) ? step.earliestNs : parentMintedNs(step);
    }
    boolean isLarge = false;
    for (WindowLog log : step.owner.logs) {
      isLarge |= log.mayOverflow();
    }
    if (isLarge && !step.isDropped && new StepRanges(plan, step).withoutDrops().mayFreeze()) {
      WindowStep needed = new StepRanges(plan, step).neededToFreeze();
      long id = needed == null ? 0 : needed.eventId();
      doubt.freezingEventId =
          doubt.frozenNs == WindowDoubt.NO_TIME || id == doubt.freezingEventId ? id : 0;
      doubt.frozenNs = step.timeNs;
    }
    if (plan.dividesByWindow(step.route.trigger())
        && !step.isDropped
        && new StepRanges(plan, step).mayDivideByZero()) {
      doubt.freezingEventId = 0;
      doubt.frozenNs = step.timeNs;
    }
    if (doubt.wasLiveAtEdit
        && !step.isDropped
        && step.timeNs <= plan.version.windowsLingerUntilNs()) {
      LingeringWindows.judge(engine, plan, step, block, event, sink);
    }
  }

  private boolean mintsAfterGap(Route route, long earliestNs, RuleGaps gaps) {
    long fromNs = Times.plus(earliestNs, -plan.mintKeptNs());
    return RuleShape.mintedMask(route) != 0
        && ((plan.version.pastIsGap() && fromNs < plan.version.fromNs())
            || !gaps.hiding(plan.eventsFed(), fromNs, earliestNs).isEmpty());
  }

  /** Keeps the time at which a parent's key was minted, in empty windows of the parent's own. */
  void mintParent(Route route, EventBlock block, int event) {
    WindowPlan now = plan(block.timeNs(event));
    RuleGaps gaps = gapDoubts.of(rule);
    Binding binding = Binding.of(route, block, event);
    if (mintsAfterGap(route, block.earliestNs(event), gaps)
        && mintedNs(binding, block.timeNs(event)) == WindowDoubt.NO_TIME) {
      BindingWindows parent = new BindingWindows(binding, now, map);
      parent.doubt.mintedNs = block.earliestNs(event);
      parent.save(now, gaps, engine.cutNs(rule), fields);
    }
  }

  private long parentMintedNs(WindowStep step) {
    long lastNs = WindowDoubt.NO_TIME;
    for (int mask : plan.parentMasks) {
      lastNs = Math.max(lastNs, mintedNs(step.owner.binding.project(mask), step.timeNs));
    }
    return lastNs;
  }

  /** One that has run out does not count, since engines remove it at different times. */
  private long mintedNs(Binding parent, long nowNs) {
    long mintedNs = copyOf(parent).doubt.mintedNs;
    return nowNs <= Times.plus(mintedNs, plan.mintKeptNs()) ? mintedNs : WindowDoubt.NO_TIME;
  }

  /** Finds the IDs of some of the drops that stored bindings name. */
  Chore findDrops(LongPredicate isWanted, LongConsumer taker) {
    return map.walkChosen(
        (key, value) -> BindingWindows.dropsIn(key, value, plan, map).anyMatch(isWanted),
        key -> copyOf(key).doubt.drops.forEach(drop -> taker.accept(drop.gapId())));
  }

  private BindingWindows copyOf(Binding binding) {
    BindingWindows copy = new BindingWindows(binding, plan, map);
    Optional.ofNullable(map.get(binding)).ifPresent(copy::read);
    return copy;
  }

  /** Notes what a step of a rule with instances leaves open. */
  private void weigh(WindowStep step, RuleGaps gaps, boolean isLate) {
    WindowDoubt doubt = step.owner.doubt;
    StepRanges ranges = new StepRanges(plan, step);
    boolean isSettled = step.isDropped || ranges.isSettled(false);
    boolean hasRaced = !isSettled && !new StepRanges(plan, step).withoutDrops().isSettled(false);
    if (!isSettled && !plan.countsLikeEvents(step.timeNs)) {
      doubt.unsettledUntilNs = Math.max(doubt.unsettledUntilNs, step.latestNs);
    }
    // A late event may have been in the windows of steps that have been taken.
    boolean isOpen =
        step.isDropped
            ? isLate && step.mayHaveEntered != 0
            : !isSettled && ranges.leavesInstanceOpen();
    if (plan.steers && (isOpen || ranges.mayWrite())) {
      doubt.extendRun(plan, gaps, step.timeNs, isOpen);
      doubt.racedNs =
          isOpen && !step.isDropped && (hasRaced || doubt.drops.isEmpty())
              ? step.timeNs
              : doubt.racedNs;
    }
  }

  /** See {@link Windows#doubt}. */
  IndirectDoubt doubt(
      Binding binding,
      @Nullable WindowStep step,
      long timeNs,
      long latestNs,
      @Nullable Integer source) {
    WindowPlan now = plan(timeNs);
    BindingWindows owner = step != null ? step.owner : open.peek(binding);
    RuleGaps gaps = gapDoubts.of(rule);
    WindowDoubt doubt = owner.doubt;
    boolean isOverdue =
        now.version.isAtSecondLevel(timeNs)
            && owner.reached > 0
            && owner.steps.get(owner.reached - 1).timeNs > timeNs;
    if (step == null && !isOverdue) {
      doubt.review(now, gaps, owner.logs, timeNs);
    }
    WindowDoubt.Run run = isOverdue ? doubt.runBefore : doubt.run;
    boolean isInRun = timeNs <= run.endNs(now, gaps, timeNs);
    long earliestNs = step != null ? step.earliestNs : timeNs - (latestNs - timeNs);
    boolean isSettled =
        !(isInRun && run.isInDoubt())
            && (doubt.frozenNs == WindowDoubt.NO_TIME
                || (step != null && step.eventId() == doubt.freezingEventId))
            // Races may have matched this failure with that step's, by its stamped values.
            && (isOverdue || doubt.unsettledUntilNs <= earliestNs)
            && !mayBeOvertaken(owner, step, latestNs, source);
    boolean needsEveryEvent = now.steers;
    if (step != null && isSettled) {
      StepRanges ranges = new StepRanges(now, step);
      boolean holdsAnyway = !now.steers && ranges.isSettled(true);
      needsEveryEvent = !holdsAnyway;
      isSettled = holdsAnyway || ranges.isSettled(false);
    }
    long fromNs = isInRun ? run.fromNs() : step != null ? step.earliestNs : timeNs;
    return new IndirectDoubt(
        isSettled ? null : UNSETTLED,
        needsEveryEvent ? now.eventsFed() : List.of(),
        reachNs(doubt, gaps, fromNs, timeNs),
        isSettled ? List.of() : blamed(doubt, isInRun),
        step != null && isSettled ? unknown(step, needsEveryEvent ? null : gaps) : List.of());
  }

  /** The earliest time of an event that bears, through a window, on the steps from a time on. */
  private long reachNs(WindowDoubt doubt, RuleGaps gaps, long fromNs, long nowNs) {
    long lifeNs = Times.plus(plan.quietLifeNs, plan.version.addedWaitNs(Long.MIN_VALUE, nowNs));
    long stepNs =
        plan.steers ? gaps.renewedFromNs(fromNs, Times.plus(lifeNs, WindowPlan.SLACK_NS)) : fromNs;
    return Math.max(doubt.mintedNs, Times.plus(stepNs, -plan.longestNs));
  }

  private List<Verdict.Gap> blamed(WindowDoubt doubt, boolean isInRun) {
    List<Verdict.Gap> gaps = new ArrayList<>(RuleGaps.describe(doubt.drops));
    long racedNs = Math.max(doubt.frozenNs, isInRun ? doubt.racedNs : WindowDoubt.NO_TIME);
    if (racedNs != WindowDoubt.NO_TIME) {
      gaps.add(RuleGaps.unsure(plan.version, racedNs));
    }
    return gaps;
  }

  /**
   * The windows that a step's message may show, and whose values are not known.
   *
   * @param gaps null if any that bears on a window holds the violation back
   */
  private List<Window> unknown(WindowStep step, @Nullable RuleGaps gaps) {
    List<Window> unknown = new ArrayList<>();
    for (int index = 0; index < plan.windows.size(); index++) {
      Window window = plan.windows.get(index);
      if (plan.shows(step.route.trigger(), window)) {
        List<String> fed = window.feeds().stream().map(feed -> feed.trigger().event()).toList();
        long fromNs =
            Math.max(step.owner.doubt.mintedNs, Times.plus(step.earliestNs, -window.durationNs()));
        if (new StepRanges(plan, step).isUnknown(index)
            || (gaps != null && !gaps.hiding(fed, fromNs, step.latestNs).isEmpty())) {
          unknown.add(window);
        }
      }
    }
    return unknown;
  }

  /** See {@link Windows#gapsDoubting}. This works on a copy. */
  List<Verdict.Gap> gapsDoubting(Binding binding) {
    long timeNs = engine.cutNs(rule) + 1;
    RuleGaps gaps = gapDoubts.of(rule);
    BindingWindows copy = copyOf(binding);
    WindowDoubt doubt = copy.doubt;
    doubt.review(plan(timeNs), gaps, copy.logs, timeNs);
    boolean isInRun = timeNs <= doubt.run.endNs(plan, gaps, timeNs);
    List<Verdict.Gap> blamed = blamed(doubt, isInRun);
    long fromNs = reachNs(doubt, gaps, isInRun ? doubt.run.fromNs() : timeNs, timeNs);
    blamed.addAll(RuleGaps.describe(gaps.hiding(plan.eventsFed(), fromNs, timeNs)));
    return blamed;
  }

  /**
   * Whether an event that is later in the trace, and reads a window, may have come before a failure
   * of a rule with instances. Races try it with its stamped values, which it would not then have.
   */
  private boolean mayBeOvertaken(
      BindingWindows owner, @Nullable WindowStep step, long latestNs, @Nullable Integer source) {
    if (!plan.keepsInstances || (step != null && plan.countsLikeEvents(step.timeNs))) {
      return false;
    }
    Stream<WindowStep> racers =
        step != null && source != null
            ? new StepRanges(plan, step).laterRacers()
            : owner.steps.subList(owner.reached, owner.steps.size()).stream()
                .takeWhile(later -> later.timeNs - owner.worstErrorNs < latestNs)
                .filter(later -> !later.isOutOfPlace && later.earliestNs < latestNs)
                .filter(later ->
                    source == null || !later.sharesOrderWith(engine.sources().incarnation(source)));
    return racers.anyMatch(later -> plan.readsWindow(later.route.trigger()));
  }

  /** Stores what the rule has had up to its new cut, and forgets what can no longer matter. */
  void advanced(long cutNs) {
    if (current != null && current.timeNs > cutNs) {
      return;
    }

    save(cutNs);
    forgetStretch();
    int reviewed = 0;
    for (Binding due; (due = map.firstDueBy(Math.min(cutNs, Timer.NEVER - 1))) != null; ) {
      open.peek(due).save(plan(cutNs), gapDoubts.of(rule), cutNs, fields);
      if (++reviewed % REVIEWS_BETWEEN_RELIEFS == 0) {
        relieve();
      }
    }
    relieve();
    map.trim();
  }

  /** Does the same for a rule that has had part of the instant after its cut. */
  void storeSteps() {
    if (current != null) {
      WindowPlan now = plan(current.timeNs);
      open.close(owner -> owner.save(now, gapDoubts.of(rule), engine.cutNs(rule), fields));
      forgetStretch();
      relieve();
    }
  }

  void forgetUnapplied() {
    if (current == null && !engine.isInterrupted(rule)) {
      forgetStretch();
    }
  }

  private void save(long cutNs) {
    WindowPlan now = plan(cutNs);
    open.close(owner -> owner.save(now, gapDoubts.of(rule), cutNs, fields));
  }

  void relieve() {
    map.relieve(engine.spillSpace().budget().isShortForMaps());
  }
}
