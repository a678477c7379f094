package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.logs.v1.LogRecord;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.opentelemetry.proto.logs.v1.ResourceLogs;
import io.opentelemetry.proto.resource.v1.Resource;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import io.opentelemetry.proto.trace.v1.TracesData;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads the records of one export request. */
final class ExportReader {
  static final String SOURCE = "slicewatch.source";
  static final String SEQUENCE = "slicewatch.sequence";
  static final String SERVICE = "@service";

  private static final String START = "slicewatch.start_ms";
  private static final String LOG_ID = "log.record.uid";
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final long MAX_SEQUENCE = 1L << 60;
  private static final int MAX_TYPE_CHARS = 4096;

  /**
   * What tells a record from others, besides its members.
   *
   * @param identity what its sender has given to it alone, or null
   * @param context the IDs of its trace and span
   * @param ownTimeNs 0 if it has only been observed
   * @param observedNs when it was read, which a retry keeps, or 0
   */
  private record Origin(
      @Nullable String identity, String context, long ownTimeNs, long observedNs) {}

  private final boolean isJson;
  private final long arrivedNs;
  private final List<OtlpRecord> records = new ArrayList<>();
  private final Map<Repeats.Id, Integer> copies = new HashMap<>();
  private long resourceHash;
  private JsonNode service = JSON.nullNode();

  ExportReader(boolean isJson, long arrivedNs) {
    this.isJson = isJson;
    this.arrivedNs = arrivedNs;
  }

  List<OtlpRecord> logs(byte[] body) throws IOException {
    for (ResourceLogs logs : parse(body, LogsData.newBuilder()).getResourceLogsList()) {
      enter(logs.getResource());
      logs.getScopeLogsList().forEach(scope -> scope.getLogRecordsList().forEach(this::addLog));
    }
    return records;
  }

  List<OtlpRecord> spans(byte[] body) throws IOException {
    for (ResourceSpans spans : parse(body, TracesData.newBuilder()).getResourceSpansList()) {
      enter(spans.getResource());
      spans.getScopeSpansList().forEach(scope -> scope.getSpansList().forEach(this::addSpan));
    }
    return records;
  }

  private <T extends Message.Builder> T parse(byte[] body, T builder) throws IOException {
    if (isJson) {
      OddValues.mergeJson(body, builder);
    } else {
      OddValues.mergeProtobuf(body, builder);
    }
    return builder;
  }

  private void enter(Resource resource) {
    ObjectNode attributes = members(resource.getAttributesList());
    resourceHash = OtlpIds.hashOf(attributes);
    service = attributes.optional("service.name").orElse(JSON.nullNode());
  }

  private void addLog(LogRecord log) {
    ObjectNode event = members(log.getAttributesList());
    event.set("@body", json(log.getBody())).put("@severity", log.getSeverityNumberValue());
    String type =
        log.getEventName().isEmpty()
            ? event.path("event.name").asString("log")
            : log.getEventName();
    long timeNs =
        log.getTimeUnixNano() != 0 ? log.getTimeUnixNano() : log.getObservedTimeUnixNano();
    String uid = event.path(LOG_ID).asString("");
    String context = contextOf(log.getTraceId(), log.getSpanId());
    Origin origin =
        new Origin(
            uid.isEmpty() ? null : "log " + uid,
            context,
            log.getTimeUnixNano(),
            log.getObservedTimeUnixNano());
    add(origin, type, timeNs, log.getTraceId(), event);
  }

  private void addSpan(Span span) {
    ObjectNode event = members(span.getAttributesList());
    event.put("@duration_ns", span.getEndTimeUnixNano() - span.getStartTimeUnixNano());
    event.put("@failed", span.getStatus().getCode() == Status.StatusCode.STATUS_CODE_ERROR);
    // In Zipkin's model, a client and its server share a span's ID.
    String context = contextOf(span.getTraceId(), span.getSpanId()) + " " + span.getKindValue();
    boolean hasId = !hex(span.getSpanId()).chars().allMatch(digit -> digit == '0');
    long timeNs = span.getEndTimeUnixNano();
    Origin origin = new Origin(hasId ? "span " + context : null, context, timeNs, 0);
    add(origin, span.getName(), timeNs, span.getTraceId(), event);
  }

  private String contextOf(ByteString traceId, ByteString spanId) {
    return (hex(traceId) + " " + hex(spanId)).toLowerCase(Locale.ROOT);
  }

  /** OTLP's JSON has IDs in hex, which Protobuf's parser has taken for Base64. */
  private String hex(ByteString id) {
    byte[] bytes = id.toByteArray();
    return isJson ? Base64.getEncoder().encodeToString(bytes) : HexFormat.of().formatHex(bytes);
  }

  private void add(Origin origin, String name, long timeNs, ByteString traceId, ObjectNode event) {
    String type = name.substring(0, Math.min(name.length(), MAX_TYPE_CHARS));
    event.put(OtlpRecord.TYPE, type).set(SERVICE, service);
    event.put(OtlpRecord.LAYOUT.timeColumn(), timeNs);
    String sender = event.path(SOURCE).asString("");
    long sequence = event.hasNonNull(SEQUENCE) ? event.path(SEQUENCE).asLong(-1) : -1;
    boolean isNumbered =
        !sender.isEmpty()
            && sender.getBytes(UTF_8).length <= Protocol.MAX_NAME_BYTES
            && sequence >= 0
            && sequence < MAX_SEQUENCE;
    String identity = isNumbered ? sequence + " " + timeNs + " " + sender : origin.identity;
    // Nothing shows that a record with no time at all is an earlier one's repeat.
    long observedNs = timeNs > 0 ? origin.observedNs : arrivedNs;
    Repeats.Id id =
        identity != null
            ? OtlpIds.ofNamed(identity, type, origin.ownTimeNs)
            : OtlpIds.ofContent(event, origin.context, observedNs, resourceHash);
    int copy = copies.merge(id, 1, Integer::sum);
    if (copy > 1 && identity != null) {
      return;
    } else if (copy > 1) {
      id = Repeats.Id.of(id + " " + copy);
    } else if (identity == null && OtlpIds.isPinnedDown(origin.context, origin.ownTimeNs)) {
      String place = origin.context + " " + origin.ownTimeNs + " " + type;
      id =
          OtlpIds.lookingLike(
              id, place + " " + copies.merge(Repeats.Id.of(place), 1, Integer::sum));
    }

    if (!traceId.isEmpty()) {
      event.putIfAbsent("trace", JSON.stringNode(hex(traceId)));
    }
    byte[] json = ExactJson.MAPPER.writeValueAsBytes(event);
    RelayBatch.Entry entry = new RelayBatch.Entry(timeNs > 0 ? timeNs : arrivedNs, json);
    long startNs = TimeUnit.MILLISECONDS.toNanos(event.path(START).asLong(0));
    OtlpRecord record =
        new OtlpRecord(
            type, entry, id, identity != null, isNumbered ? sender : null, sequence, startNs);
    if (copy > 1) {
      records.add(record.asGap("it may repeat an equal one in its request"));
    } else if (timeNs <= 0) {
      records.add(record.asGap("it has no time"));
    } else if (origin.ownTimeNs == 0 && !isNumbered && OtlpIds.isLineOfAFile(event)) {
      // It gets a new time whenever it is read, so once its ID is forgotten it passes for new.
      records.add(record.asGap("it has only its reader's time: parse the line's own"));
    } else {
      records.add(json.length > OtlpRecord.MAX_BYTES ? record.asGap("it is over 256 KiB") : record);
    }
  }

  private static ObjectNode members(List<KeyValue> attributes) {
    ObjectNode object = JSON.objectNode();
    attributes.forEach(attribute -> object.set(attribute.getKey(), json(attribute.getValue())));
    return object;
  }

  private static JsonNode json(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE -> JSON.stringNode(value.getStringValue());
      case BOOL_VALUE -> JSON.booleanNode(value.getBoolValue());
      case INT_VALUE -> JSON.numberNode(value.getIntValue());
      case DOUBLE_VALUE -> JSON.numberNode(value.getDoubleValue());
      case KVLIST_VALUE -> members(value.getKvlistValue().getValuesList());
      case ARRAY_VALUE ->
          JSON.arrayNode()
              .addAll(
                  value.getArrayValue().getValuesList().stream().map(ExportReader::json).toList());
      case BYTES_VALUE ->
          JSON.stringNode(Base64.getEncoder().encodeToString(value.getBytesValue().toByteArray()));
      default -> JSON.nullNode();
    };
  }
}
