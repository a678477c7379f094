package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** How one engine reads the keys of one event type, and which of its routes an event takes. */
final class TypePlan {
  /** One route, with what it takes to turn an event away laid out flat. */
  static final class Gate {
    final Route route;
    @Nullable Plan plan;
    final int rule;
    private final long fromNs;
    private final long untilNs;

    /** The field whose hash gives the top half of the position, or -1 if there is none. */
    private final int leadingField;

    Gate(Route route) {
      this.route = route;
      this.rule = route.rule().index();
      this.fromNs = route.fromNs();
      this.untilNs = route.untilNs();
      this.leadingField = route.leadingFields().length == 0 ? -1 : route.leadingFields()[0];
    }

    boolean isOpen(BitSet rules, long timeNs) {
      return timeNs >= fromNs && timeNs < untilNs && rules.get(rule);
    }

    long leadingHash(EventKeys keys, int base) {
      return leadingField < 0 ? 0 : keys.hash(base + leadingField);
    }

    /** Tells whether the event's positions may be in a range, by their top halves alone. */
    boolean isNear(PositionRange range, long leadingHash) {
      return leadingField < 0
          || Long.compareUnsigned(
                  top(leadingHash) - top(range.first()), top(range.last()) - top(range.first()))
              <= 0;
    }

    /** For an event that is near: whether the range ends inside its first key's positions. */
    boolean isOnEdge(PositionRange range, long leadingHash) {
      return leadingField >= 0
          && (top(leadingHash) == top(range.first()) || top(leadingHash) == top(range.last()));
    }

    private static long top(long position) {
      return position >>> Integer.SIZE;
    }
  }

  final Gate[] gates;

  /** How many fields there are up to the last that some route binds. */
  private final int fieldCount;

  private final FieldType[] types;
  private final boolean[] bound;

  TypePlan(EventType type) {
    this.types = type.fieldTypes();
    this.bound = new boolean[types.length];
    this.gates = new Gate[type.routes().length];
    int count = 0;
    for (int i = 0; i < gates.length; i++) {
      Route route = type.routes()[i];
      gates[i] = new Gate(route);
      for (int rest = route.mask(); rest != 0; rest &= rest - 1) {
        int field = route.fieldOf(Integer.numberOfTrailingZeros(rest));
        bound[field] = true;
        count = Math.max(count, field + 1);
      }
    }
    this.fieldCount = count;
  }

  /** Finds and hashes the keys that routes bind, and returns the event's base among them. */
  int readKeys(EventBlock block, int event, Program program, EventKeys into) {
    byte[] bytes = block.bytes(event);
    int offset = block.offset(event);
    int base = into.addEvent(fieldCount);
    for (int field = 0; field != fieldCount; field++) {
      if (bound[field]) {
        int length = Keys.length(bytes, offset);
        into.set(base + field, offset, length, program.hashKey(bytes, offset, length));
        offset += length;
      } else if (block.flags(event) == 0 || types[field] == FieldType.KEY) {
        // A lost event has no fields but its keys.
        offset += Values.length(types[field], bytes, offset);
      }
    }
    return base;
  }
}
