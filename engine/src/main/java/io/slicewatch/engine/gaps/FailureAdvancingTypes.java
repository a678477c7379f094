package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.gaps.TwoRuns.fails;
import static io.slicewatch.engine.gaps.TwoRuns.stateAfter;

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
import java.util.Objects;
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
final class FailureAdvancingTypes {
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

  private final TwoRuns steps;
  private final RuleVersion rule;

  private FailureAdvancingTypes(RuleVersion rule) {
    this.steps = new TwoRuns(rule);
    this.rule = rule;
  }

  /** Returns the {@linkplain RuleShape#typeBit bits} of such types. */
  static long types(RuleShape shape) {
    RuleVersion rule = shape.version;
    if (!shape.isFlat() || rule.rule().isCountingForm()) {
      return shape.isFlat() && !rule.hasLookups() ? Cause.ALL_TYPES : 0;
    }
    if (rule.variables().count() > 0
        || rule.hasWindowsOrLookups()
        || rule.stateCount() > MAX_STATES
        || IntStream.range(0, rule.stateCount())
            .anyMatch(state -> rule.timer(state).isComputed())) {
      return 0;
    }
    FailureAdvancingTypes search = new FailureAdvancingTypes(rule);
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
    List<@Nullable Line> still = Collections.singletonList(null);
    for (int trigger = 0; trigger < rule.rule().triggers().size(); trigger++) {
      step(runs, steps.choices(runs.without, trigger), steps.choices(runs.with, trigger), next);
    }
    step(runs, still, steps.choices(runs.with, extra), next);
    List<@Nullable Line> timerWithout = steps.choices(runs.without, Step.TIMER);
    List<@Nullable Line> timerWith = steps.choices(runs.with, Step.TIMER);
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
      Runs runs,
      List<@Nullable Line> withoutLines,
      List<@Nullable Line> withLines,
      List<Runs> next) {
    for (Line inWithout : withoutLines) {
      for (Line inWith : withLines) {
        if (!rulesOut(inWithout, inWith, withLines) && !rulesOut(inWith, inWithout, withoutLines)) {
          int without = stateAfter(runs.without, inWithout);
          int with = stateAfter(runs.with, inWith);
          int lead = runs.lead + (fails(inWith) ? 1 : 0) - (fails(inWithout) ? 1 : 0);
          First first =
              enters(inWithout) || enters(inWith)
                  ? first(waitNs(without), enters(inWithout), waitNs(with), enters(inWith))
                  : runs.first;
          next.add(new Runs(without, with, first, Math.min(MAX_LEAD, lead)));
        }
      }
    }
  }

  /** Whether the guard that held in one run is also that of a line which the other passed over. */
  private static boolean rulesOut(
      @Nullable Line taken, @Nullable Line other, List<@Nullable Line> lines) {
    Expr guard = taken == null ? null : taken.source().guard();
    return lines.subList(0, lines.indexOf(other)).stream()
        .anyMatch(passed -> passed != null && Objects.equals(passed.source().guard(), guard));
  }

  private static boolean enters(@Nullable Line line) {
    return line != null && line.target() != Line.STAY;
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
}
