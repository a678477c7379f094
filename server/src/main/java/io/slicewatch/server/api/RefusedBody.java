package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.engine.Sources;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.JsonRecords;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceException;
import io.slicewatch.wire.EventSchema;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What can be read of a post that is refused, so that its gap is as narrow as possible.
 *
 * <p>Each object is read alone: whole if it can be, else its keys, else only the declared types
 * that its text names. Text that names none holds no event that a rule could have used.
 */
final class RefusedBody implements PostLines {
  private static final Pattern EVENT = Pattern.compile("\"event\"\\s*:\\s*\"([^\"\\\\]*)\"");

  /** As in logfmt, or in a dictionary that Python has printed. */
  private static final Pattern OTHER_SYNTAX = Pattern.compile("event'?\\s*[=:]\\s*'?([\\w.-]+)");

  /** Leaves out the escape character, with which logs are coloured. */
  private static final Pattern CONTROL = Pattern.compile("[\\x00-\\x08\\x0e-\\x1a\\x1c-\\x1f]");

  private static final int FIRST_BYTES = 16;
  private static final int SAMPLE_BYTES = 1024;
  private static final int MOST_CONTROLS = 3;

  private static final Pattern ESCAPE = Pattern.compile("\\\\{1,7}+(?:u(\\p{XDigit}{4})|([/\"]))");
  private static final int MAX_SOURCES = 1000;

  /** Stands for a tag that could not be read, and so may be as far ahead as any. */
  private static final long ANY_TAG = Long.MAX_VALUE - 1;

  private final Declarations declared;
  private final @Nullable String source;
  private final Map<EventSchema, Integer> schemas = new LinkedHashMap<>();
  private final Map<String, List<Post.Line>> linesBySource = new LinkedHashMap<>();
  private final ByteArrayOutputStream values = new ByteArrayOutputStream();
  private final Predicate<String> mayEmit;
  private final Sources names = new Sources();
  private final RecordDecoder decoder;
  private int size;

  /**
   * Starts with no events.
   *
   * @param source every event's, if it is given
   * @param mayEmit the types that the sender's token allows. It can put no other in doubt
   */
  RefusedBody(Declarations declared, @Nullable String source, Predicate<String> mayEmit) {
    this.declared = declared;
    this.mayEmit = mayEmit;
    this.source = source;
    this.decoder = new RecordDecoder(declared, names);
  }

  /** Adds a body's events. */
  RefusedBody read(byte[] body) {
    if (isBinary(body)) {
      return unread(declared.schemas());
    }
    for (JsonRecords records = new JsonRecords(body); records.next(); ) {
      readRecord(records.text());
    }
    return this;
  }

  /** Compressed data and UTF-16 have a control character among their first bytes, or many. */
  static boolean isBinary(byte[] body) {
    return controlsIn(body, FIRST_BYTES) > 0 || controlsIn(body, SAMPLE_BYTES) > MOST_CONTROLS;
  }

  private static long controlsIn(byte[] body, int bytes) {
    String head = new String(body, 0, Math.min(bytes, body.length), ISO_8859_1);
    return CONTROL.matcher(head).results().count();
  }

  /**
   * Whether a record that has no type may be an event all the same, wrapped or spelt wrongly. A
   * type's name within a sentence, as a log has them, does not make it one.
   */
  static boolean mayHoldEvent(byte[] record, Declarations declared) {
    String text = unescaped(record);
    return Stream.concat(
            Stream.of(text.split("\"", -1)),
            OTHER_SYNTAX.matcher(text).results().map(match -> match.group(1)))
        .anyMatch(declared::hasTypeSpelt);
  }

  /** Adds any number of events of these types, of which nothing else is known. */
  RefusedBody unread(Collection<EventSchema> types) {
    addKeyless(types, ANY_TAG);
    return this;
  }

  @Override
  public List<EventSchema> schemas() {
    return List.copyOf(schemas.keySet());
  }

  @Override
  public Map<String, List<Post.Line>> linesBySource() {
    return linesBySource;
  }

  @Override
  public byte[] values() {
    return values.toByteArray();
  }

  /** Adds one record's events. */
  void readRecord(byte[] record) {
    Events events = decoder.events();
    int first = events.size();
    try {
      decoder.decode(record);
    } catch (TraceException wrong) {
      if (!decoder.salvageKeys()) {
        skim(unescaped(record));
      }
    }
    for (int i = first; i < events.size(); i++) {
      if (events.type(i) != Events.UNDECLARED
          && mayEmit.test(declared.schemas().get(events.type(i)).name())) {
        int schema = indexOf(declared.schemas().get(events.type(i)));
        int length = events.length(i);
        add(
            names.name(events.source(i)),
            new Post.Line(
                size++,
                schema,
                events.timeNs(i),
                events.tagNs(i),
                events.isLost(i),
                -1,
                values.size(),
                length));
        values.write(events.bytes(), events.offset(i), length);
      }
    }
  }

  /** Adds events of the types that a text names, which a tag in it may have moved ahead. */
  private void skim(String text) {
    addKeyless(typesNamedIn(text), text.contains("after") ? ANY_TAG : Post.ABSENT);
  }

  /** A type's name counts anywhere in the text, unless each object plainly has its "event". */
  private List<EventSchema> typesNamedIn(String text) {
    List<String> named = EVENT.matcher(text).results().map(match -> match.group(1)).toList();
    boolean isPlain = named.size() >= Math.max(1, text.chars().filter(c -> c == '{').count());
    Predicate<String> occurs = isPlain ? Set.copyOf(named)::contains : text::contains;
    boolean isUtf8 = text.indexOf('\uFFFD') < 0;
    return IntStream.range(0, declared.schemas().size())
        .filter(type -> !isSpeltPlainly(type, isUtf8) || occurs.test(declared.spelling(type)))
        .mapToObj(declared.schemas()::get)
        .toList();
  }

  /**
   * A search cannot rule out a spelling with quotes, backslashes or control characters, nor one
   * beyond ASCII in a text of another encoding.
   */
  private boolean isSpeltPlainly(int type, boolean isUtf8) {
    return declared
        .spelling(type)
        .chars()
        .noneMatch(c -> c < ' ' || c == '"' || c == '\\' || (c > '~' && !isUtf8));
  }

  private static String unescape(MatchResult escape) {
    String hex = escape.group(1);
    return Matcher.quoteReplacement(
        hex == null ? escape.group(2) : String.valueOf((char) HexFormat.fromHexDigits(hex)));
  }

  private static String unescaped(byte[] record) {
    return ESCAPE.matcher(new String(record, UTF_8)).replaceAll(RefusedBody::unescape);
  }

  private void addKeyless(Collection<EventSchema> types, long tagNs) {
    Set<String> added = new HashSet<>();
    for (EventSchema type : types) {
      if (mayEmit.test(type.name()) && added.add(type.name())) {
        add("", new Post.Line(size++, indexOf(type), Post.ABSENT, tagNs, true, -1, -1, 0));
      }
    }
  }

  private int indexOf(EventSchema schema) {
    return schemas.computeIfAbsent(schema, _ -> schemas.size());
  }

  private void add(String own, Post.Line line) {
    boolean fits = linesBySource.size() < MAX_SOURCES || linesBySource.containsKey(own);
    linesBySource
        .computeIfAbsent(source != null ? source : fits ? own : "", _ -> new ArrayList<>())
        .add(line);
  }
}
