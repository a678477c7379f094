package io.slicewatch.traces;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/** One change of a database's row, in Debezium's envelope. See journal/debezium.md. */
public final class RowChange {
  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final String VARIABLE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** The members of {@code source} that may differ when a connector sends a change again. */
  private static final List<String> OF_THE_CONNECTOR =
      List.of("version", "sequence", "xmin", "thread", "query");

  private final ObjectNode envelope;
  private final ObjectNode source;
  private final String operation;

  /**
   * Reads an envelope, which may lie beside its schema, as Kafka Connect writes JSON by default.
   *
   * @throws IllegalArgumentException if the value is anything else
   */
  public RowChange(JsonNode value) {
    JsonNode payload =
        value.has("schema") && value.has("payload")
            ? withDecimals(value.get("payload"), value.get("schema"))
            : value;
    if (!(payload instanceof ObjectNode object
        && object.path("source") instanceof ObjectNode origin
        && origin.path("ts_ms").asLong(0) > 0
        && object.path("op").isString())) {
      throw new IllegalArgumentException(
          "this is not a change in Debezium's envelope, which has 'op' and 'source.ts_ms'");
    }
    envelope = object;
    source = origin;
    operation = object.path("op").asString();
  }

  /** Replaces each number that the schema says is in Base64. */
  private static JsonNode withDecimals(JsonNode value, JsonNode schema) {
    String name = schema.path("name").asString("");
    if (name.equals(DECIMAL) && value.isString()) {
      return decimal(value, schema.path("parameters").path("scale"));
    } else if (name.equals(VARIABLE_DECIMAL) && value.isObject()) {
      return decimal(value.path("value"), value.path("scale"));
    } else if (value instanceof ObjectNode struct) {
      for (JsonNode field : schema.path("fields")) {
        String member = field.path("field").asString("");
        if (struct.has(member)) {
          struct.set(member, withDecimals(struct.get(member), field));
        }
      }
    } else if (value.isArray()) {
      return ExactJson.MAPPER
          .createArrayNode()
          .addAll(
              value.valueStream().map(item -> withDecimals(item, schema.path("items"))).toList());
    }
    return value;
  }

  private static JsonNode decimal(JsonNode base64, JsonNode scale) {
    BigInteger unscaled = new BigInteger(Base64.getDecoder().decode(base64.asString("")));
    return DecimalNode.valueOf(new BigDecimal(unscaled, Integer.parseInt(scale.asString(""))));
  }

  /** The envelope's members, with the table as its type, the database's time, and {@code row}. */
  public ObjectNode toEvent() {
    ObjectNode event = envelope.objectNode().setAll(envelope);
    event.put("event", type()).put("time", time().toString());
    return event.set("row", envelope.get(operation.equals("d") ? "before" : "after"));
  }

  /** A row that was only read is no change, so it must not pass for an event of its table. */
  private String type() {
    String table = source.path(source.has("collection") ? "collection" : "table").asString("");
    return switch (operation) {
      case "c", "u", "d" -> table;
      case "r" -> table + ".snapshot";
      case "t" -> table + ".truncate";
      case "m" -> ".message";
      default -> throw new IllegalArgumentException("its 'op' is none of c, u, d, r, t and m");
    };
  }

  private Instant time() {
    return source.path("ts_us").asLong(0) > 0
        ? Instant.EPOCH.plus(source.path("ts_us").asLong(), ChronoUnit.MICROS)
        : Instant.ofEpochMilli(source.path("ts_ms").asLong());
  }

  /** Whether this row was only read. Its time is then the connector's clock. */
  public boolean isSnapshot() {
    return operation.equals("r");
  }

  /** Whether a connector read this row in place of the changes that led to it. */
  public boolean replacesMissedChanges() {
    return isSnapshot() && !source.path("snapshot").asString("").equals("incremental");
  }

  /** What is the same each time that a connector sends this change: its place and its rows. */
  public JsonNode identity() {
    return envelope
        .arrayNode()
        .add(source.objectNode().setAll(source).remove(OF_THE_CONNECTOR))
        .add(operation)
        .add(envelope.get("before"))
        .add(envelope.get("after"));
  }
}
