package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import io.slicewatch.wire.FieldType;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * One event of a shape's stories. All its values follow from the number of its story.
 *
 * @param service which group of sources emits it
 * @param pauses how many of the story's pauses come before it
 * @param happens which stories have it
 */
record ShapeStep(
    EventType type, int service, int pauses, LongPredicate happens, List<Field> fields) {
  /** A value is a String, a Boolean or a Long, which for a decimal is in millionths. */
  record Field(String name, FieldType type, LongFunction<Object> value) {}

  static ShapeStep step(String event, int service, int pauses, Field... fields) {
    EventType type = EventType.named(event + Workload.SUFFIX);
    for (Field field : fields) {
      type =
          switch (field.type) {
            case KEY -> type.key(field.name);
            case TEXT -> type.text(field.name);
            case INT -> type.integer(field.name);
            case DECIMAL -> type.decimal(field.name);
            case BOOL -> type.bool(field.name);
          };
    }
    return new ShapeStep(type, service, pauses, _ -> true, List.of(fields));
  }

  ShapeStep when(LongPredicate condition) {
    return new ShapeStep(type, service, pauses, condition, fields);
  }

  ShapeStep after(int otherPauses) {
    return new ShapeStep(type, service, otherPauses, happens, fields);
  }

  /** The same event, with one field's values drawn otherwise. */
  ShapeStep with(String name, LongFunction<Object> value) {
    List<Field> changed =
        fields.stream()
            .map(field -> field.name.equals(name) ? new Field(name, field.type, value) : field)
            .toList();
    return new ShapeStep(type, service, pauses, happens, changed);
  }

  Object valueOf(String name, long story) {
    Field named = fields.stream().filter(field -> field.name.equals(name)).findAny().orElseThrow();
    return named.value.apply(story);
  }

  /** Starts this event of a story at a source, and sets its fields. */
  LoadSource fill(LoadSource source, long story) {
    LoadSource event = source.event(type);
    for (Field field : fields) {
      Object value = field.value.apply(story);
      event =
          switch (field.type) {
            case KEY, TEXT -> event.set(field.name, (String) value);
            case INT -> event.set(field.name, (long) value);
            case DECIMAL -> event.setMillionths(field.name, (long) value);
            case BOOL -> event.set(field.name, (boolean) value);
          };
    }
    return event;
  }
}
