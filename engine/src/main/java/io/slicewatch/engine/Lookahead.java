package io.slicewatch.engine;

import java.util.BitSet;

/**
 * Sees a stretch of the trace before an engine applies it, together with the events around it that
 * may race with it.
 */
public interface Lookahead {
  /** Whether a stretch in which no time has an error needs no {@link #prepare}. */
  boolean isIdle();

  /** The same for one rule, and a stretch from its cut up to a time. */
  boolean isIdle(int rule, long untilNs);

  /**
   * Works out which failures of some rules depend on a race, and returns how far the rules may now
   * be taken. That is short of {@code stopNs} if events that are not shown could race with a step
   * before it. The caller must then apply everything up to that time, and call {@link #applied}.
   *
   * @param around in the trace's order: the events after {@code cutNs} that may have happened by
   *     {@code horizonNs}, and the earlier ones that may have happened after any of those
   * @param rules loses those that must stay at the cut for now, since a turn is too short for the
   *     races of one. They need another call
   * @param cutNs the rules' cut
   * @param horizonNs every later event that is not shown truly happened after this time
   */
  long prepare(EventBlock around, BitSet rules, long cutNs, long stopNs, long horizonNs);

  /** Says that the events have been given to the engine, and that their block may be reused. */
  void applied();

  /** Lets go of the working memory that an unusually long stretch has needed. */
  void dropArrays();

  /** Takes off the heap what some rules keep of the steps that they have had since their cuts. */
  default void storeSteps(BitSet rules) {}

  /** Notes that some rules can go no further until their frontier has passed this one. */
  void await(BitSet rules, long frontierNs);

  /** Whether a rule has gone as far as it can with this frontier, though its cut is short of it. */
  boolean awaits(int rule, long frontierNs);
}
