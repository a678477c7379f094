package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** One change of a database's row, in Debezium's envelope. See journal/debezium.md. */
public final class RowChange {
  /** Kafka Connect's names for the schemas of decimals. */
  public static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";

  public static final String VARIABLE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  private static final int MOST_PLACES_KEPT = 40;

  /** The connectors that read the log of MySQL or of a relative. */
  private static final Set<String> OF_BINLOGS = Set.of("mysql", "mariadb", "vitess");

  /** The connectors that send a {@code char(n)} with its padding. */
  private static final Set<String> OF_PADDING =
      Set.of("postgresql", "sqlserver", "oracle", "db2", "informix");

  /** Postgres does not log a large value that an update has left alone. Debezium writes this. */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  /** The placeholder in JSON, as it stands in each type of column. */
  private static final Set<String> PLACEHOLDERS = placeholders();

  private static final int LONGEST_PLACEHOLDER = 2 * PLACEHOLDER.length() + 16;

  private final ObjectNode envelope;
  private final ObjectNode source;
  private final String operation;
  private final TableColumns columns;

  /**
   * Reads an envelope, which may lie beside its schema, as Kafka Connect writes JSON by default.
   *
   * @throws IllegalArgumentException if the value is anything else
   */
  public RowChange(JsonNode value) {
    this(value, TableColumns.in(value.path("schema")));
  }

  /** The same, for a format whose schema lies elsewhere, and gives the columns these types. */
  public RowChange(JsonNode value, TableColumns columns) {
    this.columns = columns;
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
  public ObjectNode toEvent(Set<Assumption> assumed) {
    return toEvent(assumed, MissingNode.getInstance());
  }

  /** The same, with the key of the change's record, which matters if it {@link #mayLackOldRow}. */
  public ObjectNode toEvent(Set<Assumption> assumed, JsonNode recordKey) {
    JsonNode key = recordKey.has("schema") ? recordKey.path("payload") : recordKey;
    ObjectNode event = envelope.objectNode().setAll(envelope);
    event
        .put("event", (operation.equals("m") ? "" : table()) + suffix())
        .put("time", time().toString());
    for (String side : List.of("before", "after")) {
      if (envelope.get(side) instanceof ObjectNode row) {
        event.set(
            side, readRow(row, side.equals("before") && mayLackOldRow(assumed), assumed, key));
      } else if (operation.equals("u") && !envelope.hasNonNull(side)) {
        // An update has both rows, even if the database has logged only one.
        event.putObject(side).put(UnknownValue.PARTIAL, true);
      }
    }
    return event.set("row", event.get(operation.equals("d") ? "before" : "after"));
  }

  /**
   * Whether the database may have logged only a part of the old row that this has: its key, or an
   * index that is its table's identity. No member says if it has.
   */
  public boolean mayLackOldRow(Set<Assumption> assumed) {
    return envelope.hasNonNull("before")
        && isOfPostgres()
        && !assumed.contains(Assumption.FULL_IDENTITY);
  }

  public String table() {
    return source.path(source.has("collection") ? "collection" : "table").asString("");
  }

  /** Whether a topic of this name may be that of a table of which this one is a partition. */
  public boolean mayBePartitionOf(String name) {
    // Debezium writes an underscore for each character that a topic's name cannot have.
    String own = table().replaceAll("[^\\w.-]", "_");
    return isOfPostgres()
        ? !own.isEmpty() && !own.equals(name) && !own.endsWith("." + name)
        : own.startsWith(name + "_");
  }

  boolean isDelete() {
    return operation.equals("d");
  }

  /** Whether it has a row, and a column of that has no stated type. */
  boolean lacksTypes() {
    return (envelope.hasNonNull("before") || envelope.hasNonNull("after")) && !columns.areTyped();
  }

  boolean hasSchema() {
    return !columns.names().isEmpty();
  }

  /** A value that an update has left alone is the old row's, if that has it. */
  private ObjectNode readRow(
      ObjectNode row, boolean mayBeFilledIn, Set<Assumption> assumed, JsonNode key) {
    ObjectNode known = row.objectNode();
    // Protobuf leaves out a column that is NULL.
    ObjectNode whole = row.objectNode().setAll(row);
    columns.names().forEach(column -> whole.putIfAbsent(column, whole.nullNode()));
    whole.forEachEntry((column, value) -> {
      JsonNode old = envelope.path("before").path(column);
      boolean hasOld =
          !old.isMissingNode()
              && !old.isNull()
              && !old.asString("?").isEmpty()
              && !isPlaceholder(old)
              && !(mayLackOldRow(assumed) && columns.mayBeMadeUp(column, old, key.has(column)));
      JsonNode sent = !isPlaceholder(value) ? value : hasOld ? old : UnknownValue.node();
      boolean mayBeMadeUp =
          (mayBeFilledIn && columns.mayBeMadeUp(column, value, key.has(column)))
              || (mayHaveZeroDates(assumed) && columns.isDefaultDate(column, value));
      known.set(
          column,
          mayBeMadeUp ? UnknownValue.node() : columns.typeOf(column).read(sent, this, assumed));
    });
    return assumed.contains(Assumption.ALL_COLUMNS) ? known : known.put(UnknownValue.PARTIAL, true);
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

  private Instant time() {
    return source.path("ts_us").asLong(0) > 0
        ? Instant.EPOCH.plus(source.path("ts_us").asLong(), ChronoUnit.MICROS)
        : Instant.ofEpochMilli(source.path("ts_ms").asLong());
  }

  /** The name of the connector that wrote it. */
  public String connector() {
    return source.path("name").asString("");
  }

  /** The kind of its connector, such as {@code mysql}. */
  String database() {
    return source.path("connector").asString("");
  }

  boolean isOfPostgres() {
    return database().equals("postgresql");
  }

  boolean sendsPadding() {
    return OF_PADDING.contains(database());
  }

  boolean mayHaveZeroDates(Set<Assumption> assumed) {
    return isOfBinlog() && !assumed.contains(Assumption.NO_ZERO_DATES);
  }

  boolean isOfBinlog() {
    return OF_BINLOGS.contains(database());
  }

  /** Whether its transaction has a name that lasts through a failover. */
  boolean hasGtid() {
    return !source.path("gtid").asString("").isEmpty();
  }

  /** Whether this row was only read. Its time is then the connector's clock. */
  public boolean isSnapshot() {
    return operation.equals("r");
  }

  /** Whether a connector read this row in place of the changes that led to it. */
  public boolean replacesMissedChanges() {
    return isSnapshot() && !source.path("snapshot").asString("").equals("incremental");
  }

  ObjectNode envelope() {
    return envelope;
  }

  ObjectNode source() {
    return source;
  }

  /**
   * A number that rises along the changes of one time, and that a change keeps when it is sent
   * again.
   */
  public long rank() {
    if (isOfPostgres()) {
      return source.path("lsn").asLong(0);
    }
    long inBinlog = (source.path("pos").asLong(0) << 24) + source.path("row").asLong(0);
    long inTransaction = envelope.path("transaction").path("total_order").asLong(0);
    return inBinlog + (source.path("ord").asLong(0) << 24) + inTransaction;
  }
}
