package io.slicewatch.engine.rows;

import io.slicewatch.engine.Chore;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Stops a rule that has used up its share of a turn, and keeps the rest of its input for later.
 *
 * <p>Rules do not affect each other, so one may stop anywhere as long as it takes the same steps in
 * the same order in the end. It stops before an event, between two timers, or between two children
 * of a parent's event. It also stops between two bindings of a {@link Chore}. Only those last two
 * leave anything behind but rows. Work is counted and not timed, so a simulation repeats.
 */
final class Interruptions {
  /** What a verdict costs, in steps. */
  static final int STEPS_PER_VERDICT = 8;

  private static final int STEPS_PER_REVIEW = 64;

  private final BitSet rules = new BitSet();

  /** Each piece of input tells whether it was finished, and goes on where it was if run again. */
  private final Map<Integer, ArrayDeque<BooleanSupplier>> restByRule = new HashMap<>();

  private IntPredicate allowed = _ -> false;
  private int stepsPerTurn = Integer.MAX_VALUE;
  private long turn;

  void startTurn(int steps, IntPredicate mayStop) {
    stepsPerTurn = steps;
    allowed = mayStop;
    turn++;
  }

  /** Whether a rule should stop here. Ask before its first step that counts. */
  boolean isDue(RuleRun run) {
    if (run.turn != turn) {
      run.turn = turn;
      run.earlierSteps += run.stepsInTurn;
      run.stepsInTurn = 0;
      run.hasMetOverflow = false;
    }
    return run.hasMetOverflow || (run.stepsInTurn >= stepsPerTurn && allowed.test(run.index));
  }

  /**
   * Whether a rule may review one more binding in doubt. That uses up its turn, but is left out of
   * its count of steps: doubt comes from faults, and must not get a rule suspended.
   */
  boolean mayReview(RuleRun run) {
    if (isDue(run)) {
      return false;
    }
    run.reviews++;
    run.spend(STEPS_PER_REVIEW);
    return true;
  }

  /** How many of a group's members to list at a time. */
  int sliceRows() {
    return Math.clamp(stepsPerTurn / STEPS_PER_VERDICT, 1, 1024);
  }

  boolean has(int rule) {
    return rules.get(rule);
  }

  boolean hasAll(BitSet some) {
    return !rules.isEmpty() && some.stream().allMatch(rules::get);
  }

  BitSet rules() {
    return (BitSet) rules.clone();
  }

  boolean isEmpty() {
    return rules.isEmpty();
  }

  void begin(int rule) {
    rules.set(rule);
  }

  /** Puts input behind whatever else a rule has left. */
  void postpone(int rule, BooleanSupplier input) {
    begin(rule);
    restByRule.computeIfAbsent(rule, _ -> new ArrayDeque<>()).add(input);
  }

  /** Goes on with a rule, until it has nothing left or stops again. */
  void resume(int rule) {
    ArrayDeque<BooleanSupplier> rest = restByRule.get(rule);
    if (rest == null) {
      return;
    }
    rules.clear(rule);
    while (!rest.isEmpty() && rest.getFirst().getAsBoolean()) {
      rest.removeFirst();
    }
    if (rest.isEmpty()) {
      restByRule.remove(rule);
    } else {
      begin(rule);
    }
  }

  /** Takes some rules to the end of their input. Until the next turn only the sink can stop one. */
  void finish(IntPredicate wanted) {
    allowed = _ -> false;
    rules().stream().filter(wanted).forEach(this::resume);
  }
}
