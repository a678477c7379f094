package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.engine.Sources;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.JsonRecords;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceException;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The events in a request's body, checked against the rules' declarations.
 *
 * <p>A log shipper sends whatever its files hold, and can mend nothing. So unless a post numbers
 * its records, one that is no event is left out, and the others are taken. So is a wrong event, if
 * its sender {@linkplain PostOptions#mayBeShipped may be a shipper}.
 */
final class PostedEvents implements PostLines {
  static final Pattern NAME = Pattern.compile("[A-Za-z]\\w{0,511}");
  private static final Pattern NULL_TYPE = Pattern.compile("\"event\"\\s*:\\s*null");
  private static final int MAX_SOURCES = 1000;

  /** An answer says what is wrong with this many records. */
  private static final int MAX_PROBLEMS = 100;

  private final Declarations declared;
  private final PostOptions options;
  private final Supplier<RefusedBody> newGap;
  private final Sources names = new Sources();
  private final RecordDecoder decoder;
  private final Events events;
  private final Map<EventSchema, Integer> schemas = new LinkedHashMap<>();
  private final Map<String, List<Post.Line>> linesBySource = new LinkedHashMap<>();
  private final UndeclaredTypes undeclared = new UndeclaredTypes();

  /** The line on which each record starts, for those that are passed on. */
  private final List<Long> recordLines = new ArrayList<>();

  /** What is wrong with the first {@link #malformed} records. */
  private final List<TraceException> problems = new ArrayList<>();

  private final Set<String> typesLeftOut = new TreeSet<>();
  private @Nullable RefusedBody gap;
  private @Nullable TraceException firstTypeless;
  private boolean hasObject;
  private int malformed;
  private int typeless;
  private int unwanted;
  private int wanted;
  private int lost;

  /**
   * Decodes a body, or refuses it.
   *
   * @param newGap makes what is to hold the records that are left out, and may have been events
   */
  PostedEvents(
      byte[] body,
      Declarations declared,
      PostOptions options,
      int maxItemBytes,
      Supplier<RefusedBody> newGap) {
    this.declared = declared;
    this.options = options;
    this.newGap = newGap;
    this.decoder = new RecordDecoder(declared, names);
    this.events = decoder.events();
    decoder.limitItems(maxItemBytes);
    JsonRecords records = new JsonRecords(body);
    while (records.next()) {
      read(records.text(), records.line());
    }
    if (records.isCutShort()) {
      throw refusal(new TraceException(records.line(), "", "the array has no closing ']'"));
    } else if (malformed + typeless > 0 && size() == 0 && RefusedBody.isBinary(body)) {
      throw refusal(
          new TraceException(
              1, "", "this is not JSON in UTF-8. The only compression is gzip or deflate"));
    } else if (malformed > 0 && wanted == 0) {
      throw refusal(problems.getFirst());
    } else if (firstTypeless != null && size() == 0 && !(hasObject && options.mayBeShipped())) {
      throw refusal(firstTypeless);
    }
    if (unwanted > 0 && options.holdsEvents()) {
      dateUntimedNames();
    }
  }

  private void read(byte[] record, long line) {
    int first = events.size();
    try {
      decoder.decode(record);
      for (int event = first; event < events.size(); event++) {
        check(event);
      }
    } catch (TraceException wrong) {
      if (decoder.hasLackedRoom()) {
        throw BodyLimit.tooManyItems();
      }
      boolean isUnwanted =
          first < events.size()
              ? events.type(first) == Events.UNDECLARED
              : decoder.lastType() == Events.UNDECLARED && !wrong.field().equals("event");
      if (options.incarnation() != null) {
        throw refusal(wrong.movedBy(line - 1));
      } else if (isUnwanted) {
        recordLines.add(line);
        addUnwanted("", Post.ABSENT, Post.ABSENT, Tags.NOBODY);
      } else {
        leaveOut(record, wrong.movedBy(line - 1));
      }
      return;
    }
    recordLines.add(line);
    for (int event = first; event < events.size(); event++) {
      add(event);
    }
  }

  private void leaveOut(byte[] record, TraceException problem) {
    boolean isObject = decoder.lastWasObject();
    String text = new String(record, UTF_8).strip();
    boolean isEvent =
        decoder.lastType() != RecordDecoder.ANY_TYPE || (!isObject && text.contains("\"event\""));
    if (isEvent && !options.mayBeShipped()) {
      throw refusal(problem);
    }
    // Broken JSON, or a null, may be an event that its sender failed to write.
    boolean isBroken =
        isObject ? NULL_TYPE.matcher(text).find() : text.startsWith("{") || text.equals("null");
    if (isEvent || isBroken || RefusedBody.mayHoldEvent(record, declared)) {
      gap = gap != null ? gap : newGap.get();
      gap.readRecord(record);
      typesLeftOut.addAll(decoder.lastEventNames());
      if (malformed++ < MAX_PROBLEMS) {
        problems.add(problem);
      }
    } else {
      typeless++;
      hasObject |= isObject;
      firstTypeless = firstTypeless != null ? firstTypeless : problem;
    }
  }

  private void add(int event) {
    String source = names.name(events.source(event));
    if (events.type(event) == Events.UNDECLARED) {
      addUnwanted(source, events.timeNs(event), events.tagNs(event), events.tagGiver(event));
      return;
    }
    wanted += events.isSequel(event) ? 0 : 1;
    lost += events.isLost(event) && !events.isSequel(event) ? 1 : 0;
    linesOf(source)
        .add(
            new Post.Line(
                size() - 1,
                declare(declared.schemas().get(events.type(event))),
                events.timeNs(event),
                events.tagNs(event),
                events.isLost(event),
                events.traceOffset(event),
                events.offset(event),
                events.length(event),
                events.tagGiver(event)));
  }

  /** An undeclared event is logged by its name alone, so that a later rule knows it has a past. */
  private void addUnwanted(String source, long timeNs, long tagNs, long tagGiver) {
    unwanted++;
    String spelling = decoder.lastSpelling();
    // A type that JSON spells otherwise is not meant by its own name.
    int schema =
        declare(EventSchema.of(undeclared.nameFor(spelling, !declared.hasTypeNamed(spelling))));
    linesOf(source)
        .add(new Post.Line(size() - 1, schema, timeNs, tagNs, false, -1, 0, 0, tagGiver));
  }

  private List<Post.Line> linesOf(String own) {
    return linesBySource.computeIfAbsent(
        requireNonNullElse(options.source(), own), _ -> new ArrayList<>());
  }

  /**
   * Gives undeclared events that have no time the post's earliest. If they were stamped on arrival,
   * they would move their source's later events to that time too.
   */
  private void dateUntimedNames() {
    long earliestNs =
        linesBySource.values().stream()
            .flatMap(List::stream)
            .mapToLong(Post.Line::timeNs)
            .filter(timeNs -> timeNs != Post.ABSENT)
            .min()
            .orElse(Post.ABSENT);
    for (List<Post.Line> lines : linesBySource.values()) {
      lines.replaceAll(line ->
          line.timeNs() != Post.ABSENT
              ? line
              : new Post.Line(
                  line.number(),
                  line.schema(),
                  earliestNs,
                  line.tagNs(),
                  false,
                  -1,
                  0,
                  0,
                  line.tagGiver()));
    }
  }

  /** Adds a type to those that the post declares, and gives its index. */
  int declare(EventSchema schema) {
    return schemas.computeIfAbsent(schema, _ -> schemas.size());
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
    return events.bytes();
  }

  /** How many records are passed on. One may be several events. */
  int size() {
    return recordLines.size();
  }

  /** How many records of declared types are passed on, each of which may be several events. */
  int wanted() {
    return wanted;
  }

  /** The records that have no type, and are not passed on. */
  int typeless() {
    return typeless;
  }

  /**
   * Those, and the events of types that no rule file declares, or that fail their declarations'
   * conditions.
   */
  int ignored() {
    return typeless + unwanted;
  }

  /** The events that rehearse a drop. */
  int lost() {
    return lost;
  }

  /** How many records are left out as wrong. */
  int malformed() {
    return malformed;
  }

  /** What is wrong with the first of those. */
  List<TraceException> problems() {
    return problems;
  }

  /** The declared types that those plainly have. */
  Set<String> typesLeftOut() {
    return typesLeftOut;
  }

  /** What can be read of those, or null if there are none. */
  @Nullable RefusedBody gap() {
    return gap;
  }

  long lineOf(int number) {
    return recordLines.get(number);
  }

  private void check(int event) {
    String source = options.source();
    String own = names.name(events.source(event));
    boolean promises = options.ownTimes() != null;
    boolean timed = events.timeNs(event) != Events.ABSENT;
    boolean isDeclared = events.type(event) != Events.UNDECLARED;
    if (timed && !promises && options.batching() == null) {
      throw wrong(
          "time",
          "needs the parameter max_delay_ms, which is how long the sender may hold an event. Or give source, incarnation, sequence and promise");
    } else if (!timed && promises) {
      throw wrong("time", "is missing, and a source that gives promises gives every event a time");
    } else if (!timed && isDeclared && options.holdsEvents()) {
      throw wrong(
          "time",
          "is missing, and with max_delay_ms the post's arrival cannot stand for it. If the sender calls it 'date' or '@timestamp', have it rename that");
    } else if (source != null && !own.isEmpty() && !own.equals(source)) {
      throw wrong("source", "differs from the parameter source");
    } else if (linesBySource.size() >= MAX_SOURCES && !linesBySource.containsKey(own)) {
      throw wrong("source", "is one too many: a request takes " + MAX_SOURCES + " sources");
    } else if (isDeclared && events.length(event) > Protocol.MAX_EVENT_BYTES) {
      throw wrong("", "the event's values are over " + Protocol.MAX_EVENT_BYTES + " bytes");
    }
  }

  private static TraceException wrong(String field, String problem) {
    return new TraceException(1, field, problem);
  }

  private static HttpFailure refusal(TraceException e) {
    Map<String, Object> place =
        e.field().isEmpty()
            ? Map.of("line", e.line())
            : Map.of("line", e.line(), "field", e.field());
    return new HttpFailure(400, String.valueOf(e.getMessage()), place);
  }
}
