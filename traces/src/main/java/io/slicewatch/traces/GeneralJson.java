package io.slicewatch.traces;

import io.slicewatch.traces.Members.Kind;
import io.slicewatch.wire.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Reads any one JSON object with Jackson, which is loaded only when a trace has such a line. */
final class GeneralJson {
  private static final int MAX_NESTING = 500;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING)
                  .maxNumberLength(Pieces.MAX_RECORD_BYTES)
                  .build())
          .build();

  private record Nested(int id, int depth, Kind kind, int start, int end) {}

  private final Members line;
  private final List<Nested> nested = new ArrayList<>();
  private byte[] unescaped = new byte[1024];
  private int size;
  private byte[] input = {};
  private int inputStart;

  GeneralJson(Members line) {
    this.line = line;
  }

  /** Puts the object that starts at {@code start} in the members, and returns its end. */
  int read(byte[] bytes, int start, int limit) {
    size = 0;
    input = bytes;
    inputStart = start;
    nested.clear();
    line.reset(unescaped, unescaped);
    if (limit - start > 1 && bytes[start + 1] == 0) {
      throw new TraceException("this is UTF-16 with no byte-order mark: save the file as UTF-8");
    }
    try (JsonParser json =
        JSON.createParser(ObjectReadContext.empty(), bytes, start, limit - start)) {
      json.nextToken();
      while (json.nextToken() == JsonToken.PROPERTY_NAME) {
        member(json, Declarations.NONE, 0);
      }
      addNested();
      return start + (int) json.currentLocation().getByteOffset();
    } catch (StreamConstraintsException e) {
      throw new TraceException(
          "this is over a limit: JSON nests up to " + MAX_NESTING + " deep, with names of 50 KB");
    } catch (JacksonException e) {
      int lineInObject = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
      String cause = e.getOriginalMessage().replaceAll(" \\(start marker.*|: enable `.*", "");
      throw new TraceException(lineInObject, "", "this is not valid JSON: " + cause);
    }
  }

  /**
   * Adds the members of the JSON object that a member's text is, and returns false if it is none.
   * Text that is blank or {@code null} has no members.
   */
  boolean readInside(int member, int depth) {
    input = Arrays.copyOfRange(line.bytes, line.starts[member], line.ends[member]);
    inputStart = 0;
    nested.clear();
    // The line may still lie in the input, which has no room for more.
    unescaped = line.copyOut();
    size = unescaped.length - Pieces.PADDING;
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), input)) {
      JsonToken first = json.nextToken();
      while (first == JsonToken.START_OBJECT && json.nextToken() == JsonToken.PROPERTY_NAME) {
        member(json, line.id(member), depth);
      }
      boolean isObject = first == JsonToken.START_OBJECT;
      if (!(isObject || first == null || first == JsonToken.VALUE_NULL)
          || json.nextToken() != null) {
        return false;
      }
    } catch (JacksonException notJson) {
      return false;
    }
    addNested();
    return true;
  }

  private void addNested() {
    nested.forEach(
        one -> line.addNested(one.id(), one.depth(), one.kind(), one.start(), one.end()));
  }

  /**
   * Reads a member of the line itself, or of the nested object that has the name {@code parent}.
   */
  private void member(JsonParser json, int parent, int depth) {
    int nameStart = size;
    boolean named = append(json.currentName());
    int nameEnd = size;
    int id = depth == 0 ? line.idOf(nameStart, nameEnd) : line.idInside(parent, nameStart, nameEnd);
    JsonToken token = json.nextToken();
    Kind kind =
        switch (token) {
          case VALUE_STRING -> Kind.STRING;
          case VALUE_NUMBER_INT -> Kind.WHOLE;
          case VALUE_NUMBER_FLOAT -> Kind.FRACTION;
          case VALUE_TRUE -> Kind.TRUE;
          case VALUE_FALSE -> Kind.FALSE;
          case VALUE_NULL -> Kind.NULL;
          case START_OBJECT -> Kind.OBJECT;
          default -> Kind.ARRAY;
        };
    if (token.isScalarValue() && !append(json.getString())) {
      kind = Kind.BROKEN;
    }
    if (token == JsonToken.START_ARRAY && id >= 0) {
      // A sum reads an array from its text.
      int first = (int) json.currentTokenLocation().getByteOffset();
      json.skipChildren();
      int length = (int) json.currentLocation().getByteOffset() - first;
      append(new String(input, inputStart + first, length, StandardCharsets.UTF_8));
    }
    if (depth == 0) {
      line.add(id, nameStart, nameEnd, kind, nameEnd, size);
    } else if (id >= 0 && named) {
      nested.add(new Nested(id, depth, kind, nameEnd, size));
    }
    if (token == JsonToken.START_OBJECT && line.isParent(id)) {
      while (json.nextToken() == JsonToken.PROPERTY_NAME) {
        member(json, id, depth + 1);
      }
    } else {
      json.skipChildren();
    }
  }

  private boolean append(String text) {
    int room = size + 3 * text.length() + Pieces.PADDING;
    if (room > unescaped.length) {
      unescaped = Arrays.copyOf(unescaped, Math.max(room, 2 * unescaped.length));
      line.bytes = unescaped;
      line.nameBytes = unescaped;
    }
    int end = Utf8.encode(text, unescaped, size, unescaped.length);
    size = Math.max(size, end);
    return end >= 0;
  }
}
