package io.slicewatch.feeds.kafka;

import com.google.protobuf.AnyProto;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeRegistry;
import com.google.protobuf.WrappersProto;
import com.google.protobuf.util.JsonFormat;
import io.slicewatch.traces.ExactJson;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** Reads Protobuf as its standard JSON, with the fields' own names and with default values. */
final class ProtobufValues implements SchemaRegistry.ValueReader {
  /** Registries let a schema import these without listing them. */
  private static final List<FileDescriptor> WELL_KNOWN =
      List.of(
          AnyProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          DurationProto.getDescriptor(),
          EmptyProto.getDescriptor(),
          FieldMaskProto.getDescriptor(),
          StructProto.getDescriptor(),
          TimestampProto.getDescriptor(),
          WrappersProto.getDescriptor());

  private final FileDescriptor file;
  private final JsonFormat.Printer printer;

  ProtobufValues(SchemaRegistry.Registered registered) {
    Map<String, FileDescriptor> files = new HashMap<>();
    WELL_KNOWN.forEach(known -> files.put(known.getName(), known));
    registered.references().forEach((name, text) -> files.put(name, build(name, text, files)));
    file = build("", registered.text(), files);
    printer =
        JsonFormat.printer()
            .usingTypeRegistry(TypeRegistry.newBuilder().add(file.getMessageTypes()).build())
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();
  }

  /** A message from an import that is not known has no fields, and the others can still be read. */
  private static FileDescriptor build(String name, String text, Map<String, FileDescriptor> files) {
    try {
      FileDescriptorProto proto = FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text));
      return FileDescriptor.buildFrom(
          proto.toBuilder().setName(name).build(),
          proto.getDependencyList().stream()
              .map(files::get)
              .filter(Objects::nonNull)
              .toArray(FileDescriptor[]::new),
          /* allowUnknownDependencies= */ true);
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException("the registry must support format=serialized", e);
    } catch (DescriptorValidationException e) {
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
    return ExactJson.MAPPER.readTree(printer.print(DynamicMessage.parseFrom(type, input)));
  }
}
