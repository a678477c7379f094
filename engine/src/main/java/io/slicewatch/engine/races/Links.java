package io.slicewatch.engine.races;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Carries proofs of order through a slice's <em>links</em>: the events that change nothing, and so
 * are in no group of {@link Writers}, but that every shard of the binding gets. Each event is told
 * which of the last few links it is known to follow.
 */
final class Links {
  /** Bounds the work for each event of a busy slice. A proof that is missed only adds doubt. */
  private static final int MOST_BEHIND = 16;

  /**
   * What an event follows.
   *
   * @param rank the event's own place in its slice
   * @param links nearest first
   */
  record Causes(int rank, List<SliceEvent> links) {
    static final Causes NONE = new Causes(0, List.of());

    /** Whether one of the links is known to have come after an event of the same slice. */
    boolean follow(SliceEvent event) {
      for (int i = 0; i < links.size() && links.get(i).causes().rank > event.causes().rank; i++) {
        if (event.plainlyPrecedes(links.get(i))) {
          return true;
        }
      }
      return false;
    }
  }

  private Links() {}

  /**
   * Gives a slice's events their causes.
   *
   * @param horizonNs an event after this gets none, since links before it may be missing
   */
  static List<SliceEvent> trace(
      List<SliceEvent> slice, Predicate<SliceEvent> isLink, long horizonNs) {
    if (slice.stream().noneMatch(isLink)) {
      return slice;
    }
    List<SliceEvent> traced = new ArrayList<>(slice.size());
    List<SliceEvent> links = new ArrayList<>();
    for (SliceEvent event : slice) {
      List<SliceEvent> found = new ArrayList<>(0);
      int end = event.timeNs() > horizonNs ? links.size() : Math.max(0, links.size() - MOST_BEHIND);
      for (int i = links.size() - 1; i >= end; i--) {
        SliceEvent link = links.get(i);
        if (link.plainlyPrecedes(event) || found.stream().anyMatch(link::plainlyPrecedes)) {
          found.add(link);
        }
      }
      traced.add(event.after(new Causes(traced.size(), found)));
      if (isLink.test(event)) {
        links.add(traced.getLast());
      }
    }
    return traced;
  }

  /** Leaves out of some writers and links the links that no writer, now or later, is told of. */
  static List<SliceEvent> needed(List<SliceEvent> events, Predicate<SliceEvent> isLink) {
    List<SliceEvent> needed = new ArrayList<>();
    int behind = 0;
    for (SliceEvent event : events.reversed()) {
      behind = isLink.test(event) ? behind + 1 : 0;
      if (behind <= MOST_BEHIND) {
        needed.add(event);
      }
    }
    Collections.reverse(needed);
    return needed;
  }
}
