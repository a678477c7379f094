package io.slicewatch.rules.ast;

import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event type as a rule file declares it. Only the schema, the condition and the look-ups have a
 * bearing on a rule's version.
 *
 * @param spelling the event's name in JSON or a table: its {@code from}, or else its own name
 * @param items its {@code each}: the array of which every item is one such event
 * @param fieldSpellings each field's name in JSON or a table, in order
 * @param newKeys the names of the fields that are declared as {@code new key}
 * @param sums the names of the fields that add up an array's members. Their spellings have {@link
 *     #EACH}
 * @param condition its {@code if}
 * @param lookups their fields are not in the schema, which is what sources send
 */
public record EventDeclaration(
    EventSchema schema,
    String spelling,
    @Nullable String items,
    List<String> fieldSpellings,
    Set<String> newKeys,
    Set<String> sums,
    @Nullable Expr condition,
    List<Lookup> lookups) {

  /** Stands for each item of an array, in the spelling of a sum or of an item's field. */
  public static final String EACH = "[]";

  /** Makes one for a whole record, with no look-up. */
  public EventDeclaration(
      EventSchema schema,
      String spelling,
      List<String> fieldSpellings,
      Set<String> newKeys,
      Set<String> sums,
      @Nullable Expr condition) {
    this(schema, spelling, null, fieldSpellings, newKeys, sums, condition, List.of());
  }

  /** The same event with other fields, and no look-up. */
  public EventDeclaration withFields(
      List<EventSchema.Field> fields, List<String> spellings, Set<String> otherSums) {
    EventSchema other = new EventSchema(name(), fields);
    Set<String> kept =
        newKeys.stream().filter(key -> other.indexOf(key) >= 0).collect(Collectors.toSet());
    return new EventDeclaration(
        other, spelling, items, spellings, kept, otherSums, condition, List.of());
  }

  /** The same event with one more look-up. */
  public EventDeclaration withLookup(Lookup more) {
    List<Lookup> all = Stream.concat(lookups.stream(), Stream.of(more)).toList();
    return new EventDeclaration(
        schema, spelling, items, fieldSpellings, newKeys, sums, condition, all);
  }

  /** The event as rules see it, with the fields that it looks up after its own. */
  public EventDeclaration joined() {
    return followedBy(
        lookups.stream().flatMap(lookup -> lookup.taken().stream()).map(Lookup.Taken::as).toList());
  }

  /** The same event with more fields, and no look-up. */
  public EventDeclaration followedBy(List<EventSchema.Field> more) {
    return withFields(
        Stream.concat(schema.fields().stream(), more.stream()).toList(),
        Stream.concat(fieldSpellings.stream(), more.stream().map(EventSchema.Field::name)).toList(),
        sums);
  }

  /** The spellings whose patterns a record must fit to be this event. */
  public List<FieldPath> patterns() {
    return IntStream.range(0, fieldSpellings.size())
        .filter(field -> !schema.isOptional(field) && !schema.fields().get(field).isPresence())
        .mapToObj(field -> FieldPath.of(spelling(field)))
        .filter(path -> path.pattern() != null)
        .toList();
  }

  /**
   * The patterns that a record must fit to be this event, once it has been declared anew. Those of
   * the new declaration hold, like all its spellings. An old one stays unless another has taken its
   * place, in its field or on its member.
   */
  public List<FieldPath> patternsBeside(EventDeclaration newest) {
    List<FieldPath> inForce = newest.patterns();
    Set<String> replaced =
        newest.schema.declaredFields().stream()
            .map(EventSchema.Field::name)
            .filter(name ->
                FieldPath.of(newest.spelling(newest.schema.indexOf(name))).pattern() != null)
            .collect(Collectors.toSet());
    return Stream.concat(
            inForce.stream(),
            without(replaced).patterns().stream()
                .filter(
                    old -> inForce.stream().noneMatch(now -> now.member().equals(old.member()))))
        .toList();
  }

  /** Whether only some records of its spelling are this event. */
  public boolean selects() {
    return condition != null || !patterns().isEmpty();
  }

  /** Whether a record may be both this event and another of its spelling. */
  public boolean canShareRecordsWith(EventDeclaration other) {
    return items != null || other.items != null || (selects() && other.selects());
  }

  /** Whether JSON has a field as the members of an array, which are to be added up. */
  public boolean isSum(int field) {
    return sums.contains(schema.fields().get(field).declaredName());
  }

  public EventDeclaration withCondition(@Nullable Expr other) {
    return new EventDeclaration(
        schema, spelling, items, fieldSpellings, newKeys, sums, other, lookups);
  }

  public EventDeclaration withSpelling(String other) {
    return new EventDeclaration(
        schema, other, items, fieldSpellings, newKeys, sums, condition, lookups);
  }

  /** The same event with no condition, and only the fields that an expression reads. */
  public EventDeclaration readBy(Expr expr) {
    Set<String> unread =
        schema.fields().stream().map(EventSchema.Field::declaredName).collect(Collectors.toSet());
    expr.forEach(part -> {
      if (part instanceof Expr.FieldRef read) {
        unread.remove(read.field().declaredName());
      }
    });
    return without(unread).withCondition(null);
  }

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

  /** Whether this gives the event, or a field that both have, another name in JSON. */
  public boolean respells(EventDeclaration before) {
    return !before.spelling.equals(spelling)
        || !Objects.equals(before.items, items)
        || schema.fields().stream()
            .anyMatch(field -> {
              int was = before.schema.indexOf(field.name());
              return was >= 0
                  && !before.spelling(was).equals(spelling(schema.indexOf(field.name())));
            });
  }

  /**
   * Whether JSON that was read for another declaration lacks nothing that this one would miss
   * unawares. A missing field is noticed, unless it is optional.
   */
  public boolean canReadWhatWasStoredFor(EventDeclaration stored) {
    return takesNoMoreRecordsThan(stored)
        && schema.fields().stream()
            .noneMatch(
                field -> field.isPresence() && stored.schema.indexOf(field.declaredName()) < 0);
  }

  /** Whether every record that is this event was stored, under the same spellings, for another. */
  public boolean takesNoMoreRecordsThan(EventDeclaration stored) {
    return !respells(stored)
        && patterns().containsAll(stored.patterns())
        && (stored.condition == null
            || (condition != null
                && RuleText.expr(condition).equals(RuleText.expr(stored.condition))));
  }

  /** The same event without the fields of these names. */
  public EventDeclaration without(Set<String> names) {
    List<EventSchema.Field> fields =
        schema.fields().stream().filter(field -> !names.contains(field.declaredName())).toList();
    return withFields(
        fields,
        fields.stream().map(field -> spelling(schema.indexOf(field.name()))).toList(),
        sums);
  }

  /** Returns the declaration as a rule file has it, without the word {@code event}. */
  @Override
  public String toString() {
    String each = items == null ? "" : " each " + RuleText.quote(items);
    StringJoiner text = new StringJoiner(", ", name() + from(name(), spelling) + each + "(", ")");
    for (EventSchema.Field field : schema.declaredFields()) {
      int i = schema.indexOf(field.name());
      String type =
          (schema.isOptional(i) ? "optional " : "")
              + (isNewKey(i) ? "new key" : field.type().keyword());
      String from =
          isSum(i) ? " from sum " + RuleText.quote(spelling(i)) : from(field.name(), spelling(i));
      text.add(field.name() + ": " + type + from);
    }
    return text
        + (condition == null ? "" : " if " + RuleText.expr(condition))
        + lookups.stream()
            .map(lookup -> " " + RuleText.lookup(lookup))
            .collect(Collectors.joining());
  }

  private static String from(String name, String spelling) {
    return name.equals(spelling) ? "" : " from " + FieldPath.of(spelling);
  }
}
