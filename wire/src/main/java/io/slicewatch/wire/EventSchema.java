package io.slicewatch.wire;

import java.util.List;
import java.util.stream.Collectors;

/** An event type's name and its fields, in the order in which their values are encoded. */
public record EventSchema(String name, List<Field> fields) {
  public EventSchema {
    fields = List.copyOf(fields);
  }

  /** One field of an event type. */
  public record Field(String name, FieldType type) {}

  public static EventSchema of(String name, Field... fields) {
    return new EventSchema(name, List.of(fields));
  }

  /** Returns the position of the field with this name, or -1. */
  public int indexOf(String fieldName) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equals(fieldName)) {
        return i;
      }
    }
    return -1;
  }

  /** Returns a new array of the fields' types. */
  public FieldType[] types() {
    return fields.stream().map(Field::type).toArray(FieldType[]::new);
  }

  /** Returns the declaration as a rule file has it, without the word {@code event}. */
  @Override
  public String toString() {
    return fields.stream()
        .map(field -> field.name() + ": " + field.type().keyword())
        .collect(Collectors.joining(", ", name + "(", ")"));
  }
}
