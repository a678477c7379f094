package io.slicewatch.reference;

import io.slicewatch.wire.FieldType;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes random, well-typed expressions over the names that one line may read.
 *
 * @param optional the names that it may read only after {@code has}. With null it uses none of
 *     {@code has}, {@code in}, {@code like} and {@code abs}
 */
record RandomExpressions(
    RandomGenerator random,
    Map<String, FieldType> names,
    boolean arithmetic,
    boolean rounds,
    @Nullable Map<String, FieldType> optional) {
  /** Returns an expression that a variable of this type can be given. */
  String of(FieldType type, int depth) {
    return switch (type) {
      case KEY, TEXT -> leaf(random.nextBoolean() ? FieldType.KEY : FieldType.TEXT);
      case INT -> number(FieldType.INT, depth);
      case DECIMAL -> number(random.nextInt(4) == 0 ? FieldType.INT : FieldType.DECIMAL, depth);
      case BOOL -> condition(depth);
    };
  }

  /** Returns a literal that a variable of this type can start as. */
  String literal(FieldType type) {
    return switch (type) {
      case KEY, TEXT -> pick("\"\"", "\"x\"", "\"0\"", "\"\\u00e9\"");
      case INT -> Integer.toString(random.nextInt(5));
      case DECIMAL -> pick("0.0", "0.5", "2.50", "3.000001");
      case BOOL -> Boolean.toString(random.nextBoolean());
    };
  }

  private String number(FieldType type, int depth) {
    if (!arithmetic || depth == 0 || random.nextBoolean()) {
      return leaf(type);
    }
    if (optional != null && random.nextInt(4) == 0) {
      return "abs(" + number(type, depth - 1) + ")";
    } else if (rounds && random.nextBoolean()) {
      String quotient =
          binary(anyNumber(depth - 1), pick("/", "/", "*"), pick(anyNumber(0), "3", "0.7"));
      String exact =
          random.nextBoolean()
              ? quotient
              : binary(anyNumber(0), pick("+", "-", "/"), "-" + quotient);
      String places = type == FieldType.INT ? "" : ", " + random.nextInt(7);
      return pick("round", "round_even", "floor", "ceil") + "(" + exact + places + ")";
    }
    if (random.nextInt(8) == 0) {
      return "-(" + number(type, depth - 1) + ")";
    }
    return binary(of(type, depth - 1), pick("+", "+", "-", "*"), of(type, depth - 1));
  }

  private String condition(int depth) {
    if (optional != null && random.nextInt(3) == 0) {
      return optional.isEmpty() || random.nextInt(3) == 0
          ? membership(depth)
          : presence(optional, depth);
    }
    return switch (random.nextInt(depth == 0 ? 6 : 9)) {
      case 0 -> leaf(FieldType.BOOL);
      case 1 -> binary(of(FieldType.TEXT, 0), pick("==", "!="), of(FieldType.TEXT, 0));
      case 2, 3, 4, 5 ->
          binary(anyNumber(depth), pick("<", "<=", ">", ">=", "==", "!="), anyNumber(depth));
      case 6 -> "(not " + condition(depth - 1) + ")";
      default ->
          binary(condition(depth - 1), pick("and", "or", "and", "or", "=="), condition(depth - 1));
    };
  }

  private String membership(int depth) {
    return switch (random.nextInt(3)) {
      case 0 ->
          binary(
              anyNumber(depth),
              "in",
              "(%s, %s, -1)".formatted(literal(FieldType.INT), literal(FieldType.DECIMAL)));
      case 1 ->
          binary(
              of(FieldType.TEXT, 0),
              "in",
              "(%s, %s)".formatted(literal(FieldType.TEXT), literal(FieldType.TEXT)));
      default ->
          binary(
              of(FieldType.TEXT, 0),
              "like",
              pick("\"?\"", "\"*\"", "\"*g l*g ?*\"", "\"0*\"", "\"\\\\x\"", "\"cl?-*\""));
    };
  }

  private String presence(Map<String, FieldType> absent, int depth) {
    String name = pick(absent.keySet().toArray(String[]::new));
    Map<String, FieldType> only = Map.of(name, absent.getOrDefault(name, FieldType.INT));
    String test =
        new RandomExpressions(random, only, arithmetic, rounds, Map.of()).condition(depth);
    return pick("has(%s)", "(has(%s) and %s)", "(not has(%s) or %s)").formatted(name, test);
  }

  private String anyNumber(int depth) {
    return number(random.nextInt(4) == 0 ? FieldType.DECIMAL : FieldType.INT, depth);
  }

  private String leaf(FieldType type) {
    List<String> fitting = names.keySet().stream().filter(n -> names.get(n) == type).toList();
    return fitting.isEmpty() || random.nextInt(5) == 0
        ? literal(type)
        : fitting.get(random.nextInt(fitting.size()));
  }

  private static String binary(String left, String operator, String right) {
    return "(" + left + " " + operator + " " + right + ")";
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}
