package io.slicewatch.wire;

import java.util.List;
import java.util.stream.Collectors;

/**
 * An event type's name and its fields, in the order in which their values are encoded.
 *
 * <p>An optional field {@code x} is two: its value, and the bool {@code x?}, which says whether it
 * is present. If it is not, the value is a {@linkplain Values#filler filler}. So no value is
 * reserved, and whatever only moves events about need not know of optional fields.
 *
 * <p>A logged JSON event may also have {@linkplain Field#attempt attempts}, such as {@code x?=int}.
 */
public record EventSchema(String name, List<Field> fields) {
  public EventSchema {
    fields = List.copyOf(fields);
  }

  /** One field of an event type. */
  public record Field(String name, FieldType type) {
    private static final String PRESENCE_MARK = "?";
    private static final String ATTEMPT_MARK = "?=";

    /** Returns the field that says whether the optional one of this name is present. */
    public static Field presenceOf(String name) {
      return new Field(name + PRESENCE_MARK, FieldType.BOOL);
    }

    /** Returns whether this only says if another field is present. */
    public boolean isPresence() {
      return type == FieldType.BOOL && name.endsWith(PRESENCE_MARK);
    }

    /**
     * Returns the optional field that has this one's value if that fits this type. So rules that
     * give a JSON member different types can each get it, and a misfit costs the others nothing.
     */
    public Field attempt() {
      return new Field(name + ATTEMPT_MARK + type.keyword(), type);
    }

    /** Returns whether this is an {@link #attempt}, or the presence of one. */
    public boolean isOfAttempt() {
      return name.contains(ATTEMPT_MARK);
    }

    /** Returns the name that a user knows: for a presence or an attempt, that of its field. */
    public String declaredName() {
      if (isOfAttempt()) {
        return name.substring(0, name.indexOf(ATTEMPT_MARK));
      }
      return isPresence() ? name.substring(0, name.length() - PRESENCE_MARK.length()) : name;
    }
  }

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

  /** Returns the position of the field that says whether this one is present, or -1. */
  public int presenceOf(int field) {
    return fields.indexOf(Field.presenceOf(fields.get(field).name()));
  }

  public boolean isOptional(int field) {
    return presenceOf(field) >= 0;
  }

  /** Returns the fields that a user declared, without presences and attempts. */
  public List<Field> declaredFields() {
    return fields.stream()
        .filter(field -> !field.isPresence() && !field.isOfAttempt())
        .collect(Collectors.toList());
  }

  /** Returns a new array of the fields' types. */
  public FieldType[] types() {
    return fields.stream().map(Field::type).toArray(FieldType[]::new);
  }

  /** Returns the declaration as a rule file has it, without the word {@code event}. */
  @Override
  public String toString() {
    return declaredFields().stream()
        .map(field ->
            field.name()
                + (isOptional(fields.indexOf(field)) ? ": optional " : ": ")
                + field.type().keyword())
        .collect(Collectors.joining(", ", name + "(", ")"));
  }
}
