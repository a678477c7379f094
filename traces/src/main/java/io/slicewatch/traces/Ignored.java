package io.slicewatch.traces;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts what a trace holds that is not declared, and can guess the missing declarations. */
public final class Ignored {
  long fields;
  long traceIds;
  long unselected;

  /** The meanings whose usual names CloudEvents had, which were taken as data. */
  final Set<MemberMeaning> inCloudEvents = EnumSet.noneOf(MemberMeaning.class);

  /** The meanings whose usual names were declared as fields, and so were taken as data. */
  final Set<MemberMeaning> inFields = EnumSet.noneOf(MemberMeaning.class);

  private long events;
  private final boolean guesses;
  private final NameTable names = new NameTable();
  private final List<GuessedFields> types = new ArrayList<>();

  Ignored(boolean guesses) {
    this.guesses = guesses;
  }

  void event(Members line, int name, Declarations declared) {
    events++;
    int id = names.find(line.bytes, line.starts[name], line.ends[name]);
    if (id < 0 && line.ends[name] - line.starts[name] <= Protocol.MAX_NAME_BYTES) {
      id = idOf(line.text(name));
    }
    if (id >= 0) {
      types.get(id).lines++;
      if (guesses) {
        types.get(id).see(line, declared);
      }
    }
  }

  /** The number of an undeclared name, or -1 once there are too many to tell apart. */
  private int idOf(String name) {
    if (names.size() == Protocol.MAX_EVENT_TYPES) {
      return -1;
    }
    int id = names.add(name);
    if (id == types.size()) {
      types.add(new GuessedFields());
    }
    return id;
  }

  void add(Ignored other) {
    fields += other.fields;
    traceIds += other.traceIds;
    unselected += other.unselected;
    inCloudEvents.addAll(other.inCloudEvents);
    inFields.addAll(other.inFields);
    events += other.events;
    for (int theirs = 0; theirs < other.types.size(); theirs++) {
      int id = idOf(other.names.name(theirs));
      if (id >= 0) {
        types.get(id).add(other.types.get(theirs));
      }
    }
  }

  /** Lines whose event type is not declared. */
  public long events() {
    return events;
  }

  /** Lines that fail the {@code if} of each event that is spelt like them. */
  public long unselected() {
    return unselected;
  }

  /** Values in declared events that are none of their fields. */
  public long fields() {
    return fields;
  }

  /** Values of {@code trace} that are not W3C trace IDs. */
  public long traceIds() {
    return traceIds;
  }

  /** How many lines each undeclared type has, for the first few thousand types. */
  public Map<String, Long> linesByType() {
    Map<String, Long> lines = new TreeMap<>();
    for (int id = 0; id < types.size(); id++) {
      lines.put(names.name(id), types.get(id).lines);
    }
    return lines;
  }

  /** A declaration for each undeclared type with a legal name, which all its lines fit. */
  public List<EventSchema> guessedSchemas() {
    List<EventSchema> schemas = new ArrayList<>();
    for (int id = 0; id < types.size(); id++) {
      if (GuessedFields.isName(names.name(id))) {
        schemas.add(new EventSchema(names.name(id), types.get(id).fields()));
      }
    }
    return schemas;
  }
}
