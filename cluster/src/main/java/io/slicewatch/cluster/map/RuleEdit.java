package io.slicewatch.cluster.map;

import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one set of rules differs from the one before. It links to the same program as the whole
 * files, so the history of thousands of rules grows by the rule that was edited and not by all of
 * them.
 *
 * @param text a rule file with the new and changed rules, their events, and new declarations
 * @param removed the names of the rules that are gone
 * @param removedEvents those of the events that are gone. They are listed from level 2 on
 */
public record RuleEdit(String text, List<String> removed, List<String> removedEvents) {
  /** The edit of a change that leaves the rules alone. */
  public static final RuleEdit NONE = new RuleEdit("", List.of(), List.of());

  /** An edit that release 0.2.0 stored has no list of events. */
  public RuleEdit(String text, List<String> removed, @Nullable List<String> removedEvents) {
    this.text = text;
    this.removed = removed;
    this.removedEvents = removedEvents == null ? List.of() : removedEvents;
  }

  public static RuleEdit between(RuleSet before, RuleSet after, int level) {
    Map<String, String> textsBefore = new HashMap<>();
    before.rules().forEach(rule -> textsBefore.put(rule.name(), rule.text()));
    List<RuleChange> changes = RuleChange.between(before, after);
    StringBuilder rules = new StringBuilder();
    Set<String> needed = new HashSet<>();
    for (int i = 0; i < after.rules().size(); i++) {
      Rule rule = after.rules().get(i);
      if (changes.get(i).kind() != RuleChange.Kind.UNCHANGED
          || !rule.text().equals(textsBefore.get(rule.name()))) {
        rules.append(rule.text()).append('\n');
        rule.triggers().forEach(trigger -> need(trigger.event(), after, needed));
      }
    }
    after
        .declarations()
        .forEach((name, event) -> {
          if (!event.equals(before.declarations().get(name))) {
            need(name, after, needed);
          }
        });
    Map<String, String> written = new HashMap<>();
    if (!needed.isEmpty()) {
      after.files().forEach(file -> written.putAll(RuleCompiler.textsOfEvents(file)));
    }
    StringBuilder text = new StringBuilder();
    for (EventDeclaration event : after.declarations().values()) {
      if (needed.contains(event.name())) {
        text.append(written.get(event.name())).append('\n');
      }
    }
    List<String> removed =
        changes.stream()
            .filter(c -> c.kind() == RuleChange.Kind.REMOVED)
            .map(RuleChange::rule)
            .toList();
    List<String> removedEvents =
        before.declarations().keySet().stream()
            .filter(
                name -> level >= Release.SECOND_LEVEL && !after.declarations().containsKey(name))
            .toList();
    return new RuleEdit(text.append(rules).toString(), removed, removedEvents);
  }

  /** A declaration compiles only with those of the events that it looks up. */
  private static void need(String event, RuleSet rules, Set<String> needed) {
    if (needed.add(event)) {
      rules.declaration(event).lookups().forEach(lookup -> need(lookup.origin(), rules, needed));
    }
  }

  /** The text as rule files. */
  public Map<String, String> files() {
    return text.isEmpty() ? Map.of() : Map.of("edit", text);
  }

  /**
   * Whether its text compiles by itself to the declarations and rules that the whole files have.
   */
  public boolean standsFor(RuleSet whole) {
    try {
      RuleSet own = RuleSet.compile(text);
      return whole.declarations().entrySet().containsAll(own.declarations().entrySet())
          && RuleChange.between(whole, own).subList(0, own.rules().size()).stream()
              .allMatch(change -> change.kind() == RuleChange.Kind.UNCHANGED);
    } catch (RuleException _) {
      return false;
    }
  }
}
