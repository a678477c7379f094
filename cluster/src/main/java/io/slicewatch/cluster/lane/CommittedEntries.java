package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.GapNotice;

/** Reads entries for the feed, naming their sources from the committed state. */
record CommittedEntries(LaneState state) implements LaneEntries {
  @Override
  public void read(byte[] entry, LaneRecords visitor) {
    EntryFormat.read(
        entry,
        new RecordSink() {
          @Override
          public void events(
              int ref,
              long firstSequence,
              int count,
              long lastNs,
              byte[] bytes,
              int offset,
              int length) {
            visitor.events(state.source(ref).view, firstSequence, count, bytes, offset, length);
          }

          @Override
          public void refused(int ref, RefusedEvent event) {
            visitor.refused(state.source(ref).view, event);
          }

          @Override
          public void note(Note note) {
            // Shards need none of these.
          }

          @Override
          public void gap(GapNotice notice) {
            visitor.gap(notice);
          }

          @Override
          public void frontier(LaneFrontier frontier) {
            visitor.frontier(frontier);
          }
        });
  }
}
