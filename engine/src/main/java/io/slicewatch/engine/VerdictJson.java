package io.slicewatch.engine;

import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes verdicts as the JSON that users see. Optional members are left out when empty. */
public final class VerdictJson {
  private static final JsonFactory JSON = new JsonFactory();

  /** Writes the members in which the verdicts of one {@link VerdictModel} differ. */
  interface Blanks {
    Blanks PLAIN = new Blanks() {};

    default void text(JsonGenerator json, String name, String value) {
      json.writeStringProperty(name, value);
    }

    /** Writes the member {@code time}, of the verdict itself or of its evidence. */
    default void time(JsonGenerator json, long timeNs, boolean isOwn) {
      json.writeStringProperty("time", VerdictJson.time(timeNs));
    }

    /** Writes its two members, as texts since they may not fit a double. */
    default void sequence(JsonGenerator json, Verdict.Sequence sequence) {
      json.writeStringProperty("incarnation", HexFormat.of().toHexDigits(sequence.incarnation()));
      json.writeStringProperty("sequence", Long.toString(sequence.number()));
    }
  }

  private VerdictJson() {}

  static JsonGenerator newGenerator(OutputStream out) {
    return JSON.createGenerator(ObjectWriteContext.empty(), out);
  }

  public static String toJson(Verdict verdict) {
    StringWriter text = new StringWriter(512);
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      write(json, verdict);
    }
    return text.toString();
  }

  /** Writes the verdict as one object. */
  public static void write(JsonGenerator json, Verdict verdict) {
    write(json, verdict, Blanks.PLAIN);
  }

  static void write(JsonGenerator json, Verdict verdict, Blanks blanks) {
    json.writeStartObject();
    json.writeStringProperty("id", verdict.id().toString());
    json.writeStringProperty("verdict", verdict.kind().word());
    Verdict.Rule rule = verdict.rule();
    json.writeStringProperty("rule", rule.name());
    writeMap(json, "binding", verdict.binding(), blanks);
    blanks.time(json, verdict.timeNs(), true);
    json.writeStringProperty("message", verdict.message());
    if (verdict.suspect()) {
      json.writeBooleanProperty("suspect", true);
    }
    if (verdict.withdraws() != null) {
      json.writeStringProperty("withdraws", verdict.withdraws().toString());
    }
    if (verdict.lostEvents() > 0) {
      json.writeNumberProperty("lost_events", verdict.lostEvents());
    }
    Verdict.Acknowledgement given = verdict.acknowledgement();
    if (given != null) {
      json.writeStringProperty("acknowledges", given.violation().toString());
      json.writeStringProperty("acknowledged_at", time(given.atNs()));
      writeIfAny(json, "by", given.by());
      writeIfAny(json, "note", given.note());
    }
    writeIfAny(json, "reason", verdict.reason());
    writeGaps(json, verdict.gaps());
    writeEvidence(json, verdict.evidence(), blanks);
    if (verdict.sequence() != null) {
      blanks.sequence(json, verdict.sequence());
    }
    json.writeStringProperty("version", HexFormat.of().toHexDigits(rule.version()));
    if (rule.oldText()) {
      json.writeBooleanProperty("old_text", true);
    }
    writeIfAny(json, "owner", rule.owner());
    writeIfAny(json, "severity", rule.severity());
    writeIfAny(json, "runbook", rule.runbook());
    if (rule.shadow()) {
      json.writeBooleanProperty("shadow", true);
    }
    json.writeEndObject();
  }

  private static void writeEvidence(JsonGenerator json, List<Evidence> evidence, Blanks blanks) {
    json.writeArrayPropertyStart("evidence");
    for (Evidence entry : evidence) {
      json.writeStartObject();
      if (!entry.variables().isEmpty()) {
        writeMap(json, "variables", entry.variables(), blanks);
      }
      switch (entry) {
        case Evidence.Event event -> {
          json.writeStringProperty("event", event.event());
          blanks.text(json, "source", event.source());
          if (!event.fields().isEmpty()) {
            writeMap(json, "fields", event.fields(), blanks);
          }
          if (!event.traceId().isEmpty()) {
            blanks.text(json, "trace", event.traceId());
          }
        }
        case Evidence.Deadline deadline -> {
          json.writeBooleanProperty("deadline", true);
          json.writeArrayPropertyStart("expected");
          deadline.expected().forEach(json::writeString);
          json.writeEndArray();
        }
      }
      blanks.time(json, entry.timeNs(), false);
      writeIfAny(json, "from", entry.from());
      writeIfAny(json, "to", entry.to());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Formats nanoseconds since 1970 as RFC 3339 in UTC, with 0, 3, 6 or 9 places. */
  public static String time(long epochNs) {
    ByteWriter text = new ByteWriter(32);
    TimeText.write(epochNs, text);
    return new String(text.array(), 0, text.size(), StandardCharsets.ISO_8859_1);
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

  private static void writeMap(
      JsonGenerator json, String name, Map<String, String> map, Blanks blanks) {
    json.writeObjectPropertyStart(name);
    map.forEach((key, value) -> blanks.text(json, key, value));
    json.writeEndObject();
  }

  private static void writeIfAny(JsonGenerator json, String name, String value) {
    if (!value.isEmpty()) {
      json.writeStringProperty(name, value);
    }
  }
}
