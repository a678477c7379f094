package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;

/** An {@code if} that reads only the fields of one event, compiled. Threads may share it. */
public final class Condition {
  private final RoutedType layout;
  private final ExprNode test;

  /** Compiles a condition for events whose fields are encoded as this declaration has them. */
  public Condition(Expr condition, EventDeclaration event) {
    this.layout = RoutedType.wholly(event);
    this.test = ExprNode.compile(condition, event.schema());
  }

  /** Whether it is false of an event. One that overflows is not, so that a step reports that. */
  public boolean rejects(byte[] bytes, int offset, Frame scratch) {
    scratch.event(layout, bytes, offset, 0);
    scratch.overflowed = false;
    return test.number(scratch) == 0 && !scratch.overflowed;
  }
}
