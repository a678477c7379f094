package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.BitSet;
import java.util.List;

/**
 * One stretch of an inbox's input, with the events around it that may race with it, as a {@link
 * PassFilter} sees it. The filter fills a block, {@linkplain #give gives} it to some rules, and
 * goes on with the next rules.
 */
public interface Pass {
  /**
   * The times of a pass.
   *
   * @param afterNs the events that are shown are later than this
   * @param cutNs the rules' cut
   * @param stopNs how far they should go
   * @param horizonNs every later event that is not shown truly happened after this
   * @param lastNs no event that is shown is later than this
   * @param isExact whether no time has ever had an error, so that nothing races
   * @param isAtFrontier whether the horizon is where it is for want of input
   */
  record Extent(
      long afterNs,
      long cutNs,
      long stopNs,
      long horizonNs,
      long lastNs,
      boolean isExact,
      boolean isAtFrontier) {}

  Extent extent();

  /** Returns the notices that the inbox holds, in their order. */
  List<GapNotice> notices();

  /**
   * Has a matcher find the matches from the cut to the stop, of the entrances that have members. Of
   * those around them it finds only parents' events and odd ones, and has the rest sketched.
   */
  void match(BatchMatcher matcher, Surroundings surroundings, long[] membersByEntrance);

  /**
   * Tells whether the pass has memory for so many events in all. If not, the rules that need that
   * must stay at the cut, and the inbox sees to them.
   *
   * @param decoded those in the filter's arrays
   * @param given those in the largest block
   */
  boolean hasRoom(BitSet rules, long decoded, long given);

  /** Returns about how many events are shown. */
  long events();

  /** Returns how far off, either way, any event that is shown may be. */
  int mostErrorNs();

  /** Returns the widest late bound that is usual in a batch of them. */
  int usualLateNs();

  /** See {@link TraceSink#isBehind}. */
  boolean isBehind();

  /** Returns the same pass with an earlier stop, after which its events are surroundings. */
  Pass stoppingAt(long stopNs);

  /** Returns the block, to be filled in the trace's order with up to so many events. */
  EventBlock emptyBlock(int events);

  /** Returns the block, filled with every event that some rules use. */
  EventBlock wholeBlock(BitSet rules);

  /** Fills the block with just the late events, which is all that a stopped rule can want. */
  void fillWithLateEvents(BitSet rules);

  /**
   * Takes some rules through the block and the notices, as far as races allow, and returns that
   * time. The block is then empty.
   *
   * @param rules loses those that stay at the cut for now
   */
  long give(BitSet rules, long stopNs);

  /** Says that some rules have been taken to a time, in the engine and in the filter. */
  void reached(BitSet rules, long timeNs);
}
