package io.slicewatch.engine.order;

import java.util.BitSet;

/** Takes itself the steps that cannot bear on a verdict, and gives a sink only the other events. */
public interface PassFilter {
  /**
   * Takes some rules through as much of a pass as it can, and returns how far that is.
   *
   * @param rules loses those that got to another time. They need another call
   */
  long take(Pass pass, BitSet rules);

  /** Returns those of some rules of which it always gives a sink every event after a cut. */
  BitSet unfiltered(BitSet rules, long cutNs);

  /** Returns how far past its stop its last pass needed to see, for the deadlines that it had. */
  long aheadNs();

  /** Returns how many events around its last pass it had to decode. */
  long decodedAround();

  /** Returns how many places in its arrays an event took in its last pass, or else 1. */
  double matchesPerEvent();

  /** Returns how many hashes of such events it had to scan. */
  long scannedAround();

  /** Returns a sink that may be given all of some rules' events up to a time, with no filter. */
  TraceSink bypass(TraceSink sink, BitSet rules, long untilNs);

  /** Lets go of the working memory that its largest pass has needed. */
  void dropArrays();

  /** Returns the size of the working arrays. */
  long bytes();
}
