package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.engine.Sources;
import java.util.ArrayList;
import java.util.List;

/**
 * Accepted events whose error bounds reach back into time that was judged without them, as only
 * those of a source that nobody was waiting for can. Each is also logged as a late event of that
 * part of its bound, so that a violation which it may have averted is withdrawn.
 */
final class PartlyLateEvents {
  private record Event(
      Source source, int schema, long sequence, byte[] keys, long fromNs, long untilNs) {}

  private final EntryDraft draft;
  private final List<Event> events = new ArrayList<>();

  PartlyLateEvents(EntryDraft draft) {
    this.draft = draft;
  }

  void add(Source source, int schema, long sequence, byte[] keys, long fromNs, long untilNs) {
    events.add(new Event(source, schema, sequence, keys, fromNs, untilNs));
  }

  /** All keep their keys, however many they are, since no event of any other key is missing. */
  void log() {
    Source last = null;
    for (Event event : events) {
      Source source = event.source;
      if (last == null || !last.declarations.equals(source.declarations)) {
        draft.note(new Note.Types(source.declarations.schemas));
      }
      if (!source.equals(last)) {
        // With an incarnation of their own, they are not taken for the accepted events.
        long incarnation = Sources.partlyLate(source.info.incarnation());
        draft.note(new Note.Passing(source.info.name(), incarnation, event.sequence));
      }
      last = source;
      long errorNs = Math.ceilDiv(event.untilNs - event.fromNs, 2);
      draft.refused(
          LaneSource.PASSING,
          new RefusedEvent(
              event.sequence,
              /* wasEvent= */ false,
              /* isInTime= */ false,
              event.untilNs + 1,
              event.untilNs - errorNs,
              errorNs,
              errorNs,
              event.schema,
              event.keys));
    }
    events.clear();
  }
}
