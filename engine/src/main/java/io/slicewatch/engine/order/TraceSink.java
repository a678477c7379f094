package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes the trace in order, with a separate cut for each rule. Sets of rules hold indexes in the
 * program, and the rules of one call all have the same cut.
 */
public interface TraceSink {
  /** The time up to which the rule has seen everything, that instant included. */
  long cutNs(int rule);

  /** What must see each stretch before the sink does, or null if races do not matter to it. */
  default @Nullable Lookahead lookahead() {
    return null;
  }

  /** What takes the uneventful steps in its place, or null if it wants every event. */
  default @Nullable PassFilter filter() {
    return null;
  }

  /** Where its rules are in crowds, or null if they may just stop in front of one. */
  default @Nullable Crowds crowds() {
    return null;
  }

  /** Whether it is working off a backlog, so that saving work matters more than a short delay. */
  default boolean isBehind() {
    return false;
  }

  /** Hears that all work from here on is for some rules, which go no further than a time. */
  default void starting(BitSet rules, long stopNs) {}

  /** Applies events that are later than the rules' cut. */
  void apply(EventBlock block, BitSet rules);

  /** Applies a notice, in its place among the events. */
  void apply(GapNotice notice, BitSet rules);

  /** Fires the rules' timers up to and including a time, which becomes their cut. */
  void advance(BitSet rules, long timeNs);

  /** Hears of a run of events that a filter has seen, of which it may read a few by index. */
  default void passed(int events, IntFunction<EventBlock> alone, BitSet rules) {}

  /** Hears that its filter too has taken some rules as far as they were {@link #advance}d. */
  default void reached(BitSet rules, long timeNs) {}
}
