package io.slicewatch.engine.gaps;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the event types that can only bring a rule's failures forward, such as a charge under "at
 * most once". However many of them a gap held, a binding has by any time failed at least as often
 * as it would have without them, so such a gap saves nothing.
 *
 * <p>That is true of the forms that count. For a rule with one level and no variables it is proved
 * by following two runs through every trace, one with the extra events and one without.
 */
final class Hastening {
  /** The search takes the square of the states, so larger rules are not tried. */
  private static final int MAX_STATES = 16;

  /** A larger lead is forgotten, which can only fail the proof. */
  private static final int MAX_LEAD = 2;

  /** Which run's deadline comes first. A state without a timer has the last deadline of all. */
  private enum First {
    BOTH,
    WITH,
    WITHOUT,
    EITHER
  }

  /**
   * The states of the two runs, and how many more failures the one with the extra events has had.
   */
  private record Runs(int without, int with, First first, int lead) {}

  /** A line or none, and what must be true of the guards for a step to take it. */
  private record Choice(@Nullable Line line, List<Expr> holding, List<Expr> failing) {
    static final Choice NONE = new Choice(null, List.of(), List.of());

    boolean fits(Choice other) {
      return Collections.disjoint(holding, other.failing)
          && Collections.disjoint(failing, other.holding);
    }

    boolean enters() {
      return line != null && line.target() != Line.STAY;
    }

    int failures() {
      return line != null && line.fails() ? 1 : 0;
    }

    int from(int state) {
      return line == null || line.target() == Line.STAY
          ? state
          : line.target() == Line.DONE ? World.ABSENT : line.target();
    }
  }

  private final RuleShape shape;
  private final RuleVersion rule;

  private Hastening(RuleShape shape) {
    this.shape = shape;
    this.rule = shape.version;
  }

  /** Returns the {@linkplain RuleShape#typeBit bits} of such types. */
  static long types(RuleShape shape) {
    RuleVersion rule = shape.version;
    if (!shape.isFlat() || rule.rule().isCountingForm()) {
      return shape.isFlat() ? Cause.ALL_TYPES : 0;
    }
    if (rule.variables().count() > 0
        || rule.stateCount() > MAX_STATES
        || IntStream.range(0, rule.stateCount())
            .anyMatch(state -> rule.timer(state).isComputed())) {
      return 0;
    }
    Hastening search = new Hastening(shape);
    long types = Cause.ALL_TYPES;
    for (int trigger : shape.writers) {
      types &= search.onlyHastens(trigger) ? types : ~shape.typeBit(trigger);
    }
    return types;
  }

  private boolean onlyHastens(int extra) {
    Runs start = new Runs(World.ABSENT, World.ABSENT, First.BOTH, 0);
    Set<Runs> seen = new HashSet<>(List.of(start));
    Deque<Runs> unexplored = new ArrayDeque<>(seen);
    while (!unexplored.isEmpty()) {
      for (Runs next : successors(unexplored.remove(), extra)) {
        if (next.lead < 0) {
          return false;
        } else if (seen.add(next)) {
          unexplored.add(next);
        }
      }
    }
    return true;
  }

  private List<Runs> successors(Runs runs, int extra) {
    List<Runs> next = new ArrayList<>();
    List<Choice> still = List.of(Choice.NONE);
    for (int trigger = 0; trigger < rule.rule().triggers().size(); trigger++) {
      step(runs, choices(runs.without, trigger), choices(runs.with, trigger), next);
    }
    step(runs, still, choices(runs.with, extra), next);
    List<Choice> timerWithout = choices(runs.without, Step.TIMER);
    List<Choice> timerWith = choices(runs.with, Step.TIMER);
    switch (runs.first) {
      case BOTH -> step(runs, timerWithout, timerWith, next);
      case WITH -> step(runs, still, timerWith, next);
      case WITHOUT -> step(runs, timerWithout, still, next);
      case EITHER -> {
        step(runs, still, timerWith, next);
        step(runs, timerWithout, still, next);
      }
    }
    return next;
  }

  private void step(
      Runs runs, List<Choice> withoutChoices, List<Choice> withChoices, List<Runs> next) {
    for (Choice inWithout : withoutChoices) {
      for (Choice inWith : withChoices) {
        if (inWithout.fits(inWith)) {
          int without = inWithout.from(runs.without);
          int with = inWith.from(runs.with);
          int lead = Math.min(MAX_LEAD, runs.lead + inWith.failures() - inWithout.failures());
          First first =
              inWithout.enters() || inWith.enters()
                  ? first(waitNs(without), inWithout.enters(), waitNs(with), inWith.enters())
                  : runs.first;
          next.add(new Runs(without, with, first, lead));
        }
      }
    }
  }

  /** A timer that has just started has all of its wait left, and the other has at most that. */
  private static First first(long withoutNs, boolean isWithoutNew, long withNs, boolean isWithNew) {
    boolean isWithoutWhole = isWithoutNew || withoutNs == Timer.NEVER;
    boolean isWithWhole = isWithNew || withNs == Timer.NEVER;
    if (isWithoutWhole && isWithWhole && withoutNs == withNs) {
      return First.BOTH;
    } else if (isWithoutWhole && withNs <= withoutNs) {
      return First.WITH;
    }
    return isWithWhole && withoutNs <= withNs ? First.WITHOUT : First.EITHER;
  }

  private long waitNs(int state) {
    return state == World.ABSENT || !rule.timer(state).exists()
        ? Timer.NEVER
        : rule.timer(state).durationNs();
  }

  private List<Choice> choices(int state, int trigger) {
    if (state == World.ABSENT && (trigger == Step.TIMER || !shape.isFull(trigger))) {
      return List.of(Choice.NONE);
    }
    List<Choice> choices = new ArrayList<>();
    List<Expr> failing = new ArrayList<>();
    for (Line line : shape.lines(trigger, Math.max(0, state))) {
      Expr guard = line.source().guard();
      choices.add(
          new Choice(line, guard == null ? List.of() : List.of(guard), List.copyOf(failing)));
      if (guard == null) {
        return choices;
      }
      failing.add(guard);
    }
    choices.add(new Choice(null, List.of(), failing));
    return choices;
  }
}
