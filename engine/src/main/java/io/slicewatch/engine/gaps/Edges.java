package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Verdict.Kind.VIOLATION;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.RaceFacts;
import io.slicewatch.engine.RaceFacts.Racers;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failures that a gap and a race together could explain. Neither's own search sees those:
 * a {@link Case} takes each step at its stamp, and the search for races follows only the rows.
 *
 * <p>So where the two meet, the binding may be in any state from then on, until its later steps
 * tell which. They meet where events race whose order may matter in what a gap left, and where a
 * gap may have acted on what another order left. A gap that starts just after a step may also hold
 * an event that came first.
 */
final class Edges {
  /** The hidden events that may have spared a step, and those of their gaps that start after it. */
  record Sparing(Cause cause, List<Stretch> coming) {}

  /** How long after its stamp a step, or one that races with it, may truly have come. */
  static final long MOST_OVERHANG_NS = 3L * Protocol.MAX_ERROR_NS;

  private final Cases cases;
  private final Ledger ledger;
  private final Supplier<RaceFacts> races;
  private final Map<Long, Boolean> areSumsByTypes = new HashMap<>();

  /** The time of the last notice, and the horizon for which {@link #isStartNear} holds. */
  private long noticeNs = Long.MIN_VALUE;

  private long knownForNs = Long.MIN_VALUE;
  private boolean isStartNear;

  /** The bindings of the last instant's settlements, while a start is near. */
  private final List<Binding> settled = new ArrayList<>();

  private long settledNs = Long.MIN_VALUE;

  /** The parents whose deadline at the last instant was allowed for before it fired. */
  private final Set<Binding> dueParents = new HashSet<>();

  private long parentsDueNs = Long.MIN_VALUE;

  Edges(Cases cases, Ledger ledger, Supplier<RaceFacts> races) {
    this.cases = cases;
    this.ledger = ledger;
    this.races = races;
  }

  RaceFacts races() {
    return races.get();
  }

  /** Call this at each notice, and when the rule is edited. */
  void reconsider(long nowNs) {
    noticeNs = Math.max(noticeNs, nowNs);
    areSumsByTypes.clear();
    knownForNs = Long.MIN_VALUE;
    isStartNear = false;
  }

  /** Whether a step before the next notice may have a {@link #startWithin} its bound. */
  boolean isStartNear() {
    long horizonNs = races().horizonNs();
    if (horizonNs != knownForNs) {
      knownForNs = horizonNs;
      long afterNs = Math.max(Math.max(races().cutNs(), noticeNs), cases.shape().version.fromNs());
      long nextNs =
          saving(afterNs, horizonNs).stream().mapToLong(Stretch::atNs).min().orElse(afterNs);
      long untilNs = Math.min(horizonNs, Times.plus(nextNs, Protocol.MAX_ERROR_NS));
      isStartNear = saving(afterNs, untilNs).stream().anyMatch(this::hasStartToWeigh);
    }
    return isStartNear;
  }

  /**
   * A gap that unsettles the order makes every binding anything, whatever came near its start. But
   * {@link OrderFreeFailures} may set that aside if its events only start instances.
   */
  private boolean hasStartToWeigh(Stretch stretch) {
    RuleShape shape = cases.shape();
    Gap gap = stretch.gap();
    return !RuleShape.unsettlesOrder(gap)
        || (gap.reason() == Gap.Reason.CLOCK
            && shape.version.isAtSecondLevel(stretch.atNs() - MOST_OVERHANG_NS)
            && Arrays.stream(shape.writersOf(shape.writerBits(gap.types())))
                .anyMatch(trigger ->
                    shape.onlyStarts(trigger) != World.ABSENT
                        && shape.onlyStartIn(
                            shape.onlyStarts(trigger), shape.writerBits(gap.types()))));
  }

  /** The first events of the gaps that start after a step's stamp, but within its bound. */
  @Nullable Cause startWithin(long timeNs, long latestNs) {
    return startWithin(timeNs, latestNs, _ -> true);
  }

  private @Nullable Cause startWithin(long timeNs, long latestNs, Predicate<Gap> matters) {
    if (!ledger.startsAnyAfter(timeNs) || !ledger.hasAny(timeNs, latestNs)) {
      return null;
    }
    return saving(timeNs, latestNs).stream()
        .filter(gap -> hasStartToWeigh(gap) && matters.test(gap.gap()))
        .map(gap -> new Cause(cases.shape().writerBits(gap.gap().types()), gap.atNs(), gap.atNs()))
        .filter(start -> !isSequel(start, timeNs))
        .reduce(Cause::join)
        .orElse(null);
  }

  /** Whether an event leaves an instance the same whether hidden ones come before it or after. */
  boolean commutes(int trigger, Cause hidden) {
    RuleShape shape = cases.shape();
    return shape.version.variables().count() > 0
        && shape.masks.length == 1
        && !shape.version.hasWindows()
        && !shape.readsTime
        && areSumsByTypes.computeIfAbsent(
            hidden.types() | shape.typeBit(trigger),
            types -> races().areSums(shape.writersOf(types)));
  }

  /** Whether an overflow of the same types goes on at a step, so that a start adds nothing. */
  private boolean isSequel(Cause start, long stepNs) {
    long rest = start.types();
    while (rest != 0 && cases.timeline.overflowHides(Long.lowestOneBit(rest), stepNs)) {
      rest &= rest - 1;
    }
    return rest == 0;
  }

  /**
   * Has a case take an event, and allows for what gaps that start within its bound held before it.
   * Where another order may have given them another instance to act on, that is anything.
   */
  void nearStart(Case doubt, Occasion.Event event, @Nullable Cause own, Runnable step) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    // Events that commute are taken in one order, so this one may stand for an earlier one.
    Cause coming =
        join(
            own,
            shape.isWriter(trigger)
                ? startWithin(event.timeNs(), doubt.stepErrors.startNs())
                : null);
    if (coming == null) {
      step.run();
      return;
    }
    doubt.stepErrors = doubt.stepErrors.startingAt(coming.untilNs());
    if (shape.isFull(trigger) && doubt.drops.isEmpty() && hasOneOrder(doubt.binding, event)) {
      Belief[] after = doubt.afterEarlier(coming, event.step(shape), event);
      step.run();
      doubt.allowFor(coming, after);
    } else {
      step.run();
      doubt.blur(shape.mask(trigger), coming);
    }
  }

  private boolean hasOneOrder(Binding binding, Occasion.Event event) {
    return !hasRaced(binding, event)
        && (settledNs != event.timeNs() || settled.stream().noneMatch(binding::contains));
  }

  /**
   * Lets a gap that starts within the bound of a row's deadline have come before that. Timers of
   * one instant fire in any order, so a child first does this for its parents that are due too.
   */
  void beforeTimer(Instance row, Case.TimerListener listener) {
    long timeNs = row.deadlineNs();
    if (timeNs != parentsDueNs) {
      parentsDueNs = timeNs;
      dueParents.clear();
    }
    if (!ledger.startsAnyAfter(timeNs) || dueParents.contains(row.binding())) {
      return;
    }
    RuleShape shape = cases.shape();
    for (int level = 0; level < shape.levelOf(row.binding().mask()); level++) {
      Binding part = row.binding().project(shape.levels[level]);
      Instance parent = dueParents.contains(part) ? null : cases.rowOf(part);
      if (parent != null && parent.deadlineNs() == timeNs && allowForStart(parent, listener)) {
        dueParents.add(part);
      }
    }
    allowForStart(row, listener);
  }

  /** Tells whether there is such a gap. */
  private boolean allowForStart(Instance row, Case.TimerListener listener) {
    long timeNs = row.deadlineNs();
    long latestNs = Value.later(timeNs, row.story().enteredErrorNs());
    Cause coming =
        startWithin(timeNs, latestNs, gap -> !cases.isDeafTo(row.binding(), gap, timeNs));
    if (coming != null) {
      blurUnder(row.binding(), timeNs, coming, listener);
    }
    return coming != null;
  }

  /** Whether a step may have met another instance than the trace's order gives it. */
  boolean hasRaced(Binding binding, Occasion step) {
    return hasRaced(binding, step, Racers.ALL);
  }

  /** The same, where an event that can change nothing in the row's life counts as no racer. */
  boolean hasRacedToEffect(Binding binding, Occasion step) {
    return hasRaced(binding, step, cases.shape().readsTime ? Racers.ALL : effective(binding));
  }

  private Racers effective(Binding binding) {
    Instance row = cases.rowOf(binding);
    return (trigger, timeNs, earliestNs) ->
        row == null || !cases.isDeafTo(row, cases.shape().typeBit(trigger), earliestNs, timeNs);
  }

  private boolean hasRaced(Binding binding, Occasion step, Racers racers) {
    var id = step.id(VIOLATION, binding);
    return (step instanceof Occasion.Event && races().hasRacer(binding, id, step.timeNs(), racers))
        || races().meetsOthers(id);
  }

  /** Whether two events race that can both change an instance, of which this is one. */
  boolean hasRival(Binding own, Occasion.Event event) {
    return hasRival(own, event, Racers.ALL);
  }

  private boolean hasRival(Binding own, Occasion.Event event, Racers racers) {
    return cases.shape().isWriter(event.route().trigger())
        && races().hasRival(own, event.id(VIOLATION, own), event.timeNs(), racers);
  }

  /**
   * Has a case take an event, and then allows for the other orders of that and its rivals.
   *
   * @param hasKnownRival whether it has one among the events of its own binding's slice
   */
  void inAnyOrder(Case doubt, Occasion.Event event, boolean hasKnownRival, Runnable step) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    boolean hasRival = hasKnownRival || (shape.isWriter(trigger) && doubt.racesWithLate(event));
    // A child's event is not in its parent's slice.
    boolean isAfterChilds =
        !shape.isFull(trigger)
            && shape.isWriter(trigger)
            && event.earliestNs() < doubt.stepErrors.racingNs();
    if (!hasRival && !isAfterChilds) {
      step.run();
      return;
    }
    Cause bearing = bearingOn(doubt.binding, event.timeNs());
    Cause cause = join(doubt.hiddenCause(), bearing);
    boolean followsDrop =
        !doubt.drops.isEmpty()
            && (doubt.isAstray() || event.earliestNs() < doubt.dropDivergence.latestNs());
    boolean matters = cause != null || followsDrop || !hasKnownRival || !isIgnoredRace(event);
    step.run();
    cause = hasRival && matters && doubt.row().isLive() ? join(cause, sinceEarliest(event)) : cause;
    if (followsDrop) {
      doubt.reported &= !doubt.hasOnePlainWorld();
      doubt.blur(shape.mask(trigger), null);
    } else if (bearing != null && leavesRowAlone(doubt.binding, event, bearing.fromNs())) {
      doubt.blurHiddenOrders(shape.mask(trigger), cause);
    } else if (cause != null) {
      doubt.blur(shape.mask(trigger), cause);
    }
    if (hasRival && (followsDrop || cause != null)) {
      doubt.stepErrors = doubt.stepErrors.racingUntil(event.latestNs());
    }
  }

  /** Whether neither an event nor any of its rivals can change its row. */
  private boolean isIgnoredRace(Occasion.Event event) {
    Racers inLife = cases.shape().readsTime ? Racers.ALL : effective(event.binding());
    Instance row =
        cases.shape().version.isAtSecondLevel(event.timeNs()) ? cases.rowOf(event.binding()) : null;
    Racers effective =
        (trigger, timeNs, earliestNs) ->
            inLife.include(trigger, timeNs, earliestNs)
                && (row == null || !ignores(row, trigger, earliestNs, event.timeNs()));
    return cases.shape().isFull(event.route().trigger())
        && !effective.include(event.route().trigger(), event.timeNs(), event.earliestNs())
        && !hasRival(event.binding(), event, effective);
  }

  /** Whether a row is in one state from a time until all races of a step, and ignores a trigger. */
  private boolean ignores(Instance row, int trigger, long fromNs, long stepNs) {
    RuleShape shape = cases.shape();
    if (row.overflowed() || !shape.isFlat() || shape.version.hasWindows()) {
      return false;
    }
    Instance.Story story = row.story();
    Timer timer = shape.version.timer(row.state());
    boolean wasRenewed = story.enteredTrigger() == Step.TIMER && story.enteredFrom() == row.state();
    long sinceNs =
        Math.max(
            story.openedNs(), Times.plus(story.enteredNs(), wasRenewed ? -timer.durationNs() : 0));
    return sinceNs < fromNs - story.worstErrorNs()
        && Arrays.stream(shape.lines(trigger, row.state())).noneMatch(RuleShape::writes)
        && (row.deadlineNs() > Value.later(stepNs, MOST_OVERHANG_NS + story.worstErrorNs())
            || Arrays.stream(timer.lines()).allMatch(line -> line.target() == row.state()));
  }

  /**
   * Whether, in each race of an event, one of the two can change nothing in the row's life. A rival
   * from before the doubt began has not been asked about its other races, and so must be that one.
   */
  private boolean leavesRowAlone(Binding binding, Occasion.Event event, long doubtFromNs) {
    Racers effective = effective(binding);
    boolean matters =
        effective.include(event.route().trigger(), event.timeNs(), event.earliestNs());
    return (!matters || cases.shape().isFull(event.route().trigger()))
        && !hasRival(
            event.binding(),
            event,
            (trigger, timeNs, earliestNs) ->
                (matters || timeNs < doubtFromNs)
                    && effective.include(trigger, timeNs, earliestNs));
  }

  /**
   * Takes the next binding whose orders are about to agree again. Until now a gap may have met an
   * instance that only another order had.
   */
  void settle(Case.TimerListener listener) {
    long timeNs = races().nextSettlementNs();
    Binding binding = races().takeSettlement();
    if (timeNs != settledNs) {
      settledNs = timeNs;
      settled.clear();
    }
    if (ledger.startsAnyAfter(timeNs)) {
      settled.add(binding);
    }
    // A case starts from unknown totals, and allows for the rivals of each step that it takes.
    Cause cause = ordersAddNoDoubt(timeNs) ? null : bearingOnOtherOrders(binding, timeNs);
    if (cause != null) {
      blurUnder(binding, timeNs, cause, listener);
    }
  }

  /**
   * Whether the rule only keeps totals, and no order of its sums reaches one that the gaps could
   * not, whichever of them are dismissed.
   */
  boolean ordersAddNoDoubt(long timeNs) {
    return races().hasOnlyOpenSums() && cases.haveUnknownTotals(timeNs);
  }

  private void blurUnder(Binding binding, long timeNs, Cause cause, Case.TimerListener listener) {
    cases.openMatching(binding, timeNs, 0, true, listener).finish();
    cases
        .opened
        .drain((_, doubt) -> {
          doubt.blur(binding.mask(), cause);
          cases.keep(doubt, timeNs);
        })
        .finish();
  }

  /** The hidden events that may have touched a binding by a time, if any may. */
  @Nullable Cause bearingOn(Binding binding, long timeNs) {
    return cases.marker.isNeeded() ? allowed(cases.doubtFromNs(binding, timeNs), timeNs) : null;
  }

  /**
   * The hidden events that may have come after an event, though before its stamp. They may have met
   * the instance that it opens, and a rival that the rows ignored may have met what they left.
   */
  @Nullable Cause sinceEarliest(Occasion.Event event) {
    return cases.marker.isNeeded() ? allowed(event.earliestNs(), event.timeNs()) : null;
  }

  /**
   * As {@link #bearingOn}, for an instance that no row shows, and that is as old as the rule lets
   * it be.
   */
  private @Nullable Cause bearingOnOtherOrders(Binding binding, long timeNs) {
    Cause own = bearingOn(binding, timeNs);
    if (cases.presumption.isExact() || isMinted(cases.rowOf(binding))) {
      return own;
    }
    long lifeNs = Value.later(cases.shape().lifetimeNs(), cases.shape().lifetimeNs());
    long sinceNs = cases.presumption.causeAt(timeNs).fromNs();
    return join(own, allowed(Math.max(sinceNs, Times.plus(timeNs, -lifeNs)), timeNs));
  }

  private boolean isMinted(@Nullable Instance row) {
    return row != null
        && cases.shape().mintedMask(row.story().openedTrigger(), row.story().openedNs()) != 0;
  }

  private @Nullable Cause allowed(long fromNs, long untilNs) {
    Cause cause = new Cause(Cause.ALL_TYPES, fromNs, untilNs);
    return fromNs <= untilNs && cases.timeline.allows(cause) ? cause : null;
  }

  private static @Nullable Cause join(@Nullable Cause one, @Nullable Cause other) {
    return one == null ? other : other == null ? one : one.join(other);
  }

  /** Asks about a failure, while the binding's row is still as the step met it. */
  @Nullable Sparing sparing(Binding binding, Occasion step) {
    long timeNs = step.timeNs();
    Cause cause = null;
    if (cases.marker.isNeeded() && races().meetsOthers(step.id(VIOLATION, binding))) {
      // What a gap did to another order is no reason for a suspect that the race makes anyway.
      boolean isMoot =
          races().isAvoidable(step.id(VIOLATION, binding))
              && cases.shape().version.isAtSecondLevel(timeNs);
      cause = isMoot ? null : bearingOnOtherOrders(binding, timeNs);
    } else if (cases.marker.isNeeded() && hasRaced(binding, step)) {
      cause = bearingOn(binding, timeNs);
    }
    List<Stretch> coming =
        ledger.startsAnyAfter(timeNs)
            ? saving(timeNs, latestInAnyOrderNs(binding, step))
            : List.of();
    if (!coming.isEmpty() && !hasRaced(binding, step)) {
      coming = coming.stream().filter(gap -> !cases.isDeafTo(binding, gap.gap(), timeNs)).toList();
    }
    for (Stretch gap : coming) {
      cause = join(cause, causeIn(gap));
    }
    return cause == null ? null : new Sparing(cause, coming);
  }

  /** Whether a gap that has yet to start at a time holds a violation back. */
  boolean awaitsGap(Cause cause, long nowNs) {
    return cause.untilNs() > nowNs
        && (saving(nowNs, cause.untilNs()).stream().anyMatch(gap -> causeIn(gap).overlaps(cause))
            || !comingForMatches(cause, nowNs).isEmpty());
  }

  /**
   * The gaps that have yet to start at a time, and that allow a cause which could change a match.
   */
  List<Stretch> comingForMatches(Cause cause, long nowNs) {
    RuleVersion rule = cases.shape().version;
    return !rule.hasLookups() || !ledger.startsAnyAfter(nowNs)
        ? List.of()
        : ledger.starting(rule, nowNs, cause.untilNs()).stream()
            .filter(gap ->
                RuleGaps.couldChangeMatch(rule.written(), gap.gap())
                    && causeIn(gap).overlaps(cause))
            .toList();
  }

  /**
   * The time by which a failure had truly happened, at this step or at one that races with it. It
   * is never past the stretch's horizon, since twins may know different gaps from there on.
   */
  long failedByNs(Binding binding, Occasion step) {
    return Math.max(
        latestInAnyOrderNs(binding, step),
        hasRaced(binding, step) ? races().writtenByNs(binding, step.timeNs()) : Long.MIN_VALUE);
  }

  /**
   * Another order may fail later, and a gap until then may have spared that. One that starts within
   * the bound of an earlier step may be before this one too.
   */
  private long latestInAnyOrderNs(Binding binding, Occasion step) {
    long mostNs = Value.later(step.timeNs(), MOST_OVERHANG_NS);
    long matchedNs = Math.min(mostNs, races().matchedByNs(step.id(VIOLATION, binding)));
    long latestNs = Math.max(latestNs(binding, step), matchedNs);
    Case stored = cases.find(binding);
    return stored == null ? latestNs : Math.max(latestNs, stored.stepErrors.startNs());
  }

  private long latestNs(Binding binding, Occasion step) {
    if (step instanceof Occasion.Event event) {
      return event.latestNs();
    }
    // A deadline that only a drop has made is not the row's, and its case weighs its error.
    Instance row = cases.rowOf(binding);
    return row == null || row.deadlineNs() > step.timeNs()
        ? step.timeNs()
        : Value.later(step.timeNs(), row.story().enteredErrorNs());
  }

  /** The gaps that start in a stretch, and whose events can do more than hasten a failure. */
  private List<Stretch> saving(long afterNs, long untilNs) {
    RuleShape shape = cases.shape();
    List<Stretch> gaps = new ArrayList<>();
    for (Stretch gap : ledger.starting(shape.version, afterNs, untilNs)) {
      long types = shape.hiddenBy(gap.gap());
      boolean onlyHastens =
          (types & shape.savingTypes()) == 0
              && !RuleShape.unsettlesOrder(gap.gap())
              && gap.atNs() <= shape.version.drainFromNs();
      if (types != 0 && shape.writers.length > 0 && !onlyHastens && gap.gap().fromNs() <= untilNs) {
        gaps.add(gap);
      }
    }
    return gaps;
  }

  private Cause causeIn(Stretch stretch) {
    long fromNs = stretch.gap().fromNs();
    return new Cause(
        cases.shape().hiddenBy(stretch.gap()), fromNs, Math.max(fromNs, stretch.atNs()));
  }
}
