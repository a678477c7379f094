package io.slicewatch.engine.windows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.engine.gaps.RuleShape;
import io.slicewatch.engine.gaps.SavedEntries;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One engine's sliding windows.
 *
 * <p>A window belongs to a binding and not to an instance, so it is kept beside the rows. Just
 * before a step, each window's value is appended to the event as a field. Rows, races and gaps then
 * treat the rule like any other, with the values that the stamped order gives. That the true values
 * may differ is weighed only when a step fails, or where a window steers an instance: see {@link
 * #doubt}.
 *
 * <p>What windows hold is off the heap between stretches, counts as the engine's memory, and goes
 * to disk when that is short. A rule with no window costs nothing here.
 */
public final class Windows {
  private final EngineCore engine;
  private final Supplier<Doubts> gaps;
  private final StepDigests sink;
  private final Room room = new Room();
  private final Map<Integer, RuleWindows> byRule = new TreeMap<>();
  private final BitSet windowed = new BitSet();
  private int rulesSeen;
  private @Nullable Frame frame;

  public Windows(EngineCore engine, Supplier<Doubts> gaps, StepDigests sink) {
    this.gaps = gaps;
    this.sink = sink;
    this.engine = engine;
  }

  /**
   * Gives values to the events that races are about to be tried with. Returns how far the rules may
   * go, which is short of any step that an event past the horizon could have come before.
   *
   * @see io.slicewatch.engine.Lookahead#prepare
   */
  public long lookAhead(EventBlock around, BitSet rules, long stopNs, long horizonNs) {
    Program program = engine.program();
    for (; rulesSeen < program.rules().size(); rulesSeen++) {
      windowed.set(rulesSeen, program.rule(rulesSeen).hasWindows());
    }
    long untilNs = stopNs;
    for (int rule = windowed.nextSetBit(0); rule >= 0; rule = windowed.nextSetBit(rule + 1)) {
      untilNs =
          rules.get(rule) ? Math.min(untilNs, of(rule).lookAhead(around, horizonNs)) : untilNs;
    }
    return untilNs;
  }

  /**
   * Enters an event in its windows, just before its step, and gives the block its values. Returns
   * false if the step can do nothing.
   */
  public boolean apply(Route route, EventBlock block, int event) {
    return !route.appliesAt(block.timeNs(event))
        || of(route.rule().index()).apply(route, block, event);
  }

  /** Hears of an event that binds only some parameters, and so enters no window. */
  public void applyParents(Route route, EventBlock block, int event) {
    long timeNs = block.timeNs(event);
    // A reader reaches only one of the engines that have its children.
    if (RuleShape.mintedMask(route) != 0
        && !route.isReader()
        && block.flags(event) == 0
        && route.rule().isAtSecondLevel(timeNs)) {
      of(route.rule().index()).mintParent(route, block, event);
    }
  }

  /**
   * Says what a rule's windows leave open about a failure, while its step is being taken.
   *
   * @param step null for a deadline, or for an event that binds only some parameters
   * @param latestNs the last moment at which that may truly have come
   * @param source that of the event, or null for a deadline, and where another order has the
   *     failure at another step
   */
  public IndirectDoubt doubt(
      int rule,
      Binding binding,
      @Nullable WindowStep step,
      long timeNs,
      long latestNs,
      @Nullable Integer source) {
    return of(rule).doubt(binding, step, timeNs, latestNs, source);
  }

  /**
   * Returns the step that was noted in a block for an event, or null if its route has no windows.
   */
  public static @Nullable WindowStep stepOf(EventBlock block, int event, Route route) {
    return (WindowStep) block.windowStep(event, route);
  }

  /** Some of what puts a binding in doubt through its windows, at its rule's cut. */
  public List<Verdict.Gap> gapsDoubting(int rule, Binding binding) {
    RuleVersion version = engine.program().rule(rule);
    return version.hasWindows() && engine.cutNs(rule) < version.untilNs()
        ? of(rule).gapsDoubting(binding)
        : List.of();
  }

  /** Whether a replaced text still follows keys whose windows were in use at the edit. */
  public boolean lingers(int rule) {
    return keys(rule) > 0
        && engine.cutNs(rule) < engine.program().rule(rule).windowsLingerUntilNs();
  }

  /** Finds, among some gaps, those whose dismissal would still change a binding's doubt. */
  public Chore findNamedGaps(LongPredicate isWanted, LongConsumer taker) {
    for (RuleVersion version : engine.program().rules()) {
      if (version.hasWindows() && engine.cutNs(version.index()) < version.untilNs()) {
        taker.accept(RuleGaps.unsureId(version));
        taker.accept(RuleGaps.unnamedDropsId(version));
      }
    }
    return Chore.inOrder(
        List.copyOf(byRule.values()).stream()
            .<Supplier<Chore>>map(each -> () -> each.findDrops(isWanted, taker))
            .iterator());
  }

  /** Hears that a rule's cut has moved. No address of a row may be held. */
  public void advanced(int rule, long cutNs) {
    RuleWindows windows = byRule.isEmpty() ? null : byRule.get(rule);
    if (windows != null && cutNs >= engine.program().rule(rule).untilNs()) {
      byRule.remove(rule);
      windows.map.clear();
    } else if (windows != null) {
      windows.advanced(cutNs);
    }
  }

  /** Forgets the stretches that were looked ahead at, and then not applied. */
  public void forgetUnapplied() {
    byRule.values().forEach(RuleWindows::forgetUnapplied);
  }

  /** See {@link io.slicewatch.engine.Lookahead#storeSteps}. */
  public void storeSteps(BitSet rules) {
    byRule.forEach((rule, windows) -> {
      if (rules.get(rule) && !engine.isInterrupted(rule)) {
        windows.storeSteps();
      }
    });
  }

  private RuleWindows of(int rule) {
    RuleWindows windows = byRule.get(rule);
    if (windows == null) {
      frame = frame == null ? new Frame() : frame;
      windows = new RuleWindows(engine, gaps.get(), sink, rule, room, frame);
      byRule.put(rule, windows);
    }
    return windows;
  }

  /** Copies the windows of the bindings in part of the engine's range. */
  public SavedEntries snapshotEntries(PositionRange part) {
    SavedEntries saved = new SavedEntries(room);
    byRule.forEach((rule, windows) -> saved.add(rule, 0, windows.map, isIn(part, rule)));
    return saved;
  }

  /** Takes in one piece of those. */
  public void restoreEntries(byte[] piece) {
    ByteReader in = new ByteReader(piece, 0, piece.length);
    int rule = in.readCount();
    if (rule >= engine.program().rules().size() || in.readCount() != 0) {
      throw new IllegalArgumentException("a snapshot has windows of a rule that the program lacks");
    }
    of(rule).map.read(in, isIn(engine.range(), rule));
    of(rule).relieve();
  }

  private Predicate<Binding> isIn(PositionRange part, int rule) {
    Program program = engine.program();
    RuleVersion version = program.rule(rule);
    return key -> part.overlaps(key.project(version.fullMask()).range(program, version));
  }

  /** Returns for how many bindings a rule has windows. */
  public long keys(int rule) {
    RuleWindows windows = byRule.get(rule);
    return windows == null ? 0 : windows.map.size();
  }

  /** Returns the memory that is held. */
  public long bytes() {
    return room.usedBytes();
  }

  /** See {@link Room#unsavedBytes}. */
  public long unsavedBytes() {
    return room.unsavedBytes();
  }

  /** Frees what is held. */
  public void close() {
    byRule.values().forEach(windows -> windows.map.clear());
    byRule.clear();
  }
}
