package io.slicewatch.feeds.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.JsonFormat;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.ArrayValue;
import io.slicewatch.traces.UnknownValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CodingErrorAction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses requests with values that SDKs send and Protobuf's parsers refuse: whole numbers beyond 64
 * bits, text that is not UTF-8, and deep nesting. Each becomes an {@link UnknownValue}.
 */
final class OddValues {
  /** The parsers allow 100. */
  private static final int MAX_DEPTH = 80;

  /** Stands for bytes that are not UTF-8. Unicode keeps it for such uses. */
  private static final String DAMAGED = "\uFFFF";

  private static final ByteString UNUSABLE =
      AnyValue.newBuilder()
          .setArrayValue(
              ArrayValue.newBuilder()
                  .addValues(AnyValue.newBuilder().setStringValue(UnknownValue.TEXT)))
          .build()
          .toByteString();
  private static final JsonMapper DEEP =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(100_000).build())
                  .build())
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private OddValues() {}

  static void mergeJson(byte[] body, Message.Builder into) throws IOException {
    JsonFormat.Parser parser = JsonFormat.parser().ignoringUnknownFields();
    try {
      parser.merge(UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString(), into);
    } catch (IOException refused) {
      String text =
          UTF_8
              .newDecoder()
              .onMalformedInput(CodingErrorAction.REPLACE)
              .replaceWith(DAMAGED)
              .decode(ByteBuffer.wrap(body))
              .toString();
      try {
        JsonNode request = DEEP.readTree(text);
        mend(request, 0);
        parser.merge(DEEP.writeValueAsString(request), into.clear());
      } catch (JacksonException _) {
        throw refused;
      }
    }
  }

  static void mergeProtobuf(byte[] body, Message.Builder into) throws IOException {
    try {
      into.mergeFrom(body);
    } catch (InvalidProtocolBufferException _) {
      into.clear().mergeFrom(mended(ByteString.copyFrom(body), into.getDescriptorForType(), 0));
    }
  }

  private static void mend(JsonNode node, int depth) {
    if (node instanceof ObjectNode value && (depth > MAX_DEPTH || isOdd(value))) {
      value
          .removeAll()
          .putObject("arrayValue")
          .putArray("values")
          .addObject()
          .put("stringValue", UnknownValue.TEXT);
    } else if (depth <= MAX_DEPTH + 1) {
      node.forEach(inner -> mend(inner, depth + 1));
    }
  }

  private static boolean isOdd(ObjectNode value) {
    return (value.hasNonNull("intValue") && value.path("intValue").asLongOpt().isEmpty())
        || value.path("stringValue").asString("").contains(DAMAGED);
  }

  private static ByteString mended(ByteString message, Descriptor type, int depth)
      throws IOException {
    boolean isValue = type.equals(AnyValue.getDescriptor());
    if (isValue && depth > MAX_DEPTH) {
      return UNUSABLE;
    }
    UnknownFieldSet given = UnknownFieldSet.parseFrom(message);
    UnknownFieldSet.Builder mended = given.toBuilder();
    for (FieldDescriptor field : type.getFields()) {
      boolean isText = field.getType() == FieldDescriptor.Type.STRING;
      if (isText || field.getType() == FieldDescriptor.Type.MESSAGE) {
        mended.clearField(field.getNumber());
        for (ByteString each : given.getField(field.getNumber()).getLengthDelimitedList()) {
          if (isValue && isText && !each.isValidUtf8()) {
            return UNUSABLE;
          }
          mended.mergeLengthDelimitedField(
              field.getNumber(),
              isText
                  ? ByteString.copyFromUtf8(each.toStringUtf8())
                  : mended(each, field.getMessageType(), depth + 1));
        }
      }
    }
    return mended.build().toByteString();
  }
}
