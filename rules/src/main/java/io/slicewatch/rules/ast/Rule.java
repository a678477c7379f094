package io.slicewatch.rules.ast;

import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A rule that has passed every check.
 *
 * @param parameters in the order written. A rule {@code per all} has none
 * @param lookups those that lead to fields that the rule uses, for only those fields, each after
 *     the ones that it needs
 * @param triggers every trigger that a window or a line names, once each, in order of first
 *     appearance in the machine. Their numbers are in verdict IDs and checkpoints
 * @param conditions by event, the {@code if} of its declaration. Every line for that event has it
 *     at the start of its guard, so a dropped event may turn out to have been none
 * @param states the first is the state of a fresh instance
 * @param text the rule as it was written, with its comments
 * @param outline null unless the rule is a one-line form. Then it is the simpler machine from which
 *     the version's key is made, and which has the same variables and first states. It has the same
 *     triggers, in their {@link #turns}
 */
public record Rule(
    String name,
    List<String> parameters,
    RuleInfo info,
    List<Variable> variables,
    List<Window> windows,
    List<Lookup> lookups,
    List<Trigger> triggers,
    Map<String, Expr> conditions,
    List<State> states,
    String text,
    Place place,
    @Nullable Rule outline) {
  /** The most parameters that a rule may have. */
  public static final int MAX_PARAMETERS = 16;

  /** The most variables that a rule may have, counting those that shorthands add. */
  public static final int MAX_VARIABLES = 256;

  /** The most windows that a rule may have. */
  public static final int MAX_WINDOWS = 32;

  /** The most look-ups that a rule may need. */
  public static final int MAX_LOOKUPS = 32;

  /** The most states that a rule may have. */
  public static final int MAX_STATES = 1024;

  /** The most triggers that a rule may have. */
  public static final int MAX_TRIGGERS = 1024;

  public Rule withStates(List<State> others) {
    return new Rule(
        name,
        parameters,
        info,
        variables,
        windows,
        lookups,
        triggers,
        conditions,
        List.copyOf(others),
        text,
        place,
        outline);
  }

  /** The same rule with its look-ups, and with the conditions of their origins too. */
  public Rule withLookups(List<Lookup> needed, Map<String, Expr> allConditions) {
    return new Rule(
        name,
        parameters,
        info,
        variables,
        windows,
        List.copyOf(needed),
        triggers,
        Map.copyOf(allConditions),
        states,
        text,
        place,
        outline == null ? null : outline.withLookups(needed, allConditions));
  }

  /** The event types that it uses, once each: its triggers', and then those that are looked up. */
  public List<String> eventNames() {
    return Stream.concat(
            triggers.stream().map(Trigger::event), lookups.stream().map(Lookup::origin))
        .distinct()
        .toList();
  }

  /** Those of some event types that are looked up: bit i stands for event name i, modulo 64. */
  public long originBits(Collection<String> types) {
    long bits = 0;
    for (Lookup lookup : lookups) {
      bits |= types.contains(lookup.origin()) ? 1L << eventNames().indexOf(lookup.origin()) : 0;
    }
    return bits;
  }

  /** The size of its machine, with which its memory and the work of analysing it grow. */
  public long tableCells() {
    long[] cells = {(long) states.size() * triggers.size()};
    for (State state : states) {
      for (Transition line : state.on()) {
        cells[0] += line.triggers().size();
        line.forEachExpr(_ -> cells[0] += line.triggers().size());
      }
    }
    return cells[0];
  }

  /** Whether a step can depend on earlier events other than through its instance. */
  public boolean hasWindowsOrLookups() {
    return !windows.isEmpty() || !lookups.isEmpty();
  }

  /** Whether this is a form "at most N" with N over 1. One more event never spares it a failure. */
  public boolean isCountingForm() {
    return outline != null && outline.states.getLast().name().equals("counting");
  }

  /**
   * The triggers in the order in which an event that has several takes them, which is that in which
   * the text names them.
   */
  public List<Trigger> turns() {
    return outline == null ? triggers : outline.triggers;
  }

  /**
   * The one-line form that has these states, and this rule for its outline.
   *
   * @param named the triggers in the order of its sentence
   */
  public Rule asOutlineOf(List<State> exact, List<Trigger> named) {
    List<Trigger> waiting = new ArrayList<>(named);
    List<Trigger> turns = new ArrayList<>();
    for (Trigger numbered : triggers) {
      turns.add(
          waiting.stream()
              .filter(each -> each.event().equals(numbered.event()))
              .findFirst()
              .orElseThrow());
      waiting.remove(turns.getLast());
    }
    return new Rule(
        name,
        parameters,
        info,
        variables,
        windows,
        lookups,
        triggers,
        conditions,
        exact,
        text,
        place,
        new Rule(
            name,
            parameters,
            info,
            variables,
            windows,
            lookups,
            List.copyOf(turns),
            conditions,
            states,
            text,
            place,
            null));
  }

  /** The parameters that a trigger binds: bit i stands for parameter i. */
  public int mask(Trigger trigger) {
    int mask = 0;
    for (String parameter : trigger.fieldByParameter().keySet()) {
      mask |= 1 << parameters.indexOf(parameter);
    }
    return mask;
  }

  /** Whether an instance with the parameters in a mask can itself take a line. */
  public boolean canTake(int level, Transition line) {
    return line.triggers().isEmpty()
        || line.triggers().stream().anyMatch(trigger -> (mask(trigger) & ~level) == 0);
  }

  /** The names of the parameters in a mask. */
  public List<String> parameters(int mask) {
    return parameters.stream()
        .filter(name -> (mask >>> parameters.indexOf(name) & 1) != 0)
        .toList();
  }

  /** The mask of all the parameters. */
  public int fullMask() {
    return (1 << parameters.size()) - 1;
  }

  /** The masks of the levels, smallest first. The last is {@link #fullMask()}. */
  public int[] levels() {
    TreeSet<Integer> levels = new TreeSet<>();
    levels.add(fullMask());
    for (Transition line : states.getFirst().on()) {
      for (Trigger trigger : line.triggers()) {
        levels.add(mask(trigger));
      }
    }
    return levels.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Whether a trigger's events enter some window. */
  public boolean feedsWindow(Trigger trigger) {
    return windows.stream().anyMatch(window -> window.feedOf(trigger) != null);
  }

  /**
   * The names of an event's fields that the rule binds or reads, and of the windows that it reads
   * with them.
   */
  public Set<String> fieldsUsed(String event) {
    Set<String> used = fieldsOfSteps(event);
    for (Lookup lookup : lookups) {
      if (lookup.origin().equals(event)) {
        lookup.taken().forEach(taken -> used.add(taken.from()));
        conditions
            .getOrDefault(event, new Expr.BoolLiteral(true))
            .forEach(part -> {
              if (part instanceof Expr.FieldRef field) {
                used.add(field.name());
              }
            });
      }
      if (lookup.origin().equals(event) || lookup.event().equals(event)) {
        used.addAll(lookup.by());
      }
    }
    return used;
  }

  /** The looked-up fields of an event that steps use. The rule sees no event that lacks one. */
  public List<EventSchema.Field> lookedUpFields(String event) {
    Set<String> used = lookups.isEmpty() ? Set.of() : fieldsOfSteps(event);
    return lookups.stream()
        .filter(lookup -> lookup.event().equals(event))
        .flatMap(lookup -> lookup.taken().stream())
        .map(Lookup.Taken::as)
        .filter(field -> used.contains(field.declaredName()))
        .toList();
  }

  private Set<String> fieldsOfSteps(String event) {
    Set<String> used = new HashSet<>();
    Consumer<Expr> note =
        expr -> {
          if (expr instanceof Expr.FieldRef field) {
            used.add(field.name());
            used.add(field.field().declaredName());
          }
        };
    triggers.stream()
        .filter(trigger -> trigger.event().equals(event))
        .forEach(trigger -> used.addAll(trigger.fieldByParameter().values()));
    states.stream()
        .flatMap(state -> state.on().stream())
        .filter(line -> line.triggers().stream().anyMatch(trigger -> trigger.event().equals(event)))
        .forEach(line -> line.forEachExpr(note));
    windows.stream()
        .flatMap(window -> window.feeds().stream())
        .filter(feed -> feed.trigger().event().equals(event))
        .flatMap(feed -> Stream.of(feed.field(), feed.condition()))
        .filter(Objects::nonNull)
        .forEach(expr -> expr.forEach(note));
    return used;
  }

  /** The triggers with which a fresh instance can be kept. */
  public List<Trigger> openingTriggers() {
    return states.getFirst().on().stream()
        .filter(line ->
            line.target() == Transition.STAY ? !line.assignments().isEmpty() : line.target() >= 0)
        .flatMap(line -> line.triggers().stream())
        .distinct()
        .toList();
  }

  /** Whether some line sets a variable from {@code time}. */
  public boolean storesTimes() {
    return states.stream()
        .flatMap(state -> state.transitions().stream())
        .anyMatch(Transition::storesTime);
  }
}
