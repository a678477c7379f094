package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;

/**
 * Exact arithmetic on ints and on decimals in millionths, with no exceptions and no allocation. A
 * result that does not fit sets the frame's overflow flag.
 */
public final class Arithmetic {
  private static final long SCALE = 1_000_000;

  /** No decimal brings an int of this size back under 10^12, and its millionths fit in a long. */
  private static final long LARGE_INT = 2_000_000_000_000L;

  private Arithmetic() {}

  static long ofInts(Operator operator, long a, long b, Frame frame) {
    long result;
    if (operator == Operator.MULTIPLY) {
      result = multiply(a, b, frame);
    } else if (operator == Operator.ADD) {
      result = a + b;
      frame.overflowed |= ((a ^ result) & (b ^ result)) < 0;
    } else {
      result = a - b;
      frame.overflowed |= ((a ^ b) & (a ^ result)) < 0;
    }
    return result;
  }

  /**
   * An operation on times or durations, which stops at the largest or the smallest int. A decimal
   * only ever multiplies whole milliseconds, which with its millionths gives nanoseconds.
   */
  public static long saturating(
      Operator operator, long a, FieldType typeOfA, long b, FieldType typeOfB) {
    if (operator == Operator.MULTIPLY) {
      long x = typeOfB == FieldType.DECIMAL ? a / SCALE : a;
      long y = typeOfA == FieldType.DECIMAL ? b / SCALE : b;
      long high = Math.multiplyHigh(x, y);
      return high == (x * y) >> (Long.SIZE - 1) ? x * y : limit(high);
    }
    long result = operator == Operator.ADD ? a + b : a - b;
    long mayOverflow = operator == Operator.ADD ? ~(a ^ b) : a ^ b;
    return (mayOverflow & (a ^ result)) < 0 ? limit(a) : result;
  }

  private static long limit(long sign) {
    return sign < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** An operation with a decimal on at least one side. */
  static long ofDecimals(
      Operator operator, long a, FieldType typeOfA, long b, FieldType typeOfB, Frame frame) {
    long result;
    if (operator != Operator.MULTIPLY) {
      long left = typeOfA == FieldType.INT ? millionths(a) : a;
      long right = typeOfB == FieldType.INT ? millionths(b) : b;
      result = operator == Operator.ADD ? left + right : left - right;
    } else if (typeOfA != typeOfB) {
      result = multiply(a, b, frame);
    } else {
      result = multiplyDecimals(a, b, frame);
    }
    frame.overflowed |= !Values.isDecimal(result);
    return result;
  }

  /** Returns -1, 0 or 1. */
  static int compareIntToDecimal(long whole, long millionths) {
    return Long.compare(millionths(whole), millionths);
  }

  private static long millionths(long whole) {
    return Math.clamp(whole, -LARGE_INT, LARGE_INT) * SCALE;
  }

  /**
   * Splits both factors at the point. The partial products all have the result's sign, so one that
   * overflows means that the result does.
   */
  private static long multiplyDecimals(long a, long b, Frame frame) {
    long fractions = (a % SCALE) * (b % SCALE);
    frame.overflowed |= fractions % SCALE != 0;
    long rest = (a % SCALE) * (b / SCALE) + fractions / SCALE;
    return ofInts(Operator.ADD, multiply(a / SCALE, b, frame), rest, frame);
  }

  private static long multiply(long a, long b, Frame frame) {
    long low = a * b;
    frame.overflowed |= Math.multiplyHigh(a, b) != low >> (Long.SIZE - 1);
    return low;
  }
}
