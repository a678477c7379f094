package io.slicewatch.traces;

import java.math.BigDecimal;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;

/**
 * What a change's schema says of one column. It gives values that are equal in the database one
 * spelling, and makes an {@link UnknownValue} of one that could stand for two different things.
 *
 * @param sqlName the database's name for the type, or empty if the connector does not send it
 * @param isBinaryDecimal whether it is a number in a form that has no NaN and no infinity
 */
public record ColumnType(String sqlName, boolean isBinaryDecimal) {
  /** The parameter of a column's schema that has {@link #sqlName}. */
  public static final String SQL_NAME = "__debezium.source.column.type";

  static final ColumnType UNSTATED = new ColumnType("", false);

  private static final Set<String> NUMBERS = Set.of("NUMERIC", "DECIMAL", "NUMBER");
  private static final Set<String> PADDED = Set.of("BPCHAR", "CHAR", "CHARACTER", "NCHAR");
  private static final Pattern UNPADDED = Pattern.compile("VAR|TEXT|CLOB|JSON|XML");

  /**
   * Reads a value of this column.
   *
   * @param dropsNaN whether the connector sends null for a number that it has no form for
   * @param mayPad whether the database may have a column that is padded with spaces
   */
  JsonNode read(JsonNode value, boolean dropsNaN, boolean mayPad) {
    if (value.isNull() && isBinaryDecimal && dropsNaN) {
      return UnknownValue.node();
    } else if (!value.isString()) {
      return value;
    } else if (NUMBERS.contains(sqlName)) {
      return number(value.asString());
    } else if (!value.asString().endsWith(" ")) {
      return value;
    } else if (PADDED.contains(sqlName)) {
      return withoutPadding(value.asString());
    }
    // The name may be that of a domain over char(n).
    return mayPad && !UNPADDED.matcher(sqlName).find() ? UnknownValue.node() : value;
  }

  /** As a key, 1000.0 is the same as an integer column's 1000. */
  private static JsonNode number(String text) {
    if (!ValueParser.NUMBER.matcher(text).matches()) {
      return UnknownValue.node();
    }
    BigDecimal number = new BigDecimal(text).stripTrailingZeros();
    return DecimalNode.valueOf(number.scale() < 0 ? number.setScale(0) : number);
  }

  private static JsonNode withoutPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return ExactJson.MAPPER.stringNode(text.substring(0, end));
  }
}
