package io.slicewatch.rules.program;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArithmeticTest {
  private static final List<Operator> OPERATORS =
      List.of(Operator.ADD, Operator.SUBTRACT, Operator.MULTIPLY);
  private static final long[] EDGES = {
    0,
    1,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    1_000_000_000_000L,
    2_000_000_000_000L,
    Values.MAX_MILLIONTHS
  };

  private final SplittableRandom random = new SplittableRandom(1);
  private final Frame frame = new Frame();

  @Test
  void agreesWithBigDecimal() {
    int overflows = 0;
    int rounds = 200_000;
    for (int i = 0; i < rounds; i++) {
      overflows += overflowsAsItShould(OPERATORS.get(i % 3), type(), type()) ? 1 : 0;
    }
    assertThat(overflows).isBetween(rounds / 10, rounds * 9 / 10);
  }

  @Test
  void comparingNeverOverflows() {
    for (int i = 0; i < 50_000; i++) {
      long whole = value(FieldType.INT);
      long millionths = value(FieldType.DECIMAL);
      assertThat(Arithmetic.compareIntToDecimal(whole, millionths))
          .isEqualTo(exact(whole, FieldType.INT).compareTo(exact(millionths, FieldType.DECIMAL)));
    }
  }

  private boolean overflowsAsItShould(Operator operator, FieldType left, FieldType right) {
    long a = value(left);
    long b = value(right);
    boolean ints = left == FieldType.INT && right == FieldType.INT;
    BigDecimal exact =
        switch (operator) {
          case ADD -> exact(a, left).add(exact(b, right));
          case SUBTRACT -> exact(a, left).subtract(exact(b, right));
          default -> exact(a, left).multiply(exact(b, right));
        };
    BigDecimal units = ints ? exact : exact.movePointRight(6);
    boolean fits =
        units.stripTrailingZeros().scale() <= 0
            && units.toBigInteger().bitLength() < Long.SIZE
            && (ints || Values.isDecimal(units.longValue()));
    frame.overflowed = false;
    long result =
        ints
            ? Arithmetic.ofInts(operator, a, b, frame)
            : Arithmetic.ofDecimals(operator, a, left, b, right, frame);
    assertThat(frame.overflowed ? null : result)
        .as("%s %s %s", exact(a, left), operator, exact(b, right))
        .isEqualTo(fits ? units.longValue() : null);
    return !fits;
  }

  private FieldType type() {
    return random.nextBoolean() ? FieldType.INT : FieldType.DECIMAL;
  }

  private long value(FieldType type) {
    long value =
        switch (random.nextInt(3)) {
          case 0 -> EDGES[random.nextInt(EDGES.length)] + random.nextInt(-1, 2);
          case 1 -> random.nextLong() >> random.nextInt(64);
          default -> random.nextInt(1000) * (long) Math.pow(10, random.nextInt(14));
        };
    value = random.nextBoolean() ? value : -value;
    return type == FieldType.INT || Values.isDecimal(value) ? value : value % 1_000_000_000_000L;
  }

  private static BigDecimal exact(long value, FieldType type) {
    return BigDecimal.valueOf(value, type == FieldType.INT ? 0 : 6);
  }
}
