package io.slicewatch.engine;

import io.slicewatch.engine.memory.SpillSpace;
import io.slicewatch.rules.program.Program;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads an engine's instances, on the engine's thread. These calls allocate, and are not for every
 * event. A visitor may read further, and must not change the engine.
 */
public interface Instances {
  Program program();

  /** Returns the positions that the engine owns. */
  PositionRange range();

  Sources sources();

  /** Returns the pages in which a reader may keep what must be able to go to disk. */
  SpillSpace spillSpace();

  /** Returns the instance with exactly this binding, if there is one. */
  @Nullable Instance find(int rule, Binding binding);

  /**
   * Visits every instance whose binding contains this one, in no fixed order. That is cheap for a
   * binding that one of the rule's events makes, and otherwise reads all of the rule's rows.
   */
  default void forEachContaining(int rule, Binding binding, Consumer<Instance> visitor) {
    walkContaining(rule, binding, visitor).finish();
  }

  /** Does the same as a chore. No row of the rule may be stepped or moved until that is done. */
  Chore walkContaining(int rule, Binding binding, Consumer<Instance> visitor);

  /**
   * Visits the instances in some states with deadlines in (afterNs, untilNs], in no fixed order.
   */
  void forEachDue(
      int rule, long afterNs, long untilNs, IntPredicate states, Consumer<Instance> visitor);

  /** Shows the instances with deadlines in (afterNs, untilNs], at a few nanoseconds each. */
  void scanDue(int rule, long afterNs, long untilNs, Consumer<DueInstance> visitor);
}
