package io.slicewatch.engine.judge;

import static io.slicewatch.engine.judge.Machine.ABSENT;
import static io.slicewatch.engine.judge.Machine.DEADLINE;
import static io.slicewatch.engine.judge.Machine.FROZEN;
import static io.slicewatch.engine.judge.Machine.VARIABLES;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Takes one event or timer over ranges, and lists every outcome that some exact step has. */
final class RangeSteps {
  /** All of a binding's instances after a step, and how often its own has failed in it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Outcome(long[] words, int failures) {}

  /** One instance after a step, and whether a copy would be kept. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Stepped(long[] instance, boolean keepsCopy, boolean fails) {}

  private final Machine machine;
  private final Transition[][][] lines;
  private final Range time;
  private final boolean restsOnLoss;

  RangeSteps(Machine machine, Transition[][][] lines, Range time, boolean restsOnLoss) {
    this.machine = machine;
    this.lines = lines;
    this.time = time;
    this.restsOnLoss = restsOnLoss;
  }

  static long[] nothing(Machine machine, int state, int levels) {
    long[] words = new long[levels * machine.instanceWords];
    for (int at = 0; at < words.length; at += machine.instanceWords) {
      words[at] = state;
      Range.NEVER.put(words, at + DEADLINE);
    }
    return words;
  }

  /** The two rules of slicing, both decided on the instances before the event. */
  List<Outcome> event(Outcome before, int trigger, long[] fields) {
    int mask = machine.masks[trigger];
    long[] largest = machine.fresh();
    int largestAt = 0;
    List<Outcome> results = List.of(before);
    for (int level = 0; level < machine.levels.length; level++) {
      int at = level * machine.instanceWords;
      boolean exists = before.words[at] != ABSENT;
      largest = exists ? before.words : largest;
      largestAt = exists ? at : largestAt;
      int state = (int) largest[largestAt];
      boolean isReached =
          exists ? (mask & ~machine.levels[level]) == 0 : mask == machine.levels[level];
      if (isReached && state >= 0 && lines[state][trigger].length > 0) {
        results = put(results, level, step(largest, largestAt, trigger, fields), exists);
      }
    }
    return results;
  }

  List<Outcome> timer(long[] words, int level) {
    return put(
        List.of(new Outcome(words, 0)),
        level,
        step(words, level * machine.instanceWords, machine.timer(), machine.anyFields()),
        true);
  }

  private List<Outcome> put(List<Outcome> before, int level, List<Stepped> steps, boolean exists) {
    List<Outcome> after = new ArrayList<>(before.size() * steps.size());
    for (Stepped step : steps) {
      for (Outcome outcome : before) {
        long[] words = outcome.words;
        if (exists || step.keepsCopy) {
          words = words.clone();
          System.arraycopy(
              step.instance, 0, words, level * machine.instanceWords, machine.instanceWords);
        }
        boolean fails = step.fails && level == machine.levels.length - 1;
        after.add(new Outcome(words, outcome.failures + (fails ? 1 : 0)));
      }
    }
    return after;
  }

  private List<Stepped> step(long[] words, int at, int trigger, long[] fields) {
    RangeEvaluator values = new RangeEvaluator(machine, time, restsOnLoss);
    long[] old = Arrays.copyOfRange(words, at, at + machine.instanceWords);
    long[] met = machine.variableWords == 0 ? fields : fields.clone();
    System.arraycopy(old, VARIABLES, met, 0, machine.variableWords);
    List<Stepped> steps = new ArrayList<>(2);
    List<long[]> untaken = List.of(met);
    for (Transition line : lines[(int) old[0]][trigger]) {
      Expr guard = line.guard();
      for (long[] scope : guard == null ? untaken : values.assume(guard, true, untaken)) {
        steps.add(take(old, line, scope, values));
      }
      untaken = guard == null ? List.of() : values.assume(guard, false, untaken);
    }
    for (long[] scope : untaken) {
      steps.add(new Stepped(withVariables(old, scope), false, false));
    }
    if (values.mayOverflow) {
      steps.add(new Stepped(nothing(machine, FROZEN, 1), true, false));
    }
    return steps;
  }

  private long[] withVariables(long[] instance, long[] scope) {
    long[] next = instance.clone();
    System.arraycopy(scope, 0, next, VARIABLES, machine.variableWords);
    return next;
  }

  private Stepped take(long[] old, Transition line, long[] scope, RangeEvaluator values) {
    long[] next = withVariables(old, scope);
    for (Transition.Assignment set : line.assignments()) {
      values
          .stored(set.variable().type(), set.value(), scope)
          .put(next, VARIABLES + 2 * set.variable().index());
    }
    for (Expr part : Objects.requireNonNullElse(line.failure(), List.<Expr>of())) {
      if (Expr.hasArithmetic(part)) {
        values.value(part, scope);
      }
    }
    boolean fails = line.failure() != null;
    if (line.target() == Transition.DONE) {
      return new Stepped(nothing(machine, ABSENT, 1), false, fails);
    } else if (line.target() != Transition.STAY) {
      next[0] = line.target();
      deadline(line, next, values).put(next, DEADLINE);
    }
    return new Stepped(next, line.target() >= 0 || !line.assignments().isEmpty(), fails);
  }

  private Range deadline(Transition entering, long[] instance, RangeEvaluator values) {
    return switch (machine.rule.states().get(entering.target()).deadline()) {
      case null -> Range.NEVER;
      case Deadline.After after -> time.plus(after.durationNs());
      case Deadline.At at -> {
        Range due =
            values.value(at.timeNs(), Arrays.copyOfRange(instance, VARIABLES, instance.length));
        Range least =
            time.plus(entering.triggers().isEmpty() ? Deadline.MIN_WAIT_AFTER_TIMER_NS : 0);
        yield new Range(Math.max(due.low(), least.low()), Math.max(due.high(), least.high()));
      }
    };
  }
}
