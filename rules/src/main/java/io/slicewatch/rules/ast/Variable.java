package io.slicewatch.rules.ast;

import io.slicewatch.wire.FieldType;

/**
 * A variable of a rule. The initial value of a decimal is always a decimal literal.
 *
 * @param isShown whether the evidence of a failure has its value
 * @param isField whether {@code show} made it, for a field that the first state's arrows copy
 */
public record Variable(
    String name, FieldType type, Expr.Literal initial, boolean isShown, boolean isField) {}
