package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.util.HashMap;
import java.util.Map;

/**
 * What is known of a value: that a number (an int, a time, a decimal in millionths, or a bool as 0
 * or 1) lies in a range, ends included, or that a text is this one, or nothing.
 */
public record Value(long low, long high, String text) {
  public static final Value FALSE = of(0);
  public static final Value TRUE = of(1);

  /** Either bool, and also any text. */
  static final Value EITHER = between(0, 1);

  private static final Value ANY_INT = between(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final Value ANY_DECIMAL = between(-Values.MAX_MILLIONTHS, Values.MAX_MILLIONTHS);

  public static Value of(long number) {
    return between(number, number);
  }

  public static Value of(String text) {
    return new Value(0, 0, text);
  }

  static Value of(Expr.Literal literal) {
    return switch (literal) {
      case Expr.IntLiteral whole -> of(whole.value());
      case Expr.DecimalLiteral decimal -> of(decimal.millionths());
      case Expr.BoolLiteral bool -> bool.value() ? TRUE : FALSE;
      case Expr.TextLiteral text -> of(text.value());
    };
  }

  public static Value between(long low, long high) {
    return new Value(low, high, "");
  }

  public static Value any(FieldType type) {
    return switch (type) {
      case INT -> ANY_INT;
      case DECIMAL -> ANY_DECIMAL;
      case KEY, TEXT, BOOL -> EITHER;
    };
  }

  /** An encoded event's fields, of which a dropped one has only its keys. */
  public static Map<String, Value> ofFields(
      RoutedType type, byte[] bytes, int offset, boolean keysOnly) {
    Map<String, Value> fields = new HashMap<>();
    int[] offsets = new int[type.fieldTypes().length];
    type.locateFields(bytes, offset, keysOnly, offsets);
    for (int i = 0; i < offsets.length; i++) {
      if (offsets[i] >= 0) {
        fields.put(
            type.schema().fields().get(i).name(), read(type.fieldTypes()[i], bytes, offsets[i]));
      }
    }
    return fields;
  }

  private static Value read(FieldType type, byte[] bytes, int offset) {
    return switch (type) {
      case KEY -> of(Keys.unpack(bytes, offset));
      case TEXT -> of(Values.readText(bytes, offset));
      case INT, DECIMAL -> of(Varints.readSigned(bytes, offset));
      case BOOL -> bytes[offset] == 0 ? FALSE : TRUE;
    };
  }

  /** Adds a duration to a time, and stops at the end of time. */
  static long later(long timeNs, long durationNs) {
    return timeNs > Long.MAX_VALUE - durationNs ? Long.MAX_VALUE : timeNs + durationNs;
  }

  /** This range, and so much more at each end. */
  Value widened(long by) {
    return between(Times.plus(low, -by), Times.plus(high, by));
  }

  /** What a stored time may truly have been. One that is not above zero stands for "never". */
  public Value asInstant(long errorNs) {
    return high <= 0 ? this : widened(errorNs);
  }

  public boolean isExact() {
    return low == high;
  }

  /** Whether the range is as wide as that of a value of which next to nothing is known. */
  boolean isUnbounded() {
    return high / 2 - low / 2 >= Values.MAX_MILLIONTHS / 4;
  }

  boolean covers(Value other) {
    return low <= other.low && other.high <= high && (!isExact() || text.equals(other.text));
  }

  /** Returns the least that covers both. */
  public Value join(Value other) {
    if (covers(other)) {
      return this;
    }
    return text.equals(other.text)
        ? between(Math.min(low, other.low), Math.max(high, other.high))
        : EITHER;
  }

  /** Returns the value as a message shows it. */
  public String show(FieldType type) {
    if (!isExact()) {
      return "?";
    }
    return switch (type) {
      case KEY, TEXT -> text;
      case INT -> Long.toString(low);
      case DECIMAL -> RuleText.decimal(low);
      case BOOL -> Boolean.toString(low != 0);
    };
  }
}
