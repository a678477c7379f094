package io.slicewatch.traces;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.FieldPath;
import io.slicewatch.traces.Members.Kind;
import io.slicewatch.wire.Utf8;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A value that lies inside a member. It becomes a member too, once it is looked for. */
sealed interface MemberPart {
  /** OpenTelemetry's conventions make these arrays, since a header may be given several times. */
  Pattern CAPTURED_HEADER = Pattern.compile("\\.(header|metadata)\\.");

  /** The number of the name of the member that it lies in. */
  int wholeId();

  /**
   * Adds it to a line under a name, and returns the new member, or {@link Members#ABSENT}.
   *
   * @throws TraceException if it may be there, but cannot be read
   */
  int take(Members line, int whole, int id);

  static String nameOf(FieldPath path) {
    return path.pattern() == null ? path.member() : path.member() + " like " + path.pattern();
  }

  /** Notes the parts that an event's spellings lead through, by the numbers of their names. */
  static void note(EventDeclaration event, NameTable members, Map<Integer, MemberPart> parts) {
    if (event.items() != null) {
      note(new FieldPath(event.items(), null), null, members, parts);
    }
    for (int field = 0; field < event.fieldSpellings().size(); field++) {
      note(FieldLayout.pathOf(event, field), event.items(), members, parts);
    }
  }

  private static void note(
      FieldPath path, @Nullable String items, NameTable members, Map<Integer, MemberPart> parts) {
    String array = path.array();
    String insideItem = FieldPath.insideItem(path.member(), items);
    if (items != null && insideItem != null) {
      parts.put(members.add(path.member()), new OfItem(members.add(items), insideItem));
    } else if (array != null) {
      parts.put(
          members.add(path.member()),
          new Element(members.add(array), path.member().substring(array.length())));
    }
    if (path.pattern() != null) {
      parts.computeIfAbsent(
          members.add(nameOf(path)),
          _ -> Like.of(members.add(path.member()), String.valueOf(path.pattern())));
    }
  }

  /** The string in an array of one, or else the array itself. */
  static int onlyElement(Members line, int array) {
    JsonNode tree = Element.treeOf(line, array);
    return tree.size() == 1 && tree.get(0).isString() && !tree.equals(UnknownValue.node())
        ? line.addPart(Declarations.NONE, Kind.STRING, tree.get(0).asString())
        : array;
  }

  /** The value of a captured header that has only one, however often, or else the member itself. */
  static int headerValue(Members line, int member) {
    if (line.kind(member) != Kind.ARRAY || !CAPTURED_HEADER.matcher(line.name(member)).find()) {
      return member;
    }
    JsonNode tree = Element.treeOf(line, member);
    JsonNode first = tree.path(0);
    return first.isValueNode()
            && !first.isNull()
            && !tree.equals(UnknownValue.node())
            && tree.valueStream().allMatch(first::equals)
        ? line.addPart(Declarations.NONE, Element.kindOf(first), first.asString())
        : member;
  }

  private static void requireUtf8(Members line, int member) {
    if (!Utf8.isValid(line.bytes, line.starts[member], line.ends[member] - line.starts[member])) {
      throw line.wrong(member, ValueParser.NOT_UTF8);
    }
  }

  /**
   * What an index leads to.
   *
   * @param path from the array on, such as {@code [0].account}
   */
  record Element(int wholeId, String path) implements MemberPart {
    private static JsonNode treeOf(Members line, int member) {
      requireUtf8(line, member);
      return ArraySums.treeOf(line, member);
    }

    @Override
    public int take(Members line, int whole, int id) {
      boolean isBlank = line.kind(whole) == Kind.STRING && line.text(whole).isBlank();
      return isBlank
          ? Members.ABSENT
          : follow(line, treeOf(line, whole), line.name(whole), path, id);
    }

    /** Adds what a path leads to from a value, which errors call by a name. */
    private static int follow(Members line, JsonNode start, String name, String path, int id) {
      JsonNode value = start;
      for (String rest = path; !rest.isEmpty() && !value.isNull(); ) {
        value = value.isString() ? ArraySums.heldBy(value) : value;
        if (value.isNull() || (value.isContainer() && value.isEmpty())) {
          return Members.ABSENT;
        }
        boolean isIndex = rest.charAt(0) == '[';
        if (isIndex ? !value.isArray() || value.equals(UnknownValue.node()) : !value.isObject()) {
          throw new TraceException(
              1,
              name + path.substring(0, path.length() - rest.length()),
              "is %s, but %s leads into %s"
                  .formatted(describe(value), rest, isIndex ? "an array" : "an object"));
        }
        int end = isIndex ? rest.indexOf(']') + 1 : endOfName(value, rest);
        value =
            isIndex
                ? value.path(Integer.parseInt(rest, 1, end - 1, 10))
                : value.path(rest.substring(1, end));
        if (value.isMissingNode()) {
          return Members.ABSENT;
        }
        rest = rest.substring(end);
      }
      return line.addPart(
          id, kindOf(value), value.isString() ? value.asString() : value.toString());
    }

    private static String describe(JsonNode value) {
      if (value.equals(UnknownValue.node())) {
        return UnknownValue.DESCRIPTION;
      }
      return switch (value.getNodeType()) {
        case OBJECT -> "an object";
        case ARRAY -> "an array";
        case STRING -> "a string";
        case NUMBER -> "a number";
        case BOOLEAN -> value.toString();
        default -> "no array";
      };
    }

    /** The longest name that the object has counts, since a name may have dots itself. */
    private static int endOfName(JsonNode object, String rest) {
      int end = rest.indexOf('[') < 0 ? rest.length() : rest.indexOf('[');
      while (!object.has(rest.substring(1, end)) && rest.lastIndexOf('.', end - 1) > 0) {
        end = rest.lastIndexOf('.', end - 1);
      }
      return end;
    }

    private static Kind kindOf(JsonNode value) {
      return switch (value.getNodeType()) {
        case STRING -> Kind.STRING;
        case NUMBER -> value.isIntegralNumber() ? Kind.WHOLE : Kind.FRACTION;
        case BOOLEAN -> value.asBoolean() ? Kind.TRUE : Kind.FALSE;
        case NULL -> Kind.NULL;
        case OBJECT -> Kind.OBJECT;
        default -> Kind.ARRAY;
      };
    }
  }

  /**
   * The item of an array that is being read as an event, or a value inside it.
   *
   * @param path from the item on, such as {@code .sku}
   */
  record OfItem(int wholeId, String path) implements MemberPart {
    /** Gives the items of a line's array. Null has none, as Go writes an empty slice. */
    static JsonNode itemsOf(Members line, int array) {
      JsonNode items = Element.treeOf(line, array);
      if (line.kind(array) != Kind.NULL
          && (!items.isArray() || items.equals(UnknownValue.node()))) {
        throw line.wrong(array, "but 'each' needs an array");
      }
      return items;
    }

    @Override
    public int take(Members line, int whole, int id) {
      Members.Item item = line.item();
      if (item == null || item.array() != whole) {
        throw new TraceException("only an event with 'each' can read the items of its array");
      }
      return Element.follow(line, item.value(), line.name(whole) + EventDeclaration.EACH, path, id);
    }
  }

  /** What stands in a text where a pattern has {@link FieldPath#VALUE}. */
  record Like(int wholeId, Pattern regex) implements MemberPart {
    private static final String VALUE = "([^/?#&\\s]+)";
    private static final Pattern GLOB_PART = Pattern.compile("\\\\?(.)", Pattern.DOTALL);
    private static final String QUERY = "(?:[?#].*)?";

    static Like of(int wholeId, String pattern) {
      int at = pattern.indexOf(FieldPath.VALUE);
      boolean isPath = pattern.contains("/");
      String regex =
          regexOf(pattern.substring(0, at))
              + VALUE
              + regexOf(pattern.substring(at + FieldPath.VALUE.length()));
      return new Like(wholeId, Pattern.compile(regex + (isPath ? QUERY : ""), Pattern.DOTALL));
    }

    private static String regexOf(String glob) {
      return GLOB_PART
          .matcher(glob)
          .replaceAll(part ->
              Matcher.quoteReplacement(
                  switch (part.group()) {
                    case "*" -> ".*?";
                    case "?" -> ".";
                    default -> Pattern.quote(part.group(1));
                  }));
    }

    @Override
    public int take(Members line, int member, int id) {
      int whole = headerValue(line, member);
      if (line.kind(whole) != Kind.STRING && line.kind(whole) != Kind.CELL) {
        throw line.wrong(whole, "but 'like' needs a string");
      }
      requireUtf8(line, whole);
      Matcher match = regex.matcher(new Rationed(line, whole));
      return match.matches() ? line.addPart(id, Kind.STRING, match.group(1)) : Members.ABSENT;
    }
  }

  /** A member's text that can be read only so often, since a pattern with stars may backtrack. */
  final class Rationed implements CharSequence {
    private static final int READS_A_CHAR = 100;

    private final Members line;
    private final int member;
    private final String text;
    private long readsLeft;

    Rationed(Members line, int member) {
      this.line = line;
      this.member = member;
      this.text = line.text(member);
      this.readsLeft = (text.length() + 1000L) * READS_A_CHAR;
    }

    @Override
    public char charAt(int index) {
      if (--readsLeft < 0) {
        throw line.wrong(member, "which takes too long to match: give 'like' fewer stars");
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
