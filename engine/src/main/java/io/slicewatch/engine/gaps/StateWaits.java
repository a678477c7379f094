package io.slicewatch.engine.gaps;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Timer;
import java.util.Arrays;

/** Bounds how long a rule's states wait, also where a deadline is computed from the time. */
final class StateWaits {
  private StateWaits() {}

  /** Returns the longest stay in each state, or {@link Timer#NEVER}. */
  static long[] longestNs(Rule rule) {
    long[] aheadNs = variablesAheadNs(rule);
    return rule.states().stream()
        .mapToLong(state ->
            switch (state.deadline()) {
              case null -> Timer.NEVER;
              case Deadline.After after -> after.durationNs();
              case Deadline.At at ->
                  Math.max(Deadline.MIN_WAIT_AFTER_TIMER_NS, aheadNs(at.timeNs(), aheadNs));
            })
        .toArray();
  }

  /**
   * Returns how far each variable can be ahead of the time. One that keeps growing has no bound.
   */
  private static long[] variablesAheadNs(Rule rule) {
    long[] aheadNs = new long[rule.variables().size()];
    Arrays.setAll(aheadNs, i -> aheadNs(rule.variables().get(i).initial(), aheadNs));
    long[] before = {};
    for (int round = 0; !Arrays.equals(before, aheadNs); round++) {
      before = aheadNs.clone();
      for (State state : rule.states()) {
        for (Transition line : state.transitions()) {
          for (Transition.Assignment assignment : line.assignments()) {
            int variable = assignment.variable().index();
            long valueNs = aheadNs(assignment.value(), aheadNs);
            if (valueNs > aheadNs[variable]) {
              aheadNs[variable] = round > aheadNs.length ? Timer.NEVER : valueNs;
            }
          }
        }
      }
    }
    return aheadNs;
  }

  private static long aheadNs(Expr expr, long[] variablesAheadNs) {
    return switch (expr) {
      case Expr.Time _ -> 0;
      case Expr.IntLiteral literal -> Math.max(0, literal.value());
      case Expr.VariableRef variable -> variablesAheadNs[variable.index()];
      case Expr.Binary sum
          when sum.operator() == Expr.Operator.ADD && sum.right() instanceof Expr.IntLiteral by ->
          Value.later(aheadNs(sum.left(), variablesAheadNs), Math.max(0, by.value()));
      default -> Timer.NEVER;
    };
  }
}
