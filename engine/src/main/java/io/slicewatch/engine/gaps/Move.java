package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Line;
import org.jspecify.annotations.Nullable;

/**
 * One way that a step could go in one world.
 *
 * @param from the state that met the step, or {@link World#ABSENT} if none did
 * @param line the line taken, if any
 * @param message the values in the line's {@code fail}
 * @param before the variables that a failing line found
 * @param isCopy whether the step was tried on a copy, because the binding had no instance
 */
record Move(
    int from, @Nullable Line line, Value[] message, Value[] before, World to, boolean isCopy) {
  static final Value[] NO_MESSAGE = {};

  /** Nothing happens to a world. */
  static Move staying(World world) {
    return new Move(
        world.isLive() ? world.state() : World.ABSENT, null, NO_MESSAGE, NO_MESSAGE, world, false);
  }

  boolean fails() {
    return line != null && line.fails();
  }

  boolean resolves() {
    return line != null && line.resolves();
  }

  boolean overflows() {
    return from >= 0 && to.state() == World.FROZEN;
  }

  /** Whether both fail with the same message, apart from the values in it. */
  boolean failsLike(Move other) {
    return line != null
        && other.line != null
        && line.source().failure() != null
        && line.source().failure().equals(other.line.source().failure());
  }

  /** Returns the line's target, or {@link Line#STAY}. */
  int target() {
    return line == null ? Line.STAY : line.target();
  }

  /** Returns this as the move of a copy, which most lines do not keep. */
  Move asCopy() {
    boolean kept = overflows() || (line != null && line.keepsCopy());
    return new Move(
        from, line, message, before, kept ? to : World.NONE.restingOn(to.cause()), true);
  }
}
