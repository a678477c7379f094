package io.slicewatch.engine.races;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Reach;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells how soon a timer that has yet to start can fire. A deadline with {@code since} is a stored
 * time plus a duration, so that follows from the instance. Any other computed one may be at once.
 */
final class DeadlineFloor {
  /**
   * A deadline that is a duration after a variable, which is only ever set to the time.
   *
   * @param keepingStates those from which it can start with the variable as it is
   */
  private record Since(int variable, long durationNs, BitSet keepingStates) {}

  private final ScenarioSteps steps;
  private final List<Since> sinces = new ArrayList<>();
  private long shortestNs = Timer.NEVER;

  DeadlineFloor(ScenarioSteps steps) {
    this.steps = steps;
    Rule text = steps.rule.written();
    for (int state = 0; state < text.states().size(); state++) {
      switch (text.states().get(state).deadline()) {
        case Deadline.At(Expr.Binary sum)
            when sum.operator() == Expr.Operator.ADD
                && sum.left() instanceof Expr.VariableRef variable
                && sum.right() instanceof Expr.IntLiteral duration
                && holdsOnlyTimes(text, variable) -> {
          shortestNs = Math.min(shortestNs, Math.max(0, duration.value()));
          sinces.add(new Since(variable.index(), duration.value(), keeping(text, variable, state)));
        }
        case Deadline.At _ -> shortestNs = 0;
        case null, default -> {}
      }
    }
    for (int state = 0; state < steps.rule.stateCount(); state++) {
      long fixedNs = steps.rule.timer(state).durationNs();
      shortestNs = fixedNs > 0 ? Math.min(shortestNs, fixedNs) : shortestNs;
    }
  }

  private static boolean holdsOnlyTimes(Rule text, Expr.VariableRef variable) {
    return text.states().stream()
        .flatMap(state -> state.transitions().stream())
        .flatMap(line -> line.assignments().stream())
        .allMatch(set -> !set.variable().equals(variable) || set.value() instanceof Expr.Time);
  }

  /** The states from which arrows that do not set a variable lead to a target. */
  private static BitSet keeping(Rule text, Expr.VariableRef variable, int target) {
    Predicate<Transition> keeps =
        line -> line.assignments().stream().noneMatch(set -> set.variable().equals(variable));
    Predicate<Transition> leads =
        line -> line.target() >= 0 && Reach.from(text, line.target(), keeps).get(target);
    BitSet states = new BitSet();
    for (int i = 0; i < text.states().size(); i++) {
      states.set(i, text.states().get(i).transitions().stream().anyMatch(keeps.and(leads)));
    }
    return states;
  }

  /** No timer that a binding starts from a time on has a deadline before the one returned. */
  long of(Scenario binding, long fromNs) {
    long floorNs = Math.min(Times.plus(fromNs, shortestNs), of(steps.fresh));
    for (InstanceState instance : binding.instances()) {
      floorNs = Math.min(floorNs, of(instance));
    }
    return floorNs;
  }

  private long of(InstanceState instance) {
    long floorNs = Timer.NEVER;
    Frame frame = steps.frame;
    for (Since since : sinces) {
      if (instance.isLive() && since.keepingStates.get(steps.rule.writtenState(instance.state()))) {
        instance.load(frame, steps.rule.variables());
        floorNs = Math.min(floorNs, Times.plus(frame.number(since.variable), since.durationNs));
      }
    }
    return floorNs;
  }
}
