package io.slicewatch.traces.ruletest;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.EventSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which fields a test has to give: those that a rule under test binds or reads, unless optional.
 */
final class Needs {
  private Needs() {}

  static Set<String> fields(List<Rule> rules, EventSchema event) {
    Set<String> needed = new HashSet<>();
    for (Rule rule : rules) {
      for (State state : rule.states()) {
        for (Transition line : state.on()) {
          for (Trigger trigger : line.triggers()) {
            if (trigger.event().equals(event.name())) {
              needed.addAll(trigger.fieldByParameter().values());
              line.forEachExpr(expr -> add(expr, needed));
            }
          }
        }
      }
    }
    needed.removeIf(name -> event.isOptional(event.indexOf(name)));
    return needed;
  }

  private static void add(Expr expr, Set<String> needed) {
    if (expr instanceof Expr.FieldRef field) {
      needed.add(field.name());
    }
  }
}
