package io.slicewatch.rules.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.rules.syntax.Syntax.LineDecl;
import io.slicewatch.rules.syntax.Syntax.RuleDecl;
import io.slicewatch.rules.syntax.Syntax.StateDecl;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one rule's names, types and timers, and builds its checked form. */
final class RuleChecker {
  private static final long MILLION = 1_000_000;

  private final RuleDecl declared;
  private final Errors errors;
  private final List<String> parameters = new ArrayList<>();
  private final Triggers triggers;
  private final WindowChecker windows;
  private final Shown shown;
  private final Map<String, EventDeclaration> declarations;
  private final Map<String, Expr> conditions = new HashMap<>();
  private final Map<String, EventSchema> ruleEvents = new LinkedHashMap<>();
  private final Map<String, Integer> stateIndexes = new LinkedHashMap<>();
  private final List<Variable> variables = new ArrayList<>();
  private final Map<String, Expr.VariableRef> variablesByName = new LinkedHashMap<>();

  /** For each state that a {@code since} names, the variable that holds its time of entry. */
  private final Map<Integer, Expr.VariableRef> entryTimes = new HashMap<>();

  private boolean arrowsResolved = true;

  RuleChecker(
      RuleDecl declared,
      Map<String, EventSchema> events,
      Map<String, EventDeclaration> declarations,
      Set<String> brokenEvents,
      Errors errors) {
    this.declarations = declarations;
    this.declared = declared;
    this.errors = errors;
    this.triggers = new Triggers(parameters, events, brokenEvents, errors);
    this.shown = new Shown(declared, triggers, errors);
    this.windows = new WindowChecker(parameters, triggers, declarations, errors);
  }

  /** The checked rule, or null if it has errors. */
  @Nullable Rule check() {
    int errorsBefore = errors.count();
    declareNames();
    declared.machine().variables().forEach(this::declareVariable);
    declared.machine().windows().forEach(this::declareWindow);
    declareEntryTimes();
    shown.declareFields(variables);
    List<State> states = new ArrayList<>();
    for (StateDecl state : declared.machine().states()) {
      states.add(state(state, states.isEmpty()));
    }
    if (declared.broken() || !triggers.isComplete()) {
      return null;
    }
    Rule rule =
        new Rule(
            declared.name().text(),
            List.copyOf(parameters),
            declared.info(),
            List.copyOf(variables),
            List.copyOf(windows.windows.values()),
            List.of(),
            List.copyOf(triggers.firstUse.keySet()),
            Map.copyOf(conditions),
            List.copyOf(states),
            declared.text(),
            declared.name().place(),
            null);
    if (variables.size() > Rule.MAX_VARIABLES || rule.triggers().size() > Rule.MAX_TRIGGERS) {
      errors.add(
          declared.name(),
          "a rule has at most %d variables and names at most %d events"
              .formatted(Rule.MAX_VARIABLES, Rule.MAX_TRIGGERS),
          "split it");
    } else if (declared.form() != null
        && declared.form().open() != null
        && rule.levels().length > 1) {
      errors.add(
          declared.name(),
          "'open until' needs each event that starts the wait to have all the rule's keys",
          "write the rule for those keys alone");
    } else {
      new SlicingChecker(declared, rule, triggers, errors).check(arrowsResolved);
    }
    return errors.count() == errorsBefore ? Saturation.mark(rule) : null;
  }

  Triggers triggers() {
    return triggers;
  }

  private void declareNames() {
    for (Token parameter : isPerAll() ? List.<Token>of() : declared.parameters()) {
      if (parameters.contains(parameter.text())) {
        errors.add(parameter, "parameter " + parameter.describe() + " is listed twice", "keep one");
      } else {
        parameters.add(parameter.text());
      }
    }
    int index = 0;
    for (StateDecl state : declared.machine().states()) {
      if (stateIndexes.putIfAbsent(state.name().text(), index++) != null) {
        errors.add(
            state.name(),
            "state " + state.name().describe() + " is defined twice",
            "join the two, or rename one");
      }
    }
    namedEvents()
        .map(triggers::schema)
        .filter(Objects::nonNull)
        .forEach(event -> ruleEvents.put(event.name(), event));
  }

  private Stream<Syntax.EventRef> namedEvents() {
    return Stream.concat(
        declared.machine().windows().stream().flatMap(window -> window.events().stream()),
        declared.machine().states().stream()
            .flatMap(state -> state.on().stream())
            .flatMap(line -> line.events().stream()));
  }

  /** The word is not reserved, so it may also be the name of a key. */
  private boolean isPerAll() {
    return declared.parameters().size() == 1
        && declared.parameters().getFirst().is("all")
        && namedEvents()
            .noneMatch(ref -> !ref.renames().isEmpty() || hasKeyCalledAll(triggers.schema(ref)));
  }

  private static boolean hasKeyCalledAll(@Nullable EventSchema event) {
    return event != null && event.fields().contains(new EventSchema.Field("all", FieldType.KEY));
  }

  private List<EventSchema> schemas(LineDecl line) {
    List<EventSchema> schemas = new ArrayList<>();
    for (Syntax.EventRef ref : line.events()) {
      EventSchema event = triggers.schema(ref);
      if (event != null) {
        schemas.add(event);
      }
    }
    return schemas;
  }

  private void declareVariable(Syntax.VarDecl variable) {
    Token name = variable.variable().name();
    FieldType type = variable.variable().type();
    checkName("variable ", name);
    add(
        new Variable(
            name.text(),
            type,
            initialValue(type, variable.initial()),
            shown.includes(name),
            false));
  }

  private void declareWindow(Syntax.WindowDecl window) {
    checkName("window ", window.name());
    windows.declare(window);
  }

  private void checkName(String what, Token name) {
    if (variablesByName.containsKey(name.text()) || windows.windows.containsKey(name.text())) {
      errors.add(name, what + name.describe() + " is declared twice", "rename one");
    }
    for (EventSchema event : ruleEvents.values()) {
      if (event.indexOf(name.text()) >= 0) {
        errors.add(
            name,
            what + name.describe() + " has the name of a field of '" + event.name() + "'",
            "rename it, say to 'last_" + name.text() + "'");
        break;
      }
    }
  }

  private Expr.Literal initialValue(FieldType type, Syntax.Constant initial) {
    Expr.Literal value = initial.value();
    if (!TermChecker.takes(type, value.type())) {
      errors.add(
          initial.token(),
          "the variable is " + type.keyword() + ", but this is " + value.type().keyword(),
          "change the value or the type");
    } else if (type == FieldType.DECIMAL && value instanceof Expr.IntLiteral whole) {
      long limit = Values.MAX_MILLIONTHS / MILLION;
      if (whole.value() > limit || whole.value() < -limit) {
        errors.add(initial.token(), "a decimal is under 10^12 in size", "use an int");
      }
      return new Expr.DecimalLiteral(whole.value() * MILLION);
    } else if (type == FieldType.KEY
        && initial.token().text().getBytes(UTF_8).length > Keys.MAX_KEY_BYTES) {
      errors.add(initial.token(), "a key has at most " + Keys.MAX_KEY_BYTES + " bytes", "use text");
    }
    return value;
  }

  private Expr.VariableRef add(Variable variable) {
    Expr.VariableRef ref = new Expr.VariableRef(variables.size(), variable.name(), variable.type());
    variables.add(variable);
    variablesByName.put(variable.name(), ref);
    return ref;
  }

  private void declareEntryTimes() {
    for (StateDecl state : declared.machine().states()) {
      for (LineDecl line : state.after()) {
        if (line.waits() instanceof Syntax.Fixed fixed && fixed.since() != null) {
          String name = "_entered_" + fixed.since().text();
          entryTimes.computeIfAbsent(
              stateIndex(fixed.since()),
              _ -> add(new Variable(name, FieldType.INT, new Expr.IntLiteral(0), false, false)));
        }
      }
    }
    entryTimes.remove(Transition.STAY);
  }

  private State state(StateDecl state, boolean isFirst) {
    List<Transition> on = new ArrayList<>();
    Map<Trigger, List<Expr>> passed = new HashMap<>();
    state.on().forEach(line -> on.addAll(transitions(line, passed)));
    List<Transition> after = new ArrayList<>();
    Deadline deadline = null;
    for (LineDecl line : state.after()) {
      Deadline own = line.waits() == null ? null : deadline(line.waits(), line.start());
      deadline = deadline == null ? own : deadline;
      if (own != null && !own.equals(deadline)) {
        errors.add(
            line.start(),
            "a state's timer lines share one duration",
            "go to another state at the first deadline, and wait there for the rest");
      }
      after.add(transition(line, List.of(), termChecker(List.of(), false)));
    }
    if (isFirst && !after.isEmpty()) {
      errors.add(
          state.after().getFirst().start(),
          "the first state has no timer, because no instance exists until an event makes one",
          "add a state before it: state start { on EVENT -> " + state.name().text() + " }");
    }
    if (!after.isEmpty() && state.after().getLast().guard() != null && !declared.broken()) {
      errors.add(
          state.after().getLast().start(),
          "the last timer line of a state has no 'if'",
          "add a line for the other case, with the same duration and '-> done'");
    }
    Token name = state.name();
    return new State(name.text(), List.copyOf(on), deadline, List.copyOf(after), name.place());
  }

  private @Nullable Deadline deadline(Syntax.Wait waits, Token start) {
    return switch (waits) {
      case Syntax.Fixed fixed -> {
        if (fixed.since() == null) {
          yield new Deadline.After(fixed.durationNs());
        }
        Expr entered = entryTimes.get(stateIndex(fixed.since()));
        yield entered == null ? null : sum(entered, new Expr.IntLiteral(fixed.durationNs(), true));
      }
      case Syntax.Computed computed -> computedDeadline(computed, start);
    };
  }

  private @Nullable Deadline computedDeadline(Syntax.Computed computed, Token start) {
    String fix = "multiply an int by its unit, as in ttl * 1s";
    Expr value =
        termChecker(List.of(), false).check(computed.value(), FieldType.INT, "a deadline", fix);
    if (value == null) {
      return null;
    }
    if (!computed.relative()) {
      return new Deadline.At(value);
    }
    List<Expr> parts = new ArrayList<>();
    value.forEach(parts::add);
    if (parts.stream().noneMatch(part -> part instanceof Expr.IntLiteral n && n.isDuration())) {
      errors.add(start, "this duration has no unit", fix);
    } else if (parts.stream().noneMatch(part -> part instanceof Expr.VariableRef)) {
      errors.add(start, "this duration reads no variable", "write one duration, as in 90s");
    }
    return sum(new Expr.Time(), value);
  }

  private static Deadline sum(Expr timeNs, Expr durationNs) {
    return new Deadline.At(new Expr.Binary(Expr.Operator.ADD, timeNs, durationNs, FieldType.INT));
  }

  private TermChecker termChecker(List<EventSchema> events, boolean eventIsMissing) {
    boolean namesAreMissing = eventIsMissing || declared.broken();
    TermChecker terms =
        new TermChecker(variablesByName, events, ruleEvents.values(), namesAreMissing, errors);
    terms.setWindows(
        windows.readableWith(new Trigger("", Map.of())),
        events.isEmpty() && !eventIsMissing ? "a timer reads only variables" : null);
    return terms;
  }

  /**
   * Checks an {@code on} line. It becomes several if its events differ in their conditions, or in
   * which of the values that it tests may be absent.
   *
   * @param passed by trigger, the guards of the state's earlier lines
   */
  private List<Transition> transitions(LineDecl line, Map<Trigger, List<Expr>> passed) {
    Set<Trigger> named = new LinkedHashSet<>();
    for (Syntax.EventRef ref : line.events()) {
      Trigger trigger = triggers.resolve(ref);
      if (trigger != null) {
        named.add(trigger);
      }
    }
    List<EventSchema> events = schemas(line);
    boolean eventIsMissing = events.size() < line.events().size();
    if (named.stream().allMatch(this::isPlain)) {
      return List.of(transition(line, List.copyOf(named), termChecker(events, eventIsMissing)));
    }
    Map<Transition, List<Trigger>> alike = new LinkedHashMap<>();
    for (Trigger trigger : named) {
      EventDeclaration event = Objects.requireNonNull(declarations.get(trigger.event()));
      List<Expr> earlier = passed.computeIfAbsent(trigger, _ -> new ArrayList<>());
      TermChecker terms = termChecker(events, eventIsMissing);
      terms.setSubject(event.schema());
      terms.setWindows(
          windows.readableWith(trigger), windows.bindsAll(trigger) ? null : windows.lacks(trigger));
      terms.assume(event.condition(), true);
      earlier.forEach(guard -> terms.assume(guard, false));
      Transition own = transition(line, List.of(), terms);
      if (own.guard() != null) {
        earlier.add(own.guard());
      }
      alike.computeIfAbsent(withCondition(own, event), _ -> new ArrayList<>()).add(trigger);
    }
    return alike.entrySet().stream()
        .map(each -> each.getKey().withTriggers(List.copyOf(each.getValue())))
        .toList();
  }

  private boolean isPlain(Trigger trigger) {
    EventDeclaration event = Objects.requireNonNull(declarations.get(trigger.event()));
    return event.condition() == null
        && windows.windows.isEmpty()
        && event.schema().fields().stream().noneMatch(EventSchema.Field::isPresence);
  }

  private Transition withCondition(Transition line, EventDeclaration event) {
    Expr condition = event.condition();
    if (condition == null) {
      return line;
    }
    conditions.put(event.name(), condition);
    Expr guard = Expr.both(condition, line.guard());
    return new Transition(
        line.triggers(),
        guard,
        line.assignments(),
        line.failure(),
        line.resolves(),
        line.target(),
        line.place());
  }

  private Transition transition(LineDecl line, List<Trigger> named, TermChecker terms) {
    Expr guard = null;
    if (line.guard() != null) {
      guard = terms.check(line.guard(), FieldType.BOOL, "an 'if'", "compare it with something");
    }
    terms.assume(guard, true);
    List<Assignment> assignments = assignments(line, terms);
    assignments.addAll(shown.assignments(line, terms));
    int target = Transition.STAY;
    if (line.target() != null) {
      target = line.target().is("done") ? Transition.DONE : stateIndex(line.target());
    }
    Expr.VariableRef entryTime = entryTimes.get(target);
    if (entryTime != null) {
      assignments.add(new Assignment(entryTime, new Expr.Time()));
    }
    return new Transition(
        named,
        guard,
        List.copyOf(assignments),
        line.failure() == null ? null : message(line.failure(), terms),
        line.resolves(),
        target,
        line.start().place());
  }

  private List<Assignment> assignments(LineDecl line, TermChecker terms) {
    Map<String, Assignment> assignments = new LinkedHashMap<>();
    for (Syntax.Assign assign : line.assignments()) {
      Token name = assign.variable();
      Expr.VariableRef variable = variablesByName.get(name.text());
      if (variable == null) {
        Expr value = terms.check(assign.value());
        if (!declared.broken()) {
          String type = value == null ? "int" : value.type().keyword();
          String fix = "declare it above the states: var " + name.text() + ": " + type + " = ...";
          errors.add(
              name,
              name.describe() + " is not a variable",
              Spelling.suggest(name.text(), variablesByName.keySet(), fix));
        }
        continue;
      }
      String what = "the value of " + name.describe();
      Expr value = terms.check(assign.value(), variable.type(), what, "change the variable's type");
      if (value != null && assignments.put(name.text(), new Assignment(variable, value)) != null) {
        errors.add(
            name, name.describe() + " is set twice", "a 'set' assigns all at once: keep one");
      }
    }
    return new ArrayList<>(assignments.values());
  }

  private static List<Expr> message(List<Syntax.Term> parts, TermChecker terms) {
    List<Expr> checked = new ArrayList<>();
    for (Syntax.Term part : parts) {
      Expr expr = terms.checkShown(part);
      if (expr != null) {
        checked.add(expr);
      }
    }
    return List.copyOf(checked);
  }

  /** The index of a state, or {@link Transition#STAY} after an error. */
  private int stateIndex(Token name) {
    Integer index = stateIndexes.get(name.text());
    if (index != null) {
      return index;
    }
    arrowsResolved = false;
    if (!declared.broken()) {
      List<String> known = new ArrayList<>(stateIndexes.keySet());
      known.add("done");
      errors.add(
          name,
          "unknown state " + name.describe(),
          Spelling.suggest(name.text(), known, "add it: state " + name.text() + " { }"));
    }
    return Transition.STAY;
  }
}
