package io.slicewatch.cluster.node;

import io.slicewatch.cluster.feed.Conversion;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.List;

/** Words the notes that tell whoever changes rules what sources must now send differently. */
final class SourceNotes {
  private SourceNotes() {}

  /** One sentence for each change that a running source may not be ready for. */
  static List<String> of(Program present, RuleSet next) {
    List<RoutedType> affected =
        next.declarations().values().stream()
            .filter(event -> !present.typesNamed(event.name()).isEmpty())
            .map(event -> present.latestType(event.name()))
            .filter(type ->
                !type.dispensableFields().isEmpty()
                    || !type.declaration().equals(next.declaration(type.name())))
            .toList();
    if (affected.isEmpty()) {
      return List.of();
    }
    Program planned = present.followedBy(next);
    List<String> notes = new ArrayList<>();
    affected.forEach(before -> compare(before, planned.latestType(before.name()), notes));
    for (RuleVersion version : planned.rules()) {
      if (version.fromNs() == AppliedRules.PENDING) {
        noteOwnFields(version.written(), planned, notes);
      }
    }
    return notes.stream().distinct().toList();
  }

  /** Names the fields that a team's rule reads, and that sources may leave out. */
  private static void noteOwnFields(Rule rule, Program planned, List<String> notes) {
    for (String event : rule.eventNames()) {
      rule.fieldsUsed(event).stream()
          .filter(planned.latestType(event).dispensableFields()::contains)
          .filter(field ->
              !planned
                  .latestType(event)
                  .schema()
                  .isOptional(planned.latestType(event).schema().indexOf(field)))
          .sorted()
          .forEach(field ->
              notes.add(
                  "Sources may leave the field %s out of %s. Such an event is a gap for team %s's rules."
                      .formatted(field, event, TeamNames.teamOf(rule.name()))));
    }
  }

  private static void compare(RoutedType before, RoutedType after, List<String> notes) {
    EventDeclaration event = after.declaration();
    if (!event.spelling().equals(before.declaration().spelling())) {
      notes.add(
          "JSON must now call event %s %s. Under its old name it is ignored."
              .formatted(event.name(), RuleText.quote(event.spelling())));
    }
    if (event.items() != null && !event.items().equals(before.declaration().items())) {
      notes.add(
          "JSON must now have the items of %s in %s. A record that does not is refused."
              .formatted(event.name(), RuleText.quote(event.items())));
    }
    event.patterns().stream()
        .filter(path -> !before.declaration().patterns().contains(path))
        .forEach(path ->
            notes.add(
                "A record is now a %s only if it fits %s. Others are ignored, and one without %s is refused."
                    .formatted(event.name(), path, RuleText.quote(path.member()))));
    List<EventSchema.Field> fields = after.schema().fields();
    for (int i = 0; i < fields.size(); i++) {
      EventSchema.Field field = fields.get(i);
      int old = before.schema().indexOf(field.name());
      if (after.isDispensable(i)
          || field.isPresence()
          || (after.schema().isOptional(i) && old < 0)) {
        continue;
      }
      if (old < 0
          || (!after.schema().isOptional(i)
              && (before.isDispensable(old) || before.schema().isOptional(old)))
          || !Conversion.converts(before.fieldTypes()[old], field.type())) {
        notes.add(
            "Every %s must now have the %s field %s. One that lacks it is refused, and is a gap for every rule that uses %1$s."
                .formatted(event.name(), field.type().keyword(), field.name()));
      } else if (!event.spelling(i).equals(before.declaration().spelling(old))
          && !event.patterns().contains(FieldPath.of(event.spelling(i)))) {
        notes.add(
            "JSON must now call the field %s of %s %s. %s."
                .formatted(
                    field.name(),
                    event.name(),
                    FieldPath.of(event.spelling(i)),
                    after.schema().isOptional(i)
                        ? "Under its old name it reads as absent"
                        : "An event that does not is refused"));
      }
    }
  }
}
