package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.rules.program.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps that rows would remember, so that a {@link Rehearsal} gives the engine's evidence. */
final class Recollections {
  /** A step, and its trigger or {@link Instance.Story#TIMER}. */
  private record Taken(Evidence step, int trigger) {
    boolean isSameAs(@Nullable Taken other) {
      return other != null
          && trigger == other.trigger
          && step instanceof Evidence.Event one
          && other.step instanceof Evidence.Event two
          && one.timeNs() == two.timeNs()
          && one.source().equals(two.source());
    }
  }

  /** The step that made a row, its last arrow, and its last change since. */
  private record Steps(@Nullable Taken opened, @Nullable Taken entered, @Nullable Taken changed) {
    static final Steps FRESH = new Steps(null, null, null);
  }

  private final RuleShape shape;
  private final int ownLevel;
  private final @Nullable Steps[] byLevel;

  Recollections(Cases cases, Binding binding) {
    this.shape = cases.shape();
    this.ownLevel = shape.levelOf(binding.mask());
    this.byLevel = new Steps[ownLevel + 1];
    for (int level = 0; level <= ownLevel; level++) {
      int mask = shape.levels[level];
      Instance row =
          RuleShape.inside(mask, binding.mask()) ? cases.rowOf(binding.project(mask)) : null;
      byLevel[level] = row == null ? null : stepsOf(row);
    }
  }

  private Steps stepsOf(Instance row) {
    Instance.Story story = row.story();
    List<Evidence> listed = new ArrayList<>(row.evidence());
    Taken opened = null;
    for (Evidence step : listed.reversed()) {
      if (step instanceof Evidence.Event event && event.timeNs() == story.openedNs()) {
        String state = shape.version.stateName(story.openedState());
        opened = new Taken(asInRow(event, event.timeNs(), "", state), story.openedTrigger());
      }
    }
    Taken changed = takeLast(listed, story.changedNs(), story.changedTrigger());
    return new Steps(opened, takeLast(listed, story.enteredNs(), story.enteredTrigger()), changed);
  }

  private static @Nullable Taken takeLast(List<Evidence> steps, long timeNs, int trigger) {
    int index = steps.stream().map(Evidence::timeNs).toList().lastIndexOf(timeNs);
    return index < 0 ? null : new Taken(steps.remove(index), trigger);
  }

  /** Notes the move of one level's row. */
  void add(int level, Occasion occasion, Move move) {
    Line line = move.line();
    if (level > ownLevel) {
      return;
    } else if (move.to().state() == World.ABSENT) {
      byLevel[level] = null;
    } else if (line != null && line.keepsCopy()) {
      Steps before = nearest(level);
      Taken step = taken(occasion, move);
      Taken opened = move.isCopy() ? step : before.opened;
      byLevel[level] =
          line.target() >= 0
              ? new Steps(opened, step, null)
              : new Steps(opened, before.entered, step);
    }
  }

  private static Taken taken(Occasion occasion, Move move) {
    Evidence step = occasion.evidence(move);
    return occasion instanceof Occasion.Event cause && step instanceof Evidence.Event event
        ? new Taken(
            asInRow(event, cause.timeNs(), event.from(), event.to()), cause.route().trigger())
        : new Taken(step, Instance.Story.TIMER);
  }

  /** The steps of a level's row, or of the one that it would be copied from. */
  private Steps nearest(int level) {
    for (int above = level; above >= 0; above--) {
      Steps steps = byLevel[above];
      if (steps != null) {
        return steps;
      }
    }
    return Steps.FRESH;
  }

  /** Returns the evidence before the binding's next step, in a list that the caller may add to. */
  List<Evidence> evidence() {
    Steps steps = nearest(ownLevel);
    List<Evidence> evidence = new ArrayList<>();
    Taken first = steps.opened;
    if (first != null
        && first.step instanceof Evidence.Event opened
        && !first.isSameAs(steps.entered)
        && !first.isSameAs(steps.changed)) {
      String from = ownLevel == 0 ? shape.version.stateName(0) : "";
      evidence.add(asInRow(opened, opened.timeNs(), from, opened.to()));
    }
    Stream.of(steps.entered, steps.changed)
        .filter(Objects::nonNull)
        .map(Taken::step)
        .forEach(evidence::add);
    evidence.sort(Comparator.comparingLong(Evidence::timeNs));
    return evidence;
  }

  private static Evidence.Event asInRow(Evidence.Event event, long timeNs, String from, String to) {
    return new Evidence.Event(event.event(), event.source(), timeNs, from, to, Map.of(), "");
  }
}
