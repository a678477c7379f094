package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.gaps.Step.TIMER;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instances;
import io.slicewatch.engine.gaps.Marks.Mark;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes the steps that a row will forget, where the true instance may not. This is all that an
 * accepted event costs under a gap with unknown keys, and {@link Deviations} rules out most steps
 * in advance: a hold that is captured and later forgotten is never shown here.
 *
 * <p>An overflow would leave marks by the million, as it parts most events from their partners. But
 * an event that no row remembers needs none if an overflow could have held it. The engine is then
 * just as it would be had the event been lost, and a replay imagines every such event anyway.
 *
 * <p>Some steps are shown only because another binding has a mark, so each method must do nothing
 * where it might not have been called.
 */
final class Marker {
  /** How long it is remembered that a binding without a row is better known than the rest. */
  static final long GRACE_NS = 60_000_000_000L;

  private final Cases cases;
  private final Marks marks;
  private final Presumption presumption;
  private final Instances rows;

  /** What a deadline or a partial event leaves is noted later, as its failures must not see it. */
  private final ScratchMap<Mark> deferred;

  private @Nullable Runnable deferredPart;
  private @Nullable Route deferredRoute;
  private long deferredNs;

  Marker(Cases cases, Instances rows, Room room) {
    this.deferred =
        new ScratchMap<>(
            room,
            rows.program(),
            (m, out) -> out.writeBytes(Marks.encode(m)),
            (_, in) -> Marks.decode(in.readBytes()));
    this.cases = cases;
    this.marks = cases.marks;
    this.presumption = cases.presumption;
    this.rows = rows;
  }

  /** Whether any binding may be in doubt without a case. */
  boolean isNeeded() {
    return !presumption.isExact() || hasMarks();
  }

  boolean hasMarks() {
    return marks.hasAny() || hasDeferred();
  }

  private boolean hasDeferred() {
    return deferredPart != null || !deferred.isEmpty();
  }

  /** Returns false only if the whole binding with this hash has no mark, and is to get none. */
  boolean mayHaveMark(int hash) {
    return hasDeferred() || marks.map().mayConcern(cases.shape().version.fullMask(), hash);
  }

  /** Whether a trigger's events, or deadlines, may need a mark up to a time. */
  boolean wants(int state, int trigger, boolean isQuiet, boolean hasMarks, long untilNs) {
    RuleShape shape = cases.shape();
    boolean mayEnd = state >= 0 && shape.mayEnd(trigger, state);
    boolean mayStay = trigger != TIMER && shape.states(true).staying(state, trigger) != 0;
    boolean waits = trigger == TIMER && !shape.setsInPlace(state);
    long lastStepNs = untilNs - (waits ? shape.version.timer(state).durationNs() : 0);
    return !isShared(state, trigger, lastStepNs)
        && ((mayEnd && wants(state, trigger, true, isQuiet, hasMarks))
            || (mayStay && wants(state, trigger, false, isQuiet, hasMarks)));
  }

  private boolean wants(int state, int trigger, boolean ends, boolean isQuiet, boolean hasMarks) {
    long everNs = Long.MAX_VALUE;
    return ((hasMarks
                || mayHaveOldDoubt(state, presumption.lastHiddenNs())
                || mayHaveOldDoubt(state, everNs))
            && mattersIfMarked(state, trigger, ends, everNs))
        || (!presumption.isExact()
            && ((cases.shape().marksEveryEnd && (ends || state == World.ABSENT))
                || !isHarmless(presumption.unmarked(everNs), state, trigger, ends, isQuiet)));
  }

  /**
   * Lasting states are presumed of all bindings, in place of marks, but only on account of the
   * latest gaps. A row whose doubt is older must leave a mark, or it would end with them.
   */
  private boolean mayHaveOldDoubt(int state, long timeNs) {
    return state != World.ABSENT
        && !presumption.isExact()
        && presumption.unmarked(timeNs).lasting() != 0
        && presumption.causeAt(timeNs).fromNs()
            < presumption.doubtFromNs(presumption.lastHiddenNs());
  }

  /** Whether a partial event can do more than end every instance that it meets. */
  boolean wantsPartial(int trigger) {
    return cases.shape().isWriter(trigger)
        && !presumption.widest(Long.MIN_VALUE).isHarmless(World.ABSENT, trigger, true);
  }

  /** Whether a step that has failed is the one last shown here. A deadline has no route. */
  boolean isUnderWay(@Nullable Route route, long timeNs) {
    return hasDeferred() && deferredNs == timeNs && Objects.equals(deferredRoute, route);
  }

  /** Call this before anything else, but for the failures of a step that is under way. */
  void catchUp() {
    if (deferredPart != null) {
      deferredPart.run();
      deferredPart = null;
    }
    if (!deferred.isEmpty()) {
      deferred.drain(this::put).finish();
    }
    deferredRoute = null;
  }

  void close() {
    deferred.clear();
  }

  /** Takes an event of a whole binding that leaves no trace in its row. */
  void untraced(Occasion.Event event, int state, boolean ends) {
    int trigger = event.route().trigger();
    if ((!ends && cases.timeline.overflowHides(cases.shape().typeBit(trigger), event.timeNs()))
        || (isShared(state, trigger, event.timeNs())
            && marks.find(event.binding(), event.timeNs()) == null)) {
      return;
    }
    if (marks.hasAny()
        || mattersUnmarked(state, trigger, ends, event.timeNs())
        || mayHaveOldDoubt(state, event.timeNs())) {
      note(event.binding(), null, state, trigger, ends, event.timeNs(), event.errorNs());
    }
  }

  /** Takes a whole binding's deadline. */
  void beforeTimer(Instance row) {
    if (isNeeded()
        && !mightHaveBeenUnseen(row.binding(), row.state(), row.deadlineNs(), row.story())
        && ends(row, Step.deadline(cases.shape(), row.deadlineNs()))) {
      deferredRoute = null;
      deferredNs = row.deadlineNs();
      note(row.binding(), row, row.state(), TIMER, true, deferredNs, 0);
    }
  }

  /**
   * Whether the shared mark covers an event that meets no row, or the deadline of a row whose last
   * step was at this time. The binding must have no mark of its own.
   */
  boolean isShared(int state, int trigger, long timeNs) {
    Deviations all = presumption.unmarked(timeNs);
    return trigger == TIMER
        ? presumption.shares(all.at(state) | States.bit(state), timeNs)
        : state == World.ABSENT
            && presumption.shares(all.afterUntraced(state, trigger, false), timeNs);
  }

  boolean isShared(Mark own) {
    return own.rowState() == World.ABSENT
        && own.fromNs() + own.errorNs() >= presumption.causeAt(own.timeNs()).fromNs()
        && presumption.shares(own.states(), own.timeNs());
  }

  /** Whether a row that is due needs no mark, as when an overflow could have held its one event. */
  boolean mightHaveBeenUnseen(Binding binding, int state, long deadlineNs, Instance.Story story) {
    RuleShape shape = cases.shape();
    return (isShared(state, TIMER, Math.max(story.enteredNs(), story.changedNs()))
            || (shape.hasOnlyOpened(story)
                && deadlineNs - story.openedNs() <= shape.longestStayNs()
                && !cases.timeline.hasOpenGap()
                && cases.timeline.overflowHides(
                    shape.typeBit(story.openedTrigger()), story.openedNs())
                && !narrows(deadlineNs)))
        && marks.find(binding, story.openedNs()) == null;
  }

  /** Takes an event of a flat rule that lacks a key, and that rows may be about to take. */
  void partial(Occasion.Event event, boolean isForRows) {
    RuleShape shape = cases.shape();
    int trigger = event.route().trigger();
    if (!isNeeded() || !wantsPartial(trigger)) {
      return;
    }
    Binding part = event.binding();
    long timeNs = event.timeNs();
    deferredRoute = event.route();
    deferredNs = timeNs;
    long errorNs = event.errorNs();
    deferredPart = () -> notePart(part, trigger, timeNs, errorNs);
    if (isForRows && shape.mayEnd(trigger)) {
      Step step = event.step(shape);
      Consumer<Instance> noteIfEnding =
          row -> {
            if (ends(row, step)) {
              note(row.binding(), row, row.state(), trigger, true, timeNs, errorNs);
            }
          };
      cases.chores.add(() -> rows.walkContaining(shape.version.index(), part, noteIfEnding));
    }
  }

  /** Takes over from a case with no row and no plain instance, which is being forgotten. */
  void replace(Case doubt) {
    RuleShape shape = cases.shape();
    if (doubt.binding.mask() != shape.version.fullMask()) {
      notePart(doubt.binding, TIMER, doubt.nextNs - 1, doubt.stepErrors.errorNs());
      return;
    }
    long states = 0;
    long fromNs = doubt.nextNs;
    for (World world : doubt.possible[shape.levels.length - 1].worlds()) {
      Cause cause = world.cause();
      states |= cause == null ? 0 : States.bit(world.state()) & ~States.ABSENT;
      fromNs = cause == null ? fromNs : Math.min(fromNs, cause.fromNs());
    }
    long timeNs = doubt.nextNs - 1;
    put(doubt.binding, Mark.at(timeNs, fromNs, World.ABSENT, states, doubt.stepErrors.errorNs()));
  }

  private void notePart(Binding part, int trigger, long timeNs, long errorNs) {
    marks.putPart(part, trigger, timeNs, errorNs, cases.shape().partEndNs(part.mask(), timeNs));
  }

  /** The mark of a step that is given with its row is deferred. */
  private void note(
      Binding binding,
      @Nullable Instance given,
      int state,
      int trigger,
      boolean ends,
      long timeNs,
      long errorNs) {
    boolean mattersUnmarked = mattersUnmarked(state, trigger, ends, timeNs);
    long liveAtNs = state == World.ABSENT ? timeNs : Long.MIN_VALUE;
    if (!mattersUnmarked
        && !(mattersIfMarked(state, trigger, ends, timeNs)
            && (mayHaveOldDoubt(state, timeNs) || marks.find(binding, liveAtNs) != null))) {
      return;
    }
    Instance row = given != null || state == World.ABSENT ? given : cases.rowOf(binding);
    long worstNs = Math.max(errorNs, row == null ? 0 : row.story().worstErrorNs());
    Standing standing = cases.standing(binding, row, timeNs, worstNs);
    Deviations deviations = standing.deviations();
    boolean isRowless = ends || state == World.ABSENT;
    if (standing.fromNs() > timeNs
        || (standing.mark() == null && !mattersUnmarked && !isOld(standing.fromNs(), timeNs))
        || (!isRowless && deviations.isHarmless(state, trigger, false))) {
      return;
    }
    boolean listsUnseen = cases.shape().marksEveryEnd && timeNs <= presumption.unseenUntilNs();
    long states =
        trigger == TIMER
            ? outliving(Objects.requireNonNull(row), standing, timeNs)
                | (listsUnseen ? presumption.unmarked(timeNs).at(World.ABSENT) : 0)
            : deviations.afterUntraced(state, trigger, ends);
    worstNs = Math.max(worstNs, standing.mark() == null ? 0 : standing.mark().errorNs());
    Mark left =
        Mark.at(timeNs, standing.fromNs(), isRowless ? World.ABSENT : state, states, worstNs);
    if (given != null) {
      deferred.put(binding, left);
    } else {
      put(binding, left);
    }
  }

  /** The states in which the true instance may outlive a row that its timer ends. */
  private long outliving(Instance row, Standing standing, long deadlineNs) {
    Instance.Story story = row.story();
    boolean enteredAfterGaps =
        story.enteredNs() - story.worstErrorNs() > presumption.lastHiddenNs();
    // With no mark and no parent, the step that entered its state was the last of its slice.
    return enteredAfterGaps
            && standing.mark() == null
            && cases.shape().masks.length == 1
            && standing.deviations().outwaitsAll(row.state())
        ? 0
        : standing
            .deviations()
            .afterTimer(row.state(), enteredAfterGaps || presumption.isQuietBy(deadlineNs));
  }

  private void put(Binding binding, Mark left) {
    RuleShape shape = cases.shape();
    long timeNs = left.timeNs();
    int rowState = left.rowState();
    boolean isPresumed = rowState == World.ABSENT && !isOld(left.fromNs(), timeNs);
    long presumed = isPresumed ? presumption.unmarked(timeNs).lasting() : 0;
    long news = left.states() & ~presumed;
    // A timer that it started may fire so much later, as the step that it races with sees it.
    long latestNs = Value.later(timeNs, left.errorNs() + Protocol.MAX_ERROR_NS);
    long expiryNs = Value.later(latestNs, shape.states(true).lifeNs(news, 0));
    long limitNs = Value.later(latestNs, shape.states(true).lifeNs(news, Cause.ALL_TYPES));
    if (narrows(timeNs)) {
      long graceNs = Math.min(presumption.unseenUntilNs(), Value.later(timeNs, GRACE_NS));
      expiryNs = Math.max(expiryNs, graceNs);
    } else if (news == 0 && rowState == World.ABSENT) {
      marks.remove(binding);
      return;
    }
    long noted = shape.marksEveryEnd ? left.states() : news;
    limitNs = Math.max(expiryNs, limitNs);
    marks.put(
        binding,
        new Mark(timeNs, expiryNs, limitNs, left.fromNs(), rowState, noted, left.errorNs()));
  }

  /** Whether doubt began before the gaps on account of which lasting states are presumed. */
  private boolean isOld(long fromNs, long timeNs) {
    return presumption.unmarked(timeNs).lasting() != 0 && fromNs < presumption.doubtFromNs(timeNs);
  }

  private boolean mattersUnmarked(int state, int trigger, boolean ends, long timeNs) {
    return !presumption.isExact()
        && ((narrows(timeNs) && (ends || state == World.ABSENT))
            || !isHarmless(
                presumption.unmarked(timeNs), state, trigger, ends, presumption.isQuietBy(timeNs)));
  }

  /** A mark that is left as it is only adds doubt, until it expires if it ever does. */
  private boolean mattersIfMarked(int state, int trigger, boolean ends, long timeNs) {
    RuleShape shape = cases.shape();
    return shape.marksEveryEnd
        || shape.quietLifetimeNs() == Long.MAX_VALUE
        || !isHarmless(presumption.widest(timeNs), state, trigger, ends, false);
  }

  /** Whether a mark can say that a binding has no instance, where it is presumed that it may. */
  private boolean narrows(long timeNs) {
    return cases.shape().marksEveryEnd
        && timeNs > presumption.lastHiddenNs()
        && timeNs <= presumption.unseenUntilNs();
  }

  private static boolean isHarmless(
      Deviations deviations, int state, int trigger, boolean ends, boolean isQuiet) {
    return trigger == TIMER
        ? (deviations.afterTimer(state, isQuiet) & ~deviations.lasting()) == 0
        : deviations.isHarmless(state, trigger, ends);
  }

  private boolean ends(Instance row, Step step) {
    if (row.overflowed() || !cases.shape().mayEnd(step.trigger(), row.state())) {
      return false;
    }
    List<Move> moves = new ArrayList<>(1);
    step.move(World.of(row), 0, Case.nothing(cases.shape()), moves);
    return moves.getFirst().to().state() == World.ABSENT;
  }
}
