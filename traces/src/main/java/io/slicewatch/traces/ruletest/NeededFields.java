package io.slicewatch.traces.ruletest;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.EventSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which fields a test has to give: those that a rule under test binds or reads, unless optional.
 */
final class NeededFields {
  private NeededFields() {}

  static Set<String> fields(List<Rule> rules, EventSchema event) {
    Set<String> needed = new HashSet<>();
    rules.forEach(rule -> needed.addAll(rule.fieldsUsed(event.name())));
    needed.removeIf(name -> event.indexOf(name) < 0 || event.isOptional(event.indexOf(name)));
    return needed;
  }
}
