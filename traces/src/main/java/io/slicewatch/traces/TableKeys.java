package io.slicewatch.traces;

import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.wire.EventSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds keys that a spreadsheet or an export has changed, and that would split one slice or merge
 * several without a word.
 *
 * <p>{@code 17.0} may be the key 17 after a trip through floating point, or a version number. It is
 * taken as it is unless keys of the same name are also written as plain digits. That needs two
 * lines remembered for each name, where comparing the keys themselves would need them all.
 */
final class TableKeys {
  private static final String FIX = "Export the column as text, or pass --exact-keys";
  private static final Pattern FORMATTED =
      Pattern.compile("-?\\d+[.,]0+|-?[1-9]\\d{0,2}(,\\d{3})+(\\.0+)?|'\\d+|=\"\\d+\"");
  private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d\\d");
  private static final Set<String> NO_VALUE =
      Set.of("NULL", "\\N", "NaN", "#N/A", "#REF!", "#VALUE!", "#NAME?");
  private static final int LONGEST_CHECKED = 32;

  private record Sighting(long line, String column, String key) {
    Sighting movedBy(long lines) {
      return new Sighting(line + lines, column, key);
    }
  }

  /** The first key of each name that is plain digits, and the first that is a formatted number. */
  private final Map<String, Sighting> plain = new HashMap<>();

  private final Map<String, Sighting> formatted = new HashMap<>();

  /** Looks at a cell that holds this field, on a line that is counted from 0. */
  void see(EventSchema.Field field, Members line, int member, int lineOffset) {
    byte[] bytes = line.bytes;
    int start = line.starts[member];
    int end = line.ends[member];
    int at = bytes[start] == '-' && end - start > 1 ? start + 1 : start;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    if (at == end) {
      note(plain, field, line, member, lineOffset);
    } else if (end - start <= LONGEST_CHECKED && mayBeDamaged(bytes, start, at, end)) {
      String key = line.text(member);
      if (NO_VALUE.contains(key)) {
        throw line.wrong(
            member, "which is how exports write no value. If it is a key, pass --exact-keys");
      } else if (ROUNDED.matcher(key).matches()) {
        throw line.wrong(member, "which has lost its last digits. " + FIX);
      } else if (!formatted.containsKey(field.name()) && FORMATTED.matcher(key).matches()) {
        note(formatted, field, line, member, lineOffset);
      }
    }
  }

  /** Whether a member is a cell that holds, without quotes, what exports write for no value. */
  static boolean meansNoValue(Members line, int member) {
    int start = line.starts[member];
    int length = line.ends[member] - start;
    return line.kind(member) == Members.Kind.CELL
        && (length == "NULL".length() || length == "\\N".length())
        && (line.bytes[start] == 'N' || line.bytes[start] == '\\')
        && (start == 0 || line.bytes[start - 1] != '"')
        && NO_VALUE.contains(line.text(member));
  }

  static void refuseNoValue(Members line, int member) {
    if (meansNoValue(line, member)) {
      throw line.wrong(
          member,
          "which is how exports write no value: export that as an empty cell. If it is text, put it"
              + " in quotes or pass --exact-keys");
    }
  }

  /** Spares most keys the patterns. {@code at} is where the digits that a key starts with end. */
  private static boolean mayBeDamaged(byte[] bytes, int start, int at, int end) {
    return switch (bytes[at]) {
      case '.', ',' -> at > start && bytes[end - 1] <= '9' && !hasSecondPoint(bytes, at, end);
      case 'e', 'E' -> at == start + 1 && bytes[at + 1] == '+';
      case '\'', '=', '#', '\\' -> at == start;
      case 'N' -> at == start && end - start <= "NULL".length();
      default -> false;
    };
  }

  /** As an IP address has. */
  private static boolean hasSecondPoint(byte[] bytes, int first, int end) {
    int at = first + 1;
    while (at < end && bytes[at] != '.') {
      at++;
    }
    return at < end && bytes[first] == '.';
  }

  private static void note(
      Map<String, Sighting> first, EventSchema.Field field, Members line, int member, int offset) {
    if (!first.containsKey(field.name())) {
      first.put(field.name(), new Sighting(offset + 1L, line.name(member), line.text(member)));
    }
  }

  /**
   * Takes over what was seen in the next piece of the input, which has this many lines before it.
   */
  void takeFrom(TableKeys piece, long linesBefore) {
    piece.plain.forEach((name, seen) -> plain.putIfAbsent(name, seen.movedBy(linesBefore)));
    piece.formatted.forEach((name, seen) -> formatted.putIfAbsent(name, seen.movedBy(linesBefore)));
    piece.plain.clear();
    piece.formatted.clear();
  }

  /** Refuses a table that writes the keys of one name in both ways. */
  void checkAllSeen() {
    formatted.forEach((name, odd) -> {
      Sighting usual = plain.get(name);
      if (usual != null) {
        throw new TraceException(
            odd.line(),
            odd.column(),
            "is %s, but line %d has the key %s. Keys are compared as text, so 17 and 17.0 would be two. %s"
                .formatted(
                    RuleText.quote(odd.key()), usual.line(), RuleText.quote(usual.key()), FIX));
      }
    });
  }
}
