package io.slicewatch.traces;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * Takes events out of the JSON that wraps them, in bounded memory, and gives them as lines.
 *
 * <p>Each starts on the line that it had, so that errors name that. Where several shared a line,
 * each gets the next one.
 */
public final class Unwrapper extends ChunkedInput {
  private static final ObjectReader TREES =
      ExactJson.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final InputStream wrapped;
  private final @Nullable String member;
  private final @Nullable ChangeExport changes;
  private @Nullable JsonParser parser;
  private long eventLine;
  private long nextLine = 1;
  private boolean hasFoundMember;

  private Unwrapper(InputStream wrapped, TraceOptions options, ChangeExport changes) {
    this.wrapped = wrapped;
    this.member = options.eventsIn();
    this.changes = Boolean.TRUE.equals(options.isDebezium()) ? changes : null;
  }

  /** Gives the input itself, unless the options say that its events are wrapped. */
  static InputStream of(InputStream input, TraceOptions options, ChangeExport changes) {
    return options.wrapsEvents() ? new Unwrapper(input, options, changes) : input;
  }

  /**
   * Gives the events that one record wraps.
   *
   * @throws TraceException if it is not laid out as the options say
   */
  public static List<byte[]> eventsOf(byte[] record, TraceOptions options) {
    Unwrapper unwrapper =
        new Unwrapper(new ByteArrayInputStream(record), options, new ChangeExport(options));
    List<byte[]> events = new ArrayList<>();
    try {
      for (byte[] event = unwrapper.nextEvent(); event != null; event = unwrapper.nextEvent()) {
        events.add(event);
      }
    } catch (IOException e) {
      throw new TraceException("a record must be JSON in UTF-8");
    }
    if (events.isEmpty() && !unwrapper.hasFoundMember) {
      throw new TraceException("a record must be one JSON object");
    }
    return events;
  }

  private byte @Nullable [] nextEvent() throws IOException {
    try {
      parser = parser != null ? parser : TREES.createParser(wrapped);
      while (findEvent(parser)) {
        eventLine = parser.currentTokenLocation().getLineNr();
        JsonNode value = TREES.readTree(parser);
        JsonNode event = changes != null ? changes.eventOf(value) : value;
        if (event != null) {
          return ExactJson.MAPPER.writeValueAsBytes(event);
        }
      }
      return null;
    } catch (JacksonIOException e) {
      throw requireNonNull(e.getCause());
    } catch (JacksonException e) {
      long line = e.getLocation() != null ? e.getLocation().getLineNr() : eventLine;
      throw TraceException.inWholeInput(line, "this is not JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      throw TraceException.inWholeInput(eventLine, String.valueOf(e.getMessage()));
    }
  }

  /** Moves to the start of the next event, or returns false at the end of the input. */
  private boolean findEvent(JsonParser json) {
    for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
      eventLine = json.currentTokenLocation().getLineNr();
      int depth = json.streamReadContext().getNestingDepth();
      switch (token) {
        case START_OBJECT -> {
          if (member == null || depth > 1) {
            return true;
          }
          hasFoundMember = false;
        }
        case PROPERTY_NAME -> {
          if (json.currentName().equals(member)) {
            hasFoundMember = true;
          } else {
            json.nextToken();
            json.skipChildren();
          }
        }
        case END_OBJECT -> require(hasFoundMember);
        case START_ARRAY -> require(depth == (member == null ? 1 : 2));
        case END_ARRAY -> {}
        // A tombstone is exported as null.
        default -> require(token == JsonToken.VALUE_NULL && depth == 0);
      }
    }
    return false;
  }

  private void require(boolean isAsExpected) {
    if (!isAsExpected) {
      throw new IllegalArgumentException(
          member == null
              ? "expected a JSON object, which starts with '{'"
              : "expected an object whose member '"
                  + member
                  + "' is an event, or an array of them");
    }
  }

  @Override
  byte @Nullable [] nextChunk() throws IOException {
    byte[] event = nextEvent();
    if (event == null) {
      return null;
    }
    ByteArrayOutputStream lines = new ByteArrayOutputStream(event.length + 1);
    for (; nextLine < eventLine; nextLine++) {
      lines.write('\n');
    }
    lines.writeBytes(event);
    lines.write('\n');
    nextLine++;
    return lines.toByteArray();
  }
}
