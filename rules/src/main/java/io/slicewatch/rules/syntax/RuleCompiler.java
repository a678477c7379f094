package io.slicewatch.rules.syntax;

import io.slicewatch.rules.RuleFile;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.syntax.Syntax.EventDecl;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compiles rule files as one scope: parses each, gathers the events, then checks each rule. */
public final class RuleCompiler {
  private static final int MAX_DECLARATIONS = 30_000;
  private static final int MAX_FIELDS = 255;

  /** Bounds the memory of a program, which a short text could otherwise blow up. */
  private static final long MAX_TABLE_CELLS = 8_000_000;

  private final Errors errors = new Errors();
  private final Map<String, EventSchema> events = new LinkedHashMap<>();
  private final Map<String, Token> eventNames = new HashMap<>();
  private final Set<String> brokenEvents = new HashSet<>();
  private final Map<String, Token> ruleNames = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private long tableCells;

  private RuleCompiler() {}

  /** See {@link RuleSet#compile(List)}. */
  public static RuleSet compile(List<RuleFile> files) {
    RuleCompiler compiler = new RuleCompiler();
    List<RuleDecl> declared = new ArrayList<>();
    long size = 0;
    for (RuleFile file : files) {
      size += file.text().length();
      if (size > RuleFile.MAX_BYTES) {
        throw RuleFile.tooLarge(file.name());
      }
      Parser parser = new Parser(file, compiler.errors);
      parser.events.forEach(compiler::declare);
      declared.addAll(parser.rules);
    }
    declared.forEach(compiler::check);
    compiler.errors.throwIfAny();
    return new RuleSet(
        List.copyOf(files),
        Collections.unmodifiableMap(compiler.events),
        List.copyOf(compiler.rules));
  }

  private void declare(EventDecl event) {
    String name = event.name().text();
    if (event.broken()) {
      brokenEvents.add(name);
      return;
    }
    List<EventSchema.Field> fields = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (Syntax.Typed field : event.fields()) {
      if (!seen.add(field.name().text())) {
        errors.add(field.name(), "field " + field.name().describe() + " is declared twice", "");
      }
      fields.add(new EventSchema.Field(field.name().text(), field.type()));
    }
    refuseIf(fields.size() > MAX_FIELDS, event.name(), "an event", MAX_FIELDS + " fields");
    EventSchema earlier = events.putIfAbsent(name, new EventSchema(name, fields));
    Token first = eventNames.computeIfAbsent(name, _ -> event.name());
    if (earlier != null && !earlier.fields().equals(fields)) {
      errors.add(
          event.name(),
          "event '" + name + "' is declared differently at " + first.place(),
          "remove one, or make both 'event " + earlier + "'");
    }
    refuseIf(
        events.size() > MAX_DECLARATIONS, event.name(), "a rule set", MAX_DECLARATIONS + " events");
  }

  private void check(RuleDecl declared) {
    Token name = declared.name();
    Token first = ruleNames.putIfAbsent(name.text(), name);
    if (first != null) {
      errors.add(
          name,
          "rule " + name.describe() + " is already defined at " + first.place(),
          "rename one, or give the file only once");
    }
    refuseIf(ruleNames.size() > MAX_DECLARATIONS, name, "a rule set", MAX_DECLARATIONS + " rules");
    int variables = declared.machine().variables().size();
    int states = declared.machine().states().size();
    int parameters = declared.parameters().size();
    refuseIf(parameters > Rule.MAX_PARAMETERS, name, "a rule", Rule.MAX_PARAMETERS + " parameters");
    refuseIf(states > Rule.MAX_STATES, name, "a rule", Rule.MAX_STATES + " states");
    refuseIf(variables > Rule.MAX_VARIABLES, name, "a rule", Rule.MAX_VARIABLES + " variables");
    Rule rule = new RuleChecker(declared, events, brokenEvents, errors).check();
    if (rule != null) {
      rules.add(rule);
      countCells(rule);
      refuseIf(tableCells > MAX_TABLE_CELLS, name, "a rule set", MAX_TABLE_CELLS + " table cells");
    }
  }

  private void countCells(Rule rule) {
    for (State state : rule.states()) {
      tableCells += rule.triggers().size();
      for (Transition line : state.on()) {
        tableCells += line.triggers().size();
        line.forEachExpr(_ -> tableCells += line.triggers().size());
      }
    }
  }

  /** Stops at once: checking something far too large could itself take long. */
  private void refuseIf(boolean overLimit, Token at, String whole, String limit) {
    if (overLimit) {
      errors.add(at, whole + " has at most " + limit, "split it, or remove what is not needed");
      errors.throwIfAny();
    }
  }
}
