package io.slicewatch.engine.gaps;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import java.util.BitSet;

/**
 * Says where an assignment ends up if it may be repeated any number of times.
 *
 * <p>A variable that is computed from itself could then be anything. A <em>counter</em>, which is
 * only ever given small constants or moved by them, is the exception: it moves one way only. The
 * jump depends on the rule's text alone, not on how many rounds a search has made, so a longer gap
 * never gives a smaller set of worlds.
 */
final class RepeatedAssignments {
  private static final long SMALL = 1 << 10;
  private static final long COUNTER_LIMIT = 1L << 60;

  /** For each variable, those that its value may come from, however indirectly. */
  private final BitSet[] inputs;

  private final BitSet counters = new BitSet();

  /** The variables that some line sets without reading them. */
  private final BitSet overwritten = new BitSet();

  RepeatedAssignments(Rule rule) {
    inputs = new BitSet[rule.variables().size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = new BitSet();
      counters.set(i, isSmall(rule.variables().get(i).initial(), SMALL * SMALL * SMALL));
    }
    for (State state : rule.states()) {
      for (Transition line : state.transitions()) {
        line.assignments().forEach(this::note);
      }
    }
    for (int through = 0; through < inputs.length; through++) {
      for (BitSet input : inputs) {
        if (input.get(through)) {
          input.or(inputs[through]);
        }
      }
    }
  }

  private void note(Assignment assignment) {
    int variable = assignment.variable().index();
    inputs[variable].or(variablesIn(assignment.value()));
    if (!variablesIn(assignment.value()).get(variable)) {
      overwritten.set(variable);
    }
    if (!isSmall(assignment.value(), SMALL * SMALL * SMALL) && stride(assignment) == 0) {
      counters.clear(variable);
    }
  }

  /** Whether a variable is computed from itself, as a running total is. */
  boolean isTotal(int variable) {
    return inputs[variable].get(variable);
  }

  boolean resetsATotal() {
    return overwritten.stream().anyMatch(this::isTotal);
  }

  /** Widens the value that one round of an assignment gave. */
  Value repeated(Assignment assignment, Value once) {
    int variable = assignment.variable().index();
    if (!Expr.hasArithmetic(assignment.value())
        || variablesIn(assignment.value()).stream()
            .noneMatch(read -> read == variable || inputs[read].get(variable))) {
      return once;
    }
    if (!counters.get(variable)) {
      return Value.any(assignment.variable().type());
    }
    return stride(assignment) > 0
        ? Value.between(Math.min(once.low(), COUNTER_LIMIT), COUNTER_LIMIT)
        : Value.between(-COUNTER_LIMIT, Math.max(once.high(), -COUNTER_LIMIT));
  }

  /** Returns c for {@code v = v + c} with a small c, and 0 for any other assignment. */
  private static long stride(Assignment assignment) {
    if (assignment.value() instanceof Expr.Binary binary
        && binary.left().equals(assignment.variable())
        && binary.right() instanceof Expr.IntLiteral by
        && isSmall(by, SMALL)) {
      return switch (binary.operator()) {
        case ADD -> by.value();
        case SUBTRACT -> -by.value();
        default -> 0;
      };
    }
    return 0;
  }

  private static boolean isSmall(Expr expr, long limit) {
    return expr instanceof Expr.IntLiteral literal
        && -limit <= literal.value()
        && literal.value() <= limit;
  }

  static boolean readsVariables(Expr expr) {
    return !variablesIn(expr).isEmpty();
  }

  private static BitSet variablesIn(Expr expr) {
    BitSet read = new BitSet();
    expr.forEach(part -> {
      if (part instanceof Expr.VariableRef variable) {
        read.set(variable.index());
      }
    });
    return read;
  }
}
