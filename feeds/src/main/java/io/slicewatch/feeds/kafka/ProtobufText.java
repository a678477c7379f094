package io.slicewatch.feeds.kafka;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Turns the text of a .proto file into its descriptor, for registries that give only that. It keeps
 * what reading a value needs, and leaves the names of types for Protobuf's library to resolve.
 */
final class ProtobufText {
  private ProtobufText() {}

  /**
   * Parses a file.
   *
   * @throws IllegalArgumentException if it is wrong
   */
  static FileDescriptorProto parse(String name, String text) {
    ProtoFileElement parsed;
    try {
      parsed = ProtoParser.Companion.parse(Location.get(name), text);
    } catch (IllegalStateException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    boolean isProto3 = parsed.getSyntax() == Syntax.PROTO_3;
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setSyntax(isProto3 ? "proto3" : "proto2")
            .setPackage(Objects.requireNonNullElse(parsed.getPackageName(), ""))
            .addAllDependency(parsed.getImports())
            .addAllDependency(parsed.getWeakImports());
    for (String imported : parsed.getPublicImports()) {
      file.addPublicDependency(file.getDependencyCount()).addDependency(imported);
    }
    return file.addAllMessageType(messages(parsed.getTypes(), isProto3))
        .addAllEnumType(enums(parsed.getTypes()))
        .build();
  }

  private static List<DescriptorProto> messages(List<TypeElement> types, boolean isProto3) {
    return only(MessageElement.class, types).map(each -> message(each, isProto3)).toList();
  }

  private static List<EnumDescriptorProto> enums(List<TypeElement> types) {
    return only(EnumElement.class, types)
        .map(parsed -> {
          EnumDescriptorProto.Builder type =
              EnumDescriptorProto.newBuilder().setName(parsed.getName());
          parsed
              .getConstants()
              .forEach(
                  each -> type.addValueBuilder().setName(each.getName()).setNumber(each.getTag()));
          return type.build();
        })
        .toList();
  }

  private static <T> Stream<T> only(Class<T> kind, List<TypeElement> types) {
    return types.stream().filter(kind::isInstance).map(kind::cast);
  }

  /** A value's indexes count the messages that the text declares, so those of maps come last. */
  private static DescriptorProto message(MessageElement parsed, boolean isProto3) {
    if (!parsed.getGroups().isEmpty()
        || parsed.getOneOfs().stream().anyMatch(each -> !each.getGroups().isEmpty())) {
      throw new IllegalArgumentException(
          "for the group in " + parsed.getName() + ", the registry must support format=serialized");
    }
    DescriptorProto.Builder message =
        DescriptorProto.newBuilder()
            .setName(parsed.getName())
            .addAllNestedType(messages(parsed.getNestedTypes(), isProto3))
            .addAllEnumType(enums(parsed.getNestedTypes()));
    if (parsed.getOptions().stream()
        .anyMatch(each -> each.getName().equals("map_entry") && each.getValue().equals("true"))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (OneOfElement choice : parsed.getOneOfs()) {
      int index = message.getOneofDeclCount();
      message.addOneofDeclBuilder().setName(choice.getName());
      choice.getFields().forEach(each -> add(each, message).setOneofIndex(index));
    }
    for (FieldElement each : parsed.getFields()) {
      FieldDescriptorProto.Builder field = add(each, message);
      if (isProto3 && each.getLabel() == Field.Label.OPTIONAL) {
        field.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + each.getName());
      }
    }
    return message.build();
  }

  private static FieldDescriptorProto.Builder add(
      FieldElement parsed, DescriptorProto.Builder message) {
    ProtoType type = ProtoType.get(parsed.getType());
    if (type.isMap()) {
      DescriptorProto.Builder entry =
          message.addNestedTypeBuilder().setName("_" + parsed.getTag() + "Entry");
      entry.getOptionsBuilder().setMapEntry(true);
      add("key", 1, requireNonNull(type.getKeyType()), entry);
      add("value", 2, requireNonNull(type.getValueType()), entry);
      return add(parsed.getName(), parsed.getTag(), ProtoType.get(entry.getName()), message)
          .setLabel(Label.LABEL_REPEATED);
    }
    FieldDescriptorProto.Builder field = add(parsed.getName(), parsed.getTag(), type, message);
    return parsed.getLabel() == Field.Label.REPEATED ? field.setLabel(Label.LABEL_REPEATED) : field;
  }

  private static FieldDescriptorProto.Builder add(
      String name, int number, ProtoType type, DescriptorProto.Builder message) {
    FieldDescriptorProto.Builder field =
        message.addFieldBuilder().setName(name).setNumber(number).setLabel(Label.LABEL_OPTIONAL);
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
        : field.setTypeName(type.toString());
  }
}
