package io.slicewatch.traces;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import org.jspecify.annotations.Nullable;

/** Where a line has each field of one declaration, and how that is read. */
final class FieldLayout {
  /** What a field is to a line. */
  enum Role {
    REQUIRED,
    OPTIONAL,
    /** It says whether the line has an optional field. */
    PRESENCE,
    /** See {@link EventSchema.Field#attempt}. */
    ATTEMPT,
    /** It says whether the attempt just before it has a value. */
    OUTCOME
  }

  final String spelling;
  final FieldType[] types;
  final Role[] roles;

  /** The number of each field's member, which for a sum is its array. */
  final int[] ids;

  /** For a sum, the path from its array on. */
  final @Nullable String[] sumPaths;

  /** Adds the names that it needs to a table. */
  FieldLayout(EventDeclaration event, NameTable members) {
    EventSchema schema = event.schema();
    this.spelling = event.spelling();
    this.types = schema.types();
    this.roles = new Role[types.length];
    this.ids = new int[types.length];
    this.sumPaths = new String[types.length];
    for (int field = 0; field < types.length; field++) {
      FieldPath path = pathOf(event, field);
      ids[field] = members.add(MemberPart.nameOf(path));
      sumPaths[field] =
          event.isSum(field) ? event.spelling(field).substring(path.member().length()) : null;
      roles[field] = roleOf(schema, field);
    }
  }

  /** Where a field's member is. A sum's is its first array, or else the first inside the item. */
  static FieldPath pathOf(EventDeclaration event, int field) {
    String path = event.spelling(field);
    if (!event.isSum(field)) {
      return FieldPath.of(path);
    }
    String rest = FieldPath.insideItem(path, event.items());
    int from =
        rest != null && rest.contains(EventDeclaration.EACH) ? path.length() - rest.length() : 0;
    return FieldPath.of(path.substring(0, path.indexOf(EventDeclaration.EACH, from)));
  }

  private static Role roleOf(EventSchema schema, int index) {
    EventSchema.Field field = schema.fields().get(index);
    if (field.isPresence()) {
      return field.isOfAttempt() ? Role.OUTCOME : Role.PRESENCE;
    } else if (schema.isOptional(index)) {
      return field.isOfAttempt() ? Role.ATTEMPT : Role.OPTIONAL;
    }
    return Role.REQUIRED;
  }

  /** Whether a line has a member for each field that it must have, or for each such key. */
  boolean isIn(Members line, boolean keysOnly) {
    for (int field = 0; field < ids.length; field++) {
      boolean isNeeded =
          roles[field] == Role.REQUIRED && (!keysOnly || types[field] == FieldType.KEY);
      if (isNeeded && line.find(ids[field]) < 0) {
        return false;
      }
    }
    return true;
  }
}
