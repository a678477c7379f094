package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.engine.gaps.SavedEntries;
import io.slicewatch.engine.races.PartlyLate;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.windows.WindowPlan;
import io.slicewatch.engine.windows.WindowStep;
import io.slicewatch.engine.windows.Windows;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One engine's look-ups.
 *
 * <p>A rule with look-ups lies whole at one position, so one engine gets every event that it needs,
 * in order. Here each becomes an event of a {@linkplain Route#joinedType joined type}, which has
 * the looked-up fields too. Rows, windows, races and gaps see only those, and treat the rule like
 * any other. That a match may truly have been another is weighed when a step fails: see {@link
 * MatchDoubts}.
 *
 * <p>This stands in front of the engine's lookahead for races, which must be shown the joined
 * events. An engine that has no such rule pays one test of a bit set for each block.
 */
public final class Lookups implements Lookahead {
  /** How the reason of a verdict starts if an event had no match, or may have had another. */
  public static final String NO_MATCH = "no match: ";

  public static final String UNSURE = "look-up: ";

  private final EngineCore engine;
  private final Doubts gaps;
  private final Races races;
  private final Windows windows;
  private final StepDigests sink;
  private final Room room = new Room();
  private final Map<Integer, RuleLookups> byRule = new TreeMap<>();

  /** The rules with look-ups that lie in the engine's range. */
  private final BitSet owned = new BitSet();

  private int rulesSeen;

  /** Whether the last stretch ended at a partly late event, and so not for want of input. */
  private boolean isCutShort;

  private EventBlock shown = new EventBlock(0);
  private EventBlock joined = new EventBlock(0);

  /** Serves an engine, which it does not call before the engine calls it. */
  public Lookups(EngineCore engine, Doubts gaps, Races races, Windows windows, StepDigests sink) {
    this.windows = windows;
    this.engine = engine;
    this.gaps = gaps;
    this.races = races;
    this.sink = sink;
  }

  /** Whether late events could have spared a failure through a look-up or a window. */
  public static boolean couldSpare(RuleVersion rule, GapNotice.Stretch news, long failedNs) {
    return (RuleGaps.couldChangeMatch(rule.written(), news.gap())
            && failedNs <= lastMatchedEffectNs(rule, news))
        || (rule.hasWindows() && new WindowPlan(rule).couldSpare(news, failedNs));
  }

  /** By when another match has no more effect. Steps may renew that on an instance for ever. */
  private static long lastMatchedEffectNs(RuleVersion rule, GapNotice.Stretch news) {
    Rule text = rule.written();
    boolean isBounded = text.openingTriggers().isEmpty() && rule.isAtSecondLevel(news.atNs());
    return isBounded
        ? Times.plus(
            Times.plus(news.untilNs(), Durations.longestNs(text)), 2L * Protocol.MAX_ERROR_NS)
        : Long.MAX_VALUE;
  }

  private BitSet owned() {
    for (; rulesSeen < engine.program().rules().size(); rulesSeen++) {
      RuleVersion rule = engine.program().rule(rulesSeen);
      owned.set(
          rulesSeen, rule.hasLookups() && engine.range().contains(rule.layout().basePosition()));
    }
    return owned;
  }

  private RuleLookups of(int rule) {
    return byRule.computeIfAbsent(
        rule, _ -> new RuleLookups(engine, gaps, rule, room, sink, this::of));
  }

  /** Those of some rules that are here, and have started by a time. */
  private List<RuleLookups> among(BitSet rules, long timeNs) {
    return !owned().intersects(rules)
        ? List.of()
        : owned.stream()
            .filter(rule -> rules.get(rule) && hasStarted(rule, timeNs))
            .mapToObj(this::of)
            .toList();
  }

  private boolean hasStarted(int rule, long timeNs) {
    long fromNs = engine.program().rule(rule).fromNs();
    return fromNs <= timeNs && fromNs != AppliedRules.PENDING;
  }

  @Override
  public long prepare(EventBlock around, BitSet rules, long cutNs, long stopNs, long horizonNs) {
    long lastNs =
        engine.program().rule(rules.nextSetBit(0)).isAtSecondLevel(cutNs)
            ? new PartlyLate(engine.sources(), around).hideFromSteps(around, cutNs)
            : Long.MAX_VALUE;
    long untilNs = joinAndPrepare(around, rules, cutNs, Math.min(stopNs, lastNs), horizonNs);
    isCutShort = untilNs == lastNs;
    return untilNs;
  }

  private long joinAndPrepare(
      EventBlock around, BitSet rules, long cutNs, long stopNs, long horizonNs) {
    List<RuleLookups> some =
        around.size() == 0 ? List.of() : among(rules, around.timeNs(around.size() - 1));
    if (some.isEmpty()) {
      return races.prepare(around, rules, cutNs, stopNs, horizonNs);
    }
    int first = around.firstAfter(cutNs, 0);
    long knownNs = horizonNs;
    long untilNs = stopNs;
    for (RuleLookups each : some) {
      long ownNs = each.join(around, first, horizonNs);
      knownNs = Math.min(knownNs, ownNs);
      untilNs = Math.min(untilNs, each.stopNs(ownNs));
    }
    if (untilNs > cutNs) {
      untilNs = races.prepare(withJoined(around, first, some), rules, cutNs, untilNs, knownNs);
    } else {
      races.noteUnseen(ErrorGrade.EXACT, cutNs);
      untilNs = cutNs;
    }
    long racingFromNs = racingFromNs(around, untilNs);
    for (RuleLookups each : some) {
      each.admit(racingFromNs, rules.get(each.rule) ? untilNs : cutNs);
    }
    return untilNs;
  }

  private EventBlock withJoined(EventBlock around, int first, List<RuleLookups> some) {
    int size = around.size() + some.stream().mapToInt(each -> each.mostShown(first)).sum();
    shown = shown.capacity() < size ? new EventBlock(size + size / 2) : shown;
    for (int event = 0; event < around.size(); event++) {
      if (engine.program().type(around.type(event)).stepRoutes().length > 0) {
        shown.addAs(
            around,
            event,
            around.type(event),
            around.bytes(event),
            around.offset(event),
            around.traceOffset(event));
      }
      for (int i = 0; i < some.size(); i++) {
        some.get(i).show(around, event, shown);
      }
    }
    return shown;
  }

  /** The time of the first event that may have happened after a time, or after a later event. */
  private static long racingFromNs(EventBlock around, long timeNs) {
    long earliestNs = timeNs;
    for (int event = around.firstAfter(timeNs, 0); event < around.size(); event++) {
      earliestNs = Math.min(earliestNs, around.earliestNs(event));
    }
    int event = 0;
    while (event < around.size() && around.latestNs(event) < earliestNs) {
      event++;
    }
    return event == around.size() ? Long.MAX_VALUE : around.timeNs(event);
  }

  @Override
  public void applied() {
    races.applied();
    windows.forgetUnapplied();
    byRule.values().forEach(RuleLookups::applied);
    shown.clear();
  }

  @Override
  public void storeSteps(BitSet rules) {
    windows.storeSteps(rules);
    byRule.values().stream().filter(each -> rules.get(each.rule)).forEach(RuleLookups::storeSteps);
  }

  @Override
  public void dropArrays() {
    races.dropArrays();
    shown = new EventBlock(0);
    joined = new EventBlock(0);
  }

  @Override
  public boolean isIdle() {
    return races.isIdle();
  }

  @Override
  public boolean isIdle(int rule, long untilNs) {
    return races.isIdle(rule, untilNs);
  }

  @Override
  public void await(BitSet rules, long frontierNs) {
    if (!isCutShort) {
      races.await(rules, frontierNs);
    }
    isCutShort = false;
  }

  @Override
  public boolean awaits(int rule, long frontierNs) {
    return races.awaits(rule, frontierNs);
  }

  /**
   * Takes each block that the engine is given, and gives the engine what its look-ups make of it.
   */
  public void apply(EventBlock block, BitSet rules) {
    if (block.size() > 0 && !block.equals(joined)) {
      for (RuleLookups each : among(rules, block.timeNs(block.size() - 1))) {
        joined = joined.capacity() < block.size() ? new EventBlock(block.capacity()) : joined;
        each.apply(block, joined);
      }
    }
  }

  /** Hears that a notice has arrived, before its place is reached. */
  public void foresee() {
    byRule.values().forEach(each -> each.doubts.forgetGaps());
  }

  /** Takes a notice at its place, and passes it on to the reasoning about gaps. */
  public void notice(int rule, GapNotice notice) {
    Runnable tellGaps = () -> gaps.notice(rule, notice);
    if (owned().get(rule) && hasStarted(rule, notice.atNs())) {
      of(rule).doubts.notice(notice, tellGaps);
    } else {
      tellGaps.run();
    }
  }

  /** Says what look-ups leave open about the failure of an event, while its step is being taken. */
  public IndirectDoubt doubt(
      int rule, Binding binding, EventBlock block, int event, long latestNs) {
    of(rule).doubts.reach(block, event);
    return of(rule).doubts.doubt(binding, true, block.timeNs(event), latestNs);
  }

  /** Does the same for a deadline. */
  public IndirectDoubt doubt(int rule, Binding binding, long deadlineNs, long latestNs) {
    of(rule).doubts.reach(deadlineNs);
    return of(rule).doubts.doubt(binding, false, deadlineNs, latestNs);
  }

  /** Hears of an event's windows, before its step. */
  public void weighWindows(int rule, WindowStep step, EventBlock block, int event) {
    MatchDoubts doubts = of(rule).doubts;
    if (doubts.isFirstRisk(step, block.timeNs(event))) {
      doubts.reach(block, event);
      doubts.noteRisk(block.timeNs(event));
    }
  }

  /**
   * Hears of the variables that a step has set.
   *
   * @param block null for a deadline
   */
  public void weighVariables(int rule, Frame step, @Nullable EventBlock block, int event) {
    MatchDoubts doubts = of(rule).doubts;
    if (doubts.isFirstRisk(step, step.timeNs())) {
      if (block == null) {
        doubts.reach(step.timeNs());
      } else {
        doubts.reach(block, event);
      }
      doubts.noteRisk(step.timeNs());
    }
  }

  /** Some of what puts a binding in doubt through a match, at its rule's cut. */
  public List<Verdict.Gap> gapsDoubting(int rule, Binding binding) {
    RuleLookups lookups = byRule.get(rule);
    return lookups == null ? List.of() : lookups.doubts.gapsDoubting(binding);
  }

  /** Hears that a rule's cut is about to move. No address of a row may be held. */
  public void advance(int rule, long cutNs) {
    RuleLookups lookups = byRule.isEmpty() ? null : byRule.get(rule);
    if (lookups != null && cutNs != EngineCore.ABANDONED) {
      lookups.advance(cutNs);
    }
    if (lookups != null && cutNs >= engine.program().rule(rule).untilNs()) {
      byRule.remove(rule);
      lookups.close();
    }
  }

  /** See {@link Windows#relieve}. */
  public void relieve() {
    byRule.values().forEach(RuleLookups::relieve);
  }

  /** Copies the look-ups of the rules that lie in part of the engine's range. */
  public SavedEntries snapshotEntries(PositionRange part) {
    SavedEntries saved = new SavedEntries(room);
    byRule.values().stream()
        .filter(each -> part.contains(engine.program().rule(each.rule).layout().basePosition()))
        .forEach(each -> each.save(saved));
    return saved;
  }

  /** Takes in one piece of those. */
  public void restoreEntries(byte[] piece) {
    ByteReader in = new ByteReader(piece, 0, piece.length);
    int rule = in.readCount();
    if (rule >= engine.program().rules().size()) {
      throw new IllegalArgumentException(
          "a snapshot has look-ups of a rule that the program lacks");
    } else if (owned().get(rule)) {
      of(rule).restore(in);
    }
  }

  /**
   * Whether a rule that lies here lay outside a snapshot, which then lacks the gaps made of its
   * late events.
   */
  public boolean isSavedElsewhere(int rule, PositionRange snapshot) {
    return owned().get(rule)
        && !snapshot.contains(engine.program().rule(rule).layout().basePosition());
  }

  /** Whether a rule has look-ups, and lies in another engine. */
  public boolean isElsewhere(int rule) {
    return engine.program().rule(rule).hasLookups() && !owned().get(rule);
  }

  /** Returns how many keys a rule can look up. */
  public long keys(int rule) {
    RuleLookups lookups = byRule.get(rule);
    return lookups == null ? 0 : lookups.keys();
  }

  /** Returns the memory that is held off the heap. */
  public long bytes() {
    return room.usedBytes();
  }

  /** See {@link Room#unsavedBytes}. */
  public long unsavedBytes() {
    return room.unsavedBytes();
  }

  /** Frees what is held. */
  public void close() {
    byRule.values().forEach(RuleLookups::close);
    byRule.clear();
  }
}
