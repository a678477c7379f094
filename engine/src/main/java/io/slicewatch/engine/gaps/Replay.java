package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.gaps.Marks.Mark;
import io.slicewatch.engine.gaps.Marks.PartMark;
import io.slicewatch.rules.program.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out one binding's case when it is needed, from what its row and its marks remember.
 *
 * <p>It plays those few steps, and lets gaps act between them. Where steps may have been forgotten
 * it starts again from {@link Anything}, narrowed by the {@link Deviations}. There is one plain
 * world throughout, which is the row as it then was.
 */
final class Replay {
  /**
   * Something that happened to the binding.
   *
   * @param beat the step, if the row remembers it
   * @param mark the binding's own mark, if this is that
   * @param trigger that of a partial event, or {@link Step#TIMER} if it is not known what happened
   */
  private record Item(long timeNs, @Nullable Beat beat, @Nullable Mark mark, int trigger) {}

  private final RuleShape shape;

  private final Presumption presumption;
  private final Standing standing;
  private final Binding binding;
  private final int own;
  private final List<Item> items = new ArrayList<>();
  private Timeline timeline = new Timeline();
  private long stepsErrorNs;
  private @Nullable Instance row;
  private Case walk;
  private boolean hasPresumed;

  /**
   * Starts on a binding that is in doubt.
   *
   * @param rows what the engine holds for the binding and those inside it
   * @param stepsErrorNs the worst error bound of its row and its own mark
   */
  Replay(Presumption presumption, Standing standing, Case rows, long stepsErrorNs) {
    this.shape = rows.shape;
    this.stepsErrorNs = stepsErrorNs;
    this.presumption = presumption;
    this.standing = standing;
    this.binding = rows.binding;
    this.own = shape.levels.length - 1;
    Belief[] above = rows.base.clone();
    above[own] = Belief.NONE;
    int seen = 0;
    for (int level = 0; level < own; level++) {
      seen = above[level].only().state() == World.ABSENT ? seen : shape.levels[level];
    }
    // Without marks of partial events, strays may have moved an instance that nobody saw.
    Binding followed = shape.isFlat() ? binding : binding.project(seen);
    this.walk = new Case(shape, followed, above, above.clone(), standing.fromNs());
  }

  /** Adds the last events that had a part of a flat rule's binding. */
  void add(PartMark part, int mask) {
    if (shape.partEndNs(mask, part.timeNs()) >= standing.openedNs()) {
      addPart(part.timeNs(), part.trigger(), part.errorNs());
    }
    if (shape.partEndNs(mask, part.earlierNs()) >= standing.openedNs()) {
      addPart(part.earlierNs(), Step.TIMER, part.earlierErrorNs());
    }
  }

  private void addPart(long timeNs, int trigger, long errorNs) {
    items.add(new Item(timeNs, null, null, trigger));
    stepsErrorNs = timeNs >= standing.fromNs() ? Math.max(stepsErrorNs, errorNs) : stepsErrorNs;
  }

  /**
   * Gives the binding's case its beliefs, just before the event that it has reached.
   *
   * @param row the binding's, if it is a whole binding and has one
   * @param errorNs that event's bound, which moves no gap past the steps that it is surely after
   */
  void finish(Case presumed, Timeline exact, @Nullable Instance row, long errorNs) {
    this.row = row;
    long timeNs = presumed.nextNs;
    long marginNs = Math.max(errorNs, stepsErrorNs);
    List<Beat> beats = row == null || row.overflowed() ? List.of() : Beat.of(shape, row);
    beats.forEach(this::add);
    Mark mark = standing.mark();
    if (mark != null) {
      items.add(new Item(mark.timeNs(), null, mark, Step.TIMER));
    }
    // A step weighs a written guard against its own bound, but not those of a one-line form.
    boolean isFormOnTime = shape.testsTime && shape.version.written().outline() != null;
    boolean isLast =
        shape.isFlat()
            && !(shape.version.isAtSecondLevel(timeNs) ? isFormOnTime : shape.readsTime)
            && presumption.blurredNs() == Presumption.NOT_YET
            && items.stream().allMatch(item -> item.timeNs + stepsErrorNs < timeNs - errorNs);
    Timeline wide = exact.widened(marginNs);
    timeline = isLast ? exact.widened(stepsErrorNs) : wide;
    walk.stepErrors = StepErrors.NONE.withError(isLast ? stepsErrorNs : marginNs);
    Belief[] beliefs = beliefsAt(timeNs, marginNs);
    boolean hasFailed =
        beats.stream()
            .anyMatch(
                b -> b.timeNs() >= standing.fromNs() && b.lines().stream().anyMatch(Line::fails));
    // Under an overflow such a step leaves no mark, and in a snapshot of format 4 no case either.
    Cause unmarked = new Cause(shape.typesFailingInPlace, standing.openedNs(), timeNs);
    if (row == null || exact.overflowAllowing(unmarked) != null || hasFailed) {
      beliefs[own] = beliefs[own].owing(_ -> 0);
    }
    Arrays.setAll(
        presumed.possible, level -> beliefs[level].keeping(wide::allows).widened(marginNs));
    presumed.stepErrors = presumed.stepErrors.withError(marginNs);
  }

  private Belief[] beliefsAt(long timeNs, long errorNs) {
    Mark mark = standing.mark();
    if ((row != null && row.overflowed())
        || (!shape.isFlat() && (mark != null || presumption.blurredNs() != Presumption.NOT_YET))) {
      walk.nextNs = timeNs;
      set(World.of(row), List.of());
      shape.anything.blur(walk, causeAt(timeNs));
      return walk.possible;
    }
    if (presumption.blurredNs() != Presumption.NOT_YET) {
      items.add(new Item(Math.min(presumption.blurredNs(), timeNs), null, null, Step.TIMER));
    }
    items.sort(Comparator.comparingLong(Item::timeNs));
    for (int first = 0, end; first < items.size(); first = end) {
      end = first;
      while (end < items.size() && items.get(end).timeNs == items.get(first).timeNs) {
        end++;
      }
      play(items.subList(first, end));
    }
    reach(timeNs, errorNs);
    if (shape.hasScopeBetween(binding.mask())) {
      add(anything(standing.deviations().at(World.ABSENT), timeNs));
    }
    return walk.possible;
  }

  /** Adds a step, in place of the mark that the same event left. */
  private void add(Beat beat) {
    for (int i = 0; i < items.size() && beat.trigger() != Step.TIMER; i++) {
      Item item = items.get(i);
      if (item.beat == null && item.timeNs == beat.timeNs() && item.trigger == beat.trigger()) {
        items.remove(i);
        break;
      }
    }
    items.add(new Item(beat.timeNs(), beat, null, beat.trigger()));
  }

  /** Plays all that happened in one instant. Only a row's own steps are in a known order. */
  private void play(List<Item> instant) {
    long timeNs = instant.getFirst().timeNs;
    boolean isInOrder = instant.size() == 1 || instant.stream().allMatch(item -> item.beat != null);
    for (Item item : instant) {
      if (timeNs >= standing.fromNs()) {
        reach(timeNs, walk.stepErrors.errorNs());
      }
      if (item.beat != null) {
        take(item.beat, isInOrder && timeNs >= standing.fromNs());
      }
    }
    Item first = instant.getFirst();
    if (timeNs < standing.fromNs() || (isInOrder && first.beat != null)) {
      return;
    }
    if (isInOrder && first.mark != null) {
      List<World> marked = anything(first.mark.states(), timeNs);
      set(plain(), standing.mayBeUnseen() ? hidden() : List.of());
      add(marked);
    } else if (isInOrder && first.trigger != Step.TIMER) {
      set(plain(), stepped(new Step(shape, first.trigger, timeNs)));
    } else {
      set(plain(), anything(standing.deviations().at(plain().state()), timeNs));
    }
  }

  private void take(Beat beat, boolean stepsHidden) {
    long timeNs = beat.timeNs();
    Deviations deviations = standing.deviations();
    List<World> hidden = List.of();
    walk = walk.extendedTo(binding);
    if (timeNs == standing.openedNs()) {
      // An earlier row may have had violations, of which nothing tells.
      walk.possible[own] = walk.possible[own].owing(_ -> 0);
    }
    if (stepsHidden && beat.followsUnknown()) {
      long opening = timeNs == standing.openedNs() ? deviations.at(World.ABSENT) : 0;
      // No plain world, which may be the wrong one, can stand in for these.
      List<World> before = anything(deviations.at(beat.from()) | opening, timeNs);
      walk.possible[own] = new Belief(before);
    }
    if (stepsHidden && beat.trigger() == Step.TIMER) {
      hidden = hidden();
    } else if (stepsHidden) {
      hidden =
          stepped(new Step(shape, beat.trigger(), beat.fields(), Value.of(timeNs), Step.Count.ONE));
    }
    List<World> possible = new ArrayList<>(hidden);
    long states = deviations.at(beat.after().state());
    possible.removeIf(world -> (States.bit(world.state()) & states) == 0);
    set(beat.after(), possible);
  }

  /** Goes on until just before an event at a time. */
  private void reach(long timeNs, long errorNs) {
    long lastingNs = presumption.lastingAtNs(standing.openedNs());
    if (!hasPresumed && timeNs >= lastingNs) {
      hasPresumed = true;
      long lasting = presumption.presumed(lastingNs);
      if (lasting != 0 && standing.mayBeUnseen() && lastingNs >= standing.fromNs()) {
        walk.reach(timeline, lastingNs, Case.TimerListener.NOBODY);
        add(anything(lasting, lastingNs));
      }
    }
    walk.meet(timeline, timeNs, errorNs, Case.TimerListener.NOBODY);
  }

  private List<World> stepped(Step step) {
    return new Belief(Case.destinations(walk.moves(step, walk.possible, own))).hidden();
  }

  private World plain() {
    return walk.possible[own].worlds().stream().filter(World::isPlain).findFirst().orElseThrow();
  }

  private List<World> hidden() {
    return walk.possible[own].hidden();
  }

  private void set(World plain, List<World> hidden) {
    walk.possible[own] = Belief.of(plain).join(hidden);
  }

  private void add(List<World> hidden) {
    walk.possible[own] = walk.possible[own].join(hidden);
  }

  /** The worlds in some states that the true instance may be in, after steps that are forgotten. */
  private List<World> anything(long states, long timeNs) {
    if (!shape.isBareMachine()
        || presumption.isExact()
        || presumption.blurredNs() != Presumption.NOT_YET) {
      return shape.anything.in(states, timeNs, causeAt(timeNs));
    }
    List<World> worlds =
        row == null || timeNs <= standing.openedNs()
            ? enteredInDoubt(timeNs)
            : sinceOpening(row.story(), timeNs);
    return worlds.stream()
        .filter(world -> (States.bit(world.state()) & states) != 0)
        .map(world -> world.restingOn(causeAt(timeNs)))
        .toList();
  }

  /**
   * An instance with no variables can differ from its row only by an arrow since the doubt began.
   */
  private List<World> enteredInDoubt(long timeNs) {
    long firstNs = Standing.earlier(Math.min(timeNs, standing.fromNs()), walk.stepErrors.errorNs());
    List<World> worlds = shape.anything.in(shape.states(true).all, timeNs, causeAt(timeNs));
    worlds.replaceAll(world -> world.enteredAt(Value.between(firstNs, timeNs), shape.version));
    return worlds;
  }

  /** What any events at all may have made of the true instance since the row opened. */
  private List<World> sinceOpening(Instance.Story story, long timeNs) {
    long openedNs = story.openedNs();
    long slackNs = 2 * walk.stepErrors.errorNs();
    Case any = new Case(shape, binding, Case.nothing(shape), Case.nothing(shape), openedNs);
    any.possible[own] = new Belief(enteredInDoubt(openedNs));
    any.take(new Step(shape, story.openedTrigger(), openedNs), false);
    Drift drift =
        new Drift(
            shape, binding.mask(), Cause.ALL_TYPES, openedNs, timeNs + slackNs, timeNs + slackNs);
    Belief reached = drift.visit(any.possible)[own].outlasting(timeNs - slackNs - 1);
    // One of those events may have been the row's own, and have had its violation.
    return (shape.mayOutliveFailure ? reached.owing(_ -> 0) : reached).worlds();
  }

  private Cause causeAt(long timeNs) {
    return new Cause(Cause.ALL_TYPES, standing.fromNs(), timeNs);
  }
}
