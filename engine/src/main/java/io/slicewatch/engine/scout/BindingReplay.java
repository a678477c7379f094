package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.StepState;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Plays one binding's known events from the engine's rows, to see whether a step fails. It is asked
 * about nearly every event, so it cuts corners: it trusts hashes, and stops at a long run of
 * timers. It only picks the steps to rehearse, so being wrong here costs time and never a verdict.
 */
final class BindingReplay {
  private static final int MAX_TIMERS = 256;

  private final Engine engine;
  private final RuleVersion rule;
  private final int[] levels;
  private final RoutesByType routes;

  /** For each level, the instance that is inside the binding. */
  private final StepState[] chain;

  private int top;
  private int timersLeft;

  BindingReplay(Engine engine, RuleVersion rule, RoutesByType routes) {
    this.engine = engine;
    this.rule = rule;
    this.levels = rule.levels();
    this.routes = routes;
    this.chain = new StepState[levels.length];
    Arrays.setAll(chain, _ -> new StepState());
  }

  /**
   * Tells whether the last event of a history fails by a route, or with no route a deadline.
   *
   * @param isNew whether to take it that the engine has no row for the binding
   */
  boolean fails(
      Binding binding, EventBlock history, @Nullable Route route, long timeNs, boolean isNew) {
    top = -1;
    while (top + 1 < levels.length && (levels[top + 1] & ~binding.mask()) == 0) {
      top++;
      chain[top].state = StepState.ABSENT;
      if (!isNew) {
        engine.stepState(rule.index(), binding.project(levels[top]), chain[top]);
      }
    }
    if (top < 0) {
      return false;
    }
    timersLeft = MAX_TIMERS;
    int earlier = history.size() - (route == null ? 0 : 1);
    for (int event = 0; event < earlier; event++) {
      takeAll(binding, history, event, null);
    }
    Line line;
    if (route == null) {
      fireBefore(timeNs);
      line = chain[top].state >= 0 && chain[top].deadlineNs == timeNs ? fire(chain[top]) : null;
    } else {
      takeAll(binding, history, earlier, route);
      fireBefore(timeNs);
      line = take(top, route, history, earlier);
    }
    return line != null && line.fails();
  }

  /** Takes an event by each of its routes that is inside the binding, stopping at one. */
  private void takeAll(Binding binding, EventBlock history, int event, @Nullable Route stop) {
    Route[] ofType = routes.of(history.type(event));
    for (Route route : ofType) {
      if (route.equals(stop)) {
        return;
      }
      if ((route.mask() & ~binding.mask()) == 0
          && route.appliesAt(history.timeNs(event))
          && (ofType.length == 1 || binding.contains(Binding.of(route, history, event)))) {
        fireBefore(history.timeNs(event));
        for (int level = top; level >= 0 && (route.mask() & ~levels[level]) == 0; level--) {
          take(level, route, history, event);
        }
      }
    }
  }

  private @Nullable Line take(int level, Route route, EventBlock history, int event) {
    StepState instance = chain[level];
    boolean isCopy = instance.state == StepState.ABSENT && route.level() == level;
    if (isCopy) {
      copyInto(level);
    }
    Line[] lines = instance.state < 0 ? null : route.lines(instance.state);
    Line line = null;
    if (lines != null && lines.length > 0) {
      instance.frame.event(
          route.type(), history.bytes(event), history.offset(event), history.timeNs(event));
      line = step(instance, lines);
    }
    if (isCopy && instance.state != StepState.FROZEN && (line == null || !line.keepsCopy())) {
      instance.state = StepState.ABSENT;
    }
    return line;
  }

  private void copyInto(int level) {
    StepState copy = chain[level];
    Variables variables = rule.variables();
    int parent = level - 1;
    while (parent >= 0 && chain[parent].state == StepState.ABSENT) {
      parent--;
    }
    if (parent < 0) {
      copy.state = 0;
      copy.deadlineNs = Timer.NEVER;
      copy.frame.fresh(variables);
      return;
    }
    copy.state = chain[parent].state;
    copy.deadlineNs = chain[parent].deadlineNs;
    Frame from = chain[parent].frame;
    for (int i = 0; i < variables.count(); i++) {
      if (variables.isText(i)) {
        copy.frame.setText(i, from.textBytes(i), 0, from.textLength(i));
      } else {
        copy.frame.setNumber(i, from.number(i));
      }
    }
  }

  private void fireBefore(long timeNs) {
    for (int level = 0; level <= top; level++) {
      StepState instance = chain[level];
      while (instance.state >= 0 && instance.deadlineNs < timeNs && timersLeft-- > 0) {
        fire(instance);
      }
    }
  }

  private @Nullable Line fire(StepState instance) {
    instance.frame.timer(instance.deadlineNs);
    return step(instance, rule.timer(instance.state).lines());
  }

  private static @Nullable Line step(StepState instance, Line[] lines) {
    Line line = instance.frame.step(lines);
    if (line == null) {
      instance.state = instance.frame.overflowed() ? StepState.FROZEN : instance.state;
    } else if (line.target() == Line.DONE) {
      instance.state = StepState.ABSENT;
    } else if (line.target() != Line.STAY) {
      instance.state = line.target();
      instance.deadlineNs = instance.frame.deadlineNs();
    }
    return line;
  }
}
