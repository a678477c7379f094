package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.engine.gaps.GapNotice;

/**
 * Every kind of record in a lane's log. The entry writer and the lane's state both take these, so
 * the primary and whoever replays its log change state through the same code.
 */
interface RecordSink {
  /** A block of a source's next records, the last of which has the time {@code lastNs}. */
  void events(
      int ref, long firstSequence, int count, long lastNs, byte[] bytes, int offset, int length);

  /** A source's next record. */
  void refused(int ref, RefusedEvent event);

  void note(Note note);

  void gap(GapNotice notice);

  void frontier(LaneFrontier frontier);
}
