package io.slicewatch.rules.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.wire.FieldType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A rule's variables. Each is a <em>number</em> (an int, a decimal in millionths, or a bool as 0 or
 * 1) or a <em>text</em> (a key or a text, both as plain UTF-8 of any length).
 */
public final class Variables {
  private static final byte[] EMPTY = {};

  private final List<Variable> declared;
  private final int[] shown;
  private final FieldType[] types;
  private final long[] initialNumbers;
  private final byte[][] initialTexts;

  Variables(List<Variable> variables) {
    this.declared = variables;
    this.shown =
        IntStream.range(0, variables.size()).filter(i -> variables.get(i).isShown()).toArray();
    this.types = new FieldType[variables.size()];
    this.initialNumbers = new long[types.length];
    this.initialTexts = new byte[types.length][];
    for (int i = 0; i < types.length; i++) {
      types[i] = variables.get(i).type();
      initialTexts[i] = EMPTY;
      switch (variables.get(i).initial()) {
        case Expr.IntLiteral literal -> initialNumbers[i] = literal.value();
        case Expr.DecimalLiteral literal -> initialNumbers[i] = literal.millionths();
        case Expr.BoolLiteral literal -> initialNumbers[i] = literal.value() ? 1 : 0;
        case Expr.TextLiteral literal -> initialTexts[i] = literal.value().getBytes(UTF_8);
      }
    }
  }

  /**
   * The names and values of those that the rule asks to show, given how to write one.
   *
   * @param mayLackFields whether the instance may have taken no arrow, so that a field at its
   *     initial value may never have been copied
   */
  public Map<String, String> shown(IntFunction<String> text, boolean mayLackFields) {
    if (shown.length == 0) {
      return Map.of();
    }
    Map<String, String> values = new LinkedHashMap<>();
    for (int variable : shown) {
      String value = text.apply(variable);
      String initial = isText(variable) ? "" : types[variable] == FieldType.BOOL ? "false" : "0";
      if (!(mayLackFields && declared.get(variable).isField() && value.equals(initial))) {
        values.put(declared.get(variable).name(), value);
      }
    }
    return values;
  }

  public int count() {
    return types.length;
  }

  public FieldType type(int variable) {
    return types[variable];
  }

  public boolean isText(int variable) {
    return ExprNode.isText(types[variable]);
  }

  public long initialNumber(int variable) {
    return initialNumbers[variable];
  }

  /** The initial UTF-8 of a text. The caller must not change the array. */
  public byte[] initialText(int variable) {
    return initialTexts[variable];
  }
}
