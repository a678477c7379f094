package io.slicewatch.rules;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.wire.EventSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Rule files that have been compiled together.
 *
 * @param files the files as given
 * @param events every declared event type by name, in order of declaration
 * @param declarations the same events, with their {@code from} and {@code new key}
 * @param rules in order of declaration
 */
public record RuleSet(
    List<RuleFile> files,
    Map<String, EventSchema> events,
    Map<String, EventDeclaration> declarations,
    List<Rule> rules) {
  /** No events and no rules. */
  public static final RuleSet EMPTY = new RuleSet(List.of(), Map.of(), Map.of(), List.of());

  /**
   * Compiles files as one scope.
   *
   * @throws RuleException with every error found
   */
  public static RuleSet compile(List<RuleFile> files) {
    return compile(files, Long.MAX_VALUE);
  }

  /** Does the same, but stops with an error past this many {@linkplain Rule#tableCells cells}. */
  public static RuleSet compile(List<RuleFile> files, long cellsInMemory) {
    RuleCompiler.Compiled compiled = RuleCompiler.compile(files, cellsInMemory);
    return new RuleSet(
        List.copyOf(files), compiled.events(), compiled.declarations(), compiled.rules());
  }

  /** Compiles one text, which errors call {@code rules}. */
  public static RuleSet compile(String text) {
    return compile(List.of(new RuleFile("rules", text)));
  }

  /** The declaration of an event type that a rule names. */
  public EventSchema event(String name) {
    return Objects.requireNonNull(events.get(name), name);
  }

  /** The whole declaration of an event type that is declared. */
  public EventDeclaration declaration(String name) {
    return Objects.requireNonNull(declarations.get(name), name);
  }

  /** The same events with other rules. */
  public RuleSet withRules(List<Rule> others) {
    return new RuleSet(files, events, declarations, others);
  }

  /**
   * The same rules, with another set's objects for those that it has too. So a history of changes
   * holds each rule once. Their line numbers are then those of the other set.
   */
  public RuleSet sharingRulesWith(RuleSet other) {
    Map<String, Rule> byName = new HashMap<>();
    other.rules.forEach(rule -> byName.put(rule.name(), rule));
    return withRules(
        rules.stream()
            .map(rule -> {
              Rule theirs = byName.getOrDefault(rule.name(), rule);
              boolean isSame =
                  theirs.text().equals(rule.text())
                      && theirs.place().file().equals(rule.place().file())
                      && rule.eventNames().stream()
                          .allMatch(
                              event -> declaration(event).equals(other.declarations.get(event)));
              return isSame ? theirs : rule;
            })
            .toList());
  }

  /** The rule of this name. */
  public Optional<Rule> rule(String name) {
    return rules.stream().filter(rule -> rule.name().equals(name)).findFirst();
  }
}
