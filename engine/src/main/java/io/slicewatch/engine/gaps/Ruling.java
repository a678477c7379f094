package io.slicewatch.engine.gaps;

import io.slicewatch.engine.gaps.Case.Outcome;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What all the worlds of a binding, taken together, say about one step.
 *
 * @param move a move to show as evidence
 * @param cause the hidden events on which a doubt rests, if any
 */
record Ruling(Kind kind, Move move, String message, @Nullable Cause cause) {
  /** How far the worlds agree. */
  enum Kind {
    /** Every world fails, with one message. */
    VIOLATION,
    /** Every plain world does, so it is a violation unless a gap held something. */
    HELD_BACK,
    /** The engine's row or a plain world may fail, but a dropped event leaves that open. */
    DOUBTFUL,
    /** There is nothing to tell that has not been told. */
    SILENT
  }

  /**
   * Rules on a step.
   *
   * @param reported whether the binding has been called inconclusive for its dropped events
   * @param isUnknown picks more parts of the message to show as {@code ?}
   */
  static Ruling on(Outcome outcome, boolean reported, Predicate<Expr> isUnknown) {
    Move lead = null;
    Move anyFailure = null;
    boolean plainMayFail = false;
    for (Move move : outcome.moves()) {
      boolean isPlain = move.to().isPlain();
      lead = lead == null && isPlain ? move : lead;
      if (move.fails() || move.overflows()) {
        anyFailure = anyFailure == null || (isPlain && !plainMayFail) ? move : anyFailure;
        plainMayFail |= isPlain;
      }
    }
    Objects.requireNonNull(lead, "some world is always plain");
    boolean rowFails = outcome.inRow().fails();
    if (!plainMayFail && !rowFails) {
      return new Ruling(Kind.SILENT, lead, "", null);
    }
    boolean plainAgree = true;
    Cause saving = null;
    for (Move move : outcome.moves()) {
      Cause cause = move.to().cause();
      if (!move.failsLike(lead)) {
        plainAgree &= cause != null;
        saving = cause == null ? saving : saving == null ? cause : saving.join(cause);
      }
    }
    if (plainAgree) {
      String message = message(lead, outcome.moves(), saving == null, isUnknown);
      return new Ruling(saving == null ? Kind.VIOLATION : Kind.HELD_BACK, lead, message, saving);
    }
    Move shown = rowFails || anyFailure == null ? outcome.inRow() : anyFailure;
    boolean isNews = rowFails || (!reported && !outcome.inRow().overflows());
    return new Ruling(
        isNews ? Kind.DOUBTFUL : Kind.SILENT,
        shown,
        message(shown, List.of(), false, isUnknown),
        saving);
  }

  /** The message, if the step fails in every plain world. */
  @Nullable String plainFailure() {
    return kind == Kind.VIOLATION || kind == Kind.HELD_BACK ? message : null;
  }

  Decision decision(List<Stretch> drops, boolean isOwed) {
    return new Decision(kind, move.fails(), message, cause, drops, isOwed);
  }

  Ruling atMostDoubtful() {
    return kind == Kind.SILENT ? this : new Ruling(Kind.DOUBTFUL, move, message, cause);
  }

  /** Shows as {@code ?} each value on which the worlds differ. */
  static String message(
      Move lead, List<Move> others, boolean withHidden, Predicate<Expr> isUnknown) {
    Line line = lead.line();
    List<Expr> parts = line == null ? null : line.source().failure();
    if (parts == null) {
      return "";
    }
    Value[] values = lead.message();
    for (Move other : others) {
      values = withHidden || other.to().isPlain() ? World.join(values, other.message()) : values;
    }
    StringBuilder message = new StringBuilder();
    for (int i = 0; i < values.length; i++) {
      // The parts of a text that is not in force are empty.
      String shown = values[i].show(parts.get(i).type());
      message.append(!shown.isEmpty() && isUnknown.test(parts.get(i)) ? "?" : shown);
    }
    return message.toString();
  }
}
