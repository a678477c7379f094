package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Verdict.Kind.VIOLATION;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.RaceFacts;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.gaps.Case.Outcome;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one rule's lost and late events, whose keys are known.
 *
 * <p>Rows never take such an event, so they show what would have failed without it. Each binding
 * that it may change gets a {@link Case}, which does take it.
 */
final class Losses {
  private final Cases cases;
  private final Judge judge;
  private final Edges edges;

  Losses(Cases cases, Judge judge, Edges edges) {
    this.edges = edges;
    this.cases = cases;
    this.judge = judge;
  }

  /** Takes an event that was dropped at its place in time. */
  void lost(Occasion.Event event, Stretch drop) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    Binding binding = event.binding();
    Step step = event.step(shape);
    if (shape.isFull(trigger) && !cases.concern(binding)) {
      Instance row = cases.rowOf(binding);
      Case plain = cases.fromRows(binding, row, event.timeNs());
      Outcome outcome = plain.attempt(step);
      judge.dropped(plain, row, outcome, failure(outcome), event, drop);
      if (shape.isWriter(trigger) && !cases.abandoned.addIfListed(binding, drop)) {
        // A case that is abandoned at once need not know what other gaps may have done.
        boolean isHopeless =
            shape.masks.length == 1
                && shape.keepsTotals
                && plain.reported
                && outcome.moves().stream().map(Move::to).anyMatch(shape::hasLostTotal);
        Case opened =
            isHopeless ? plain : cases.open(binding, row, event.timeNs(), event.errorNs());
        opened.reported = plain.reported;
        follow(opened, step, event, drop);
      }
      return;
    }
    if (shape.isFlat() && !shape.isFull(trigger)) {
      cases.marker.partial(event, false);
    }
    forEachTouched(
        event,
        false,
        doubt -> {
          tellDrift(doubt, event);
          Outcome outcome = doubt.attempt(step);
          judge.dropped(doubt, cases.rowOf(doubt.binding), outcome, failure(outcome), event, drop);
          follow(doubt, step, event, drop);
        });
  }

  private void follow(Case doubt, Step step, Occasion.Event event, Stretch drop) {
    boolean hasRival = edges.hasRival(event.binding(), event);
    edges.inAnyOrder(doubt, event, hasRival, () -> take(doubt, step, event, drop));
    if (racesInChild(doubt.binding, event)) {
      doubt.blur(doubt.binding.mask(), null);
      doubt.blame(drop);
    }
    doubt.allowForGapsAround(cases.timeline, event);
    allowForLateEventsAround(doubt, event);
    Cause coming = edges.startWithin(event.timeNs(), event.latestNs());
    if (coming != null && cases.shape().isWriter(step.trigger())) {
      doubt.blur(cases.shape().mask(step.trigger()), coming);
      doubt.dropDivergence = doubt.dropDivergence.raced();
    }
    keep(doubt, event);
  }

  /**
   * Whether a parent's event meets a race of a child's own. The parent's case knows nothing of
   * that, so the child must not take after it. A parent's race does not count: it is true of every
   * child, and twins replay different ones.
   */
  private boolean racesInChild(Binding child, Occasion.Event event) {
    RuleShape shape = cases.shape();
    if (shape.isFlat() || !event.route().isLevel() || child.mask() == event.route().mask()) {
      return false;
    }
    RaceFacts races = edges.races();
    VerdictId step = event.id(VIOLATION, child);
    return races.hasRacer(
            child, step, event.timeNs(), (other, _, _) -> shape.mask(other) == child.mask())
        || (races.meetsOthers(step)
            && IntStream.range(event.route().level(), shape.levelOf(child.mask()))
                .noneMatch(
                    up -> races.meetsOthers(event.id(VIOLATION, child.project(shape.levels[up])))));
  }

  private void take(Case doubt, Step step, Occasion.Event event, Stretch drop) {
    Belief[] before = doubt.possible;
    noteWhetherHastening(doubt, event);
    doubt.strayThrough(event);
    doubt.take(step, false);
    if ((!doubt.isWithin(before) || !doubt.agreesWithRows()) && !isIgnored(doubt, event)) {
      judge.noteRace(doubt, event);
      doubt.blame(drop);
    }
  }

  /** Whether a drop can change nothing in its row's life, so that any doubt is the gaps' alone. */
  private boolean isIgnored(Case doubt, Occasion.Event event) {
    RuleShape shape = cases.shape();
    Instance row =
        shape.version.isAtSecondLevel(event.timeNs())
                && !shape.version.hasWindowsOrLookups()
                && !shape.readsTime
                && doubt.drops.isEmpty()
                && !doubt.isAstray()
            ? cases.rowOf(doubt.binding)
            : null;
    return row != null
        && cases.isDeafTo(
            row, shape.typeBit(event.route().trigger()), event.earliestNs(), event.timeNs())
        && !edges.hasRacedToEffect(doubt.binding, event);
  }

  private static @Nullable String failure(Outcome outcome) {
    return Ruling.on(outcome, true, _ -> false).plainFailure();
  }

  /** Call this before a case takes a lost or late event. */
  private void noteWhetherHastening(Case doubt, Occasion.Event event) {
    RuleShape shape = cases.shape();
    doubt.dropDivergence =
        doubt.dropDivergence.onlyHastened(
            (doubt.dropDivergence.isOnlyHastened() || (doubt.drops.isEmpty() && !doubt.isAstray()))
                && (shape.typeBit(event.route().trigger()) & shape.savingTypes()) == 0);
  }

  /** An event that may have come before a late one settles nothing that the late one left open. */
  void allowForLateEventsAround(Case doubt, Occasion.Event event) {
    if (doubt.racesWithLate(event)) {
      admit(doubt, cases.shape().mask(event.route().trigger()), false);
      judge.noteWhetherMoved(doubt, event);
    }
  }

  /** Drops the violations that a gap holds back, and that a late event may have prevented. */
  void cancelHeldBack(Occasion.Event event, Stretch drop) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    if (shape.isWriter(trigger)) {
      Stretch span = Drops.span(event, drop);
      judge.heldBack.forget(
          event.binding(), new Cause(shape.typeBit(trigger), span.gap().fromNs(), span.untilNs()));
    }
  }

  /** Takes an event with known keys whose time has already been judged. */
  void late(Occasion.Event event, Stretch drop) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    long eventNs = drop.gap().fromNs();
    long latestNs = eventNs + event.latestNs() - event.timeNs();
    boolean wasAllowedFor =
        latestNs <= event.timeNs()
            && cases.presumption.allowsFor(new Cause(shape.typeBit(trigger), eventNs, eventNs));
    cancelHeldBack(event, drop);
    boolean pins = shape.isWriter(trigger) && !shape.isScope(shape.mask(trigger));
    String possible = LateSuspects.failure(event.route(), eventNs);
    forEachTouched(
        event,
        pins,
        doubt -> {
          tellDrift(doubt, event);
          Outcome atPresent = doubt.attempt(event.step(shape));
          if (shape.isWriter(trigger)) {
            noteWhetherHastening(doubt, event);
            doubt.strayThrough(event);
            // The gap's worlds know nothing of the instances that only other orders have.
            admit(doubt, shape.mask(trigger), wasAllowedFor && doubt.stepErrors.errorNs() == 0);
            doubt.stepErrors = doubt.stepErrors.lateUntil(latestNs);
            doubt.blame(drop);
          }
          Instance row = cases.rowOf(doubt.binding);
          if (possible == null) {
            judge.dropped(doubt, row, doubt.attempt(event.step(shape)), null, event, drop);
          } else {
            String failure = Objects.requireNonNullElse(failure(atPresent), possible);
            Move shown = atPresent.inRow().from() < 0 ? null : atPresent.inRow();
            judge.concerns(doubt, row, shown, failure, event, drop);
          }
          keep(doubt, event);
        });
    if (possible != null && !pins && !shape.isScope(shape.mask(trigger))) {
      Case own = cases.fromRows(event.binding(), null, event.timeNs());
      cases.chores.add(Chore.atOnce(() -> judge.concerns(own, null, null, possible, event, drop)));
    }
  }

  /**
   * Allows for an event in the past. If a gap already did, the worlds that it gave stay for good.
   * Otherwise what the event led to is lost with the history, and could be anything.
   */
  private void admit(Case doubt, int eventMask, boolean wasAllowedFor) {
    if (!wasAllowedFor) {
      doubt.blur(eventMask, null);
      return;
    }
    RuleShape shape = cases.shape();
    for (int level = 0; level < shape.levels.length; level++) {
      if (RuleShape.inside(eventMask, shape.levels[level])) {
        doubt.possible[level] = doubt.possible[level].pinned();
      }
    }
  }

  /** Gives each case after those inside it, and perhaps a pin for the event's own binding. */
  private void forEachTouched(Occasion.Event event, boolean pins, Consumer<Case> taker) {
    Binding binding = event.binding();
    if (event.route().isReader()) {
      taker.accept(cases.peek(binding, event.timeNs(), event.errorNs()));
      return;
    }
    cases.chores.add(
        () -> cases.openMatching(binding, event.timeNs(), event.errorNs(), true, judge));
    cases.chores.add(Chore.atOnce(() -> openRacedAndPin(event, pins)));
    cases.chores.add(() -> cases.opened.drain((_, doubt) -> taker.accept(doubt)));
  }

  private void openRacedAndPin(Occasion.Event event, boolean pins) {
    Binding binding = event.binding();
    if (!cases.shape().isFlat() && !cases.shape().isFull(event.route().trigger())) {
      edges
          .races()
          .forEachContaining(
              binding,
              child -> {
                if (!cases.opened.has(child) && racesInChild(child, event)) {
                  cases.opened.put(child, cases.peek(child, event.timeNs(), event.errorNs()));
                }
              });
    }
    if (pins) {
      cases.opened.put(binding, cases.pin(binding, event.timeNs()));
    }
  }

  /** A reader reaches one engine only, which may not be the one that reports for the binding. */
  private void tellDrift(Case doubt, Occasion.Event event) {
    if (!event.route().isReader()) {
      judge.drifted(doubt, event.timeNs());
    }
  }

  private void keep(Case doubt, Occasion.Event event) {
    if (!event.route().isReader()) {
      cases.keep(doubt, event.timeNs());
    }
  }
}
