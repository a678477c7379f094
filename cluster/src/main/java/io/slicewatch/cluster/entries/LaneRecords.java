package io.slicewatch.cluster.entries;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.EventCursor;

/** Takes what shards need from an entry of a lane's log. Arrays are valid only during a call. */
public interface LaneRecords {
  /** A block for {@link EventCursor}, of events and lost events. It has no unknown stretch. */
  void events(
      LaneSource source, long firstSequence, int count, byte[] bytes, int offset, int length);

  void refused(LaneSource source, RefusedEvent event);

  void gap(GapNotice notice);

  /** Comes last in every entry. */
  void frontier(LaneFrontier frontier);
}
