package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.entries.LaneEntries;
import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneRecords;
import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a lane's committed entries for the feed, and looks up the sources that they name by number.
 */
record CommittedEntries(LaneState state) implements LaneEntries {
  @Override
  public void read(byte[] entry, LaneRecords visitor) {
    EntryFormat.read(
        entry,
        new RecordSink() {
          private List<EventSchema> types = List.of();
          private @Nullable LaneSource passing;

          private LaneSource source(int ref) {
            return ref == LaneSource.PASSING ? requireNonNull(passing) : state.source(ref).view;
          }

          @Override
          public void events(
              int ref,
              long firstSequence,
              int count,
              long lastNs,
              byte[] bytes,
              int offset,
              int length) {
            visitor.events(source(ref), firstSequence, count, bytes, offset, length);
          }

          @Override
          public void refused(int ref, RefusedEvent event) {
            visitor.refused(source(ref), event);
          }

          @Override
          public void note(Note note) {
            if (note instanceof Note.Types listed) {
              types = listed.schemas();
            } else if (note instanceof Note.Passing next) {
              passing = new LaneSource(LaneSource.PASSING, next.name(), next.incarnation(), types);
            }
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
