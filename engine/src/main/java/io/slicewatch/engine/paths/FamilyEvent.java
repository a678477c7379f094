package io.slicewatch.engine.paths;

import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A trigger without the names of its rule's parameters. Rules of one family must agree on this for
 * each event that they share, whichever declarations the event has over time.
 *
 * @param keyFields by parameter, the field that binds it, or an empty name
 */
record FamilyEvent(String event, List<String> keyFields, boolean isReader) {
  /** Returns those of a rule, by trigger. */
  static List<FamilyEvent> of(RuleVersion rule) {
    return IntStream.range(0, rule.written().triggers().size())
        .mapToObj(trigger -> of(rule, trigger))
        .toList();
  }

  /** Returns those with which a rule can make an instance. */
  static List<FamilyEvent> openings(RuleVersion rule) {
    return rule.written().openingTriggers().stream()
        .map(trigger -> of(rule, rule.written().triggers().indexOf(trigger)))
        .toList();
  }

  /** Returns this as a rule per one of its parameters has it, if it binds that one. */
  FamilyEvent narrowedTo(int parameter) {
    return keyFields.get(parameter).isEmpty()
        ? this
        : new FamilyEvent(event, List.of(keyFields.get(parameter)), isReader);
  }

  private static FamilyEvent of(RuleVersion rule, int index) {
    Trigger trigger = rule.written().triggers().get(index);
    return new FamilyEvent(
        trigger.event(),
        rule.written().parameters().stream()
            .map(parameter -> trigger.fieldByParameter().getOrDefault(parameter, ""))
            .toList(),
        rule.route(index).isReader());
  }
}
