package io.slicewatch.cluster.lane;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * Accepted events whose error bounds reach back into time that was judged without them, as only
 * those of a source that nobody was waiting for can. Each is also logged as a late event of that
 * part of its bound, so that a violation which it may have averted is withdrawn.
 */
final class PartlyLate {
  private record Event(
      Source source, int schema, long sequence, byte[] keys, long fromNs, long untilNs) {
    String type() {
      return source.declarations.names.get(schema);
    }
  }

  private final Draft draft;
  private final SourceGaps gaps;
  private final List<Event> events = new ArrayList<>();

  PartlyLate(Draft draft, SourceGaps gaps) {
    this.draft = draft;
    this.gaps = gaps;
  }

  void add(Source source, int schema, long sequence, byte[] keys, long fromNs, long untilNs) {
    events.add(new Event(source, schema, sequence, keys, fromNs, untilNs));
  }

  void log() {
    if (events.size() > GapNotice.Stretch.MOST_KEYED_DROPS) {
      gaps.stretch(
          events.getFirst().source,
          events.stream().map(Event::type).distinct().toList(),
          events.stream().mapToLong(Event::fromNs).min().orElseThrow(),
          events.stream().mapToLong(Event::untilNs).max().orElseThrow(),
          Gap.Reason.LATE);
    } else if (!events.isEmpty()) {
      events.forEach(this::logKeys);
    }
    events.clear();
  }

  /** It gets an incarnation of its own, so that it is not taken for the accepted event. */
  private void logKeys(Event event) {
    long incarnation = Hashing.komihash5_0().hashLongToLong(event.source.info.incarnation());
    long errorNs = Math.ceilDiv(event.untilNs - event.fromNs, 2);
    draft.note(new Note.Types(List.of(event.source.declarations.schemas.get(event.schema))));
    draft.note(new Note.Passing(event.source.info.name(), incarnation, event.sequence));
    draft.refused(
        LaneSource.PASSING,
        new RefusedEvent(
            event.sequence,
            false,
            event.untilNs + 1,
            event.untilNs - errorNs,
            errorNs,
            0,
            event.keys));
  }
}
