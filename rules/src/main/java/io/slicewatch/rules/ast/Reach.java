package io.slicewatch.rules.ast;

import java.util.ArrayDeque;
import java.util.BitSet;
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
}
