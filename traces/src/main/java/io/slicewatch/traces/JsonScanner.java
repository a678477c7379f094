package io.slicewatch.traces;

import static io.slicewatch.traces.JsonText.UNUSUAL;

import io.slicewatch.traces.Members.Kind;
import java.util.Arrays;

/**
 * Reads JSON objects, and takes a short cut for those that are plainly valid.
 *
 * <p>The short cut only notes where names and values lie in the input. Whatever it does not
 * recognise, valid or not, goes to {@link GeneralJson}, so it has no error messages and no rare
 * cases of its own.
 */
final class JsonScanner extends Format.Scanner {
  private static final int MAX_DEPTH = 32;
  private static final byte[] TOMBSTONE = {'n', 'u', 'l', 'l'};

  private final Members line;
  private final boolean oneLineEach;

  /** What {@link #endOfValue} passed last. */
  private Kind kind = Kind.NULL;

  JsonScanner(Members line, boolean oneLineEach) {
    this.line = line;
    this.oneLineEach = oneLineEach;
  }

  /** Whether the rest of the line is {@code null}, as a Kafka export gives a deletion. */
  static boolean isTombstone(byte[] bytes, int at, int end) {
    int after = at + TOMBSTONE.length;
    return after <= end
        && Arrays.equals(bytes, at, after, TOMBSTONE, 0, TOMBSTONE.length)
        && (after == end || bytes[after] == '\n' || bytes[after] == '\r');
  }

  @Override
  boolean next() {
    while (at < end && bytes[at] != '{') {
      if (bytes[at] == '\n') {
        lines++;
      } else if (oneLineEach && isTombstone(bytes, at, end)) {
        at += TOMBSTONE.length - 1;
      } else if (bytes[at] != ' ' && bytes[at] != '\r' && bytes[at] != '\t') {
        recordLine = lines;
        throw new TraceException("expected a JSON object, which starts with '{'");
      }
      at++;
    }
    if (at == end) {
      return false;
    }
    recordLine = lines;
    int after = object(at + 1);
    at = after != UNUSUAL ? after : anyObject();
    return true;
  }

  private int anyObject() {
    int limit = oneLineEach ? at : end;
    while (limit < end && bytes[limit] != '\n') {
      limit++;
    }
    int after = line.general().read(bytes, at, limit);
    lines = recordLine;
    for (int i = at; !oneLineEach && i < after; i++) {
      lines += bytes[i] == '\n' ? 1 : 0;
    }
    return after;
  }

  /** Returns the offset after the object whose members start here, or {@link JsonText#UNUSUAL}. */
  private int object(int start) {
    byte[] text = bytes;
    line.reset(text, text);
    boolean escapes = false;
    int i = start;
    do {
      i = text[i] == '"' ? i : skipSpace(i);
      int nameStart = i + 1;
      int nameEnd = text[i] == '"' ? JsonText.plainEnd(text, nameStart) : i;
      if (text[nameEnd] != '"') {
        return UNUSUAL;
      }
      i = text[nameEnd + 1] == ':' ? nameEnd + 1 : skipSpace(nameEnd + 1);
      if (text[i++] != ':') {
        return UNUSUAL;
      }
      i = text[i] > ' ' ? i : skipSpace(i);
      int id = line.idOf(nameStart, nameEnd);
      int after;
      if (text[i] == '"') {
        after = JsonText.plainEnd(text, i + 1);
        boolean plain = text[after] == '"';
        after = plain ? after : JsonText.closingQuote(text, after);
        if (after == UNUSUAL) {
          return UNUSUAL;
        }
        escapes |= !plain;
        line.add(id, nameStart, nameEnd, Kind.STRING, i + 1, after++);
      } else {
        after = endOfValue(i, 0);
        if (after == UNUSUAL) {
          return UNUSUAL;
        }
        line.add(id, nameStart, nameEnd, kind, i, after);
      }
      i = text[after] > ' ' ? after : skipSpace(after);
    } while (text[i++] == ',');
    if (text[i - 1] != '}') {
      return UNUSUAL;
    } else if (escapes) {
      unescape();
    }
    if (line.hasPaths) {
      addNestedMembers();
    }
    return i;
  }

  private void addNestedMembers() {
    int linesSoFar = lines;
    for (int member = 0, own = line.count; member < own; member++) {
      if (line.kind(member) == Kind.OBJECT && line.isParent(line.id(member))) {
        addMembersOf(line.id(member), line.starts[member], 1);
      }
    }
    lines = linesSoFar;
  }

  /** Goes through a value that is known to be valid, if it is an object, for the declared paths. */
  private void addMembersOf(int parent, int start, int depth) {
    int i = bytes[start] == '{' ? skipSpace(start + 1) : start;
    while (bytes[i] == '"') {
      int nameEnd = JsonText.closingQuote(bytes, i + 1);
      int id = line.idInside(parent, i + 1, JsonText.unescape(bytes, i + 1, nameEnd));
      int value = skipSpace(skipSpace(nameEnd + 1) + 1);
      int after = endOfValue(value, 0);
      if (id >= 0 && bytes[value] == '"') {
        int textEnd = JsonText.unescape(bytes, value + 1, after - 1);
        line.addNested(id, depth, Kind.STRING, value + 1, textEnd);
      } else if (id >= 0) {
        line.addNested(id, depth, kind, value, after);
        if (line.isParent(id)) {
          addMembersOf(id, value, depth + 1);
        }
      }
      i = skipSpace(after);
      i = bytes[i] == ',' ? skipSpace(i + 1) : i;
    }
  }

  /** This changes the input, so it waits until Jackson cannot be needed. */
  private void unescape() {
    for (int member = 0; member < line.count; member++) {
      if (line.kind(member) == Kind.STRING) {
        line.ends[member] = JsonText.unescape(bytes, line.starts[member], line.ends[member]);
      }
    }
  }

  private int skipSpace(int start) {
    int i = start;
    while (bytes[i] <= ' ') {
      if (bytes[i] == '\n' && !oneLineEach && i < end) {
        lines++;
      } else if (bytes[i] != ' ' && bytes[i] != '\t' && bytes[i] != '\r') {
        break;
      }
      i++;
    }
    return i;
  }

  private int endOfValue(int start, int depth) {
    return switch (bytes[start]) {
      case '"' -> endOfString(start);
      case '{', '[' ->
          ofKind(
              bytes[start] == '{' ? Kind.OBJECT : Kind.ARRAY,
              depth < MAX_DEPTH ? endOfNest(start, depth) : UNUSUAL);
      case 't' -> ofKind(Kind.TRUE, JsonText.word(bytes, start, "true"));
      case 'f' -> ofKind(Kind.FALSE, JsonText.word(bytes, start, "false"));
      case 'n' -> ofKind(Kind.NULL, JsonText.word(bytes, start, "null"));
      default -> {
        int whole = JsonText.whole(bytes, start);
        int after = whole == UNUSUAL ? UNUSUAL : JsonText.fraction(bytes, whole);
        yield ofKind(after == whole ? Kind.WHOLE : Kind.FRACTION, after);
      }
    };
  }

  private int ofKind(Kind itsKind, int after) {
    kind = itsKind;
    return after;
  }

  private int endOfString(int start) {
    int quote = bytes[start] == '"' ? JsonText.closingQuote(bytes, start + 1) : UNUSUAL;
    return quote == UNUSUAL ? UNUSUAL : quote + 1;
  }

  /** Passes an object or an array, and checks it. */
  private int endOfNest(int start, int depth) {
    boolean isObject = bytes[start] == '{';
    int closer = isObject ? '}' : ']';
    int i = skipSpace(start + 1);
    if (bytes[i] == closer) {
      return i + 1;
    }
    do {
      if (isObject) {
        i = endOfString(skipSpace(i));
        i = i == UNUSUAL ? UNUSUAL : skipSpace(i);
        if (i == UNUSUAL || bytes[i++] != ':') {
          return UNUSUAL;
        }
      }
      i = endOfValue(skipSpace(i), depth + 1);
      if (i == UNUSUAL) {
        return UNUSUAL;
      }
      i = skipSpace(i);
    } while (bytes[i++] == ',');
    return bytes[i - 1] == closer ? i : UNUSUAL;
  }
}
