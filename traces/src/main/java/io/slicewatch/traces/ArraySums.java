package io.slicewatch.traces;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Adds up the members of a JSON array, exactly. Only a declaration with a sum loads Jackson. */
final class ArraySums {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private ArraySums() {}

  /**
   * Gives an int if {@code places} is 0, or else a decimal in millionths.
   *
   * @param path from the array on, such as {@code [].amount}
   */
  static long sum(Members line, int member, String path, int places) {
    String name = line.name(member);
    BigDecimal total = add(treeOf(line, member), name, path, places).movePointRight(places);
    if (total.toBigInteger().bitLength() >= Long.SIZE
        || (places > 0 && !Values.isDecimal(total.longValue()))) {
      throw new TraceException(
          1, name + path, "adds up to more than fits " + ValueParser.typeName(places));
    }
    return total.longValue();
  }

  /** What a member has that should be an array, or a string that holds one. */
  static JsonNode treeOf(Members line, int member) {
    try {
      return switch (line.kind(member)) {
        case ARRAY, STRING, CELL -> JSON.readTree(line.text(member));
        default -> MissingNode.getInstance();
      };
    } catch (JacksonException e) {
      throw line.wrong(member, "which is not a JSON array: " + e.getOriginalMessage());
    }
  }

  /** What a string holds as JSON, which is null if it is blank, or else the string itself. */
  static JsonNode heldBy(JsonNode string) {
    try {
      JsonNode held = JSON.readTree(string.asString().isBlank() ? "null" : string.asString());
      return held.isValueNode() && !held.isNull() ? string : held;
    } catch (JacksonException notJson) {
      return string;
    }
  }

  private static BigDecimal add(JsonNode value, String where, String rest, int places) {
    if (value.isNull()) {
      throw new TraceException(1, where, "is null");
    } else if (rest.isEmpty()) {
      return number(value, where, places);
    } else if (rest.startsWith(EventDeclaration.EACH)) {
      if (!value.isArray()) {
        throw new TraceException(1, where, "is not an array, and its members are to be added up");
      }
      BigDecimal total = BigDecimal.ZERO;
      for (int i = 0; i < value.size(); i++) {
        total =
            total.add(
                add(
                    value.get(i),
                    where + "[" + i + "]",
                    rest.substring(EventDeclaration.EACH.length()),
                    places));
      }
      return total;
    }
    // The longest name that a member has counts, since a name may have dots itself.
    int end =
        rest.contains(EventDeclaration.EACH) ? rest.indexOf(EventDeclaration.EACH) : rest.length();
    while (end > 0 && !value.has(rest.substring(1, end))) {
      end = rest.lastIndexOf('.', end - 1);
    }
    if (end == 0) {
      throw new TraceException(1, where + rest, "is missing");
    }
    return add(
        value.get(rest.substring(1, end)),
        where + rest.substring(0, end),
        rest.substring(end),
        places);
  }

  private static BigDecimal number(JsonNode value, String where, int places) {
    String text = value.isValueNode() ? value.asString().strip() : "";
    if (!ValueParser.NUMBER.matcher(text).matches()
        || new BigDecimal(text).stripTrailingZeros().scale() > places) {
      String wanted = places == 0 ? "a whole number" : "a number with up to 6 places";
      throw new TraceException(
          1, where, "is not " + wanted + ", and is added to " + ValueParser.typeName(places));
    }
    return new BigDecimal(text);
  }
}
