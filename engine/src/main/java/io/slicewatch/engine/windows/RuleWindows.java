package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.Room;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One rule version's windows, for all the bindings of one engine. */
final class RuleWindows {
  private static final String UNSETTLED =
      "window: error bounds or dropped events leave open which events a window held, and the rule may not be broken by all that it could have";

  private static final int REVIEWS_BETWEEN_RELIEFS = 4096;

  final SpillingMap map;

  private final EngineCore engine;
  private final int rule;
  private final Frame frame;
  private final ByteWriter fields = new ByteWriter(64);
  private WindowPlan plan;
  private final OpenEntries<BindingWindows> open;

  /** The next steps of a block, which have their windows and have yet to enter them. */
  private final ArrayDeque<WindowStep> fetched = new ArrayDeque<>();

  /** The steps that have been looked ahead at, and that the rule's rows have yet to reach. */
  private final ArrayDeque<WindowStep> coming = new ArrayDeque<>();

  private @Nullable WindowStep current;
  private int[] offsets = {};

  RuleWindows(EngineCore engine, int rule, Room room, Frame scratch) {
    this.engine = engine;
    this.rule = rule;
    this.frame = scratch;
    this.map = new SpillingMap(room, engine.program(), new int[0], engine.spillSpace());
    this.plan = new WindowPlan(engine.program().rule(rule));
    this.open = new OpenEntries<>(map, binding -> new BindingWindows(binding, plan, map));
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

  /** Takes in an event of a stretch, or one from around it, before the rule's rows do. */
  void lookAt(Route route, EventBlock block, int event) {
    WindowStep step = enter(route, block, event);
    block.setWindowStep(event, route, step);
    if (step.timeNs > engine.cutNs(rule)) {
      coming.add(step);
    } else {
      step.owner.reached++;
    }
  }

  /** Takes in the event that the rule's rows are about to. It may be given again. */
  void apply(Route route, EventBlock block, int event) {
    WindowStep step = current;
    if (step == null || !step.isOf(route, block, event)) {
      step = coming.peek();
      step =
          step != null && step.isOf(route, block, event)
              ? coming.remove()
              : enter(route, block, event);
      current = step;
      reach(step, (block.flags(event) & EventBlock.LATE) != 0);
    }
    block.setWindowStep(event, route, step);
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
          locateFields(route, block, event);
          BindingWindows owner = open.add(Binding.of(route, block.bytes(event), offsets));
          fetched.add(new WindowStep(owner, route, engine.sources(), block, event));
        }
      }
    }
    List<Binding> chunks = new ArrayList<>();
    for (BindingWindows owner : open.readAdded()) {
      owner.addFarChunks(chunks);
    }
    map.warm(chunks);
  }

  private static boolean takes(Route route, EventBlock block, int event) {
    return route.type().index() == block.type(event)
        && route.hasWindows()
        && route.appliesAt(block.timeNs(event));
  }

  /** Fills {@link #offsets}, and returns where the event's fields end. */
  private int locateFields(Route route, EventBlock block, int event) {
    int count = route.type().fieldTypes().length;
    offsets = offsets.length < count ? new int[count] : offsets;
    return route
        .type()
        .locateFields(block.bytes(event), block.offset(event), block.flags(event) != 0, offsets);
  }

  private WindowStep enter(Route route, EventBlock block, int event) {
    WindowStep step = stepOf(route, block, event);
    BindingWindows owner = step.owner;
    byte[] bytes = block.bytes(event);
    int offset = block.offset(event);
    fields.clear();
    fields.writeRaw(bytes, offset, locateFields(route, block, event) - offset);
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

  private void reach(WindowStep step, boolean isLate) {
    BindingWindows owner = step.owner;
    owner.reached = step.place + 1;
    for (int window = 0; window < owner.logs.length; window++) {
      WindowLog log = owner.logs[window];
      log.applied = step.ends[window];
      if ((step.mayHaveEntered >>> window & 1) != 0) {
        log.lastDropNs = Math.max(log.lastDropNs, step.latestNs);
      }
    }
    if (!plan.steers) {
      return;
    }
    StepRanges ranges = new StepRanges(plan(step.timeNs), step);
    // A late event may have been in the windows of steps that have been taken.
    boolean isInDoubt =
        step.isDropped ? isLate && step.mayHaveEntered != 0 : ranges.leavesInstanceOpen();
    if (isInDoubt || ranges.mayWrite()) {
      if (!owner.isInRunAt(step.timeNs, plan)) {
        owner.runFromNs = step.timeNs;
        owner.isRunInDoubt = false;
      }
      owner.runUntilNs = step.timeNs;
      owner.isRunInDoubt |= isInDoubt;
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
    boolean isInRun = now.steers && owner.isInRunAt(timeNs, now);
    boolean isSettled =
        !(isInRun && owner.isRunInDoubt) && !mayBeOvertaken(owner, step, latestNs, source);
    boolean needsEveryEvent = now.steers;
    if (step != null && isSettled) {
      StepRanges ranges = new StepRanges(now, step);
      boolean holdsAnyway = !now.steers && ranges.isSettled(true);
      needsEveryEvent = !holdsAnyway;
      isSettled = holdsAnyway || ranges.isSettled(false);
    }
    long lifeNs = Times.plus(now.quietLifeNs, now.version.addedWaitNs(Long.MIN_VALUE, timeNs));
    long reachNs =
        now.steers
            ? Times.plus(now.longestNs, Times.plus(lifeNs, WindowPlan.SLACK_NS))
            : now.longestNs;
    long fromNs = isInRun ? owner.runFromNs : step != null ? step.earliestNs : timeNs;
    return new IndirectDoubt(
        isSettled ? null : UNSETTLED,
        needsEveryEvent ? now.eventsFed() : List.of(),
        Math.max(0, Times.plus(fromNs, -reachNs)));
  }

  /**
   * Whether an event that is later in the trace, and reads a window, may have come before a failure
   * of a rule with instances. Races try it with its stamped values, which it would not then have.
   */
  private boolean mayBeOvertaken(
      BindingWindows owner, @Nullable WindowStep step, long latestNs, @Nullable Integer source) {
    if (!plan.keepsInstances || (step != null && plan.countsLikeEvents)) {
      return false;
    }
    Stream<WindowStep> racers =
        step != null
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
      open.peek(due).save(plan(cutNs), cutNs, fields);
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
      open.close(owner -> owner.save(now, engine.cutNs(rule), fields));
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
    open.close(owner -> owner.save(now, cutNs, fields));
  }

  void relieve() {
    map.relieve(engine.spillSpace().budget().isNearlyFull());
  }
}
