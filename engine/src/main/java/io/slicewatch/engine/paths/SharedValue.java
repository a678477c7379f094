package io.slicewatch.engine.paths;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value that reads no variable, so that one event gives it to every rule that stores it. */
record SharedValue(Expr value, FieldType storedAs) {
  /** Returns the value of a {@code set}, or null if that reads a variable. */
  static @Nullable SharedValue of(Transition.Assignment assignment) {
    List<Expr> parts = new ArrayList<>();
    assignment.value().forEach(parts::add);
    return parts.stream().anyMatch(Expr.VariableRef.class::isInstance)
        ? null
        : new SharedValue(assignment.value(), assignment.variable().type());
  }
}
