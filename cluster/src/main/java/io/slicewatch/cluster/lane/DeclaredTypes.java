package io.slicewatch.cluster.lane;

import io.slicewatch.wire.EventCursor;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.Arrays;
import java.util.List;

/** A list of event types, shared by all the sources of a lane that declare it. */
final class DeclaredTypes {
  final List<EventSchema> schemas;
  final List<String> names;
  final FieldType[][] layouts;

  /** By schema, a time at or after which the lane has noted a use of the type. */
  final long[] notedFromNs;

  /** By schema, the records taken in this term. */
  final long[] taken;

  /** How many of the lane's sources have them. */
  int users;

  DeclaredTypes(List<EventSchema> schemas) {
    this.schemas = schemas;
    this.names = schemas.stream().map(EventSchema::name).toList();
    this.layouts = EventCursor.layouts(schemas);
    this.notedFromNs = new long[schemas.size()];
    this.taken = new long[schemas.size()];
    Arrays.fill(notedFromNs, Long.MAX_VALUE);
  }

  /** Hands {@link #taken} to a list that starts with these types. */
  void moveCountsTo(DeclaredTypes wider) {
    for (int i = 0; i < taken.length; i++) {
      wider.taken[i] += taken[i];
      taken[i] = 0;
    }
  }
}
