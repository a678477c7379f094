package io.slicewatch.traces;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** What a change's schema says of its table's columns. It is filled once, and then only read. */
public final class TableColumns {
  /** The zero of each type as Debezium writes it: dates, JSON, intervals and Base64 among them. */
  private static final Pattern ZERO =
      Pattern.compile("[-0:.Z ]*|false|1970-01-01[T0:.]*Z?|\\{}|P([0.]+[A-Z]+)+|A+==?");

  private final Map<String, ColumnType> types = new HashMap<>();

  /** The columns that are known to have no default, or one that is their type's zero. */
  private final Set<String> withoutDefault = new HashSet<>();

  private final Map<String, String> defaultDates = new HashMap<>();

  /** Reads the schema that Kafka Connect writes beside a change in JSON. */
  static TableColumns in(JsonNode schema) {
    TableColumns columns = new TableColumns();
    for (JsonNode member : schema.path("fields")) {
      if (member.path("field").asString("").equals("after")) {
        for (JsonNode column : member.path("fields")) {
          columns.add(
              column.path("field").asString(""),
              ColumnType.of(
                  column.path("name").asString(""),
                  name -> column.path("parameters").path(name).asString("")),
              column.path("default"));
        }
      }
    }
    return columns;
  }

  /** Adds a column whose default is given, and is null or missing if it has none. */
  public void add(String name, ColumnType type, JsonNode defaultValue) {
    types.put(name, type);
    if (isZero(defaultValue)) {
      withoutDefault.add(name);
    } else if (type == ColumnType.DATE) {
      defaultDates.put(name, defaultValue.asString(""));
    }
  }

  /** Adds a column of a format that gives neither types nor defaults. */
  public void addName(String name) {
    types.put(name, ColumnType.UNSTATED);
  }

  Set<String> names() {
    return types.keySet();
  }

  boolean areTyped() {
    return !types.isEmpty() && !types.containsValue(ColumnType.UNSTATED);
  }

  ColumnType typeOf(String column) {
    return types.getOrDefault(column, ColumnType.UNSTATED);
  }

  /**
   * Whether Debezium may have written this value because the database logged none. It then writes
   * null, the column's default, or the zero of its type.
   */
  boolean mayBeMadeUp(String column, JsonNode value, boolean isInKey) {
    return isZero(value) || value.isObject() || !(isInKey || withoutDefault.contains(column));
  }

  /** Debezium sends a zero date as its column's default, if that cannot be NULL. */
  boolean isDefaultDate(String column, JsonNode value) {
    return value.asString("").equals(defaultDates.get(column));
  }

  private static boolean isZero(JsonNode value) {
    return value.isContainer() ? value.isEmpty() : ZERO.matcher(value.asString("")).matches();
  }
}
