package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.function.LongSupplier;

/**
 * Writes events as JSON, with times of their own and no causal tags. They are lines in Slicewatch's
 * own form, unless a subclass has another. The load's names and values never need escapes.
 */
abstract class JsonSource implements LoadSource {
  private final String name;
  private final LongSupplier clockNs;
  private final StringBuilder event = new StringBuilder();
  private long lastNs;

  JsonSource(String name, LongSupplier clockNs) {
    this.name = name;
    this.clockNs = clockNs;
  }

  /** Takes a whole event. */
  abstract void take(String text);

  void begin(StringBuilder text, String type) {
    text.append('{');
    addField(text, "event", FieldType.TEXT, type);
    addField(text, "source", FieldType.TEXT, name);
  }

  void addField(StringBuilder text, String field, FieldType type, CharSequence value) {
    String quote = type == FieldType.TEXT ? "\"" : "";
    text.append('"').append(field).append("\":").append(quote).append(value).append(quote);
    text.append(',');
  }

  void end(StringBuilder text, long timeNs) {
    text.append("\"time\":").append(timeNs).append("}\n");
  }

  @Override
  public final LoadSource event(EventType type) {
    event.setLength(0);
    begin(event, type.schema().name());
    return this;
  }

  @Override
  public final LoadSource set(String field, CharSequence value) {
    addField(event, field, FieldType.TEXT, value);
    return this;
  }

  @Override
  public final LoadSource set(String field, long value) {
    addField(event, field, FieldType.INT, Long.toString(value));
    return this;
  }

  @Override
  public final LoadSource set(String field, boolean value) {
    addField(event, field, FieldType.BOOL, Boolean.toString(value));
    return this;
  }

  @Override
  public final LoadSource setMillionths(String field, long millionths) {
    addField(event, field, FieldType.DECIMAL, BigDecimal.valueOf(millionths, 6).toPlainString());
    return this;
  }

  @Override
  public boolean emit(long afterNs) {
    lastNs = Math.max(lastNs + 1, clockNs.getAsLong());
    end(event, lastNs);
    take(event.toString());
    return true;
  }

  @Override
  public final long tag() {
    return lastNs;
  }

  @Override
  public final long clusterTimeNs() {
    return clockNs.getAsLong();
  }
}
