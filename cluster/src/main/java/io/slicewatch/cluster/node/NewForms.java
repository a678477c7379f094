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

  static void requireLevel(RuleSet rules, int level) {
    if (level >= Release.THIRD_LEVEL) {
      return;
    }
    for (EventDeclaration event : rules.declarations().values()) {
      if (event.items() != null
          || event.fieldSpellings().stream()
              .map(FieldPath::of)
              .anyMatch(path -> path.pattern() != null || path.array() != null)) {
        throw refusal("event " + event.name() + " reads a part of a text or of an array");
      }
    }
    for (Rule rule : rules.rules()) {
      if (rule.states().stream().anyMatch(State::resolves)) {
        throw refusal("rule " + rule.name() + " says what resolves it");
      } else if (!rule.info().loads().isEmpty()) {
        throw refusal("rule " + rule.name() + " loads instances");
      }
    }
  }

  private static RuleFileMerge.BadRequest refusal(String what) {
    return new RuleFileMerge.BadRequest(
        "nothing was changed: %s, which %s".formatted(what, Release.NEEDS_THIRD_LEVEL));
  }
}
