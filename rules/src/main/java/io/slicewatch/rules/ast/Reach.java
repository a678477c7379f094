package io.slicewatch.rules.ast;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Which states of a rule lead to which, whatever the guards say. */
public final class Reach {
  private Reach() {}

  /** The states that can be reached from one, itself included, by the lines that are allowed. */
  public static BitSet from(Rule rule, int first, Predicate<Transition> allowed) {
    BitSet reached = new BitSet();
    ArrayDeque<Integer> waiting = new ArrayDeque<>();
    reached.set(first);
    waiting.add(first);
    while (!waiting.isEmpty()) {
      for (Transition line : rule.states().get(waiting.remove()).transitions()) {
        if (line.target() >= 0 && !reached.get(line.target()) && allowed.test(line)) {
          reached.set(line.target());
          waiting.add(line.target());
        }
      }
    }
    return reached;
  }

  /** Returns the states from which no line or deadline that reads a variable can be reached. */
  public static BitSet neverReadingVariables(Rule rule) {
    BitSet reading = new BitSet();
    for (int index = 0; index < rule.states().size(); index++) {
      State state = rule.states().get(index);
      List<Expr> parts = new ArrayList<>();
      state.transitions().forEach(line -> line.forEachExpr(parts::add));
      reading.set(
          index,
          state.deadline() instanceof Deadline.At
              || parts.stream().anyMatch(Expr.VariableRef.class::isInstance));
    }
    BitSet never = new BitSet();
    for (int index = 0; index < rule.states().size(); index++) {
      never.set(index, !from(rule, index, _ -> true).intersects(reading));
    }
    return never;
  }
}
