package io.slicewatch.cluster.node;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses an edit of an event after which running senders' events could not be read rightly. */
final class DeclarationEdits {
  /** A field as JSON has it. */
  private record Sent(String spelling, FieldType type) {
    static Sent of(EventDeclaration event, EventSchema.Field field) {
      return new Sent(event.spelling(event.schema().indexOf(field.name())), field.type());
    }
  }

  private DeclarationEdits() {}

  /**
   * Throws a {@link RuleFileMerge.BadRequest} for such an edit.
   *
   * @param next the present program, followed by the edit
   */
  static void check(Program present, Program next) {
    for (EventDeclaration event : next.latest().declarations().values()) {
      EventDeclaration old = present.latest().declarations().get(event.name());
      if (old == null) {
        checkNewName(event, present, next);
      } else if (!old.equals(event)) {
        checkRenamedFields(old, event);
      }
      if (!event.equals(old)) {
        checkItems(event, present);
        checkRoom(event, next);
      }
    }
  }

  /**
   * An event that takes over others' records must need no field that their senders may leave out,
   * unless a rule reads it. The linker sees to that, but not below level 2, nor for a name that
   * comes back.
   */
  private static void checkNewName(EventDeclaration event, Program present, Program next) {
    List<RoutedType> others =
        present.latest().declarations().values().stream()
            .filter(other -> other.spelling().equals(event.spelling()))
            .map(other -> present.latestType(other.name()))
            .toList();
    if (others.isEmpty()) {
      return;
    }
    Set<Sent> sent =
        others.stream()
            .flatMap(type -> requiredFields(type).map(field -> Sent.of(type.declaration(), field)))
            .collect(Collectors.toSet());
    List<String> needless =
        requiredFields(next.latestType(event.name()))
            .filter(field -> !sent.contains(Sent.of(event, field)))
            .map(EventSchema.Field::name)
            .filter(name ->
                next.latest().rules().stream()
                    .noneMatch(rule -> rule.fieldsUsed(event.name()).contains(name)))
            .toList();
    if (!needless.isEmpty()) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: %s would get the records of %s, and refuse those that lack %s,"
                  + " which no rule reads.\nDeclare that as optional, or leave it out.")
              .formatted(event.name(), others.getFirst().name(), String.join(" or ", needless)));
    }
  }

  private static Stream<EventSchema.Field> requiredFields(RoutedType type) {
    EventSchema schema = type.schema();
    return schema.declaredFields().stream()
        .filter(field -> !schema.isOptional(schema.indexOf(field.name())))
        .filter(field -> !type.dispensableFields().contains(field.name()));
  }

  /** A running rule that counts on one event for a record would get many, or the reverse. */
  private static void checkItems(EventDeclaration event, Program present) {
    if (present.typesNamed(event.name()).stream()
        .filter(type -> type.mayApplyAt(Long.MAX_VALUE - 1))
        .anyMatch(type -> (type.declaration().items() == null) != (event.items() == null))) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: adding or removing 'each' would change how many %s a record is,"
                  + " for rules that are running.\nGive the event a new name.")
              .formatted(event.name()));
    }
  }

  /** A line is logged once, with the fields of every declaration that a rule still follows. */
  private static void checkRoom(EventDeclaration event, Program next) {
    Stream<EventSchema> running =
        next.typesNamed(event.name()).stream()
            .filter(type -> type.mayApplyAt(Long.MAX_VALUE - 1))
            .map(RoutedType::schema);
    long fields =
        Stream.concat(Stream.of(event.schema()), running)
            .flatMap(schema -> schema.fields().stream())
            .map(EventSchema.Field::name)
            .distinct()
            .count();
    if (fields > Protocol.MAX_FIELDS) {
      throw new RuleFileMerge.BadRequest(
          ("nothing was changed: with those that running rules still get, %s would have %d fields."
                  + " It may have %d, and an optional one counts twice.\nFirst remove fields, and"
                  + " wait until `status` lists no old text. Then add the new ones.")
              .formatted(event.name(), fields, Protocol.MAX_FIELDS));
    }
  }

  /**
   * Emitters go by names and not by {@code from}. So if a field gets a new name and is then
   * optional, what they send under the old name would read as absent, with no gap.
   */
  private static void checkRenamedFields(EventDeclaration old, EventDeclaration next) {
    Map<String, String> goneBySpelling = new HashMap<>();
    for (EventSchema.Field field : old.schema().declaredFields()) {
      if (next.schema().indexOf(field.name()) < 0) {
        goneBySpelling.put(old.spelling(old.schema().indexOf(field.name())), field.name());
      }
    }
    for (EventSchema.Field field : next.schema().declaredFields()) {
      int index = next.schema().indexOf(field.name());
      String gone = goneBySpelling.get(next.spelling(index));
      if (gone != null
          && next.schema().isOptional(index)
          && old.schema().indexOf(field.name()) < 0) {
        throw new RuleFileMerge.BadRequest(
            ("nothing was changed: this renames the field %1$s of %2$s to the optional %3$s. `from` is only"
                    + " for JSON, so an emitter's %1$s would read as absent.\nFirst declare %3$s beside %1$s, with no `from`, and have"
                    + " emitters send both. Then apply this.")
                .formatted(gone, next.name(), field.name()));
      }
    }
  }
}
