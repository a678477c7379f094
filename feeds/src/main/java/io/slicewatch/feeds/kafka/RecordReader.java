package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.RequiredAssumptions;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.UnknownValue;
import io.slicewatch.traces.Unwrapper;
import io.slicewatch.wire.Utf8;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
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
   * @param change null unless it is Debezium's
   */
  record Content(
      byte[] json, @Nullable String problem, Repetition repetition, @Nullable RowChange change) {
    static Content unreadable(@Nullable String problem) {
      return new Content(new byte[0], String.valueOf(problem), Repetition.NONE, null);
    }
  }

  /** What the search for a record's ID has found. From PERHAPS on, a record must not count. */
  enum Repetition {
    NONE,
    NO_ID,
    REPEAT,
    PERHAPS,
    BEYOND_WINDOW,
    ELSEWHERE,
    /** It has no time that could tell it from a repeat of a record that has been forgotten. */
    UNDATED
  }

  /** The bytes of a number and of a UUID, as keys. */
  private static final Set<Integer> BARE_KEY_BYTES = Set.of(8, 16);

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

  /** Makes what {@link #read} needs to find the repeats of one partition. */
  PartitionIds newIds(long delayNs, LongSupplier clock) {
    return new PartitionIds(format, layout, delayNs, clock);
  }

  TopicFormat format() {
    return format;
  }

  /**
   * Ends the command unless it may judge a change. No record is lost, so one that is told what is
   * missing goes on from here.
   */
  void requireAssumptions(RowChange change) {
    RequiredAssumptions.refusalOf(change, layout, format.hasWholeSeconds())
        .ifPresent(refusal -> {
          throw new KafkaProblem(refusal, true);
        });
  }

  /** Does the same if a change is of a partition, whose name would hide it from the rules. */
  void requireOwnTopic(RowChange change, String topic) {
    String named = topic.substring(topic.lastIndexOf('.') + 1);
    if (layout.eventColumn().equals("event") && change.mayBePartitionOf(named)) {
      throw new KafkaProblem(
          ("%s has changes of the table %s, which rules about %s would ignore. If that is a"
                  + " partition, set publish_via_partition_root on the connector's publication, or"
                  + " give --event-column @topic. If it is a type of its own, give --event-column"
                  + " source.table")
              .formatted(topic, change.table(), named),
          true);
    }
  }

  /** How many questions about a topic's schemas the registry has answered. */
  long answersFor(String topic) {
    return registry == null
        ? 0
        : registry.answersFor(topic + "-value") + registry.answersFor(topic + "-key");
  }

  /** Asks for the schemas that a record needs, and does not wait for them. */
  void prepare(ConsumerRecord<byte[], byte[]> record) {
    if (registry != null && SchemaRegistry.namesSchema(record.value())) {
      registry.prepare(record.topic() + "-value", record.value());
    }
    if (registry != null && format.addsMetadata() && keyNamesSchema(record.key())) {
      registry.prepare(record.topic() + "-key", record.key());
    }
  }

  /**
   * Reads a record that is no tombstone.
   *
   * @param repeats its partition's, or null if it is not to be searched for
   */
  Content read(ConsumerRecord<byte[], byte[]> record, @Nullable PartitionIds repeats)
      throws SchemaRegistry.Awaited {
    boolean isRewritten = format.isDebezium() || format.addsMetadata();
    if (!isRewritten && !format.dropsRepeats() && !SchemaRegistry.namesSchema(record.value())) {
      return new Content(record.value(), null, Repetition.NONE, null);
    }
    try {
      JsonNode value = parse(record.topic() + "-value", record.value());
      RowChange change = format.isDebezium() ? changeIn(record, value) : null;
      if (!((change != null ? eventOf(change, record) : value) instanceof ObjectNode event)) {
        return Content.unreadable("its value has no members");
      }
      if (format.addsMetadata()) {
        addMetadata(record, event);
      }
      if (change != null) {
        change.markType(event, layout.eventColumn());
      }
      Repetition repetition =
          repeats == null || !format.dropsRepeats()
              ? Repetition.NONE
              : repeats.search(record, event, change);
      return new Content(ExactJson.MAPPER.writeValueAsBytes(event), null, repetition, change);
    } catch (JacksonException e) {
      return Content.unreadable("it is not JSON: " + e.getOriginalMessage());
    } catch (IOException | IllegalArgumentException e) {
      return Content.unreadable(e.getMessage());
    }
  }

  /** Does as {@link #read}, for a thread that may wait for the registry. */
  Content readOrWait(ConsumerRecord<byte[], byte[]> record) {
    return readOrWait(record, null);
  }

  Content readOrWait(ConsumerRecord<byte[], byte[]> record, @Nullable PartitionIds repeats) {
    while (true) {
      try {
        return read(record, repeats);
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

  private ObjectNode eventOf(RowChange change, ConsumerRecord<byte[], byte[]> record)
      throws SchemaRegistry.Awaited {
    return change.mayLackOldRow(layout.assumed())
        ? change.toEvent(layout.assumed(), key(record.topic(), record.key()))
        : change.toEvent(layout.assumed());
  }

  private RowChange changeIn(ConsumerRecord<byte[], byte[]> record, JsonNode value) {
    return registry != null && SchemaRegistry.namesSchema(record.value())
        ? new RowChange(value, registry.columnsOf(record.topic() + "-value", record.value()))
        : new RowChange(value);
  }

  private JsonNode parse(String subject, byte[] bytes) throws IOException, SchemaRegistry.Awaited {
    if (!SchemaRegistry.namesSchema(bytes)) {
      return ExactJson.MAPPER.readTree(bytes);
    } else if (registry == null) {
      throw new IOException("it seems to be Avro or Protobuf, which need --schema-registry");
    }
    return registry.read(subject, bytes);
  }

  private void addMetadata(ConsumerRecord<byte[], byte[]> record, ObjectNode event)
      throws SchemaRegistry.Awaited {
    event.put(TopicFormat.TOPIC, record.topic());
    event.set(TopicFormat.KEY, key(record.topic(), record.key()));
    ObjectNode headers = event.putObject(TopicFormat.HEADER);
    for (Header header : record.headers()) {
      headers.set(header.key(), textOrBase64(header.value()));
    }
  }

  /** No schema has the ID 0, which is how a small number of 8 bytes starts. */
  private boolean keyNamesSchema(byte @Nullable [] key) {
    return registry != null
        && key != null
        && SchemaRegistry.namesSchema(key)
        && SchemaRegistry.idIn(key) != 0;
  }

  /** A key that cannot be read spoils only the events that use it. */
  private JsonNode key(String topic, byte @Nullable [] key) throws SchemaRegistry.Awaited {
    if (key == null || key.length == 0 || (key[0] != '{' && !keyNamesSchema(key))) {
      return textOrBase64(key);
    }
    try {
      return parse(topic + "-key", key);
    } catch (JacksonException notJson) {
      return textOrBase64(key);
    } catch (IOException damaged) {
      return BARE_KEY_BYTES.contains(key.length) ? textOrBase64(key) : UnknownValue.node();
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
}
