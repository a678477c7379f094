package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.engine.Sources;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceReader;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The events in a request's body, checked against the rules' declarations. */
final class PostedEvents implements PostLines {
  static final Pattern NAME = Pattern.compile("[A-Za-z]\\w{0,511}");
  private static final int MAX_SOURCES = 1000;

  private final Events events;
  private final Map<EventSchema, Integer> schemas = new LinkedHashMap<>();
  private final Map<String, List<Post.Line>> linesBySource = new LinkedHashMap<>();
  private final UndeclaredTypes undeclared = new UndeclaredTypes();

  /** The line on which each record starts. */
  private final List<Long> recordLines = new ArrayList<>();

  private int ignored;
  private int lost;

  /** Decodes a body, or refuses it. */
  PostedEvents(byte[] body, Declarations declared, PostOptions options) {
    String source = options.source();
    Sources names = new Sources();
    try {
      events = TraceReader.decodeJson(body, declared, names);
    } catch (TraceException e) {
      throw refusal(e);
    }
    List<String> eventNames = List.of();
    for (int i = 0; i < events.size(); i++) {
      String own = names.name(events.source(i));
      check(i, own, options);
      if (!events.isSequel(i)) {
        recordLines.add(events.line(i));
      }
      int number = recordLines.size() - 1;
      EventSchema schema;
      if (events.type(i) == Events.UNDECLARED) {
        eventNames = eventNames.isEmpty() ? eventNames(body) : eventNames;
        schema = undeclaredType(number < eventNames.size() ? eventNames.get(number) : "", declared);
      } else {
        schema = declared.schemas().get(events.type(i));
        lost += events.isLost(i) && !events.isSequel(i) ? 1 : 0;
      }
      boolean known = events.type(i) != Events.UNDECLARED;
      Post.Line line =
          new Post.Line(
              number,
              declare(schema),
              events.timeNs(i),
              events.tagNs(i),
              known && events.isLost(i),
              known ? events.traceOffset(i) : -1,
              known ? events.offset(i) : 0,
              known ? events.length(i) : 0,
              events.tagGiver(i));
      linesBySource
          .computeIfAbsent(source != null ? source : own, _ -> new ArrayList<>())
          .add(line);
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

  /** How many records there are. One may be several events. */
  int size() {
    return recordLines.size();
  }

  /**
   * The events of types that no rule file declares, or that fail their declarations' conditions.
   */
  int ignored() {
    return ignored;
  }

  /** The events that rehearse a drop. */
  int lost() {
    return lost;
  }

  long lineOf(int number) {
    return recordLines.get(number);
  }

  private void check(int event, String own, PostOptions options) {
    String source = options.source();
    boolean promises = options.ownTimes() != null;
    boolean timed = events.timeNs(event) != Events.ABSENT;
    if (timed && !promises && options.batching() == null) {
      throw refusal(
          event,
          "time",
          "needs the parameter max_delay_ms, which is how long the sender may hold an event. Or give source, incarnation, sequence and promise");
    } else if (!timed && promises) {
      throw refusal(
          event, "time", "is missing, and a source that gives promises gives every event a time");
    } else if (source != null && !own.isEmpty() && !own.equals(source)) {
      throw refusal(event, "source", "differs from the parameter source");
    } else if (own.getBytes(UTF_8).length > Protocol.MAX_NAME_BYTES) {
      throw refusal(event, "source", "is over " + Protocol.MAX_NAME_BYTES + " bytes");
    } else if (linesBySource.size() >= MAX_SOURCES && !linesBySource.containsKey(own)) {
      throw refusal(
          event, "source", "is one too many: a request takes " + MAX_SOURCES + " sources");
    } else if (events.type(event) != Events.UNDECLARED
        && events.length(event) > Protocol.MAX_EVENT_BYTES) {
      throw refusal(
          event, "", "the event's values are over " + Protocol.MAX_EVENT_BYTES + " bytes");
    }
  }

  /** An undeclared event is logged by its name alone, so that a later rule knows it has a past. */
  private EventSchema undeclaredType(String spelling, Declarations declared) {
    ignored++;
    // A type that JSON spells otherwise is not meant by its own name.
    return EventSchema.of(undeclared.nameFor(spelling, !declared.hasTypeNamed(spelling)));
  }

  private static List<String> eventNames(byte[] body) {
    List<String> names = new ArrayList<>();
    try (JsonParser json = Answer.JSON.createParser(body)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.START_OBJECT) {
          names.add(eventName(json));
        }
      }
    } catch (JacksonException e) {
      throw refusal(
          new TraceException(
              Math.max(1, e.getLocation() == null ? 1 : e.getLocation().getLineNr()),
              "",
              "this is not valid JSON"));
    }
    return names;
  }

  private static String eventName(JsonParser json) {
    String name = "";
    for (String member = json.nextName(); member != null; member = json.nextName()) {
      json.nextToken();
      name = member.equals("event") ? json.getValueAsString("") : name;
      json.skipChildren();
    }
    return name;
  }

  private HttpFailure refusal(int event, String field, String problem) {
    return refusal(new TraceException(events.line(event), field, problem));
  }

  private static HttpFailure refusal(TraceException e) {
    Map<String, Object> place =
        e.field().isEmpty()
            ? Map.of("line", e.line())
            : Map.of("line", e.line(), "field", e.field());
    return new HttpFailure(400, String.valueOf(e.getMessage()), place);
  }
}
