package io.slicewatch.rules;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which steps an instance of a replaced text is forgotten, so that a busy key does not
 * keep that text alive. They are the steps that start a new round, and only where the new text then
 * watches the key and the old one cannot get it back.
 */
public final class Handover {
  private final Rule old;

  /** The lines of the new text's first state. */
  private final List<Transition> firstLines;

  /** A child that was forgotten in one of these would be copied from its parent again. */
  private final BitSet childStates = new BitSet();

  public Handover(Rule old, Rule next) {
    this.old = old;
    this.firstLines = next.states().getFirst().on();
    List<Integer> deeper = new ArrayList<>();
    for (int level = 1; level < old.levels().length; level++) {
      deeper.add(old.levels()[level]);
    }
    for (int state = 0; state < old.states().size(); state++) {
      for (Transition line : old.states().get(state).on()) {
        if (keepsCopy(line) && line.triggers().stream().map(old::mask).anyMatch(deeper::contains)) {
          childStates.or(reachable(line.target() == Transition.STAY ? state : line.target()));
        }
      }
    }
  }

  /** Whether an instance in a state is forgotten when an event takes a line. */
  public boolean forgets(int state, Transition line, Trigger trigger) {
    if (childStates.get(state) || line.target() == Transition.DONE) {
      return false;
    } else if (line.target() == Transition.STAY) {
      return resetsAll(state, line) && isTakenUp(state);
    }
    return opens(line, trigger) && (goesBack(state, line) || startsAfresh(state, line, trigger));
  }

  /** Does the same for a timer's line. One that fails has told of the key. */
  public boolean forgets(int state, Transition line) {
    return !childStates.get(state)
        && goesBack(state, line)
        && (line.failure() != null || isTakenUp(line.target()));
  }

  /** Whether such a step reports no failure, since the new text judges its event. */
  public static boolean leavesEventToNewText(int state, Transition line) {
    return line.target() == state && !line.triggers().isEmpty();
  }

  /** Users never see the states of a one-line form, so there an earlier state counts too. */
  private boolean goesBack(int state, Transition line) {
    return line.target() == state
        || (old.outline() != null && line.target() >= 0 && line.target() < state);
  }

  /** Whether a line of a cycle leaves the instance as the same event would leave a fresh one. */
  private boolean startsAfresh(int state, Transition line, Trigger trigger) {
    return old.outline() == null
        && reachable(line.target()).get(state)
        && line.assignments().size() == old.variables().size()
        && line.assignments().stream().noneMatch(set -> readsVariables(set.value()))
        && old.states().getFirst().on().stream()
            .anyMatch(
                first -> first.triggers().contains(trigger) && first.target() == line.target());
  }

  /** Whether a line leaves an instance with nothing to remember. */
  private boolean resetsAll(int state, Transition line) {
    return old.states().get(state).deadline() == null
        && !line.assignments().isEmpty()
        && line.assignments().size() == old.variables().size()
        && line.assignments().stream()
            .allMatch(
                set -> set.value().equals(old.variables().get(set.variable().index()).initial()));
  }

  /** Whether the new text starts on each event that matters in a state, resets apart. */
  private boolean isTakenUp(int state) {
    return old.states().get(state).on().stream()
        .filter(line -> !resetsAll(state, line) && (keepsCopy(line) || line.failure() != null))
        .allMatch(line -> line.triggers().stream().allMatch(trigger -> opens(line, trigger)));
  }

  /** Whether the new text starts an instance, or fails, on every event that takes an old line. */
  private boolean opens(Transition taken, Trigger trigger) {
    List<Expr> known = conditions(taken.guard());
    known.removeIf(Handover::readsVariables);
    for (Transition line : firstLines) {
      if (line.triggers().stream().noneMatch(first -> first.event().equals(trigger.event()))) {
        continue;
      }
      if (known.containsAll(conditions(line.guard()))) {
        return keepsCopy(line);
      } else if (!keepsCopy(line) && line.failure() == null) {
        return false;
      }
    }
    return false;
  }

  /** The parts that a guard joins with {@code and}. */
  private static List<Expr> conditions(@Nullable Expr guard) {
    List<Expr> parts = new ArrayList<>();
    if (guard instanceof Expr.Binary both && both.operator() == Expr.Operator.AND) {
      parts.addAll(conditions(both.left()));
      parts.addAll(conditions(both.right()));
    } else if (guard != null) {
      parts.add(guard);
    }
    return parts;
  }

  private static boolean readsVariables(Expr value) {
    List<Expr> read = new ArrayList<>();
    value.forEach(read::add);
    return read.stream().anyMatch(Expr.VariableRef.class::isInstance);
  }

  /** A state, and all that arrows lead to from it. */
  private BitSet reachable(int from) {
    BitSet reached = new BitSet();
    BitSet waiting = new BitSet();
    waiting.set(from);
    for (int state = from; state >= 0; state = waiting.nextSetBit(0)) {
      reached.set(state);
      old.states().get(state).transitions().stream()
          .filter(line -> line.target() >= 0)
          .forEach(line -> waiting.set(line.target()));
      waiting.andNot(reached);
    }
    return reached;
  }

  private static boolean keepsCopy(Transition line) {
    return line.target() >= 0
        || (line.target() == Transition.STAY && !line.assignments().isEmpty());
  }
}
