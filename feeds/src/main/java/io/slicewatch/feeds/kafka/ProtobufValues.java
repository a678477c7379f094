package io.slicewatch.feeds.kafka;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TypeRegistry;
import com.google.protobuf.util.JsonFormat;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.TableColumns;
import io.slicewatch.traces.UnknownValue;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads Protobuf as its standard JSON, with the fields' own names and with default values. The
 * standard printer fails for a whole message, so it is given only one well-known value at a time.
 */
final class ProtobufValues implements SchemaRegistry.ValueReader {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]*=*");

  private final FileDescriptor file;
  private final JsonFormat.Printer printer;
  private final TableColumns columns = new TableColumns();

  ProtobufValues(SchemaRegistry.Registered registered) {
    Map<String, FileDescriptor> files = new HashMap<>();
    ProtobufImports.ALL.forEach(known -> files.put(known.getName(), known));
    registered.references().forEach((name, text) -> files.put(name, build(name, text, files)));
    file = build("", registered.text(), files);
    printer =
        JsonFormat.printer()
            .usingTypeRegistry(TypeRegistry.newBuilder().add(file.getMessageTypes()).build())
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();
    file.getMessageTypes().stream()
        .flatMap(type -> type.getFields().stream())
        .filter(field ->
            field.getName().equals("after")
                && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
        .limit(1)
        .flatMap(after -> after.getMessageType().getFields().stream())
        .forEach(column -> columns.addName(column.getName()));
  }

  @Override
  public TableColumns columns() {
    return columns;
  }

  /** A field whose type is from an import that is not known does not spoil the others. */
  private static FileDescriptor build(String name, String text, Map<String, FileDescriptor> files) {
    try {
      // A registry that does not know format=serialized gives the text.
      FileDescriptorProto proto =
          BASE64.matcher(text).matches()
              ? FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text))
              : ProtobufText.parse(name, text);
      return FileDescriptor.buildFrom(
          proto.toBuilder().setName(name).build(),
          proto.getDependencyList().stream()
              .map(files::get)
              .filter(Objects::nonNull)
              .toArray(FileDescriptor[]::new),
          /* allowUnknownDependencies= */ true);
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** A value starts with the path of indexes to its message, which is empty for the first. */
  @Override
  public JsonNode read(byte[] bytes, int offset) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
    int indexes = input.readSInt32();
    if (indexes < 0) {
      throw new IOException("it does not say which message it is");
    }
    Descriptor type = file.getMessageTypes().get(indexes == 0 ? 0 : input.readSInt32());
    for (int i = 1; i < indexes; i++) {
      type = type.getNestedTypes().get(input.readSInt32());
    }
    return message(DynamicMessage.parseFrom(type, input));
  }

  private JsonNode message(Message message) {
    Descriptor type = message.getDescriptorForType();
    if (type.getFile().getPackage().equals("google.protobuf")) {
      return printed(message);
    } else if (type.getFullName().equals(ProtobufImports.DECIMAL)) {
      byte[] unscaled =
          ((ByteString) message.getField(type.findFieldByName("value"))).toByteArray();
      return RowChange.exactly(
          unscaled.length == 0 ? BigInteger.ZERO : new BigInteger(unscaled),
          (int) message.getField(type.findFieldByName("scale")));
    }
    ObjectNode object = JSON.objectNode();
    for (FieldDescriptor field : type.getFields()) {
      // The parser sets aside a field whose bytes do not fit its type.
      if (message.getUnknownFields().hasField(field.getNumber()) || isOfUnknownImport(field)) {
        object.set(field.getName(), UnknownValue.node());
      } else if (field.isRepeated()) {
        object.set(field.getName(), several(field, (List<?>) message.getField(field)));
      } else if (message.hasField(field)) {
        object.set(field.getName(), value(field, message.getField(field)));
      } else if (!field.hasPresence()) {
        JsonNode usual = value(field, field.getDefaultValue());
        // The wrapper is not written. It only keeps a default value from being taken for an ID.
        object.set(field.getName(), usual.asString("?").isEmpty() ? usual : JSON.pojoNode(usual));
      }
    }
    return object;
  }

  private static boolean isOfUnknownImport(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().getFile().getName().endsWith(".placeholder.proto");
  }

  private JsonNode several(FieldDescriptor field, List<?> items) {
    if (!field.isMapField()) {
      return JSON.arrayNode().addAll(items.stream().map(item -> value(field, item)).toList());
    }
    ObjectNode map = JSON.objectNode();
    FieldDescriptor key = field.getMessageType().findFieldByName("key");
    FieldDescriptor value = field.getMessageType().findFieldByName("value");
    for (Object item : items) {
      Message entry = (Message) item;
      map.set(
          value(key, entry.getField(key)).asString(),
          isOfUnknownImport(value) ? UnknownValue.node() : value(value, entry.getField(value)));
    }
    return map;
  }

  private JsonNode value(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case INT32, SINT32, SFIXED32 -> JSON.numberNode((int) value);
      case UINT32, FIXED32 -> JSON.numberNode(Integer.toUnsignedLong((int) value));
      case INT64, SINT64, SFIXED64, STRING -> JSON.stringNode(value.toString());
      case UINT64, FIXED64 -> JSON.stringNode(Long.toUnsignedString((long) value));
      case FLOAT -> JSON.numberNode((float) value);
      case DOUBLE -> JSON.numberNode((double) value);
      case BOOL -> JSON.booleanNode((boolean) value);
      case BYTES ->
          JSON.stringNode(Base64.getEncoder().encodeToString(((ByteString) value).toByteArray()));
      case ENUM -> constant((EnumValueDescriptor) value);
      case MESSAGE, GROUP -> message((Message) value);
    };
  }

  private static JsonNode constant(EnumValueDescriptor value) {
    if (value.getType().getFullName().equals("google.protobuf.NullValue")) {
      return JSON.nullNode();
    }
    return value.getIndex() < 0
        ? JSON.numberNode(value.getNumber())
        : JSON.stringNode(value.getName());
  }

  private JsonNode printed(Message wellKnown) {
    try {
      return ExactJson.MAPPER.readTree(printer.print(wellKnown));
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return UnknownValue.node();
    }
  }
}
