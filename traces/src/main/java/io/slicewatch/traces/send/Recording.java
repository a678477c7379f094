package io.slicewatch.traces.send;

import io.slicewatch.emitter.EventType;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.TraceSink;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.Program;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceInput;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TraceReader;
import io.slicewatch.traces.TraceSorter;
import io.slicewatch.traces.TraceSummary;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Varints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A whole trace, read without error and ready to be played in the trace's order.
 *
 * <p>It is sorted by the same code as a check, so it may be larger than memory. That code keeps
 * only what some rule wants, and a sender must keep everything, so each line travels as the tail of
 * an event of a rule that takes all.
 *
 * <p>A type that the cluster's rules do not declare is sent too, as an application would send it:
 * rules may be applied later, and {@code status} shows types that nothing matches. Its declaration
 * is guessed from all its lines, which takes a second pass over the file.
 */
public final class Recording implements AutoCloseable {
  private static final Program CARRIER =
      Program.of(
          RuleSet.compile("event line(all: key) rule carry per all { state s { on line -> s } }"));
  private static final byte[] CARRIER_KEY = Keys.pack("0");
  private static final int HEAD_BYTES = EventBlock.TRACE_ID_BYTES + CARRIER_KEY.length;

  /** Takes the lines in order. {@code traceOffset} is negative if there is no trace ID. */
  interface Listener {
    void line(
        int source,
        EventType type,
        long timeNs,
        boolean lost,
        byte[] bytes,
        int offset,
        int length,
        int traceOffset);
  }

  final Sources sources = new Sources();
  private final List<EventType> types;
  private final TraceSorter sorter;
  private final List<Loader> loaders = new ArrayList<>();
  private final TraceSummary summary;

  private Recording(Path file, Declarations declared, boolean guesses, Resources resources)
      throws IOException {
    this.types = declared.schemas().stream().map(EventType::of).toList();
    this.sorter = new TraceSorter(CARRIER, sources, 1, resources);
    try (var input = Files.newInputStream(file)) {
      this.summary =
          new TraceReader(new TraceInput(input), declared, sources, guesses)
              .read(
                  resources,
                  () -> {
                    loaders.add(new Loader());
                    return loaders.getLast();
                  });
    }
  }

  /**
   * Reads a regular file against the cluster's declarations.
   *
   * @throws TraceException if the trace cannot be read
   */
  public static Recording read(Path file, RuleSet rules, TraceOptions options, Resources resources)
      throws IOException {
    List<EventDeclaration> all = new ArrayList<>(Declarations.typesOf(rules));
    Recording first = new Recording(file, new Declarations(all, options), true, resources);
    for (EventSchema guess : first.summary.ignored().guessedSchemas()) {
      // A declared type that traces spell otherwise is not this one, so its name is taken.
      if (!rules.events().containsKey(guess.name())) {
        all.add(Declarations.plain(guess));
      }
    }
    if (all.size() == rules.events().size()) {
      return first;
    }
    first.close();
    return new Recording(file, new Declarations(all, options), false, resources);
  }

  /** What the trace held. Its ignored events are those whose type cannot be declared. */
  public TraceSummary summary() {
    return summary;
  }

  /** The declarations that the trace was read against, with the guessed ones last. */
  public List<EventSchema> schemas() {
    return types.stream().map(EventType::schema).toList();
  }

  /** The types of each source that has something to send. */
  Map<Integer, List<EventType>> typesBySource() {
    Map<Integer, BitSet> merged = new TreeMap<>();
    for (Loader loader : loaders) {
      for (int source = 0; source < loader.typesBySource.length; source++) {
        if (loader.typesBySource[source] != null) {
          merged.computeIfAbsent(source, _ -> new BitSet()).or(loader.typesBySource[source]);
        }
      }
    }
    Map<Integer, List<EventType>> result = new TreeMap<>();
    merged.forEach(
        (source, used) -> result.put(source, used.stream().mapToObj(types::get).toList()));
    return result;
  }

  /** The size of the largest event's fields. */
  int maxEventBytes() {
    return loaders.stream().mapToInt(loader -> loader.maxEventBytes).max().orElse(0);
  }

  /** Does the work that would otherwise hold up the first lines. */
  void prepare() {
    sorter.finish();
    sorter.sortAhead(0);
  }

  void play(Listener listener) {
    sorter.play(0, new ListenerSink(listener), summary.lastNs(), _ -> {});
  }

  @Override
  public void close() {
    sorter.close();
  }

  /** Wraps lines for the sorter: trace ID, the carrier's key, type, length, fields. */
  private final class Loader implements Consumer<Events> {
    private final TraceSorter.Input input = sorter.newInput();
    private final byte[] wrapped =
        new byte[HEAD_BYTES + 2 * Varints.MAX_BYTES + Protocol.MAX_EVENT_BYTES];
    private BitSet[] typesBySource = new BitSet[16];
    private int maxEventBytes;

    Loader() {
      System.arraycopy(CARRIER_KEY, 0, wrapped, EventBlock.TRACE_ID_BYTES, CARRIER_KEY.length);
    }

    @Override
    public void accept(Events events) {
      for (int event = 0; event < events.size(); event++) {
        if (events.type(event) != Events.UNDECLARED) {
          note(events, event);
          wrap(events, event);
        }
      }
      input.endPiece();
    }

    private void note(Events events, int event) {
      if (events.length(event) > Protocol.MAX_EVENT_BYTES) {
        throw new TraceException(
            events.line(event), "", "an emitter takes up to 128 KiB of fields in one event");
      }
      int source = events.source(event);
      if (source >= typesBySource.length) {
        typesBySource = Arrays.copyOf(typesBySource, 2 * source);
      }
      if (typesBySource[source] == null) {
        typesBySource[source] = new BitSet();
      }
      typesBySource[source].set(events.type(event));
      maxEventBytes = Math.max(maxEventBytes, events.length(event));
    }

    private void wrap(Events events, int event) {
      int trace = events.traceOffset(event);
      if (trace >= 0) {
        System.arraycopy(events.bytes(), trace, wrapped, 0, EventBlock.TRACE_ID_BYTES);
      }
      int length = events.length(event);
      int at = Varints.write(events.type(event), wrapped, HEAD_BYTES);
      at = Varints.write(length, wrapped, at);
      System.arraycopy(events.bytes(), events.offset(event), wrapped, at, length);
      int start = EventBlock.TRACE_ID_BYTES;
      input.add(events, event, 0, wrapped, start, at + length - start, trace >= 0 ? 0 : -1);
    }
  }

  private final class ListenerSink implements TraceSink {
    private final Listener listener;
    private long cutNs = Engine.BEGINNING;

    ListenerSink(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void apply(EventBlock block, BitSet rules) {
      for (int event = 0; event < block.size(); event++) {
        byte[] bytes = block.bytes(event);
        int at = block.offset(event) + CARRIER_KEY.length;
        int type = (int) Varints.read(bytes, at);
        at += Varints.size(type);
        int length = (int) Varints.read(bytes, at);
        listener.line(
            block.source(event),
            types.get(type),
            block.timeNs(event),
            block.flags(event) != 0,
            bytes,
            at + Varints.size(length),
            length,
            block.traceOffset(event));
      }
    }

    @Override
    public void apply(GapNotice notice, BitSet rules) {
      throw new IllegalStateException("a file has no gap notices");
    }

    @Override
    public long cutNs(int rule) {
      return cutNs;
    }

    @Override
    public void advance(BitSet rules, long timeNs) {
      cutNs = timeNs;
    }
  }
}
