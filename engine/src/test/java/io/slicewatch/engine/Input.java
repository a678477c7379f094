package io.slicewatch.engine;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.TraceEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One thing that an engine is given: an event, or news of a gap. */
public sealed interface Input {
  /** The order of inputs. A stable sort keeps the order of the events at one instant. */
  Comparator<Input> ORDER =
      Comparator.comparingLong(Input::placeNs)
          .thenComparingInt(input ->
              input instanceof Notice(GapNotice news) ? (news.precedesEvents() ? -1 : 1) : 0);

  long placeNs();

  /** An event with the flags of an {@link EventBlock}. Only a late one is not at its own time. */
  record Event(TraceEvent event, long sequence, int flags, long placeNs) implements Input {
    public static Event accepted(TraceEvent event, long sequence) {
      return new Event(event, sequence, 0, event.timeNs());
    }

    public Event lost() {
      return new Event(event, sequence, EventBlock.LOST, placeNs);
    }

    public Event lateUntil(long arrivalNs) {
      return new Event(event, sequence, EventBlock.LATE, arrivalNs);
    }
  }

  /** News of a gap. */
  record Notice(GapNotice notice) implements Input {
    @Override
    public long placeNs() {
      return notice.atNs();
    }
  }

  /** Numbers the events of a trace that is in order. */
  static List<Event> accepted(List<TraceEvent> trace) {
    List<Event> events = new ArrayList<>();
    trace.forEach(event -> events.add(Event.accepted(event, events.size())));
    return events;
  }
}
