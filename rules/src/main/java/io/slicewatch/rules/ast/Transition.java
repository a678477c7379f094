package io.slicewatch.rules.ast;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code on} or {@code after} line.
 *
 * @param triggers what an {@code on} line names; empty for an {@code after} line
 * @param guard the {@code if}
 * @param assignments the {@code set}, applied all at once from the old values
 * @param failure the {@code fail}: literals, fields and variables whose values from before the
 *     {@code set} are printed one after another; null if the line does not fail
 * @param resolves whether it ends its binding's earlier violations. That bears on no verdict, so an
 *     analysis may leave it out
 * @param target the index of the state that the arrow enters, {@link #STAY} or {@link #DONE}
 */
public record Transition(
    List<Trigger> triggers,
    @Nullable Expr guard,
    List<Assignment> assignments,
    @Nullable List<Expr> failure,
    boolean resolves,
    int target,
    Place place) {
  /** The target of a line with no arrow. */
  public static final int STAY = -1;

  /** The target of {@code -> done}. */
  public static final int DONE = -2;

  /** One part of a {@code set}. An int that is given to a decimal widens, and may overflow. */
  public record Assignment(Expr.VariableRef variable, Expr value) {}

  /** A line that resolves nothing. */
  public Transition(
      List<Trigger> triggers,
      @Nullable Expr guard,
      List<Assignment> assignments,
      @Nullable List<Expr> failure,
      int target,
      Place place) {
    this(triggers, guard, assignments, failure, false, target, place);
  }

  /** The same line for other triggers. */
  public Transition withTriggers(List<Trigger> others) {
    return new Transition(others, guard, assignments, failure, resolves, target, place);
  }

  /** Visits every expression that the line evaluates, and every one inside those. */
  public void forEachExpr(Consumer<Expr> visitor) {
    if (guard != null) {
      guard.forEach(visitor);
    }
    for (Assignment assignment : assignments) {
      assignment.value().forEach(visitor);
    }
    if (failure != null) {
      failure.forEach(part -> part.forEach(visitor));
    }
  }

  /** Whether it sets a variable from {@code time}. */
  public boolean storesTime() {
    List<Expr> parts = new ArrayList<>();
    assignments.forEach(set -> set.value().forEach(parts::add));
    return parts.stream().anyMatch(Expr.Time.class::isInstance);
  }

  public Transition withTarget(int other) {
    return new Transition(triggers, guard, assignments, failure, resolves, other, place);
  }
}
