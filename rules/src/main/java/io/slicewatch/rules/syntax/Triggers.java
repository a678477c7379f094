package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Resolves the events that one rule names, and works out which parameters each binds. */
final class Triggers {
  /** Each trigger and where it is first named, in that order. */
  final Map<Trigger, Token> firstUse = new LinkedHashMap<>();

  private final Map<Trigger, Integer> firstOffsets = new LinkedHashMap<>();
  private final List<String> parameters;
  private final Map<String, EventSchema> events;
  private final Set<String> brokenEvents;
  private final Errors errors;
  private boolean complete = true;

  Triggers(
      List<String> parameters,
      Map<String, EventSchema> events,
      Set<String> brokenEvents,
      Errors errors) {
    this.parameters = parameters;
    this.events = events;
    this.brokenEvents = brokenEvents;
    this.errors = errors;
  }

  /** Whether every event that was named resolved, so that checks of the whole rule make sense. */
  boolean isComplete() {
    return complete;
  }

  /** The triggers in the order in which the file first names them. A form's machine has another. */
  List<Trigger> asWritten() {
    return firstOffsets.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Nullable EventSchema schema(EventRef ref) {
    return events.get(ref.name().text());
  }

  /** The trigger that a reference stands for, or null after an error. */
  @Nullable Trigger resolve(EventRef ref) {
    int errorsBefore = errors.count();
    Token name = ref.name();
    EventSchema event = schema(ref);
    Map<String, String> bound = event == null ? Map.of() : bind(ref, event);
    if (event == null && !brokenEvents.contains(name.text())) {
      String key = parameters.isEmpty() ? "" : parameters.getFirst() + ": key";
      String declare = "declare it: event " + name.text() + "(" + key + ")";
      errors.add(
          name,
          "unknown event " + name.describe(),
          Spelling.suggest(name.text(), events.keySet(), declare));
    } else if (event != null
        && bound.isEmpty()
        && !parameters.isEmpty()
        && errors.count() == errorsBefore) {
      errors.add(
          name,
          "event " + name.describe() + " has none of the parameters " + parameters,
          bindingFix(event));
    }
    if (event == null || errors.count() > errorsBefore) {
      complete = false;
      return null;
    }
    Trigger trigger = new Trigger(event.name(), bound);
    firstUse.putIfAbsent(trigger, name);
    firstOffsets.merge(trigger, name.start(), Math::min);
    return trigger;
  }

  private String bindingFix(EventSchema event) {
    String parameter = parameters.getFirst();
    List<String> keys = keyNames(event);
    String add = "add '" + parameter + ": key' to the event";
    if (keys.isEmpty()) {
      return add;
    }
    String field = Spelling.nearest(parameter, keys).orElse(keys.getFirst());
    return add + ", or bind another key: " + event.name() + "(" + parameter + " = " + field + ")";
  }

  private Map<String, String> bind(EventRef ref, EventSchema event) {
    Map<String, String> bound = new HashMap<>();
    for (Syntax.Rename rename : ref.renames()) {
      Token parameter = rename.parameter();
      Token field = rename.field();
      if (!parameters.contains(parameter.text())) {
        errors.add(
            parameter,
            parameter.describe() + " is not a parameter of this rule",
            Spelling.suggest(parameter.text(), parameters, "write PARAMETER = FIELD"));
      } else if (!keyNames(event).contains(field.text())) {
        errors.add(
            field,
            field.describe() + " is not a key of event '" + event.name() + "'",
            Spelling.suggest(field.text(), keyNames(event), "declare it as a key of the event"));
      } else if (bound.put(parameter.text(), field.text()) != null) {
        errors.add(
            parameter,
            parameter.describe() + " is bound twice",
            "name the event once for each field, with 'or' between");
      }
    }
    for (String parameter : parameters) {
      int field = event.indexOf(parameter);
      if (field >= 0 && bound.putIfAbsent(parameter, parameter) == null) {
        FieldType type = event.fields().get(field).type();
        if (type != FieldType.KEY) {
          errors.add(
              ref.name(),
              "field '%s' of event '%s' is %s, but a parameter must be a key"
                  .formatted(parameter, event.name(), type.keyword()),
              "declare it as '" + parameter + ": key'");
        }
      }
    }
    for (String field : new TreeSet<>(bound.values())) {
      if (event.isOptional(event.indexOf(field))) {
        errors.add(
            ref.name(),
            "field '%s' of event '%s' is optional, so it cannot be a parameter"
                .formatted(field, event.name()),
            "remove 'optional', or check the rule per another key");
      }
    }
    return bound;
  }

  private static List<String> keyNames(EventSchema event) {
    return event.fields().stream()
        .filter(field -> field.type() == FieldType.KEY)
        .map(EventSchema.Field::name)
        .toList();
  }
}
