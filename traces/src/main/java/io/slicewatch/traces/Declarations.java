package io.slicewatch.traces;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.Collection;
import java.util.List;

/** The event types that a trace is read against, as tables. Threads may share one. */
public final class Declarations {
  final NameTable events = new NameTable();

  /** The reserved members, and then the fields of all event types. */
  final NameTable members = new NameTable();

  final int event;
  final int time;
  final int source;
  final int after;
  final int trace;
  final int lost;
  final int reservedCount;
  final int[][] membersByType;
  final FieldType[][] fieldTypesByType;
  private final List<EventSchema> schemas;
  private final TraceOptions options;

  /** Declares types with different names, which events then refer to by their index here. */
  public Declarations(Collection<EventSchema> schemas, TraceOptions options) {
    this.schemas = List.copyOf(schemas);
    this.options = options;
    this.event = members.add(options.eventColumn());
    this.time = members.add(options.timeColumn());
    this.source = members.add(options.sourceColumn());
    this.after = members.add("after");
    this.trace = members.add("trace");
    this.lost = members.add("lost");
    this.reservedCount = members.size();
    this.membersByType = new int[schemas.size()][];
    this.fieldTypesByType = new FieldType[schemas.size()][];
    for (EventSchema schema : schemas) {
      int type = events.add(schema.name());
      fieldTypesByType[type] = schema.types();
      membersByType[type] = new int[schema.fields().size()];
      for (int field = 0; field < schema.fields().size(); field++) {
        membersByType[type][field] = members.add(schema.fields().get(field).name());
      }
    }
  }

  /** Declares types for a trace in the usual layout. */
  public Declarations(Collection<EventSchema> schemas) {
    this(schemas, TraceOptions.DEFAULT);
  }

  public List<EventSchema> schemas() {
    return schemas;
  }

  public TraceOptions options() {
    return options;
  }
}
