package io.slicewatch.rules.syntax;

import static java.util.stream.Collectors.joining;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes out a rule's {@code load} lines. The result is an ordinary machine, so nothing else needs
 * to know of them. See journal/loading-instances.md.
 *
 * <p>In every state, a load's event sets all the variables and enters its state. If that has a
 * timer, it enters a copy whose deadline counts from the event's {@link RuleInfo#SINCE}.
 */
final class LoadLines {
  private final Rule rule;
  private final Errors errors;
  private final List<Variable> variables;
  private final List<State> states;
  private final List<Trigger> triggers;
  private final List<Transition> lines = new ArrayList<>();
  private final Expr.VariableRef since;

  private LoadLines(Rule rule, Errors errors) {
    this.rule = rule;
    this.errors = errors;
    this.variables = new ArrayList<>(rule.variables());
    this.states = new ArrayList<>(rule.states());
    this.triggers = new ArrayList<>(rule.turns());
    this.since = new Expr.VariableRef(variables.size(), "_loaded_since", FieldType.INT);
  }

  /** Gives the rule itself if it has no such line, or if one is wrong. */
  static Rule addTo(
      Rule rule, List<Syntax.LoadDecl> loads, Map<String, EventDeclaration> events, Errors errors) {
    if (loads.isEmpty()) {
      return rule;
    } else if (rule.hasWindowsOrLookups() || rule.levels().length > 1) {
      errors.add(
          loads.getFirst().event(),
          "a rule with windows, look-ups or parents cannot load its instances",
          "remove 'load'");
      return rule;
    }
    int errorsBefore = errors.count();
    LoadLines writer = new LoadLines(rule, errors);
    loads.forEach(load -> writer.add(load, events));
    return errors.count() > errorsBefore ? rule : writer.machine(loads.getFirst().event());
  }

  private void add(Syntax.LoadDecl load, Map<String, EventDeclaration> events) {
    Token name = load.event();
    EventDeclaration event = events.get(name.text());
    List<String> stateNames = rule.states().stream().map(State::name).toList();
    int state = stateNames.indexOf(load.state().text());
    if (state < 0) {
      errors.add(
          load.state(),
          "unknown state " + load.state().describe(),
          "the rule has " + String.join(", ", stateNames));
    } else if (event == null || !neededFields().allMatch(field -> gives(event.schema(), field))) {
      errors.add(
          name,
          name.describe() + " must give the rule's keys, its variables, and 'since'",
          "declare event %s(%s)"
              .formatted(
                  name.text(),
                  neededFields()
                      .map(field -> field.name() + ": " + field.type().keyword())
                      .collect(joining(", "))));
    } else if (event.condition() != null || !event.lookups().isEmpty()) {
      errors.add(name, "an event that is loaded has no 'if' and no look-up", "remove that");
    } else if (triggers.stream().anyMatch(trigger -> trigger.event().equals(name.text()))) {
      errors.add(name, "the rule already uses " + name.describe(), "declare an event for this");
    } else {
      addLine(load, state);
    }
  }

  private Stream<EventSchema.Field> neededFields() {
    return Stream.of(
            rule.parameters().stream().map(key -> new EventSchema.Field(key, FieldType.KEY)),
            Stream.of(new EventSchema.Field(RuleInfo.SINCE, FieldType.INT)),
            rule.variables().stream().map(LoadLines::fieldFor))
        .flatMap(Function.identity())
        .distinct();
  }

  /** The variables that a one-line form makes start with {@code _}, which no field can. */
  private static EventSchema.Field fieldFor(Variable variable) {
    return new EventSchema.Field(variable.name().replaceFirst("^_", ""), variable.type());
  }

  private static boolean gives(EventSchema event, EventSchema.Field field) {
    return event.fields().contains(field) && !event.isOptional(event.indexOf(field.name()));
  }

  private void addLine(Syntax.LoadDecl load, int state) {
    Trigger trigger =
        new Trigger(
            load.event().text(),
            rule.parameters().stream().collect(Collectors.toMap(key -> key, key -> key)));
    triggers.add(trigger);
    List<Assignment> assignments = new ArrayList<>();
    for (Variable variable : rule.variables()) {
      assignments.add(
          new Assignment(
              new Expr.VariableRef(assignments.size(), variable.name(), variable.type()),
              new Expr.FieldRef(fieldFor(variable).name(), variable.type())));
    }
    State original = states.get(state);
    Expr durationNs = durationOf(original, load.state());
    int target = state;
    if (durationNs != null) {
      assignments.add(new Assignment(since, new Expr.FieldRef(RuleInfo.SINCE, FieldType.INT)));
      Expr dueNs = new Expr.Binary(Expr.Operator.ADD, since, durationNs, FieldType.INT);
      State copy =
          new State(
              original.name() + RuleInfo.LOADED,
              original.on(),
              new Deadline.At(dueNs),
              original.after(),
              original.place());
      if (!states.contains(copy)) {
        states.add(copy);
      }
      target = states.indexOf(copy);
    }
    lines.add(
        new Transition(
            List.of(trigger), null, List.copyOf(assignments), null, target, load.event().place()));
  }

  /** How long after its entry a state is due, or null if its entry does not matter. */
  private @Nullable Expr durationOf(State state, Token name) {
    if (state.deadline() instanceof Deadline.After after) {
      return new Expr.IntLiteral(after.durationNs(), true);
    } else if (state.deadline() instanceof Deadline.At at && readsTime(at.timeNs())) {
      if (at.timeNs() instanceof Expr.Binary sum
          && sum.operator() == Expr.Operator.ADD
          && sum.left() instanceof Expr.Time
          && !readsTime(sum.right())) {
        return sum.right();
      }
      errors.add(name, "a state whose deadline reads 'time' cannot be loaded", "use 'after'");
    }
    return null;
  }

  private static boolean readsTime(Expr expr) {
    List<Expr> parts = new ArrayList<>();
    expr.forEach(parts::add);
    return parts.stream().anyMatch(Expr.Time.class::isInstance);
  }

  /** It has no outline, since what holds for a one-line form need not hold for this. */
  private Rule machine(Token place) {
    if (states.size() > rule.states().size()) {
      variables.add(new Variable(since.name(), since.type(), new Expr.IntLiteral(0), false, false));
    }
    if (states.size() > Rule.MAX_STATES
        || variables.size() > Rule.MAX_VARIABLES
        || triggers.size() > Rule.MAX_TRIGGERS) {
      errors.add(place, "with its loads, the rule is over the limits of a rule", "split it");
    }
    return Saturation.mark(
        new Rule(
            rule.name(),
            rule.parameters(),
            rule.info(),
            List.copyOf(variables),
            List.of(),
            List.of(),
            List.copyOf(triggers),
            rule.conditions(),
            states.stream()
                .map(state ->
                    state.withLines(
                        Stream.concat(state.on().stream(), lines.stream()).toList(), state.after()))
                .toList(),
            rule.text(),
            rule.place(),
            null));
  }
}
