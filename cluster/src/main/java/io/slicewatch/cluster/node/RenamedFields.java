package io.slicewatch.cluster.node;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.wire.EventSchema;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a new name for a field that is then optional. Emitters go by names and not by {@code
 * from}, so what they sent under the old name would read as absent, with no gap.
 */
final class RenamedFields {
  private RenamedFields() {}

  /** Throws a {@link RuleFileMerge.BadRequest} if a change has such a field. */
  static void check(RuleSet before, RuleSet after) {
    after
        .declarations()
        .forEach((name, next) -> {
          EventDeclaration old = before.declarations().get(name);
          if (old != null && !old.equals(next)) {
            check(old, next);
          }
        });
  }

  private static void check(EventDeclaration old, EventDeclaration next) {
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
