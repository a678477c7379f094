package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.Unwrapper;
import io.slicewatch.wire.Utf8;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Turns records into the JSON that the cluster reads. Any thread may use it. */
final class RecordReader {
  /**
   * What a record holds.
   *
   * @param json empty if it cannot be read, which makes it a gap
   * @param problem why it cannot, or null
   * @param id a hash of what its repeats share, or null
   * @param followsLoss whether its producer says that it has missed events before this
   * @param isSnapshot whether it is dated when its producer read it, which may be far behind
   */
  record Content(
      byte[] json,
      @Nullable String problem,
      @Nullable HashValue128 id,
      boolean followsLoss,
      boolean isSnapshot) {
    static Content unreadable(@Nullable String problem) {
      return new Content(new byte[0], String.valueOf(problem), null, false, false);
    }
  }

  private final TopicFormat format;
  private final TraceOptions layout;
  private final Declarations noTypes;
  private final @Nullable SchemaRegistry registry;

  RecordReader(TopicFormat format, TraceOptions layout, @Nullable SchemaRegistry registry) {
    this.layout = layout;
    this.noTypes = new Declarations(List.of(), layout);
    this.format = format;
    this.registry = registry;
  }

  TopicFormat format() {
    return format;
  }

  /** Reads a record that is no tombstone. */
  Content read(ConsumerRecord<byte[], byte[]> record) throws SchemaRegistry.Awaited {
    boolean isRewritten = format.isDebezium() || format.addsMetadata();
    if (!isRewritten && !format.dropsRepeats() && !SchemaRegistry.namesSchema(record.value())) {
      return new Content(record.value(), null, null, false, false);
    }
    try {
      JsonNode value = parse(record.value());
      RowChange change = format.isDebezium() ? new RowChange(value) : null;
      if (!((change != null ? change.toEvent() : value) instanceof ObjectNode event)) {
        return Content.unreadable("its value has no members");
      }
      if (format.addsMetadata()) {
        addMetadata(record, event);
      }
      String idMember = format.idMember();
      JsonNode id =
          idMember != null
              ? find(event, idMember)
              : change != null ? change.identity() : NullNode.getInstance();
      return new Content(
          ExactJson.MAPPER.writeValueAsBytes(event),
          null,
          hash(id),
          change != null && change.replacesMissedChanges(),
          change != null && change.isSnapshot());
    } catch (JacksonException e) {
      return Content.unreadable("it is not JSON: " + e.getOriginalMessage());
    } catch (IOException | IllegalArgumentException e) {
      return Content.unreadable(e.getMessage());
    }
  }

  /** The same, for a thread that may wait for the registry. */
  Content readOrWait(ConsumerRecord<byte[], byte[]> record) {
    while (true) {
      try {
        return read(record);
      } catch (SchemaRegistry.Awaited awaited) {
        awaited.answer.join();
      }
    }
  }

  /** The earliest time that the events in a {@link Content#json} give, or {@link Events#ABSENT}. */
  long timeOf(byte[] json) {
    try {
      return (layout.wrapsEvents() ? Unwrapper.eventsOf(json, layout) : List.of(json))
          .stream()
              .mapToLong(event -> RecordDecoder.timeOf(noTypes, event))
              .filter(timeNs -> timeNs != Events.ABSENT)
              .min()
              .orElse(Events.ABSENT);
    } catch (TraceException notWrapped) {
      return RecordDecoder.timeOf(noTypes, json);
    }
  }

  private JsonNode parse(byte[] bytes) throws IOException, SchemaRegistry.Awaited {
    if (!SchemaRegistry.namesSchema(bytes)) {
      return ExactJson.MAPPER.readTree(bytes);
    } else if (registry == null) {
      throw new IOException("it seems to be Avro or Protobuf, which need --schema-registry");
    }
    return registry.read(bytes);
  }

  private void addMetadata(ConsumerRecord<byte[], byte[]> record, ObjectNode event)
      throws SchemaRegistry.Awaited {
    event.put(TopicFormat.TOPIC, record.topic());
    event.set(TopicFormat.KEY, key(record.key()));
    ObjectNode headers = event.putObject(TopicFormat.HEADER);
    for (Header header : record.headers()) {
      headers.set(header.key(), textOrBase64(header.value()));
    }
  }

  /** A key that cannot be read is null, so it spoils only the events that use it. */
  private JsonNode key(byte @Nullable [] key) throws SchemaRegistry.Awaited {
    boolean hasMembers =
        key != null
            && key.length > 0
            && (key[0] == '{' || (registry != null && SchemaRegistry.namesSchema(key)));
    try {
      return key != null && hasMembers ? parse(key) : textOrBase64(key);
    } catch (JacksonException notJson) {
      return textOrBase64(key);
    } catch (IOException damaged) {
      return NullNode.getInstance();
    }
  }

  private static JsonNode textOrBase64(byte @Nullable [] bytes) {
    if (bytes == null) {
      return NullNode.getInstance();
    }
    return StringNode.valueOf(
        Utf8.isValid(bytes, 0, bytes.length)
            ? new String(bytes, UTF_8)
            : Base64.getEncoder().encodeToString(bytes));
  }

  /** Replacing the wrong bytes of a text could make one key of two. */
  static String text(byte[] utf8) throws IOException {
    if (!Utf8.isValid(utf8, 0, utf8.length)) {
      throw new IOException("a string in it is not UTF-8");
    }
    return new String(utf8, UTF_8);
  }

  /** As in a rule's {@code from}, dots lead into objects if no member has that very name. */
  private static JsonNode find(JsonNode object, String name) {
    JsonNode found = object.path(name);
    for (int dot = name.lastIndexOf('.');
        dot > 0 && found.isMissingNode() && object.isObject();
        dot = name.lastIndexOf('.', dot - 1)) {
      found = find(object.path(name.substring(0, dot)), name.substring(dot + 1));
    }
    return found;
  }

  /** An empty text is no ID: that is what Protobuf gives for one that was not set. */
  private static @Nullable HashValue128 hash(JsonNode id) {
    String text = id.isContainer() ? id.toString() : id.isNull() ? "" : id.asString("");
    return text.isEmpty() ? null : Hashing.murmur3_128().hashCharsTo128Bits(text);
  }
}
