package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.wire.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The list of an {@code in}, sorted, so that a long one costs a step only a few comparisons. */
final class Options {
  private static final long MILLION = 1_000_000;

  /** In the unit of what is tested. A literal that it can never equal is left out. */
  private final long[] numbers;

  private final byte[][] texts;

  Options(Expr.In in) {
    boolean isDecimal = in.operand().type() == FieldType.DECIMAL;
    LongStream.Builder listed = LongStream.builder();
    List<byte[]> words = new ArrayList<>();
    for (Expr.Literal option : in.options()) {
      switch (option) {
        case Expr.TextLiteral text -> words.add(text.value().getBytes(StandardCharsets.UTF_8));
        case Expr.BoolLiteral bool -> listed.add(bool.value() ? 1 : 0);
        case Expr.IntLiteral whole when !isDecimal -> listed.add(whole.value());
        case Expr.IntLiteral whole ->
            listed.add(
                Math.clamp(whole.value(), -Long.MAX_VALUE / MILLION, Long.MAX_VALUE / MILLION)
                    * MILLION);
        case Expr.DecimalLiteral exact when isDecimal -> listed.add(exact.millionths());
        case Expr.DecimalLiteral exact when exact.millionths() % MILLION == 0 ->
            listed.add(exact.millionths() / MILLION);
        case Expr.DecimalLiteral _ -> {}
      }
    }
    this.numbers = listed.build().sorted().toArray();
    this.texts = words.stream().sorted(Arrays::compare).toArray(byte[][]::new);
  }

  boolean has(long number) {
    return Arrays.binarySearch(numbers, number) >= 0;
  }

  boolean has(Text text) {
    int low = 0;
    int high = texts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compare(
              texts[middle],
              0,
              texts[middle].length,
              text.bytes,
              text.offset,
              text.offset + text.length);
      if (order == 0) {
        return true;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return false;
  }
}
