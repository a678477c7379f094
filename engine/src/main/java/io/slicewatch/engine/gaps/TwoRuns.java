package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Steps one binding of a rule with one level in two runs side by side: the <em>judged</em> run,
 * which lacks some late events, and the <em>true</em> run, which has them. Values are not followed,
 * so any guard may go either way unless the runs are known to agree on it.
 */
final class TwoRuns {
  /**
   * The two runs at one moment.
   *
   * @param judged a state, or {@link World#ABSENT}
   * @param actual the same for the true run
   * @param isTimerNew whether the judged run has entered its state since the runs parted
   */
  record Pair(
      int judged, int actual, boolean sameValues, boolean sameDeadline, boolean isTimerNew) {
    boolean isAlike() {
      return judged == actual && sameValues && sameDeadline;
    }
  }

  private final RuleVersion rule;

  TwoRuns(RuleVersion rule) {
    this.rule = rule;
  }

  Set<Pair> alikeInEveryState() {
    return IntStream.range(World.ABSENT, rule.stateCount())
        .mapToObj(state -> new Pair(state, state, true, true, false))
        .collect(Collectors.toSet());
  }

  int[] triggersOf(Predicate<String> isType) {
    return IntStream.range(0, rule.rule().triggers().size())
        .filter(trigger -> isType.test(rule.rule().triggers().get(trigger).event()))
        .toArray();
  }

  boolean canChangeAnInstance(int trigger) {
    return IntStream.range(0, rule.stateCount())
        .mapToObj(state -> rule.route(trigger).lines(state))
        .flatMap(Arrays::stream)
        .anyMatch(line -> line.sets() || line.target() != Line.STAY);
  }

  /** Whether evidence would give a state this name. No instance counts as the first state. */
  boolean isIn(int state, String name) {
    return rule.stateName(Math.max(0, state)).equals(name);
  }

  /** The fixed duration of a state's timer, or 0. */
  long waitNs(int state) {
    return state == World.ABSENT ? 0 : rule.timer(state).durationNs();
  }

  /**
   * Steps both runs by an event of any of some triggers. The judged run may be kept from failing.
   */
  List<Pair> afterEvent(Pair pair, int[] triggers, boolean mayFail) {
    List<Pair> next = new ArrayList<>();
    for (int trigger : triggers) {
      stepBoth(pair, trigger, mayFail, next);
    }
    return next;
  }

  List<Pair> afterLateEvent(Pair pair, int[] triggers) {
    List<Pair> next = new ArrayList<>();
    for (int trigger : triggers) {
      choices(pair.actual, trigger).forEach(line -> next.add(after(pair, null, line, false)));
    }
    return next;
  }

  /** Fires the judged run's timer, and with it the true run's if that is the same. */
  List<Pair> afterJudgedDeadline(Pair pair, boolean mayFail) {
    List<Pair> next = new ArrayList<>();
    if (hasTimer(pair.judged) && pair.sameDeadline) {
      stepBoth(pair, Step.TIMER, mayFail, next);
    } else if (hasTimer(pair.judged)) {
      choices(pair.judged, Step.TIMER).stream()
          .filter(line -> mayFail || !fails(line))
          .forEach(line -> next.add(after(pair, line, null, false)));
    }
    return next;
  }

  /** Fires the true run's timer, if that can fire alone. */
  List<Pair> afterTrueDeadline(Pair pair) {
    return hasTimer(pair.actual) && !pair.sameDeadline
        ? afterLateEvent(pair, new int[] {Step.TIMER})
        : List.of();
  }

  boolean canFail(int state, int[] triggers) {
    return IntStream.of(triggers)
        .filter(trigger -> trigger != Step.TIMER || hasTimer(state))
        .anyMatch(trigger -> choices(state, trigger).stream().anyMatch(TwoRuns::fails));
  }

  /** Whether the true run is sure to fail as the judged one did, at an event or a deadline. */
  boolean failAlike(Pair pair, int[] triggers) {
    if (pair.judged != pair.actual || (triggers[0] == Step.TIMER && !pair.sameDeadline)) {
      return false;
    }
    for (int trigger : pair.sameValues ? new int[0] : triggers) {
      List<@Nullable Line> choices = choices(pair.actual, trigger);
      if (choices.size() > 1 || !fails(choices.getFirst())) {
        return false;
      }
    }
    return true;
  }

  private void stepBoth(Pair pair, int trigger, boolean mayFail, List<Pair> next) {
    boolean takeOneLine = pair.judged == pair.actual && pair.sameValues;
    for (Line judged : choices(pair.judged, trigger)) {
      if (!mayFail && fails(judged)) {
        continue;
      }
      if (takeOneLine) {
        next.add(after(pair, judged, judged, true));
      } else {
        choices(pair.actual, trigger).forEach(line -> next.add(after(pair, judged, line, false)));
      }
    }
  }

  /** The lines that a step may take. Null stands for taking none. */
  List<@Nullable Line> choices(int state, int trigger) {
    List<@Nullable Line> choices = new ArrayList<>();
    if (state != World.ABSENT || (trigger != Step.TIMER && rule.route(trigger).isLevel())) {
      Line[] lines =
          trigger == Step.TIMER
              ? rule.timer(state).lines()
              : rule.route(trigger).lines(Math.max(0, state));
      for (Line line : lines) {
        choices.add(line);
        if (line.source().guard() == null) {
          return choices;
        }
      }
    }
    choices.add(null);
    return choices;
  }

  private Pair after(Pair pair, @Nullable Line inJudged, @Nullable Line inActual, boolean isOne) {
    int judged = stateAfter(pair.judged, inJudged);
    int actual = stateAfter(pair.actual, inActual);
    boolean sameValues =
        isOne
            || rule.variables().count() == 0
            || (judged == World.ABSENT && actual == World.ABSENT)
            || (pair.sameValues && keepsValues(inJudged) && keepsValues(inActual));
    boolean sameDeadline;
    if (judged != actual || !hasTimer(judged)) {
      sameDeadline = judged == actual;
    } else if (enters(inJudged) && enters(inActual)) {
      sameDeadline = sameValues || !rule.timer(judged).isComputed();
    } else {
      sameDeadline = pair.sameDeadline && !enters(inJudged) && !enters(inActual);
    }
    boolean isAlike = judged == actual && sameValues && sameDeadline;
    return new Pair(
        judged,
        actual,
        sameValues,
        sameDeadline,
        !isAlike && (pair.isTimerNew || enters(inJudged)));
  }

  static int stateAfter(int state, @Nullable Line line) {
    if (line == null || line.target() == Line.STAY) {
      return line != null && line.sets() ? Math.max(0, state) : state;
    }
    return line.target() == Line.DONE ? World.ABSENT : line.target();
  }

  private boolean hasTimer(int state) {
    return state != World.ABSENT && rule.timer(state).exists();
  }

  private static boolean enters(@Nullable Line line) {
    return line != null && line.target() >= 0;
  }

  private static boolean keepsValues(@Nullable Line line) {
    return line == null || (!line.sets() && line.target() != Line.DONE);
  }

  static boolean fails(@Nullable Line line) {
    return line != null && line.fails();
  }
}
