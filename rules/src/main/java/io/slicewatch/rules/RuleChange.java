package io.slicewatch.rules;

import io.slicewatch.rules.ast.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What applying a set of rules does to one rule. */
public record RuleChange(String rule, Kind kind) {
  /** The four things that can happen to a rule. */
  public enum Kind {
    /** It keeps its instances and IDs. Its comments, {@code about} or owner may differ. */
    UNCHANGED,
    /** Its live instances finish under the old text, and new ones start under the new. */
    CHANGED,
    /** No rule had this name. */
    NEW,
    /** It stops, and its instances are forgotten. */
    REMOVED
  }

  /** One entry for each rule of {@code next}, in order, and then for each rule that it removes. */
  public static List<RuleChange> between(RuleSet current, RuleSet next) {
    Map<String, Rule> remaining = new LinkedHashMap<>();
    current.rules().forEach(rule -> remaining.put(rule.name(), rule));
    List<RuleChange> changes = new ArrayList<>();
    for (Rule rule : next.rules()) {
      Rule old = remaining.remove(rule.name());
      Kind kind = Kind.NEW;
      if (old != null) {
        kind = RuleKey.of(old) == RuleKey.of(rule) ? Kind.UNCHANGED : Kind.CHANGED;
      }
      changes.add(new RuleChange(rule.name(), kind));
    }
    remaining.keySet().forEach(name -> changes.add(new RuleChange(name, Kind.REMOVED)));
    return changes;
  }
}
