package io.slicewatch.traces;

import java.util.Arrays;

/**
 * Cuts a request's body into records without parsing them, so that a wrong one spoils no other.
 *
 * <p>The body is one array, objects that span lines, or lines. A record is an object up to its
 * closing brace, an array's other member, or any other text up to the end of its line. An object
 * that never closes keeps all that may be nested in it.
 */
public final class JsonRecords {
  private final byte[] body;
  private final boolean isArray;
  private final boolean objectsSpanLines;
  private boolean arrayIsOpen;

  /** Once an object has run to the end of the body, no other is followed that far in vain. */
  private boolean hasUnclosedObject;

  private int start;
  private int end;
  private long line = 1;

  public JsonRecords(byte[] body) {
    this.body = body;
    this.end = TraceInput.markLength(body);
    int first = skipBlanks(end);
    int inner = at(skipBlanks(first + 1));
    // A line of a log may start with a bracket too, as in "[INFO]", or be a lone brace.
    this.isArray =
        at(first) == '[' && (inner == '{' || inner == ']' || (inner == '"' && lastMark() == ']'));
    int second = at(ValueParser.skipSpaces(body, first + 1, body.length));
    this.objectsSpanLines =
        isArray
            || (at(first) == '{'
                && (inner == '"' || inner == '}')
                && (second == '\n' || second == '\r'));
  }

  /** Moves to the next record, or returns false at the end of the body. */
  public boolean next() {
    int next = skipBlanks(end);
    while (isArray && (arrayIsOpen ? at(next) == ',' || at(next) == ']' : at(next) == '[')) {
      arrayIsOpen = at(next) != ']';
      next = skipBlanks(next + 1);
    }
    for (; start < next; start++) {
      line += body[start] == '\n' ? 1 : 0;
    }
    end = at(start) == '{' ? endOfObject() : endOfText();
    return start < body.length;
  }

  public byte[] text() {
    return Arrays.copyOfRange(body, start, end);
  }

  /** The line on which the record starts, counted from 1. */
  public long line() {
    return line;
  }

  /** Whether the body ended inside its array. Ask after the last record. */
  public boolean isCutShort() {
    return arrayIsOpen;
  }

  private int endOfObject() {
    if (hasUnclosedObject) {
      return endOfDamagedObject();
    }
    int depth = 0;
    for (int i = start; i < body.length; i++) {
      i = body[i] == '"' ? JsonFormat.endOfString(body, i + 1, body.length) : i;
      int c = at(i);
      if (c == '\n' && !objectsSpanLines) {
        return i;
      }
      depth += c == '{' ? 1 : c == '}' ? -1 : 0;
      if (depth == 0) {
        return i + 1;
      }
    }
    hasUnclosedObject = objectsSpanLines && !isArray;
    return hasUnclosedObject ? endOfDamagedObject() : body.length;
  }

  /**
   * Where the object at {@link #start} closes, or else where a line starts with a brace that cannot
   * be one of its values.
   */
  private int endOfDamagedObject() {
    StringBuilder open = new StringBuilder("{");
    boolean mayBeValue = false;
    for (int i = start + 1; i < body.length; i++) {
      int c = at(i);
      if (open.isEmpty() || (c == '{' && !mayBeValue && at(i - 1) == '\n')) {
        return i;
      } else if (c == '"') {
        i = JsonFormat.endOfString(body, i + 1, body.length);
      } else if (c == '{' || c == '[') {
        open.append((char) c);
      } else if (c == '}' || c == ']') {
        open.setLength(open.length() - 1);
      }
      if (!isBlank(c)) {
        mayBeValue = c == ':' || c == '[' || (c == ',' && open.charAt(open.length() - 1) == '[');
      }
    }
    return body.length;
  }

  private int endOfText() {
    int i = start;
    while (i < body.length
        && body[i] != '\n'
        && !(arrayIsOpen && (body[i] == ',' || body[i] == ']'))) {
      i =
          1
              + (arrayIsOpen && body[i] == '"'
                  ? JsonFormat.endOfString(body, i + 1, body.length)
                  : i);
    }
    return Math.min(i, body.length);
  }

  /** The last byte that is not blank, or -1. */
  private int lastMark() {
    int i = body.length - 1;
    while (i >= 0 && isBlank(at(i))) {
      i--;
    }
    return i < 0 ? -1 : at(i);
  }

  private int skipBlanks(int from) {
    int i = from;
    while (isBlank(at(i))) {
      i++;
    }
    return i;
  }

  private static boolean isBlank(int c) {
    return c == ' ' || c == '\n' || c == '\r' || c == '\t';
  }

  /** The byte at an offset, or -1 beyond the end. */
  private int at(int offset) {
    return offset < body.length ? body[offset] & 0xFF : -1;
  }
}
