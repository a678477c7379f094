package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/** One change of a database's row, in Debezium's envelope. See journal/debezium.md. */
public final class RowChange {
  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final String VARIABLE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  private static final int MOST_PLACES_KEPT = 40;

  /** The members of {@code source} that may differ when a connector sends a change again. */
  private static final List<String> OF_THE_CONNECTOR =
      List.of("version", "sequence", "xmin", "thread", "query");

  /** These databases' logs may have only the second of a change. */
  private static final Set<String> OF_WHOLE_SECONDS =
      Set.of("mysql", "mariadb", "mongodb", "oracle", "informix", "vitess");

  /** Postgres does not log a large value that an update has left alone. Debezium writes this. */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  /** The placeholder in JSON, as it stands in each type of column. */
  private static final Set<String> PLACEHOLDERS = placeholders();

  private static final int LONGEST_PLACEHOLDER = 2 * PLACEHOLDER.length() + 16;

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

  private static Set<String> placeholders() {
    byte[] bytes = PLACEHOLDER.getBytes(UTF_8);
    Map<String, String> map = Map.of(PLACEHOLDER, PLACEHOLDER);
    List<String> texts =
        List.of(
            PLACEHOLDER,
            Base64.getEncoder().encodeToString(bytes),
            HexFormat.of().formatHex(bytes),
            UUID.nameUUIDFromBytes(bytes).toString(),
            ExactJson.MAPPER.writeValueAsString(map));
    List<Object> forms = new ArrayList<>(texts);
    texts.forEach(text -> forms.add(List.of(text)));
    List<Integer> numbers = PLACEHOLDER.chars().boxed().toList();
    forms.addAll(List.of(map, numbers, numbers.stream().map(String::valueOf).toList()));
    return forms.stream().map(ExactJson.MAPPER::writeValueAsString).collect(Collectors.toSet());
  }

  private static boolean isPlaceholder(JsonNode value) {
    int length = value.isString() ? value.asString().length() : value.size();
    return length > 0 && length <= LONGEST_PLACEHOLDER && PLACEHOLDERS.contains(value.toString());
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
    return exactly(unscaled, Integer.parseInt(scale.asString("")));
  }

  /** Gives a decimal as a number. Debezium pads a column of a negative scale with 2,000 zeros. */
  public static JsonNode exactly(BigInteger unscaled, int scale) {
    BigDecimal number = new BigDecimal(unscaled, scale);
    if (scale > MOST_PLACES_KEPT) {
      number = number.stripTrailingZeros();
      number = number.scale() < 0 ? number.setScale(0) : number;
    }
    return DecimalNode.valueOf(number);
  }

  /** The envelope's members, with the table as its type, the database's time, and {@code row}. */
  public ObjectNode toEvent() {
    ObjectNode event = envelope.objectNode().setAll(envelope);
    String table = source.path(source.has("collection") ? "collection" : "table").asString("");
    event
        .put("event", (operation.equals("m") ? "" : table) + suffix())
        .put("time", time().toString());
    for (String side : List.of("before", "after")) {
      if (envelope.get(side) instanceof ObjectNode row) {
        event.set(side, withoutPlaceholders(row));
      }
    }
    return event.set("row", event.get(operation.equals("d") ? "before" : "after"));
  }

  /** A value that an update has left alone is the old row's, if that has it. */
  private ObjectNode withoutPlaceholders(ObjectNode row) {
    ObjectNode known = row.objectNode();
    row.forEachEntry((column, value) -> {
      JsonNode old = envelope.path("before").path(column);
      boolean hasOld =
          !old.isMissingNode()
              && !old.isNull()
              && !old.asString("?").isEmpty()
              && !isPlaceholder(old);
      known.set(column, !isPlaceholder(value) ? value : hasOld ? old : UnknownValue.node());
    });
    return known;
  }

  /** Gives the suffix also to a type that an option takes from another member of the event. */
  public void markType(ObjectNode event, String eventColumn) {
    JsonNode type = ExactJson.find(event, eventColumn);
    if (!List.of("event", "op").contains(eventColumn) && type.isString() && !suffix().isEmpty()) {
      event.put(eventColumn, type.asString() + suffix());
    }
  }

  /** A row that was only read is no change, so it must not pass for an event of its table. */
  private String suffix() {
    return switch (operation) {
      case "c", "u", "d" -> "";
      case "r" -> ".snapshot";
      case "t" -> ".truncate";
      case "m" -> ".message";
      default -> throw new IllegalArgumentException("its 'op' is none of c, u, d, r, t and m");
    };
  }

  public long timeNs() {
    return TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time()));
  }

  /** Whether the change may have been made up to a second after its time. */
  public boolean hasOnlyItsSecond() {
    return timeNs() % TimeUnit.SECONDS.toNanos(1) == 0
        && OF_WHOLE_SECONDS.contains(source.path("connector").asString(""));
  }

  private Instant time() {
    return source.path("ts_us").asLong(0) > 0
        ? Instant.EPOCH.plus(source.path("ts_us").asLong(), ChronoUnit.MICROS)
        : Instant.ofEpochMilli(source.path("ts_ms").asLong());
  }

  /** The name of the connector that wrote it. */
  public String connector() {
    return source.path("name").asString("");
  }

  /** Whether this row was only read. Its time is then the connector's clock. */
  public boolean isSnapshot() {
    return operation.equals("r");
  }

  /** Whether a connector read this row in place of the changes that led to it. */
  public boolean replacesMissedChanges() {
    return isSnapshot() && !source.path("snapshot").asString("").equals("incremental");
  }

  /**
   * What is the same each time that a connector sends this change.
   *
   * @param key its record's, or null
   */
  public Repeats.Id identity(byte @Nullable [] key) {
    ObjectNode place = source.objectNode().setAll(source);
    place.remove(OF_THE_CONNECTOR);
    ArrayNode identity = envelope.arrayNode().add(place).add(operation).add(key);
    String rows =
        Stream.of("before", "after", "updateDescription", "message")
            .map(envelope::path)
            .toList()
            .toString();
    if (key != null
        && source.path("connector").asString("").equals("postgresql")
        && !isSnapshot()) {
      // Rows may read otherwise after a migration. But those of one COPY share a place, and a key
      // need not be unique.
      return new Repeats.Id(
          Repeats.Id.of(identity.toString()).hash(),
          0,
          Hashing.komihash5_0().hashCharsToLong(rows));
    } else if (source.hasNonNull("gtid")) {
      // After a failover a change is in another file. In one file, it may have been made twice.
      place.remove(List.of("file", "pos"));
      return new Repeats.Id(
          Repeats.Id.of(identity + rows).hash(),
          source.path("file").asString("").hashCode(),
          source.path("pos").asLong(0));
    }
    return Repeats.Id.of(identity + rows);
  }

  /** A number that rises along the changes of one time, and that a change keeps when it is sent again. */
  public long rank() {
    long inBinlog = (source.path("pos").asLong(0) << 24) + source.path("row").asLong(0);
    long inLog = inBinlog + source.path("lsn").asLong(0) + source.path("ord").asLong(0);
    return inLog + envelope.path("transaction").path("total_order").asLong(0);
  }
}
