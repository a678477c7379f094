package io.slicewatch.bench;

import io.slicewatch.emitter.EventType;
import java.math.BigDecimal;
import java.util.function.LongSupplier;

/**
 * Writes events as lines of JSON, with times of their own and no causal tags. The load's names and
 * values never need escapes.
 */
abstract class JsonSource implements LoadSource {
  private final String name;
  private final LongSupplier clockNs;
  private final StringBuilder line = new StringBuilder();
  private long lastNs;

  JsonSource(String name, LongSupplier clockNs) {
    this.name = name;
    this.clockNs = clockNs;
  }

  /** Takes an event's line, with its line break. */
  abstract void take(String event);

  @Override
  public LoadSource event(EventType type) {
    line.setLength(0);
    line.append("{\"event\":\"").append(type.schema().name()).append('"');
    return set("source", name);
  }

  @Override
  public LoadSource set(String field, CharSequence value) {
    member(field).append('"').append(value).append('"');
    return this;
  }

  @Override
  public LoadSource set(String field, long value) {
    member(field).append(value);
    return this;
  }

  @Override
  public LoadSource set(String field, boolean value) {
    member(field).append(value);
    return this;
  }

  @Override
  public LoadSource setMillionths(String field, long millionths) {
    member(field).append(BigDecimal.valueOf(millionths, 6).toPlainString());
    return this;
  }

  @Override
  public boolean emit(long afterNs) {
    lastNs = Math.max(lastNs + 1, clockNs.getAsLong());
    take(member("time").append(lastNs).append("}\n").toString());
    return true;
  }

  @Override
  public long tag() {
    return lastNs;
  }

  @Override
  public long clusterTimeNs() {
    return clockNs.getAsLong();
  }

  private StringBuilder member(String field) {
    return line.append(",\"").append(field).append("\":");
  }
}
