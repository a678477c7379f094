package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentSkipListMap;

/** A trace that has been read, with each event as a line of text. */
record Reading(List<String> events, TraceSummary summary) {
  static final TraceOptions WITH_SOURCE = new TraceOptions("event", "time", "source", null, null);
  static final RuleSet RULES =
      RuleSet.compile(
          "event pay(id: key, n: int, price: decimal, ok: bool, note: text) event ping(id: key)"
              + " event deep(id: key from \"a.id\", n: int from \"a.b.n\")");

  /** The usual options, but a table's column {@code source} is named as such. */
  static TraceOptions optionsFor(String text) {
    return text.contains("source") ? WITH_SOURCE : TraceOptions.DEFAULT;
  }

  static Reading of(String text) {
    return of(text.getBytes(UTF_8), optionsFor(text), 1 << 16, 1);
  }

  static Reading of(byte[] bytes, TraceOptions options, int pieceBytes, int threads) {
    return of(RULES, bytes, options, pieceBytes, threads);
  }

  static Reading of(
      RuleSet rules, byte[] bytes, TraceOptions options, int pieceBytes, int threads) {
    Declarations declared = new Declarations(Declarations.typesOf(rules), options);
    Sources sources = new Sources();
    Map<String, String> ordered = new ConcurrentSkipListMap<>();
    TraceInput input = new TraceInput(new ByteArrayInputStream(bytes));
    TraceSummary summary =
        new TraceReader(input, declared, sources, true, pieceBytes)
            .read(
                new Resources(threads, 4096, Path.of(System.getProperty("java.io.tmpdir"))),
                () ->
                    events -> {
                      for (int i = 0; i < events.size(); i++) {
                        String source = sources.name(events.source(i));
                        ordered.put(
                            source + "\0" + (1_000_000 + events.sequence(i)),
                            source + " " + describe(events, i, declared));
                      }
                    });
    return new Reading(List.copyOf(ordered.values()), summary);
  }

  static String describe(Events events, int event, Declarations declared) {
    String time = Instant.EPOCH.plusNanos(events.timeNs(event)).toString();
    if (events.type(event) == Events.UNDECLARED) {
      return time + " ?";
    }
    EventSchema schema = declared.schemas().get(events.type(event));
    StringJoiner values = new StringJoiner("|", time + " " + schema.name() + "(", ")");
    byte[] bytes = events.bytes();
    int at = events.offset(event);
    for (FieldType type : schema.types()) {
      if (type == FieldType.KEY || !events.isLost(event)) {
        values.add(
            switch (type) {
              case KEY -> Keys.unpack(bytes, at);
              case TEXT -> Values.readText(bytes, at);
              case INT -> Long.toString(Varints.readSigned(bytes, at));
              case DECIMAL -> RuleText.decimal(Varints.readSigned(bytes, at));
              case BOOL -> Boolean.toString(bytes[at] == 1);
            });
        at += Values.length(type, bytes, at);
      }
    }
    return values.toString();
  }
}
