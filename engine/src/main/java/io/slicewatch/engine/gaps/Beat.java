package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instance.Story;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Timer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One step that a row remembers.
 *
 * @param trigger the event's, or {@link Step#TIMER}
 * @param lines those that it may have taken
 * @param from the row's state before the step, or {@link World#ABSENT}
 * @param after the row after the step, as far as that is known
 * @param followsUnknown whether the row may have forgotten steps before this one
 */
record Beat(
    long timeNs, int trigger, List<Line> lines, int from, World after, boolean followsUnknown) {

  /** Returns a whole binding's last steps, back to its opening or to one that it has forgotten. */
  static List<Beat> of(RuleShape shape, Instance row) {
    Story story = row.story();
    World now = World.of(row);
    int state = row.state();
    if (story.changedNs() != Story.NO_TIME) {
      int trigger = story.changedTrigger();
      List<Line> lines = linesTo(shape.lines(trigger, state), Line.STAY);
      return List.of(new Beat(story.changedNs(), trigger, lines, state, now, true));
    }
    int trigger = story.enteredTrigger() == Story.TIMER ? Step.TIMER : story.enteredTrigger();
    int from = story.enteredFrom();
    List<Line> lines = linesTo(shape.lines(trigger, from), state);
    if (story.enteredNs() == story.openedNs()
        && trigger == story.openedTrigger()
        && state == story.openedState()
        && (!shape.loops(state) || shape.hasOnlyOpened(story))) {
      return List.of(new Beat(story.openedNs(), trigger, lines, World.ABSENT, now, false));
    }
    boolean isSecond =
        from == story.openedState() && !shape.loops(from) && !shape.setsInPlace(from);
    Beat last = new Beat(story.enteredNs(), trigger, lines, from, now, !isSecond);
    return isSecond ? List.of(opening(shape, story, lines, now), last) : List.of(last);
  }

  private static Beat opening(RuleShape shape, Story story, List<Line> nextLines, World now) {
    Value[] variables = now.variables().clone();
    for (Line line : nextLines) {
      for (Assignment assignment : line.source().assignments()) {
        variables[assignment.variable().index()] = Value.any(assignment.variable().type());
      }
    }
    int state = story.openedState();
    Timer timer = shape.version.timer(state);
    Value deadlineNs =
        timer.isComputed()
            ? Value.between(story.enteredNs(), Timer.NEVER)
            : Value.of(timer.exists() ? timer.fixedDeadlineNs(story.openedNs()) : Timer.NEVER);
    World opened = new World(state, variables, deadlineNs, null);
    List<Line> lines = linesTo(shape.copyLines(story.openedTrigger()), state);
    return new Beat(story.openedNs(), story.openedTrigger(), lines, World.ABSENT, opened, false);
  }

  private static List<Line> linesTo(Line[] lines, int target) {
    return Arrays.stream(lines)
        .filter(line -> line.target() == target && line.keepsCopy())
        .toList();
  }

  /** Returns the fields that every one of its lines copies into a variable. */
  Map<String, Value> fields() {
    @Nullable Map<String, Value> common = null;
    for (Line line : lines) {
      Map<String, Value> copied = new HashMap<>();
      for (Assignment assignment : line.source().assignments()) {
        if (assignment.value() instanceof Expr.FieldRef field
            && field.type() == assignment.variable().type()) {
          copied.put(field.name(), after.variables()[assignment.variable().index()]);
        }
      }
      if (common != null) {
        copied.entrySet().retainAll(common.entrySet());
      }
      common = copied;
    }
    return common == null ? Map.of() : common;
  }
}
