package io.slicewatch.traces;

/** JSON: one object a line, or objects that span lines, alone or in one array. */
final class JsonFormat implements Format {
  private final boolean oneLineEach;
  private final boolean isArray;
  private boolean arrayIsOpen;

  /** Decides from the start of the input, whose first character is at {@code first}. */
  JsonFormat(byte[] bytes, int first, int length) {
    int next = ValueParser.skipSpaces(bytes, first + 1, length);
    this.isArray = bytes[first] == '[';
    this.oneLineEach = !isArray && !(next < length && (bytes[next] == '\n' || bytes[next] == '\r'));
  }

  @Override
  public int cut(byte[] bytes, int length, boolean last) {
    if (!oneLineEach) {
      return cutBetweenObjects(bytes, length, last);
    }
    int cut = length;
    while (!last && cut > 0 && bytes[cut - 1] != '\n') {
      cut--;
    }
    return cut;
  }

  /** Also blanks the array's own brackets and commas, so that scanners see only objects. */
  private int cutBetweenObjects(byte[] bytes, int length, boolean last) {
    int cut = 0;
    int depth = 0;
    for (int at = 0; at < length; at++) {
      byte c = bytes[at];
      if (c == '"') {
        at = endOfString(bytes, at + 1, length);
      } else if (depth == 0 && isArray && (arrayIsOpen ? c == ',' || c == ']' : c == '[')) {
        arrayIsOpen = c != ']';
        bytes[at] = ' ';
      } else if (c == '{' || c == '[') {
        depth++;
      } else if ((c == '}' || c == ']') && depth > 0 && --depth == 0) {
        cut = at + 1;
      }
    }
    if (last && arrayIsOpen && cut == 0 && depth == 0) {
      throw new TraceException("the array has no closing ']': is the file cut short?");
    }
    return last && (!arrayIsOpen || cut == 0) ? length : cut;
  }

  @Override
  public boolean isUnfinished() {
    return arrayIsOpen;
  }

  /** A line break ends a string too, so that one missing quote cannot swallow the file. */
  static int endOfString(byte[] bytes, int start, int length) {
    int at = start;
    while (at < length && bytes[at] != '"' && bytes[at] != '\n') {
      at += bytes[at] == '\\' && at + 1 < length && bytes[at + 1] != '\n' ? 2 : 1;
    }
    return at;
  }

  @Override
  public Scanner scanner(Members line) {
    return new JsonScanner(line, oneLineEach);
  }
}
