package io.slicewatch.engine;

import java.io.StringWriter;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes verdicts as the JSON that users see. Optional members are left out when empty. */
public final class VerdictJson {
  private static final JsonFactory JSON = new JsonFactory();

  private VerdictJson() {}

  public static String toJson(Verdict verdict) {
    StringWriter text = new StringWriter(512);
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      write(json, verdict);
    }
    return text.toString();
  }

  /** Writes the verdict as one object. */
  public static void write(JsonGenerator json, Verdict verdict) {
    json.writeStartObject();
    json.writeStringProperty("id", verdict.id().toString());
    json.writeStringProperty("verdict", verdict.isViolation() ? "violation" : "inconclusive");
    Verdict.Rule rule = verdict.rule();
    json.writeStringProperty("rule", rule.name());
    writeMap(json, "binding", verdict.binding());
    json.writeStringProperty("time", time(verdict.timeNs()));
    json.writeStringProperty("message", verdict.message());
    writeIfAny(json, "reason", verdict.reason());
    writeGaps(json, verdict.gaps());
    writeEvidence(json, verdict.evidence());
    json.writeStringProperty("version", HexFormat.of().toHexDigits(rule.version()));
    writeIfAny(json, "owner", rule.owner());
    writeIfAny(json, "severity", rule.severity());
    writeIfAny(json, "runbook", rule.runbook());
    if (rule.shadow()) {
      json.writeBooleanProperty("shadow", true);
    }
    json.writeEndObject();
  }

  /** Writes the member {@code evidence} of the object that is open. */
  public static void writeEvidence(JsonGenerator json, List<Evidence> evidence) {
    json.writeArrayPropertyStart("evidence");
    for (Evidence entry : evidence) {
      json.writeStartObject();
      switch (entry) {
        case Evidence.Event event -> {
          json.writeStringProperty("event", event.event());
          json.writeStringProperty("source", event.source());
          if (!event.fields().isEmpty()) {
            writeMap(json, "fields", event.fields());
          }
          writeIfAny(json, "trace", event.traceId());
        }
        case Evidence.Deadline deadline -> {
          json.writeBooleanProperty("deadline", true);
          json.writeArrayPropertyStart("expected");
          deadline.expected().forEach(json::writeString);
          json.writeEndArray();
        }
      }
      json.writeStringProperty("time", time(entry.timeNs()));
      writeIfAny(json, "from", entry.from());
      writeIfAny(json, "to", entry.to());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Formats nanoseconds since 1970 as RFC 3339 in UTC, with 0, 3, 6 or 9 places. */
  public static String time(long epochNs) {
    return Instant.ofEpochSecond(0, epochNs).toString();
  }

  private static void writeGaps(JsonGenerator json, List<Verdict.Gap> gaps) {
    if (gaps.isEmpty()) {
      return;
    }
    json.writeArrayPropertyStart("gaps");
    for (Verdict.Gap gap : gaps) {
      json.writeStartObject();
      writeIfAny(json, "id", gap.id());
      json.writeStringProperty("source", gap.source());
      if (gap.fromNs() != Long.MIN_VALUE) {
        json.writeStringProperty("from", time(gap.fromNs()));
      }
      if (gap.untilNs() != Verdict.Gap.OPEN) {
        json.writeStringProperty("until", time(gap.untilNs()));
      }
      json.writeStringProperty("cause", gap.cause());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeMap(JsonGenerator json, String name, Map<String, String> map) {
    json.writeObjectPropertyStart(name);
    map.forEach(json::writeStringProperty);
    json.writeEndObject();
  }

  private static void writeIfAny(JsonGenerator json, String name, String value) {
    if (!value.isEmpty()) {
      json.writeStringProperty(name, value);
    }
  }
}
