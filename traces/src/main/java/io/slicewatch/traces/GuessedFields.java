package io.slicewatch.traces;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Utf8;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The fields that every line of one undeclared event type has, and the types that they all fit. */
final class GuessedFields {
  private static final List<FieldType> PREFERRED =
      List.of(FieldType.INT, FieldType.DECIMAL, FieldType.BOOL, FieldType.KEY, FieldType.TEXT);

  long lines;
  private @Nullable Map<String, Set<FieldType>> candidates;
  private final Map<String, Integer> longestBytes = new HashMap<>();

  static boolean isName(String name) {
    return name.matches("[A-Za-z]\\w{0,127}");
  }

  void see(Members line, Declarations declared) {
    Map<String, Set<FieldType>> seen = new HashMap<>();
    for (int member = 0; member < line.count; member++) {
      int id = line.id(member);
      if ((id < 0 || id >= declared.reservedCount) && line.hasValue(member)) {
        seen.merge(line.name(member), fits(line, member), (_, _) -> Set.of());
        if (candidates == null || candidates.containsKey(line.name(member))) {
          longestBytes.merge(line.name(member), line.ends[member] - line.starts[member], Math::max);
        }
      }
    }
    narrow(seen);
  }

  void add(GuessedFields other) {
    lines += other.lines;
    other.longestBytes.forEach((name, bytes) -> longestBytes.merge(name, bytes, Math::max));
    if (other.candidates != null) {
      narrow(other.candidates);
    }
  }

  private void narrow(Map<String, Set<FieldType>> seen) {
    if (candidates == null) {
      candidates = new TreeMap<>(seen);
    }
    candidates.forEach((name, types) -> {
      if (!types.isEmpty()) {
        types.retainAll(seen.getOrDefault(name, Set.of()));
      }
    });
  }

  /** Leaves out any field that could make an event too large to send. */
  List<EventSchema.Field> fields() {
    List<EventSchema.Field> fields = new ArrayList<>();
    if (candidates != null) {
      candidates.forEach((name, types) ->
          PREFERRED.stream()
              .filter(type -> types.contains(type) && isName(name))
              .findFirst()
              .ifPresent(type -> fields.add(new EventSchema.Field(name, type))));
    }
    List<EventSchema.Field> kept = new ArrayList<>();
    long room = Protocol.MAX_EVENT_BYTES;
    for (EventSchema.Field field : fields) {
      long bytes = (long) longestBytes.getOrDefault(field.name(), 0) + ValueParser.MAX_GROWTH;
      if (bytes <= room && kept.size() < Protocol.MAX_FIELDS) {
        kept.add(field);
        room -= bytes;
      }
    }
    return kept;
  }

  private static Set<FieldType> fits(Members line, int member) {
    Set<FieldType> types = EnumSet.noneOf(FieldType.class);
    Members.Kind kind = line.kind(member);
    int length = line.ends[member] - line.starts[member];
    if (ValueParser.isWord(kind) && Utf8.isValid(line.bytes, line.starts[member], length)) {
      // A table's keys are checked for signs of a spreadsheet, which must not stop a guess.
      if (length > 0 && length <= Keys.MAX_KEY_BYTES && kind != Members.Kind.CELL) {
        types.add(FieldType.KEY);
      }
      if (kind != Members.Kind.WHOLE && !TableKeys.meansNoValue(line, member)) {
        types.add(FieldType.TEXT);
      }
    }
    if (kind == Members.Kind.TRUE || kind == Members.Kind.FALSE) {
      types.add(FieldType.BOOL);
    }
    if (kind == Members.Kind.WHOLE && isNumber(line, member, 0)) {
      types.add(FieldType.INT);
    }
    if ((kind == Members.Kind.WHOLE || kind == Members.Kind.FRACTION)
        && isNumber(line, member, Values.DECIMAL_PLACES)) {
      types.add(FieldType.DECIMAL);
    }
    return types;
  }

  private static boolean isNumber(Members line, int member, int places) {
    try {
      ValueParser.number(line, member, places);
      return true;
    } catch (TraceException e) {
      return false;
    }
  }
}
