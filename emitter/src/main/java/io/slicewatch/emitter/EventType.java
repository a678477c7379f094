package io.slicewatch.emitter;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An event's name and fields, as a rule file declares them. It is immutable, so keep it in a
 * constant:
 *
 * <pre>{@code
 * static final EventType HOLD = EventType.named("hold").key("account").key("hold").integer("amount");
 * }</pre>
 *
 * <p>Fields are matched to the rules' by name. Their order, and any extra ones, do not matter.
 */
public final class EventType {
  private static final Pattern NAME =
      Pattern.compile("[A-Za-z][A-Za-z0-9_]{0," + (Protocol.MAX_NAME_BYTES - 1) + "}");

  final String[] fieldNames;
  final FieldType[] fieldTypes;

  /** By field, that which says whether it is present, or -1. Empty if none is optional. */
  final int[] presences;

  private final EventSchema schema;
  private final int hash;

  private EventType(EventSchema schema) {
    this.schema = schema;
    this.fieldNames = schema.fields().stream().map(f -> f.name().intern()).toArray(String[]::new);
    this.fieldTypes = schema.types();
    this.hash = schema.name().hashCode();
    int[] all = IntStream.range(0, fieldNames.length).map(schema::presenceOf).toArray();
    this.presences = IntStream.of(all).anyMatch(field -> field >= 0) ? all : new int[0];
    requireName(schema.name());
    if (fieldNames.length > Protocol.MAX_FIELDS) {
      throw new IllegalArgumentException(
          schema.name() + " has over " + Protocol.MAX_FIELDS + " fields");
    }
    for (int i = 0; i < fieldNames.length; i++) {
      requireName(schema.fields().get(i).declaredName());
      if (schema.indexOf(fieldNames[i]) != i) {
        throw new IllegalArgumentException(
            schema.name() + " has two fields named " + fieldNames[i]);
      }
    }
  }

  private static void requireName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "\""
              + name
              + "\" is not a name: use ASCII letters, digits and _, and start with a letter");
    }
  }

  /** Returns a type with this name and no fields yet. */
  public static EventType named(String name) {
    return new EventType(EventSchema.of(name));
  }

  public static EventType of(EventSchema schema) {
    return new EventType(schema);
  }

  /**
   * Returns this type with a {@code key} field added: text of 1 to 512 bytes that rules slice by.
   */
  public EventType key(String name) {
    return with(name, FieldType.KEY);
  }

  /** Returns this type with a {@code text} field added. */
  public EventType text(String name) {
    return with(name, FieldType.TEXT);
  }

  /** Returns this type with a 64-bit {@code int} field added. */
  public EventType integer(String name) {
    return with(name, FieldType.INT);
  }

  /** Returns this type with a {@code decimal} field added: under 10^12, with up to 6 places. */
  public EventType decimal(String name) {
    return with(name, FieldType.DECIMAL);
  }

  /** Returns this type with a {@code bool} field added. */
  public EventType bool(String name) {
    return with(name, FieldType.BOOL);
  }

  /**
   * Returns this type with one of its fields made optional: it may be left unset, or set to null.
   */
  public EventType optional(String name) {
    if (schema.indexOf(name) < 0) {
      throw new IllegalArgumentException(
          schema.name() + " has no field " + name + ": add it before making it optional");
    }
    return with(EventSchema.Field.presenceOf(name));
  }

  private EventType with(String name, FieldType type) {
    requireName(name);
    return with(new EventSchema.Field(name, type));
  }

  /** Keeps the order that a rule file gives, so that the cluster need not rewrite events. */
  private EventType with(EventSchema.Field field) {
    List<EventSchema.Field> fields = new ArrayList<>(schema.fields());
    fields.add(field.isPresence() ? fields.size() : schema.declaredFields().size(), field);
    return new EventType(new EventSchema(schema.name(), fields));
  }

  public EventSchema schema() {
    return schema;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof EventType type && hash == type.hash && schema.equals(type.schema));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return schema.toString();
  }
}
