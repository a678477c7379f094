package io.slicewatch.feeds.kafka;

import io.slicewatch.traces.ColumnType;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.TableColumns;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads Avro as plain JSON. Avro's own JSON wraps each optional value in its type's name and spells
 * decimals as bytes, and its generic reader allocates whatever size a damaged record claims.
 */
final class AvroValues implements SchemaRegistry.ValueReader {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final int MAX_DEPTH = 100;

  /** Items can take no bytes, so a record's size does not bound their number. */
  private static final int MAX_VALUES = 1 << 20;

  private final Schema root;
  private final TableColumns columns = new TableColumns();

  AvroValues(SchemaRegistry.Registered registered) {
    try {
      Schema.Parser parser =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      registered.references().values().forEach(parser::parse);
      root = parser.parse(registered.text());
    } catch (AvroRuntimeException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    Schema.Field after = root.getType() == Schema.Type.RECORD ? root.getField("after") : null;
    Schema row = after == null ? null : unlessNull(after.schema());
    if (row != null && row.getType() == Schema.Type.RECORD) {
      for (Schema.Field field : row.getFields()) {
        Schema column = unlessNull(field.schema());
        JsonNode byDefault = ExactJson.MAPPER.valueToTree(column.getObjectProp("connect.default"));
        columns.add(field.name(), typeOf(column), byDefault);
      }
    }
  }

  /** An optional value is a union of its type and null. */
  private static Schema unlessNull(Schema schema) {
    return schema.isUnion()
        ? schema.getTypes().stream().filter(each -> !each.isNullable()).findFirst().orElse(schema)
        : schema;
  }

  private static ColumnType typeOf(Schema column) {
    Map<?, ?> parameters =
        column.getObjectProp("connect.parameters") instanceof Map<?, ?> map ? map : Map.of();
    String form =
        column.getLogicalType() instanceof LogicalTypes.Decimal
            ? RowChange.DECIMAL
            : column.getType() == Schema.Type.RECORD
                ? column.getFullName()
                : Objects.toString(column.getProp("connect.name"), "");
    return ColumnType.of(form, name -> Objects.toString(parameters.get(name), ""));
  }

  @Override
  public TableColumns columns() {
    return columns;
  }

  @Override
  public JsonNode read(byte[] bytes, int offset) throws IOException {
    BinaryDecoder input =
        DecoderFactory.get().binaryDecoder(bytes, offset, bytes.length - offset, null);
    JsonNode value = new Walk(input, bytes.length).value(root, 0);
    if (!input.isEnd()) {
      throw new IOException("it has more bytes than its schema describes");
    }
    return value;
  }

  /** The reading of one record. */
  private static final class Walk {
    private final BinaryDecoder input;
    private final int recordBytes;
    private int values;

    Walk(BinaryDecoder input, int recordBytes) {
      this.input = input;
      this.recordBytes = recordBytes;
    }

    JsonNode value(Schema schema, int depth) throws IOException {
      if (depth > MAX_DEPTH || ++values > MAX_VALUES) {
        throw new IOException("it is nested too deeply, or has too many values");
      }
      return switch (schema.getType()) {
        case NULL -> JSON.nullNode();
        case BOOLEAN -> JSON.booleanNode(input.readBoolean());
        case INT -> JSON.numberNode(input.readInt());
        case LONG -> numberOrTime(input.readLong(), schema);
        case FLOAT -> JSON.numberNode(input.readFloat());
        case DOUBLE -> JSON.numberNode(input.readDouble());
        case STRING -> JSON.stringNode(RecordReader.text(bytes(input.readLong())));
        case BYTES -> binary(bytes(input.readLong()), schema);
        case FIXED -> binary(bytes(schema.getFixedSize()), schema);
        case ENUM -> JSON.stringNode(schema.getEnumSymbols().get(input.readEnum()));
        case UNION -> value(schema.getTypes().get(input.readIndex()), depth);
        case RECORD -> struct(schema, depth + 1);
        case ARRAY -> array(schema.getElementType(), depth + 1);
        case MAP -> map(schema.getValueType(), depth + 1);
      };
    }

    private byte[] bytes(long length) throws IOException {
      if (length < 0 || length > recordBytes) {
        throw new IOException("a length in it is wrong");
      }
      byte[] bytes = new byte[(int) length];
      input.readFixed(bytes);
      return bytes;
    }

    private JsonNode struct(Schema schema, int depth) throws IOException {
      if (schema.getFullName().equals(RowChange.VARIABLE_DECIMAL)) {
        int scale = input.readInt();
        return RowChange.exactly(new BigInteger(bytes(input.readLong())), scale);
      }
      ObjectNode struct = JSON.objectNode();
      for (Schema.Field field : schema.getFields()) {
        struct.set(field.name(), value(field.schema(), depth));
      }
      return struct;
    }

    private JsonNode array(Schema items, int depth) throws IOException {
      ArrayNode array = JSON.arrayNode();
      for (long block = input.readArrayStart(); block > 0; block = input.arrayNext()) {
        for (long i = 0; i < block; i++) {
          array.add(value(items, depth));
        }
      }
      return array;
    }

    private JsonNode map(Schema items, int depth) throws IOException {
      ObjectNode map = JSON.objectNode();
      for (long block = input.readMapStart(); block > 0; block = input.mapNext()) {
        for (long i = 0; i < block; i++) {
          map.set(RecordReader.text(bytes(input.readLong())), value(items, depth));
        }
      }
      return map;
    }
  }

  private static JsonNode numberOrTime(long number, Schema schema) {
    ChronoUnit unit =
        switch (schema.getLogicalType()) {
          case LogicalTypes.TimestampMillis _, LogicalTypes.LocalTimestampMillis _ ->
              ChronoUnit.MILLIS;
          case LogicalTypes.TimestampMicros _, LogicalTypes.LocalTimestampMicros _ ->
              ChronoUnit.MICROS;
          case LogicalTypes.TimestampNanos _, LogicalTypes.LocalTimestampNanos _ ->
              ChronoUnit.NANOS;
          case null, default -> null;
        };
    if (unit == null) {
      return JSON.numberNode(number);
    }
    String time = Instant.EPOCH.plus(number, unit).toString();
    return JSON.stringNode(
        schema.getLogicalType().getName().startsWith("local-") ? time.replace("Z", "") : time);
  }

  private static JsonNode binary(byte[] bytes, Schema schema) {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return RowChange.exactly(new BigInteger(bytes), decimal.getScale());
    } else if (schema.getLogicalType() instanceof LogicalTypes.Uuid) {
      ByteBuffer halves = ByteBuffer.wrap(bytes);
      return JSON.stringNode(new UUID(halves.getLong(), halves.getLong()).toString());
    }
    return JSON.stringNode(Base64.getEncoder().encodeToString(bytes));
  }
}
