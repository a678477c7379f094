package io.slicewatch.traces;

import java.math.BigDecimal;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.IntNode;

/**
 * What a change's schema says of one column. It gives values that are equal in the database one
 * spelling, and makes an {@link UnknownValue} of one that could stand for two different things.
 */
public enum ColumnType {
  /** A number in a form that has no NaN and no infinity. */
  BINARY_DECIMAL,
  /** A number, which may come as a string. */
  NUMBER,
  /** Text that the database pads with spaces. */
  PADDED,
  /** A date, with or without a time of day. */
  DATE,
  /** MySQL's {@code year}, whose 0000 Debezium sends as 1900, which it cannot otherwise hold. */
  YEAR,
  /** A type whose strings mean what they say. */
  TEXT,
  /** A type with any other name, which may be that of a domain over any of these. */
  OTHER,
  /** The connector or the format does not name the type. */
  UNSTATED;

  /** The parameter of a column's schema that has the database's name for its type. */
  static final String SQL_NAME = "__debezium.source.column.type";

  private static final String SQL_LENGTH = "__debezium.source.column.length";
  private static final String SQL_SCALE = "__debezium.source.column.scale";

  /** Postgres gives this length to a {@code numeric} that has no limit, and to no other type. */
  private static final String UNLIMITED_NUMERIC = "131089";

  // Names match whole, since a domain's may contain any word.
  private static final Pattern NUMBERS =
      Pattern.compile("(NUMERIC|DECIMAL|NUMBER|MONEY|SMALLMONEY)([ (].*)?");
  private static final Pattern TEXTS =
      Pattern.compile(
          "[NL]?VARCHAR2?|VARGRAPHIC|(CHARACTER|N?CHAR) VARYING|(N|CI)?TEXT|(N|DB)?CLOB|JSONB?|XML");
  private static final Set<String> PADDED_TEXTS = Set.of("BPCHAR", "CHAR", "CHARACTER", "NCHAR");
  private static final Set<String> DATES = Set.of("DATE", "DATETIME", "TIMESTAMP");

  private static final Pattern TRAILING_ZERO = Pattern.compile("-?(0|[1-9]\\d*)\\.\\d*0");

  /** The strings that Debezium writes for a number, and that read otherwise as a number. */
  private static final Pattern NUMBER_UNLIKE_ITS_TEXT =
      Pattern.compile(TRAILING_ZERO + "|NAN|(POSITIVE|NEGATIVE)_INFINITY");

  private static final Pattern EPOCH = Pattern.compile("0|1970-01-01[T0:.]*Z?");

  /**
   * Finds the type from a column's schema.
   *
   * @param form Kafka Connect's name for the schema, or empty
   * @param parameters gives a parameter of the schema by its name, or else the empty string
   */
  public static ColumnType of(String form, UnaryOperator<String> parameters) {
    String name = parameters.apply(SQL_NAME);
    if (form.equals(RowChange.DECIMAL) || form.equals(RowChange.VARIABLE_DECIMAL)) {
      return BINARY_DECIMAL;
    } else if (name.isEmpty()) {
      return UNSTATED;
    } else if (DATES.contains(name)) {
      return DATE;
    } else if (name.equals("YEAR") && !form.isEmpty()) {
      return YEAR;
    } else if (!form.isEmpty() || TEXTS.matcher(name).matches()) {
      return TEXT;
    } else if (PADDED_TEXTS.contains(name)) {
      return PADDED;
    }
    // A domain has its own name, but the length and scale of its base type.
    boolean isNumber =
        NUMBERS.matcher(name).matches()
            || !Set.of("", "0").contains(parameters.apply(SQL_SCALE))
            || parameters.apply(SQL_LENGTH).equals(UNLIMITED_NUMERIC);
    return isNumber ? NUMBER : OTHER;
  }

  /** Reads a value of this column in a change. */
  JsonNode read(JsonNode value, RowChange change, Set<Assumption> assumed) {
    if (isAmbiguous(value, change, assumed)) {
      return UnknownValue.node();
    } else if (this == YEAR && value.asInt(0) == 1900) {
      return IntNode.valueOf(0);
    } else if (this == NUMBER && value.isString()) {
      return number(value.asString());
    } else if (this == UNSTATED
        && value.isString()
        && !assumed.contains(Assumption.NO_NUMERIC_TEXT)
        && TRAILING_ZERO.matcher(value.asString()).matches()) {
      // A number with a point fits a field that is a number, and is neither a key nor text.
      return DecimalNode.valueOf(new BigDecimal(value.asString()));
    }
    return this == PADDED && value.isString() ? withoutPadding(value.asString()) : value;
  }

  private boolean isAmbiguous(JsonNode value, RowChange change, Set<Assumption> assumed) {
    String text = value.asString("");
    boolean mayBeZeroDate =
        change.mayHaveZeroDates(assumed) && (value.isNull() || EPOCH.matcher(text).matches());
    boolean mayBePadded =
        text.endsWith(" ") && change.sendsPadding() && !assumed.contains(Assumption.NO_PADDING);
    return switch (this) {
      case NUMBER, PADDED, YEAR, TEXT -> false;
      // The connector sends null for NaN.
      case BINARY_DECIMAL -> value.isNull() && change.isOfPostgres();
      case DATE -> mayBeZeroDate;
      case UNSTATED -> mayBePadded || mayBeZeroDate;
      case OTHER ->
          mayBePadded
              || (change.isOfPostgres()
                  && value.isString()
                  && NUMBER_UNLIKE_ITS_TEXT.matcher(text).matches());
    };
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
