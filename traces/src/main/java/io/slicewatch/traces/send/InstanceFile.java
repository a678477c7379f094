package io.slicewatch.traces.send;

import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TraceReader;
import io.slicewatch.traces.TraceSummary;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A rule's open instances, read from a trace of its loaded events. A line's time is when its
 * instance entered its state, and becomes the field {@link RuleInfo#SINCE}.
 */
public final class InstanceFile {
  /** One instance, as the values of one of {@link #types}. */
  record Row(int type, byte[] values, long line) {}

  private final Rule rule;

  /** The rule's keys come first. */
  private final List<EventDeclaration> declarations;

  private final Map<ByteBuffer, Row> rowsByKeys = new LinkedHashMap<>();

  public InstanceFile(RuleSet rules, Rule rule) {
    this.rule = rule;
    this.declarations =
        rule.info().loads().stream().map(rules::declaration).map(this::asRead).toList();
  }

  private EventDeclaration asRead(EventDeclaration event) {
    List<String> keys = rule.parameters();
    List<EventSchema.Field> fields =
        event.schema().fields().stream()
            .filter(field -> !field.name().equals(RuleInfo.SINCE))
            .sorted(
                Comparator.comparingInt(field ->
                    keys.contains(field.name()) ? keys.indexOf(field.name()) : keys.size()))
            .toList();
    List<String> spellings =
        fields.stream().map(field -> event.spelling(event.schema().indexOf(field.name()))).toList();
    return event.withFields(fields, spellings, event.sums());
  }

  /** What the rows are sent as. */
  List<EventType> types() {
    EventSchema.Field since = new EventSchema.Field(RuleInfo.SINCE, FieldType.INT);
    List<EventType> types = new ArrayList<>();
    for (EventDeclaration event : declarations) {
      List<EventSchema.Field> fields =
          Stream.concat(Stream.of(since), event.schema().fields().stream()).toList();
      types.add(EventType.of(new EventSchema(event.name(), fields)));
    }
    return types;
  }

  Collection<Row> rows() {
    return rowsByKeys.values();
  }

  public int size() {
    return rowsByKeys.size();
  }

  /**
   * Reads all the instances.
   *
   * @param latestNs none can have entered its state after this
   * @throws TraceException if any line is wrong, or is no instance
   */
  public TraceSummary read(
      InputStream input, TraceOptions options, Resources resources, long latestNs) {
    Declarations declared = new Declarations(declarations, options.withTimesAsTheyAre());
    return new TraceReader(new TraceInput(input), declared, new Sources(), false)
        .read(
            resources,
            new TraceReader.Sink() {
              @Override
              public void preview(Events events) {
                for (int event = 0; event < events.size(); event++) {
                  add(events, event, latestNs);
                }
              }

              @Override
              public Consumer<Events> newConsumer() {
                return _ -> {};
              }
            });
  }

  private void add(Events events, int event, long latestNs) {
    long line = events.line(event);
    int length = events.length(event);
    if (events.type(event) == Events.UNDECLARED || events.isLost(event)) {
      String wanted =
          declarations.stream()
              .map(each -> "'" + each.spelling() + "'")
              .collect(Collectors.joining(" or "));
      throw new TraceException(
          line, "", "this is no instance: " + rule.name() + " loads " + wanted);
    } else if (events.timeNs(event) > latestNs) {
      throw new TraceException(line, "", "its time is in the future. Is its zone right?");
    } else if (length + Varints.MAX_BYTES > Protocol.MAX_EVENT_BYTES) {
      throw new TraceException(line, "", "an instance may have 128 KiB of values");
    }
    byte[] values = new byte[Varints.MAX_BYTES + length];
    int start = Varints.writeSigned(events.timeNs(event), values, 0);
    System.arraycopy(events.bytes(), events.offset(event), values, start, length);
    values = Arrays.copyOf(values, start + length);
    int end = start;
    for (int key = 0; key < rule.parameters().size(); key++) {
      end += Values.length(FieldType.KEY, values, end);
    }
    Row earlier =
        rowsByKeys.put(
            ByteBuffer.wrap(values, start, end - start), new Row(events.type(event), values, line));
    if (earlier != null) {
      throw new TraceException(line, "", "this has the keys of line " + earlier.line);
    }
  }
}
