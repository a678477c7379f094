package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instances;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows one rule version while any of its bindings may be in doubt.
 *
 * <p>A stored case changes only at its own events and deadlines, and at notices. All of these reach
 * every engine that holds the case, so verdicts do not depend on how positions are cut. Readers go
 * to one engine only, and so look at a copy.
 */
final class Tracker {
  final Judge judge;
  final Cases cases;

  private final Room.Account forCases;
  private final Room.Account forHeldBack;
  private final Timeline timeline;
  private final Presumption presumption;

  /** The reader that is being applied, if it has yet to be ruled on. */
  private Occasion.@Nullable Event unjudged;

  Tracker(RuleVersion rule, Instances rows, VerdictSink sink, Room room) {

    this.forCases = room.new Account();
    this.forHeldBack = room.new Account();
    this.cases = new Cases(new RuleShape(rule), rows, forCases);
    this.judge = new Judge(cases, rows, sink, forHeldBack);
    this.timeline = cases.timeline;
    this.presumption = cases.presumption;
  }

  /** Moves to the same rule version in a newer program, which may have replaced it. */
  void follow(RuleVersion rule) {
    if (!rule.equals(cases.shape().version)) {
      cases.setShape(new RuleShape(rule));
    }
  }

  boolean isIdle() {
    return presumption.isExact()
        && cases.table.size() == 0
        && cases.abandoned.isEmpty()
        && !judge.isWaiting();
  }

  void advanced(long timeNs) {
    unjudged = null;
    pass(timeNs);
  }

  /** Deals with everything that is due up to and including a time, whose timers have fired. */
  private void pass(long timeNs) {
    long endNs = presumption.endNs();
    if (endNs <= timeNs && endNs != Timer.NEVER) {
      passCases(endNs);
      cases.sweep(endNs + 1, judge, _ -> {});
      presumption.becomeExact();
      cases.sweep(endNs + 1, judge, _ -> {});
    }
    passCases(timeNs);
  }

  private void passCases(long timeNs) {
    for (Binding next = cases.table.firstDueBy(timeNs);
        next != null;
        next = cases.table.firstDueBy(timeNs)) {
      long dueNs = cases.table.firstDueNs();
      Case due = cases.table.get(cases.shape(), next);
      due.pass(timeline, dueNs, judge);
      cases.review(due, dueNs);
    }
  }

  void beforeEvent(Occasion.Event event) {
    long timeNs = event.timeNs();
    pass(timeNs - 1);
    unjudged = null;
    boolean followsAll = !presumption.isExact() && !presumption.isBlindAt(timeNs);
    if (event.route().isReader()) {
      if (cases.table.size() > 0 && cases.concern(event.binding())) {
        read(event);
      } else if (followsAll) {
        unjudged = event;
      }
    } else if (followsAll || cases.table.size() > 0) {
      write(event, followsAll);
    }
  }

  private void write(Occasion.Event event, boolean followsAll) {
    long timeNs = event.timeNs();
    Binding binding = event.binding();
    if (!cases.concernEvent(binding)
        && (!followsAll || cases.isClean(binding, () -> cases.rowOf(binding), timeNs))) {
      return;
    }
    if (followsAll
        && !presumption.hasGivenUp()
        && (forCases.isOverworked(timeNs) || forCases.is(Room.Pressure.CROWDED))) {
      giveUp(timeNs);
    }
    Step step = event.step(cases.shape());
    Cause delay = timeline.delayAt(timeNs);
    for (Case doubt : cases.matching(binding, timeNs, followsAll, judge)) {
      judge.stepped(doubt, doubt.take(step, true), event);
      if (delay != null) {
        presumption.blur(doubt, timeNs, delay);
      }
      cases.keep(doubt, timeNs);
    }
  }

  private void read(Occasion.Event event) {
    Case copy = cases.peek(event.binding(), event.timeNs());
    judge.stepped(copy, copy.attempt(event.step(cases.shape())), event);
  }

  /** Opens the cases that would be lost with the row's present state. They fire later. */
  void beforeTimer(Instance row) {
    long timeNs = row.deadlineNs();
    pass(timeNs - 1);
    if (presumption.isExact() || presumption.isBlindAt(timeNs) || cases.table.has(row.binding())) {
      return;
    }
    if (cases.isUnderCase(row.binding()) || !cases.isClean(row.binding(), () -> row, timeNs)) {
      cases.openUnder(row, timeNs);
    }
  }

  void raised(Binding binding, Verdict violation, boolean owned) {
    long timeNs = violation.timeNs();
    Occasion deadline = new Occasion.Deadline(cases.shape().version, timeNs);
    pass(timeNs - 1);
    if (violation.id().equals(deadline.id(Verdict.Kind.VIOLATION, binding))) {
      Case due = cases.table.find(cases.shape(), binding);
      if (due != null && !judge.awaits(violation.id())) {
        due.pass(timeline, timeNs, judge);
        cases.table.put(due, timeNs);
      }
    } else if (unjudged != null) {
      read(unjudged);
      unjudged = null;
    }
    judge.raised(binding, violation, owned, !presumption.isBlindAt(timeNs));
  }

  /** Takes an event that was dropped at its place in time, and whose keys are known. */
  void lost(Occasion.Event event, Stretch drop) {
    long timeNs = event.timeNs();
    pass(timeNs - 1);
    if (shed(event, drop)) {
      return;
    }
    Step step = event.step(cases.shape());
    for (Case doubt : touchedBy(event)) {
      Belief[] before = doubt.possible;
      judge.drifted(doubt, timeNs);
      judge.dropped(doubt, doubt.take(step, false), event, drop);
      if (!doubt.isWithin(before) || !doubt.agreesWithRows()) {
        doubt.blame(drop);
      }
      keepAfterDrop(doubt, event);
    }
  }

  /** Takes an event with known keys whose time has already been judged. */
  void late(Occasion.Event event, Stretch drop) {
    long timeNs = event.timeNs();
    pass(timeNs - 1);
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    long eventNs = drop.gap().fromNs();
    boolean wasAllowedFor =
        presumption.allowsFor(new Cause(shape.typeBit(trigger), eventNs, eventNs));
    if (shape.isWriter(trigger)) {
      judge.heldBack.forget(event.binding(), eventNs);
    }
    if (shed(event, drop)) {
      return;
    }
    List<Case> touched = new ArrayList<>(touchedBy(event));
    if (shape.isWriter(trigger) && !shape.isScope(shape.mask(trigger))) {
      touched.removeIf(doubt -> doubt.binding.mask() == shape.mask(trigger));
      touched.addFirst(cases.pin(event.binding(), timeNs));
    }
    for (Case doubt : touched) {
      judge.drifted(doubt, timeNs);
      if (shape.isWriter(trigger)) {
        admit(doubt, shape.mask(trigger), wasAllowedFor);
        doubt.blame(drop);
      }
      judge.dropped(doubt, doubt.attempt(event.step(shape)), event, drop);
      keepAfterDrop(doubt, event);
    }
  }

  /**
   * Allows for an event in the past. If a gap already did, the worlds that it gave stay for good.
   * Otherwise what the event led to is lost with the history, and could be anything.
   */
  private void admit(Case doubt, int eventMask, boolean wasAllowedFor) {
    RuleShape shape = cases.shape();
    Belief[] anything =
        wasAllowedFor ? null : presumption.allowedAt(shape, doubt.nextNs, doubt.nextNs);
    for (int level = 0; level < shape.levels.length; level++) {
      if (RuleShape.inside(eventMask, shape.levels[level])) {
        Belief belief = doubt.possible[level];
        doubt.possible[level] =
            anything == null ? belief.pinned() : belief.join(anything[level].worlds());
      }
    }
  }

  private Collection<Case> touchedBy(Occasion.Event event) {
    return event.route().isReader()
        ? List.of(cases.peek(event.binding(), event.timeNs()))
        : cases.matching(event.binding(), event.timeNs(), true, judge);
  }

  private void keepAfterDrop(Case doubt, Occasion.Event event) {
    if (!event.route().isReader()) {
      cases.keep(doubt, event.timeNs());
    }
  }

  /**
   * With no room for a case, treats a dropped event as if its keys were not known, which costs no
   * memory and no report of its own. Returns false if there is room.
   */
  private boolean shed(Occasion.Event event, Stretch drop) {
    if (!forCases.is(Room.Pressure.FULL) || cases.concernEvent(event.binding())) {
      return false;
    }
    if (cases.shape().isWriter(event.route().trigger())) {
      Stretch second = Drops.wholeSecond(drop, cases.shape().version.eventNames());
      timeline.addIfNew(second, cases.shape().writerBits(second.gap().types()));
      presumption.doubtFrom(second.gap().fromNs());
      giveUp(event.timeNs());
    }
    return true;
  }

  private void giveUp(long timeNs) {
    presumption.giveUpAt(timeNs);
    presumption.reconsider(cases.shape(), timeNs);
  }

  /** Takes a gap whose keys are not known. Returns false if it has been taken before. */
  boolean open(Stretch stretch, long historyFromNs) {
    long atNs = stretch.atNs();
    pass(atNs - 1);
    if (timeline.has(stretch.gapId())) {
      return false;
    }
    long types = cases.shape().hiddenBy(stretch.gap());
    long fromNs = stretch.gap().fromNs();
    if (types == 0) {
      return true;
    }
    Cause judged =
        new Cause(types, Math.max(fromNs, historyFromNs), Math.min(stretch.untilNs(), atNs - 1));
    boolean isTooLate = judged.fromNs() <= judged.untilNs() && !presumption.allowsFor(judged);
    timeline.add(stretch, types);
    presumption.doubtFrom(Math.min(fromNs, atNs));
    timeline.addWindow(
        new Cause(
            types, historyFromNs < atNs ? Math.max(fromNs, atNs) : fromNs, stretch.untilNs()));
    if (isTooLate) {
      judge.heldBack.alsoHoldFor(judged);
    }
    if (isTooLate || stretch.gap().reason() == Gap.Reason.DELAYED) {
      Cause cause = isTooLate ? judged : new Cause(types, fromNs, stretch.untilNs());
      presumption.blurAt(atNs);
      cases.sweep(atNs, judge, doubt -> presumption.blur(doubt, atNs, cause));
    }
    presumption.reconsider(cases.shape(), atNs);
    return true;
  }

  void end(GapNotice.Ended ended) {
    pass(ended.atNs() - 1);
    List<Cause> before = timeline.coverage();
    if (ended.known()) {
      timeline.clear(ended.gapId(), ended.atNs());
    } else {
      timeline.close(ended.gapId(), ended.atNs(), ended.untilNs());
    }
    gapsShrank(before, ended.atNs());
  }

  void dismiss(long gapId, long atNs) {
    pass(atNs - 1);
    List<Cause> before = timeline.coverage();
    judge.heldBack.expire(atNs);
    timeline.dismiss(gapId, atNs);
    cases.abandoned.dismiss(gapId);
    cases.sweep(atNs, judge, doubt -> doubt.dismiss(gapId));
    gapsShrank(before, atNs);
  }

  private void gapsShrank(List<Cause> before, long atNs) {
    if (!before.equals(timeline.coverage())) {
      judge.release(atNs);
      presumption.reconsider(cases.shape(), atNs);
    }
  }

  boolean holdsNothing() {
    return presumption.isExact()
        && digest() == 0
        && cases.table.size() == 0
        && !judge.isWaiting()
        && judge.heldBack.isEmpty();
  }

  long digest() {
    return timeline.digest();
  }

  /** Gives back the room of a rule that has been removed. */
  void close() {
    forCases.close();
    forHeldBack.close();
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    timeline.write(out);
    presumption.write(out);
    cases.table.write(out, isWanted);
    cases.abandoned.write(out, isWanted);
    judge.heldBack.write(out, isWanted);
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    timeline.read(in, cases.shape());
    presumption.read(in);
    cases.table.read(in, isWanted);
    cases.abandoned.read(in, isWanted);
    judge.heldBack.read(in, isWanted);
  }
}
