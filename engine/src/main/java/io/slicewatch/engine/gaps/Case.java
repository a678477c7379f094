package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that could be true of one binding, with one belief for each of the rule's levels.
 *
 * <p>At the levels inside the binding these describe the instances that it would copy, and at its
 * own level its instance. At deeper levels they describe any binding that extends it and has had no
 * event of its own. Only events inside the binding affect any of this, so a case needs no other
 * case and no row, and comes out the same in whichever shard it is.
 */
final class Case {

  /**
   * The moves of the binding's own instance: in the engine's row, and in every world.
   *
   * @param wasAstray whether dropped events had left the plain worlds other than the rows
   */
  record Outcome(Move inRow, List<Move> moves, boolean wasAstray) {
    static final Outcome NOTHING =
        new Outcome(Move.staying(World.NONE), List.of(Move.staying(World.NONE)), false);

    /** Whether the step may get a violation, now or once a gap proves empty. */
    boolean mayBeReported() {
      return inRow.fails() || moves.stream().allMatch(move -> move.fails() || !move.to().isPlain());
    }
  }

  /** Hears how each level's row takes a step. */
  interface RowListener {
    void moved(int level, Step step, Move move);
  }

  /** Hears of each deadline that a case passes. */
  interface TimerListener {
    TimerListener NOBODY = (_, _, _) -> {};

    void fired(Case doubt, Outcome outcome, long deadlineNs);
  }

  final RuleShape shape;
  final Binding binding;

  /** What the engine's rows hold, which follow accepted events alone. Each has one world. */
  Belief[] base;

  Belief[] possible;

  /** The earliest time at which a timer or a hidden event is still to be considered. */
  long nextNs;

  /** The time of the last event. */
  long touchedNs;

  /** When to ask next whether the case is still needed. */
  long reviewNs = Timer.NEVER;

  /** Whether the binding has been called inconclusive because of a dropped event. */
  boolean reported;

  /**
   * Whether the errors of clocks may have decided a step since a dropped event. The search for
   * races follows the rows, so it never sees a failure that only the dropped event leads to.
   */
  boolean hasInexactTimes;

  DropDivergence dropDivergence = DropDivergence.NONE;
  StepErrors stepErrors = StepErrors.NONE;

  /** The first deadline that the last step met, and may have ended. It is not stored. */
  private long metDeadlineNs = Timer.NEVER;

  /** Whether the last step was a plain world's deadline, and not a mere review. Nor is this. */
  private boolean hasFired;

  /** How many of its steps may have been reported since it was opened or read. */
  private int reports;

  RowListener rowListener = (_, _, _) -> {};

  /** How many events it has taken since a dropped one left a total unknown. */
  int stepsWithLostTotal;

  /** Whether a plain world may have failed at some unknown moment, since this was last cleared. */
  boolean mayHaveFailed;

  /** The first and the latest dropped events that the plain worlds rest on. */
  List<Stretch> drops = List.of();

  Case(RuleShape shape, Binding binding, Belief[] base, Belief[] possible, long nextNs) {
    this.shape = shape;
    this.binding = binding;
    this.base = base;
    this.possible = possible;
    this.nextNs = nextNs;
    this.touchedNs = nextNs;
  }

  static Belief[] nothing(RuleShape shape) {
    Belief[] chain = new Belief[shape.levels.length];
    Arrays.fill(chain, Belief.NONE);
    return chain;
  }

  /** Returns the case of a binding that extends this one and has had no event of its own. */
  Case extendedTo(Binding longer) {
    Case extended = new Case(shape, longer, base.clone(), possible.clone(), nextNs);
    extended.drops = drops;
    extended.hasInexactTimes = hasInexactTimes;
    extended.dropDivergence = dropDivergence.onlyHastened(false);
    extended.stepErrors = stepErrors;
    return extended;
  }

  /** The world of the engine's row for this very binding. */
  World row() {
    int level = shape.levelOf(binding.mask());
    return level < 0 ? World.NONE : base[level].only();
  }

  /** Whether a level's belief is about this binding, or about those that extend it. */
  boolean isAbout(int level) {
    return RuleShape.inside(binding.mask(), shape.levels[level]);
  }

  /** Whether nothing is possible but what the engine's rows say. */
  boolean agreesWithRows() {
    return isWithin(base);
  }

  /** Whether some plain world differs from the rows. */
  boolean isAstray() {
    for (int level = 0; level < possible.length; level++) {
      if (!base[level].covers(possible[level].keeping(_ -> false))) {
        return true;
      }
    }
    return false;
  }

  /** Whether an event at a time may race with an earlier one, or the end of a drop's effect. */
  boolean isSettling(long timeNs) {
    return timeNs < settledNs();
  }

  long settledNs() {
    long racingNs =
        Times.plus(
            Math.max(stepErrors.racingNs(), stepErrors.firedNs()), Protocol.MAX_ERROR_NS + 1L);
    return drops.isEmpty() ? racingNs : Math.max(racingNs, dropDivergence.overNs());
  }

  /** What the hidden worlds rest on, if there are any. */
  @Nullable Cause hiddenCause() {
    return IntStream.range(0, possible.length)
        .filter(this::isAbout)
        .mapToObj(level -> possible[level].hidden())
        .flatMap(List::stream)
        .map(world -> Objects.requireNonNull(world.cause()))
        .reduce(Cause::join)
        .orElse(null);
  }

  /** Lets the instances that an event with some parameters can reach be anything at all. */
  void blur(int mask, @Nullable Cause cause) {
    stepErrors = stepErrors.tangled();
    blurHiddenOrders(mask, cause);
  }

  /** Does the same for a race whose order matters only to instances that gaps have changed. */
  void blurHiddenOrders(int mask, @Nullable Cause cause) {
    if (cause != null && cause.fromNs() > nextNs) {
      stepErrors = stepErrors.racingUntil(cause.untilNs());
    }
    Belief[] anything = shape.anything.at(nextNs);
    for (int level = 0; level < possible.length; level++) {
      if (RuleShape.inside(mask, shape.levels[level])) {
        List<World> worlds = anything[level].worlds();
        possible[level] =
            possible[level].join(worlds.stream().map(w -> w.restingOn(cause)).toList());
      }
    }
  }

  /**
   * Whether an event may have come before one of its late ones. The search for races cannot tell,
   * since it may have let go of events that old.
   */
  boolean racesWithLate(Occasion.Event event) {
    return !drops.isEmpty() && event.earliestNs() < stepErrors.lateNs();
  }

  /** Notes an event that is taken while astray, or that makes it so. */
  void strayThrough(Occasion.Event event) {
    dropDivergence = dropDivergence.until(event.latestNs());
    stepErrors = stepErrors.withError(event.errorNs());
    long reachNs = Value.later(event.timeNs(), 2L * Protocol.MAX_ERROR_NS);
    hasInexactTimes |=
        stepErrors.errorNs() > 0
            && (shape.readsTime || Math.min(metDeadlineNs, firstPlainDeadlineNs()) <= reachNs);
  }

  long firstPlainDeadlineNs() {
    long firstNs = Timer.NEVER;
    for (Belief belief : possible) {
      for (World world : belief.worlds()) {
        firstNs = world.isPlain() ? Math.min(firstNs, world.deadlineNs().low()) : firstNs;
      }
    }
    return firstNs;
  }

  /**
   * Notes a deadline that is passed astray. An event just after it may have come first, by the
   * bounds of the steps so far or by its own.
   */
  void strayThrough(long deadlineNs, BooleanSupplier mayBeOvertaken) {
    if (!hasFired) {
      return;
    }
    stepErrors = stepErrors.firedAt(deadlineNs);
    if (stepErrors.errorNs() > 0 || mayBeOvertaken.getAsBoolean()) {
      hasInexactTimes = true;
      dropDivergence = dropDivergence.until(Value.later(deadlineNs, Protocol.MAX_ERROR_NS)).raced();
    }
  }

  /**
   * Adds what hidden events may do at this moment, if a gap lies within the bounds of an event but
   * not at its stamp.
   */
  void allowForGapsAround(Timeline timeline, Occasion.Event event) {
    allowForGapsAround(timeline, event.earliestNs(), event.timeNs(), event.errorNs());
  }

  private void allowForGapsAround(Timeline timeline, long earliestNs, long timeNs, long errorNs) {
    long types = timeline.hiddenBetween(earliestNs, timeNs);
    if ((types & ~timeline.hiddenBetween(timeNs, timeNs)) != 0) {
      Belief[] met =
          new Drift(shape, binding.mask(), types, timeNs, timeNs, timeNs - 1).carry(possible);
      possible = new Belief[met.length];
      Arrays.setAll(
          possible, level -> met[level].widened(errorNs).keeping(possibleAt(timeline, earliestNs)));
    }
  }

  /** Returns the worlds after an event, if gaps that start within its bound held earlier ones. */
  Belief[] afterEarlier(Cause coming, Step step, Occasion.Event event) {
    long timeNs = event.timeNs();
    long latestNs = Math.max(event.latestNs(), coming.untilNs());
    Drift drift = new Drift(shape, binding.mask(), coming.types(), timeNs, latestNs, latestNs - 1);
    Case other = new Case(shape, binding, base, drift.visit(possible), timeNs);
    other.take(step, false);
    return other.possible;
  }

  /** Adds the hidden ones of those, once it has taken the event. */
  void allowFor(Cause coming, Belief[] worlds) {
    stepErrors = stepErrors.racingUntil(coming.untilNs());
    for (int level = 0; level < possible.length; level++) {
      List<World> hidden = worlds[level].hidden();
      hidden.replaceAll(world -> {
        Cause cause = Objects.requireNonNull(world.cause());
        return cause.untilNs() >= nextNs ? world.restingOn(cause.join(coming)) : world;
      });
      possible[level] = possible[level].join(hidden);
    }
  }

  boolean isWithin(Belief[] wider) {
    for (int level = 0; level < possible.length; level++) {
      if (isAbout(level) && !wider[level].covers(possible[level])) {
        return false;
      }
    }
    return true;
  }

  /** Whether each level has one world, with every value known. */
  boolean isCertain() {
    return Arrays.stream(possible).allMatch(Belief::isExact);
  }

  /** Whether only a hidden event could have given the binding, or one under it, an instance. */
  boolean hasNoPlainInstance() {
    for (int level = 0; level < possible.length; level++) {
      for (World world : isAbout(level) ? possible[level].worlds() : List.<World>of()) {
        if (world.isPlain() && world.state() != World.ABSENT) {
          return false;
        }
      }
    }
    return true;
  }

  boolean hasLostTotal() {
    return possible[possible.length - 1].worlds().stream()
        .filter(World::isPlain)
        .anyMatch(shape::hasLostTotal);
  }

  void blame(Stretch drop) {
    drops = Drops.with(drops, drop);
    stepErrors = stepErrors.tangled();
  }

  /** Once no dropped event is left to blame, what is still uncertain gives way to the rows. */
  void dismiss(Predicate<Stretch> covered) {
    if (drops.isEmpty()) {
      return;
    }
    drops = Drops.without(drops, covered);
    dropDivergence = drops.isEmpty() ? DropDivergence.NONE : dropDivergence;
    for (int level = 0; level < possible.length && drops.isEmpty(); level++) {
      if (!possible[level].keeping(_ -> false).isExact()) {
        possible[level] = base[level].join(possible[level].hidden());
      }
    }
  }

  /**
   * Returns the next deadline that must be taken on its own, so that it stays exact. One that an
   * event has overtaken, by their error bounds, is taken at once.
   */
  long nextStopNs() {
    long stopNs = Timer.NEVER;
    for (int level = 0; level < base.length; level++) {
      if (RuleShape.inside(shape.levels[level], binding.mask())) {
        stopNs = Math.min(stopNs, base[level].only().deadlineNs().high());
        for (World world : possible[level].worlds()) {
          stopNs = world.isPlain() ? Math.min(stopNs, world.deadlineNs().high()) : stopNs;
        }
      }
    }
    return Math.max(stopNs, nextNs);
  }

  /** Goes on until just before an event at this time. */
  void reach(Timeline timeline, long timeNs, TimerListener listener) {
    for (long stopNs = nextStopNs(); stopNs < timeNs; stopNs = nextStopNs()) {
      fire(timeline, stopNs, listener);
    }
    drift(timeline, timeNs);
  }

  /**
   * Does the same for an event whose time may be off. A timer that no row has may then fire on
   * either side of it. The search for races tries those of the rows.
   */
  void meet(Timeline timeline, long timeNs, long errorNs, TimerListener listener) {
    long slackNs = errorNs + stepErrors.errorNs();
    stepErrors = stepErrors.withError(errorNs);
    if (slackNs == 0) {
      reach(timeline, timeNs, listener);
      return;
    }
    reach(timeline, Math.max(nextNs, timeNs - slackNs), listener);
    Belief[] early = possible.clone();
    int earlyReports = reports;
    reach(timeline, timeNs, listener);
    boolean wasKnown = reported && hasOnePlainWorld();
    for (int level = 0; level < possible.length; level++) {
      List<World> more = early[level].keeping(timeline::allows).hidden();
      more.addAll(parentsIfNeeded(early, level));
      more.removeIf(
          w -> w.deadlineNs().high() >= timeNs || w.deadlineNs().high() < timeNs - slackNs);
      more.replaceAll(world -> world.owing(world.owed() - (reports - earlyReports)));
      more.addAll(firedBy(timeNs + slackNs, level));
      possible[level] = more.isEmpty() ? possible[level] : possible[level].join(more);
    }
    if (!drops.isEmpty() && stepErrors.firedNs() >= timeNs - slackNs) {
      blur(0, null);
    }
    reported &= !wasKnown || hasOnePlainWorld();
  }

  /**
   * A level's plain worlds as hidden ones, if it is a parent's. The search for races does not try
   * its deadline where the child has a row, which a gap may have ended.
   */
  private List<World> parentsIfNeeded(Belief[] beliefs, int level) {
    Cause cause = isAbout(level) ? null : hiddenCause();
    return cause == null
        ? List.of()
        : beliefs[level].keeping(_ -> false).worlds().stream()
            .map(w -> w.restingOn(cause))
            .toList();
  }

  /** What becomes of the worlds that are not the row's, if their timers fire by a time. */
  private List<World> firedBy(long timeNs, int level) {
    List<Move> moves = new ArrayList<>();
    List<World> worlds = new ArrayList<>(possible[level].worlds());
    worlds.addAll(parentsIfNeeded(possible, level));
    for (World world : worlds) {
      Value dueNs = world.deadlineNs();
      boolean isRows = world.isPlain() && (drops.isEmpty() || base[level].only().covers(world));
      if (dueNs.low() <= timeNs && !isRows) {
        Value firesNs = Value.between(dueNs.low(), Math.min(dueNs.high(), timeNs));
        new Step(shape, Step.TIMER, Map.of(), firesNs, Step.Count.ONE)
            .moveAndCount(world, level, binding.mask(), possible, moves);
      }
    }
    return destinations(moves);
  }

  /**
   * Whether it is known what the dropped events did. When error bounds end that, the next step that
   * may fail is news again.
   */
  boolean hasOnePlainWorld() {
    return Arrays.stream(possible).allMatch(belief -> belief.keeping(_ -> false).isExact());
  }

  /** Goes on through the timers of this time. */
  void pass(Timeline timeline, long timeNs, TimerListener listener) {
    if (nextNs <= timeNs) {
      reach(timeline, timeNs, listener);
      fire(timeline, timeNs, listener);
    }
  }

  private void drift(Timeline timeline, long timeNs) {
    while (nextNs <= timeNs) {
      Cause segment = timeline.segmentAt(nextNs);
      if (segment.types() != 0 && nextNs - stepErrors.errorNs() <= stepErrors.firedNs()) {
        // A gap may have come before a deadline that only a dropped event had started.
        blur(0, new Cause(segment.types(), nextNs, nextNs));
      }
      long untilNs = Math.min(segment.untilNs(), timeNs);
      long timersUntilNs = Math.min(untilNs, timeNs - 1);
      Drift drift =
          new Drift(shape, binding.mask(), segment.types(), nextNs, untilNs, timersUntilNs);
      possible = drift.carry(possible);
      mayHaveFailed |= drift.mayHaveFailed();
      for (int level = 0; level < possible.length; level++) {
        possible[level] = possible[level].keeping(possibleAt(timeline, untilNs));
      }
      nextNs = timersUntilNs + 1;
      if (untilNs == timeNs) {
        return;
      }
    }
  }

  /** A world may also rest on a gap that is about to start. */
  private Predicate<Cause> possibleAt(Timeline timeline, long timeNs) {
    return cause ->
        (timeNs <= stepErrors.racingNs() && cause.untilNs() >= timeNs) || timeline.allows(cause);
  }

  private void fire(Timeline timeline, long deadlineNs, TimerListener listener) {
    drift(timeline, deadlineNs);
    Outcome outcome = take(Step.deadline(shape, deadlineNs), true);
    if (hasFired) {
      allowForGapsAround(
          timeline, deadlineNs - stepErrors.errorNs(), deadlineNs, stepErrors.errorNs());
    }
    nextNs = deadlineNs + 1;
    listener.fired(this, outcome, deadlineNs);
  }

  /**
   * Takes a step at the time that has been reached.
   *
   * @param inRows whether the engine takes it too, which it does not for a dropped event
   */
  Outcome take(Step step, boolean inRows) {
    long firstNs = firstPlainDeadlineNs();
    metDeadlineNs = step.trigger() == Step.TIMER ? Timer.NEVER : firstNs;
    hasFired = step.trigger() == Step.TIMER && firstNs <= step.timeNs().high();
    Belief[] nextBase = inRows ? base.clone() : base;
    Belief[] nextPossible = possible.clone();
    Outcome outcome = Outcome.NOTHING;
    for (int level = 0; level < base.length; level++) {
      if (step.trigger() == Step.TIMER
          || RuleShape.inside(shape.mask(step.trigger()), shape.levels[level])) {
        Outcome here = attempt(step, level, inRows);
        nextPossible[level] = after(step, level, here, inRows);
        if (inRows) {
          nextBase[level] = Belief.of(here.inRow.to().owing(0));
          rowListener.moved(level, step, here.inRow);
        }
        outcome = shape.levels[level] == binding.mask() ? here : outcome;
      }
    }
    base = nextBase;
    possible = nextPossible;
    return outcome;
  }

  private Belief after(Step step, int level, Outcome outcome, boolean isJudged) {
    Belief next = Belief.of(destinations(outcome.moves));
    boolean counts = shape.levels[level] == binding.mask() && shape.countsFailures(step.trigger());
    if (!isJudged || !counts || !outcome.mayBeReported()) {
      return next;
    }
    reports++;
    // A world that is owed nothing keeps the step from being a violation.
    return next.owing(owed -> Math.max(0, owed - 1));
  }

  /** Returns what a step would do to the binding's own instance. */
  Outcome attempt(Step step) {
    int level = shape.levelOf(binding.mask());
    return level < 0 ? Outcome.NOTHING : attempt(step, level, true);
  }

  private Outcome attempt(Step step, int level, boolean isAccepted) {
    List<Move> inRows = moves(step, base, level);
    boolean wasAstray = !drops.isEmpty() && isAstray();
    boolean isUnlike = shape.readsTime && (wasAstray || !isAccepted);
    boolean isSame = !isUnlike && Arrays.equals(base, 0, level + 1, possible, 0, level + 1);
    return new Outcome(
        inRows.getFirst(),
        isSame ? inRows : moves(isUnlike ? step.unlikeTheRows() : step, possible, level),
        wasAstray);
  }

  List<Move> moves(Step stamped, Belief[] chain, int level) {
    Step step = stamped.withError(stepErrors.errorNs());
    List<Move> moves = new ArrayList<>(4);
    long timeNs = step.timeNs().low();
    for (World world :
        step.isFirstOf(chain[level], level) ? Belief.NONE.worlds() : chain[level].worlds()) {
      @Nullable World waiting = step.trigger() == Step.TIMER ? world.outlasting(timeNs) : null;
      if (waiting != null) {
        moves.add(Move.staying(waiting));
      }
      if (step.trigger() != Step.TIMER || world.deadlineNs().low() <= timeNs) {
        step.moveAndCount(world, level, binding.mask(), chain, moves);
      }
    }
    return moves;
  }

  static List<World> destinations(List<Move> moves) {
    List<World> worlds = new ArrayList<>(moves.size());
    for (Move move : moves) {
      worlds.add(move.to());
    }
    return worlds;
  }
}
