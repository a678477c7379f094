package io.slicewatch.rules;

import io.slicewatch.rules.ast.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What applying a set of rules does to one rule. */
public record RuleChange(String rule, Kind kind) {
  /** The things that can happen to a rule. */
  public enum Kind {
    /** It keeps its instances and IDs. Its comments, {@code about} or owner may differ. */
    UNCHANGED,
    /**
     * Only messages or literals in the guards of {@code fail} lines differ, or timers that fail are
     * {@linkplain Lengthening longer}. It keeps its instances and IDs, and they follow the new text
     * at once.
     */
    ADJUSTED,
    /** Its live instances finish under the old text, and new ones start under the new. */
    CHANGED,
    /** No rule had this name. */
    NEW,
    /** It stops, and its instances are forgotten. */
    REMOVED
  }

  /** What happens to a rule when one text of it follows another. */
  public static Kind kindOf(Rule before, Rule after) {
    if (RuleKey.ofMeaning(before) == RuleKey.ofMeaning(after)) {
      return Kind.UNCHANGED;
    }
    return RuleKey.ofStructure(before) == RuleKey.ofStructure(Lengthening.undone(before, after))
        ? Kind.ADJUSTED
        : Kind.CHANGED;
  }

  /** One entry for each rule of {@code next}, in order, and then for each rule that it removes. */
  public static List<RuleChange> between(RuleSet current, RuleSet next) {
    Map<String, Rule> remaining = new LinkedHashMap<>();
    current.rules().forEach(rule -> remaining.put(rule.name(), rule));
    List<RuleChange> changes = new ArrayList<>();
    for (Rule rule : next.rules()) {
      Rule old = remaining.remove(rule.name());
      changes.add(new RuleChange(rule.name(), old == null ? Kind.NEW : kindOf(old, rule)));
    }
    remaining.keySet().forEach(name -> changes.add(new RuleChange(name, Kind.REMOVED)));
    return changes;
  }
}
