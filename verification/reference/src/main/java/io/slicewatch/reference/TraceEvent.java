package io.slicewatch.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One event of a test trace.
 *
 * @param tagNs the causal tag, or {@link #NO_TAG}
 * @param fields a String for a key or text, a Long, a BigDecimal or a Boolean. An optional one that
 *     is absent is left out
 */
public record TraceEvent(
    String type, String source, long timeNs, long tagNs, Map<String, Object> fields) {
  public static final long NO_TAG = Long.MIN_VALUE;

  private static final int MAX_NUMBER_BYTES = 10;

  /** An event with no causal tag. */
  public static TraceEvent of(String type, String source, long timeNs, Map<String, Object> fields) {
    return new TraceEvent(type, source, timeNs, NO_TAG, fields);
  }

  /**
   * Returns the trace: the events with their effective times, in the one order that counts.
   *
   * @param emitted each source's events in its emission order; sources may interleave in any way
   */
  public static List<TraceEvent> inTraceOrder(List<TraceEvent> emitted) {
    Map<String, Long> clocks = new HashMap<>();
    List<TraceEvent> trace = new ArrayList<>();
    for (TraceEvent event : emitted) {
      long ownNs = Math.max(event.timeNs, event.tagNs + 1);
      // An event with no source moves no clock.
      long effectiveNs =
          event.source.isEmpty() ? ownNs : clocks.merge(event.source, ownNs, Math::max);
      trace.add(of(event.type, event.source, effectiveNs, event.fields));
    }
    // The sort is stable, which keeps the emission order.
    trace.sort(
        Comparator.comparingLong(TraceEvent::timeNs)
            .thenComparing(event -> event.source.getBytes(UTF_8), Arrays::compareUnsigned));
    return trace;
  }

  public Object field(String name) {
    return Objects.requireNonNull(fields.get(name), name);
  }

  /** A field's value. Unless it is given, an optional field's presence is whether it has one. */
  static Object valueIn(Map<String, Object> fields, EventSchema.Field field) {
    Object value = fields.get(field.name());
    return value == null && field.isPresence()
        ? fields.containsKey(field.declaredName())
        : Objects.requireNonNull(value, field.name());
  }

  /** The keys that this event gives to a rule's parameters through one trigger. */
  public Map<String, String> binding(Trigger trigger) {
    Map<String, String> binding = new HashMap<>();
    trigger.fieldByParameter().forEach((name, key) -> binding.put(name, (String) field(key)));
    return binding;
  }

  /** The fields as they travel: all of them, or only the keys, as for an event that was lost. */
  public byte[] encode(EventSchema schema, boolean keysOnly) {
    int room = MAX_NUMBER_BYTES * schema.fields().size();
    for (Object value : fields.values()) {
      room += value instanceof String text ? 3 * text.length() : 0;
    }
    byte[] bytes = new byte[room];
    int end = 0;
    for (EventSchema.Field field : schema.fields()) {
      if (keysOnly && field.type() != FieldType.KEY) {
        continue;
      }
      if (!fields.containsKey(field.name()) && schema.isOptional(schema.indexOf(field.name()))) {
        byte[] filler = Values.filler(field.type());
        System.arraycopy(filler, 0, bytes, end, filler.length);
        end += filler.length;
      } else {
        end = write(field.type(), valueIn(fields, field), bytes, end);
      }
    }
    return Arrays.copyOf(bytes, end);
  }

  private static int write(FieldType type, Object value, byte[] bytes, int at) {
    return switch (type) {
      case KEY -> Keys.pack((String) value, bytes, at);
      case TEXT -> Values.writeText((String) value, bytes, at, bytes.length);
      case INT -> Varints.writeSigned((Long) value, bytes, at);
      case DECIMAL ->
          Varints.writeSigned(((BigDecimal) value).movePointRight(6).longValueExact(), bytes, at);
      case BOOL -> {
        bytes[at] = (byte) ((Boolean) value ? 1 : 0);
        yield at + 1;
      }
    };
  }
}
