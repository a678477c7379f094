package io.slicewatch.rules.ast;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression.
 *
 * <p>Arithmetic is exact, and only its result has to fit: an {@code int} in 64 bits, a {@code
 * decimal} under 10^12 in size with at most 6 places. An operation with a decimal on either side
 * gives a decimal. Arithmetic on times and durations saturates instead: it stops at the largest or
 * the smallest int.
 */
public sealed interface Expr {
  /** The type of the value. */
  FieldType type();

  /** Visits this expression and every one inside it. */
  default void forEach(Consumer<Expr> visitor) {
    visitor.accept(this);
    switch (this) {
      case Negate negate -> negate.operand().forEach(visitor);
      case Not not -> not.operand().forEach(visitor);
      case Round round -> round.operand().forEach(visitor);
      case Abs abs -> abs.operand().forEach(visitor);
      case In in -> {
        in.operand().forEach(visitor);
        in.options().forEach(visitor);
      }
      case Like like -> {
        like.operand().forEach(visitor);
        visitor.accept(like.pattern());
      }
      case During during -> during.part().forEach(visitor);
      case Binary binary -> {
        binary.left().forEach(visitor);
        binary.right().forEach(visitor);
      }
      default -> {}
    }
  }

  /** Whether an expression has an arithmetic operator, without which it cannot overflow. */
  static boolean hasArithmetic(Expr expr) {
    return switch (expr) {
      case Negate _, Round _, Abs _ -> true;
      case In in -> hasArithmetic(in.operand());
      case Not not -> hasArithmetic(not.operand());
      case Binary binary ->
          binary.operator().isArithmetic()
              || hasArithmetic(binary.left())
              || hasArithmetic(binary.right());
      default -> false;
    };
  }

  /** Two conditions joined by {@code and}, of which either may be left out. */
  static @Nullable Expr both(@Nullable Expr first, @Nullable Expr second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return new Binary(Operator.AND, first, second, FieldType.BOOL);
  }

  /** A constant. A minus sign before a number is part of the literal. */
  sealed interface Literal extends Expr {}

  /** A whole number. A duration in an expression is one of these, in nanoseconds. */
  record IntLiteral(long value, boolean isDuration) implements Literal {
    /** A number that was not written as a duration. */
    public IntLiteral(long value) {
      this(value, false);
    }

    @Override
    public FieldType type() {
      return FieldType.INT;
    }
  }

  /** An exact decimal. */
  record DecimalLiteral(long millionths) implements Literal {
    @Override
    public FieldType type() {
      return FieldType.DECIMAL;
    }
  }

  /** {@code true} or {@code false}. */
  record BoolLiteral(boolean value) implements Literal {
    @Override
    public FieldType type() {
      return FieldType.BOOL;
    }
  }

  /** A string. */
  record TextLiteral(String value) implements Literal {
    @Override
    public FieldType type() {
      return FieldType.TEXT;
    }
  }

  /**
   * A field of the event that is being applied, or a {@link Window}. {@code has(x)} is the field
   * for x's presence.
   */
  record FieldRef(String name, FieldType type) implements Expr {
    public EventSchema.Field field() {
      return new EventSchema.Field(name, type);
    }
  }

  /** The variable at {@code index} in {@link Rule#variables()}. */
  record VariableRef(int index, String name, FieldType type) implements Expr {}

  /** The time of the step in nanoseconds since 1970: an event's effective time, or a deadline. */
  record Time() implements Expr {
    @Override
    public FieldType type() {
      return FieldType.INT;
    }
  }

  /** Unary minus. */
  record Negate(Expr operand, FieldType type, boolean saturates) implements Expr {}

  /** The size of a number. */
  record Abs(Expr operand, FieldType type, boolean saturates) implements Expr {}

  /** Whether a value equals one of some literals. */
  record In(Expr operand, List<Literal> options) implements Expr {
    @Override
    public FieldType type() {
      return FieldType.BOOL;
    }

    /** The same test as comparisons that are joined by {@code or}. */
    public Expr asComparisons() {
      int count = options.size();
      return count == 1
          ? new Binary(Operator.EQUAL, operand, options.getFirst(), FieldType.BOOL)
          : new Binary(
              Operator.OR,
              new In(operand, options.subList(0, count / 2)).asComparisons(),
              new In(operand, options.subList(count / 2, count)).asComparisons(),
              FieldType.BOOL);
    }
  }

  /** Whether a whole text fits a pattern. See {@link Wildcards}. */
  record Like(Expr operand, TextLiteral pattern) implements Expr {
    @Override
    public FieldType type() {
      return FieldType.BOOL;
    }

    public boolean accepts(String text) {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      return new Wildcards(pattern.value()).matches(utf8, 0, utf8.length);
    }
  }

  /** Logical negation. */
  record Not(Expr operand) implements Expr {
    @Override
    public FieldType type() {
      return FieldType.BOOL;
    }
  }

  /** An operator with two operands. */
  record Binary(Operator operator, Expr left, Expr right, FieldType type, boolean saturates)
      implements Expr {
    /** An operation that does not saturate. */
    public Binary(Operator operator, Expr left, Expr right, FieldType type) {
      this(operator, left, right, type, false);
    }
  }

  /**
   * A rounding function. The arithmetic in its operand is on exact fractions of any size, and may
   * divide. It overflows if it divides by zero, or if the rounded result does not fit.
   *
   * @param places from 0 to 6, and 0 for an int
   */
  record Round(Rounding rounding, Expr operand, int places, FieldType type) implements Expr {}

  /** The rounding functions. */
  enum Rounding {
    ROUND(RoundingMode.HALF_UP),
    ROUND_EVEN(RoundingMode.HALF_EVEN),
    FLOOR(RoundingMode.FLOOR),
    CEIL(RoundingMode.CEILING);

    private final RoundingMode mode;

    Rounding(RoundingMode mode) {
      this.mode = mode;
    }

    public RoundingMode mode() {
      return mode;
    }

    /** The function's name in a rule. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * A part of a message that was edited while its rule ran. It is shown in steps from {@code
   * fromNs} and before {@code untilNs}, and is empty in others. No rule file has one.
   */
  record During(long fromNs, long untilNs, Expr part) implements Expr {
    public boolean includes(long timeNs) {
      return timeNs >= fromNs && timeNs < untilNs;
    }

    @Override
    public FieldType type() {
      return FieldType.TEXT;
    }
  }

  /**
   * Whether the step is at or after an edit of its rule. Unlike a guard on {@link Time} it has no
   * error: the step's place in the trace decides which text judges it. No rule file has one.
   */
  record InForce(long fromNs) implements Expr {
    @Override
    public FieldType type() {
      return FieldType.BOOL;
    }
  }

  /** The binary operators. */
  enum Operator {
    MULTIPLY("*"),
    /** Only inside a {@link Round}. */
    DIVIDE("/"),
    ADD("+"),
    SUBTRACT("-"),
    EQUAL("=="),
    NOT_EQUAL("!="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    AND("and"),
    OR("or");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    /** The operator as a rule spells it. */
    public String symbol() {
      return symbol;
    }

    /** Whether this is an operator that gives a number. */
    public boolean isArithmetic() {
      return this == MULTIPLY || this == DIVIDE || this == ADD || this == SUBTRACT;
    }
  }
}
