package io.slicewatch.engine.order;

import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Where the events of one type go. Routes that compute the same positions are kept once, and each
 * key is hashed once, so a thousand rules per hold cost a router what one does.
 */
final class Destinations {
  /** One route that stands for several, from the earliest start to the latest end among them. */
  record Destination(Route route, long fromNs, long untilNs) {
    static Destination of(Route route) {
      return route.fromNs() == AppliedRules.PENDING
          ? new Destination(route, Long.MIN_VALUE, Long.MAX_VALUE)
          : new Destination(route, route.fromNs(), route.untilNs());
    }

    Destination union(Destination other) {
      return new Destination(
          route, Math.min(fromNs, other.fromNs), Math.max(untilNs, other.untilNs));
    }
  }

  /** What a route makes of arbitrary hashes, which tells its arithmetic from any other's. */
  private record Signature(Route.Kind kind, String fields, long first, long last) {}

  /** The destinations that share a leading field, or with -1 those that lead nowhere. */
  record Lead(int field, Destination[] destinations) {}

  final Lead[] leads;
  final long[] hashByField;
  private final Program program;
  private final FieldType[] fieldTypes;

  /** Whether each field is hashed, up to the last that is. */
  private final boolean[] hashed;

  Destinations(Program program, EventType type) {
    this.program = program;
    this.fieldTypes = type.fieldTypes();
    this.hashByField = new SplittableRandom(0).longs(fieldTypes.length).toArray();
    Map<Signature, Destination> distinct = new LinkedHashMap<>();
    boolean[] wanted = new boolean[fieldTypes.length];
    int end = 0;
    for (Route route : type.routes()) {
      long first = route.firstPosition(hashByField, -1L);
      String fields = Arrays.toString(route.leadingFields());
      distinct.merge(
          new Signature(route.kind(), fields, first, route.lastPosition(first)),
          Destination.of(route),
          Destination::union);
      for (int field : route.leadingFields()) {
        wanted[field] = true;
        end = Math.max(end, field + 1);
      }
    }
    Map<Integer, List<Destination>> byLead = new TreeMap<>();
    for (Destination destination : distinct.values()) {
      int[] fields = destination.route.leadingFields();
      byLead
          .computeIfAbsent(fields.length == 0 ? -1 : fields[0], _ -> new ArrayList<>())
          .add(destination);
    }
    this.leads =
        byLead.entrySet().stream()
            .map(lead -> new Lead(lead.getKey(), lead.getValue().toArray(Destination[]::new)))
            .toArray(Lead[]::new);
    this.hashed = Arrays.copyOf(wanted, end);
  }

  /** Fills {@link #hashByField} from an event's fields. */
  void hashKeys(byte[] bytes, int offset, boolean keysOnly) {
    int at = offset;
    for (int field = 0; field < hashed.length; field++) {
      if (keysOnly && fieldTypes[field] != FieldType.KEY) {
        continue;
      }
      int length = Values.length(fieldTypes[field], bytes, at);
      if (hashed[field]) {
        hashByField[field] = program.hashKey(bytes, at, length);
      }
      at += length;
    }
  }
}
