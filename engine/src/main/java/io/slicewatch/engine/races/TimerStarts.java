package io.slicewatch.engine.races;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the events whose timer a row would take to be more exact than it is.
 *
 * <p>Two events may commute and still decide a deadline between them: the first to come starts the
 * timer, or the last restarts it. A row knows the error of only the one that the trace's order
 * picks. That covers the other unless their bounds differ, so that one's span reaches past the
 * other's.
 */
final class TimerStarts {
  private final List<SliceEvent> events;

  /** For each event, the earliest that any later one of its family may have happened. */
  private final long[] laterFirstNs;

  /** For each, the soonest end of the span that a row would give any of those. */
  private final long[] laterLastNs;

  /** Takes some of a slice's events, in the trace's order. */
  TimerStarts(Commutation commutation, List<SliceEvent> events) {
    this.events = events;
    this.laterFirstNs = new long[events.size()];
    this.laterLastNs = new long[events.size()];
    Map<Integer, Span> laterByFamily = new HashMap<>();
    for (int i = events.size() - 1; i >= 0; i--) {
      SliceEvent event = events.get(i);
      int family = commutation.timerFamily(event.trigger());
      Span later = laterByFamily.getOrDefault(family, Span.NEVER);
      laterFirstNs[i] = later.firstNs();
      laterLastNs[i] = later.lastNs();
      if (family != Commutation.NO_TIMER) {
        laterByFamily.put(
            family,
            new Span(
                Math.min(later.firstNs(), event.span().firstNs()),
                Math.min(later.lastNs(), event.timerStart().lastNs())));
      }
    }
  }

  /** Whether a later event may have come before all of the span that a row gives this one. */
  boolean isPreceded(int index) {
    return laterFirstNs[index] < events.get(index).timerStart().firstNs();
  }

  /** Whether this event may have come after all of the span that a row gives a later one. */
  boolean outlasts(int index) {
    return laterLastNs[index] < events.get(index).span().lastNs();
  }

  /** Whether the orders of an event and the later ones of its family must be tried. */
  boolean isUneven(int index) {
    return isPreceded(index) || outlasts(index);
  }
}
