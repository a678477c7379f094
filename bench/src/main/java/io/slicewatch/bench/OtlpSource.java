package io.slicewatch.bench;

import io.slicewatch.wire.FieldType;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Exports its events as numbered log records, in OTLP's JSON. It does not try again. */
final class OtlpSource extends BatchingSource {
  private static final int TIMEOUT_MS = 30_000;

  private final URI logs;

  /** The attributes of every record, but for its number. */
  private final StringBuilder identity = new StringBuilder();

  private long sequence;

  OtlpSource(String name, LongSupplier clockNs, URI logs) {
    super(name, clockNs);
    this.logs = logs;
    long startMs = clockNs.getAsLong() / Workload.MILLISECOND_NS;
    addField(identity, "slicewatch.source", FieldType.TEXT, name + "-" + UUID.randomUUID());
    addField(identity, "slicewatch.start_ms", FieldType.INT, Long.toString(startMs));
  }

  @Override
  void begin(StringBuilder text, String type) {
    text.append("{\"eventName\":\"").append(type).append("\",\"attributes\":[");
  }

  @Override
  void addField(StringBuilder text, String field, FieldType type, CharSequence value) {
    text.append("{\"key\":\"").append(field).append("\",\"value\":{");
    switch (type) {
      case KEY, TEXT -> text.append("\"stringValue\":\"").append(value).append('"');
      case INT -> text.append("\"intValue\":\"").append(value).append('"');
      case DECIMAL -> text.append("\"doubleValue\":").append(value);
      case BOOL -> text.append("\"boolValue\":").append(value);
    }
    text.append("}},");
  }

  @Override
  void end(StringBuilder text, long timeNs) {
    text.append(identity).setLength(text.length() - 1);
    text.append("],\"timeUnixNano\":\"").append(timeNs).append("\"}");
  }

  @Override
  void send(List<String> batch, long untilNs, boolean isLast) {
    List<String> records = new ArrayList<>(batch);
    if (batch.isEmpty() || isLast) {
      StringBuilder sign = new StringBuilder();
      begin(sign, isLast ? "slicewatch.close" : "heartbeat");
      end(sign, untilNs);
      records.add(sign.toString());
    }
    StringBuilder body = new StringBuilder("{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[");
    for (String record : records) {
      // Heartbeats take numbers too, so a record gets its own only now, as its first attribute.
      int attributes = record.indexOf('[') + 1;
      body.append(record, 0, attributes);
      addField(body, "slicewatch.sequence", FieldType.INT, Long.toString(sequence++));
      body.append(record, attributes, record.length()).append(',');
    }
    body.setLength(body.length() - 1);
    String answer = post(body.append("]}]}]}").toString());
    if (answer.contains("rejectedLogRecords")) {
      throw new IllegalStateException(answer);
    }
  }

  private String post(String body) {
    try {
      URLConnection connection = logs.toURL().openConnection();
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(body.getBytes(StandardCharsets.UTF_8));
      }
      try (InputStream in = connection.getInputStream()) {
        return new String(in.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
