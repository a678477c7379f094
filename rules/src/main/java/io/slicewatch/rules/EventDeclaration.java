package io.slicewatch.rules;

import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * An event type as a rule file declares it. Only the schema has a bearing on a rule's version.
 *
 * @param spelling the event's name in JSON or a table: its {@code from}, or else its own name
 * @param fieldSpellings the same for each field, in order
 * @param newKeys the names of the fields that are declared as {@code new key}
 */
public record EventDeclaration(
    EventSchema schema, String spelling, List<String> fieldSpellings, Set<String> newKeys) {
  public String name() {
    return schema.name();
  }

  /** The name in JSON or a table of the field with this index. */
  public String spelling(int field) {
    return fieldSpellings.get(field);
  }

  // `new key` keeps earlier gaps and a rule's past from putting a fresh key in doubt. It is off
  // because a key that does repeat could then give a false violation. Use it for IDs that are never
  // used again. See journal/switches.md.
  /** Whether this event mints the field's value, so that no earlier event names it. */
  public boolean isNewKey(int field) {
    return newKeys.contains(schema.fields().get(field).name());
  }

  /** The same event without the fields of these names. */
  public EventDeclaration without(Set<String> names) {
    List<EventSchema.Field> fields =
        schema.fields().stream().filter(field -> !names.contains(field.name())).toList();
    return new EventDeclaration(
        new EventSchema(name(), fields),
        spelling,
        fields.stream().map(field -> spelling(schema.indexOf(field.name()))).toList(),
        newKeys.stream().filter(key -> !names.contains(key)).collect(Collectors.toSet()));
  }

  /** Returns the declaration as a rule file has it, without the word {@code event}. */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", name() + from(name(), spelling) + "(", ")");
    for (int i = 0; i < fieldSpellings.size(); i++) {
      EventSchema.Field field = schema.fields().get(i);
      String type = isNewKey(i) ? "new key" : field.type().keyword();
      text.add(field.name() + ": " + type + from(field.name(), spelling(i)));
    }
    return text.toString();
  }

  private static String from(String name, String spelling) {
    return name.equals(spelling) ? "" : " from " + RuleText.quote(spelling);
  }
}
