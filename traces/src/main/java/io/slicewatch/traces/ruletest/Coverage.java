package io.slicewatch.traces.ruletest;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the lines that no test takes.
 *
 * <p>A {@code fail} changes nothing but the verdicts. So each test is run once more on rules in
 * which every line fails with its own number, and the engine needs no hook for this.
 */
public final class Coverage {
  private final RuleSet ruleSet;
  private final Map<String, Rule> tellingRules = new HashMap<>();
  private final List<String> lines = new ArrayList<>();
  private final BitSet reached = new BitSet();

  /** Starts with no line of these rules reached. */
  public Coverage(RuleSet ruleSet) {
    this.ruleSet = ruleSet;
    ruleSet.rules().forEach(rule -> tellingRules.put(rule.name(), telling(rule)));
  }

  /** Notes the lines that a test takes. Lost events take none. */
  public void add(Script script) {
    List<Rule> rules = new ArrayList<>();
    script.rules().forEach(rule -> rules.add(tellingRules.getOrDefault(rule.name(), rule)));
    ScriptRunner.run(
        script,
        ruleSet.withRules(rules),
        script.events().stream().filter(event -> !event.lost()).toList(),
        verdict -> {
          if (verdict.isViolation()) {
            reached.set(Integer.parseInt(verdict.message()));
          }
        });
  }

  /** How many lines the rules have. */
  public int lineCount() {
    return lines.size();
  }

  /** The lines that no test took, each with its place, rule and state. */
  public List<String> unreached() {
    List<String> unreached = new ArrayList<>();
    for (int i = reached.nextClearBit(0); i < lines.size(); i = reached.nextClearBit(i + 1)) {
      unreached.add(lines.get(i));
    }
    return unreached;
  }

  private Rule telling(Rule rule) {
    List<State> states = new ArrayList<>();
    for (State state : rule.states()) {
      List<Transition> on = telling(rule, state, state.on());
      List<Transition> after = telling(rule, state, state.after());
      states.add(new State(state.name(), on, state.deadline(), after, state.place()));
    }
    return rule.withStates(states);
  }

  private List<Transition> telling(Rule rule, State state, List<Transition> written) {
    List<Transition> telling = new ArrayList<>();
    for (Transition line : written) {
      boolean counts = counts(rule, state, line);
      List<Expr> number =
          counts ? List.of(new Expr.TextLiteral(Integer.toString(lines.size()))) : null;
      telling.add(
          new Transition(
              line.triggers(),
              line.guard(),
              line.assignments(),
              number,
              line.target(),
              line.place()));
      if (counts) {
        lines.add(
            "%s: %s, state %s: %s"
                .formatted(
                    line.place(), rule.name(), state.name(), RuleText.line(rule, state, line)));
      }
    }
    return telling;
  }

  /** Of a one-line form, tests need only reach the lines that stand for those of its outline. */
  private static boolean counts(Rule rule, State state, Transition line) {
    Rule outline = rule.outline();
    return outline == null
        || outline.states().stream()
            .filter(plain -> plain.name().equals(state.name()))
            .flatMap(plain -> plain.transitions().stream())
            .anyMatch(plain ->
                plain.triggers().equals(line.triggers()) && plain.target() == line.target());
  }
}
