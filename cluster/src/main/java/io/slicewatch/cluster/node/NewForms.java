package io.slicewatch.cluster.node;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;

/** Refuses the forms of the rule language that some node might not be able to compile. */
final class NewForms {
  private NewForms() {}

  static void requireLevel(RuleSet before, RuleSet rules, int level) {
    if (level < Release.FOURTH_LEVEL) {
      refuseFourthLevel(rules);
    }
    if (level < Release.THIRD_LEVEL) {
      refuseThirdLevel(before, rules);
    }
  }

  private static void refuseFourthLevel(RuleSet rules) {
    for (EventDeclaration event : rules.declarations().values()) {
      if (event.items() != null) {
        throw refusal("event " + event.name() + " has 'each'", Release.NEEDS_FOURTH_LEVEL);
      }
    }
  }

  private static void refuseThirdLevel(RuleSet before, RuleSet rules) {
    for (EventDeclaration event : rules.declarations().values()) {
      // Release 0.3.0 took a member named "a[0]", so one may be in force.
      EventDeclaration old = before.declarations().get(event.name());
      if (event.fieldSpellings().stream()
          .filter(spelling -> old == null || !old.fieldSpellings().contains(spelling))
          .map(FieldPath::of)
          .anyMatch(path -> path.pattern() != null || path.array() != null)) {
        throw refusal(
            "event " + event.name() + " reads a part of a text or of an array",
            Release.NEEDS_THIRD_LEVEL);
      }
    }
    for (Rule rule : rules.rules()) {
      if (rule.states().stream().anyMatch(State::resolves)) {
        throw refusal("rule " + rule.name() + " says what resolves it", Release.NEEDS_THIRD_LEVEL);
      }
    }
  }

  private static RuleFileMerge.BadRequest refusal(String what, String need) {
    return new RuleFileMerge.BadRequest("nothing was changed: %s, which %s".formatted(what, need));
  }
}
