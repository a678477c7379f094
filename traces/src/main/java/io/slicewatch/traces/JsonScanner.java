package io.slicewatch.traces;

import io.slicewatch.traces.Members.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON objects, and takes a short cut for the usual kind: flat, with no escapes.
 *
 * <p>The short cut only notes where names and values lie in the input. Whatever it does not
 * recognise, valid or not, goes to {@link GeneralJson}, so it has no error messages and no rare
 * cases of its own. It needs no bounds checks either: a piece ends with a line break, which is not
 * legal in a string or a number.
 */
final class JsonScanner extends Format.Scanner {
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final int UNUSUAL = -1;

  private final Members line;
  private final boolean oneLineEach;
  private @Nullable GeneralJson general;
  private Kind kind = Kind.NULL;

  JsonScanner(Members line, boolean oneLineEach) {
    this.line = line;
    this.oneLineEach = oneLineEach;
  }

  @Override
  boolean next() {
    while (at < end && bytes[at] != '{') {
      if (bytes[at] == '\n') {
        lines++;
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
    int after = flatObject(at + 1);
    at = after != UNUSUAL ? after : anyObject();
    return true;
  }

  private int anyObject() {
    int limit = oneLineEach ? at : end;
    while (limit < end && bytes[limit] != '\n') {
      limit++;
    }
    if (general == null) {
      general = new GeneralJson(line);
    }
    int after = general.read(bytes, at, limit);
    lines = recordLine;
    for (int i = at; !oneLineEach && i < after; i++) {
      lines += bytes[i] == '\n' ? 1 : 0;
    }
    return after;
  }

  /** Returns the offset after the object whose members start here, or {@link #UNUSUAL}. */
  private int flatObject(int start) {
    byte[] text = bytes;
    line.reset(text, text);
    int i = start;
    while (true) {
      int nameStart = skipSpace(i) + 1;
      int nameEnd = text[nameStart - 1] == '"' ? endOfString(text, nameStart) : UNUSUAL;
      int colon = nameEnd == UNUSUAL ? UNUSUAL : skipSpace(nameEnd + 1);
      if (colon == UNUSUAL || text[colon] != ':') {
        return UNUSUAL;
      }
      int valueStart = skipSpace(colon + 1);
      int quote = text[valueStart] == '"' ? 1 : 0;
      kind = Kind.STRING;
      int valueEnd = quote == 1 ? endOfString(text, valueStart + 1) : endOfScalar(valueStart);
      if (valueEnd == UNUSUAL) {
        return UNUSUAL;
      }
      int id = line.idOf(nameStart, nameEnd);
      line.add(id, nameStart, nameEnd, kind, valueStart + quote, valueEnd);
      i = skipSpace(valueEnd + quote);
      if (text[i++] != ',') {
        return text[i - 1] == '}' ? i : UNUSUAL;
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

  /** Looks at eight bytes at a time for a quote, a backslash or a control character. */
  private static int endOfString(byte[] text, int start) {
    for (int i = start; ; i += Long.BYTES) {
      long word = (long) NameTable.LONG.get(text, i);
      long quotes = (word ^ (ONES * '"')) - ONES;
      long backslashes = (word ^ (ONES * '\\')) - ONES;
      long found = (quotes | backslashes | (word - ONES * ' ')) & ~word & HIGH_BITS;
      if (found != 0) {
        int first = i + (Long.numberOfTrailingZeros(found) >>> 3);
        return text[first] == '"' ? first : UNUSUAL;
      }
    }
  }

  private int endOfScalar(int start) {
    return switch (bytes[start]) {
      case 't' -> endOfWord(start, "true", Kind.TRUE);
      case 'f' -> endOfWord(start, "false", Kind.FALSE);
      case 'n' -> endOfWord(start, "null", Kind.NULL);
      default -> endOfNumber(bytes[start] == '-' ? start + 1 : start);
    };
  }

  private int endOfWord(int start, String word, Kind itsKind) {
    kind = itsKind;
    for (int i = 1; i < word.length(); i++) {
      if (bytes[start + i] != word.charAt(i)) {
        return UNUSUAL;
      }
    }
    return start + word.length();
  }

  private int endOfNumber(int start) {
    int whole = bytes[start] == '0' ? start + 1 : endOfDigits(start);
    boolean fraction = whole != UNUSUAL && bytes[whole] == '.';
    kind = fraction ? Kind.FRACTION : Kind.WHOLE;
    return fraction ? endOfDigits(whole + 1) : whole;
  }

  private int endOfDigits(int start) {
    int i = start;
    while (bytes[i] >= '0' && bytes[i] <= '9') {
      i++;
    }
    return i == start ? UNUSUAL : i;
  }
}
