package io.slicewatch.engine.scout;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.scout.EventLists.Lists;
import io.slicewatch.wire.Tags;
import java.util.Arrays;

/** Gathers events from lists, and shows them in the trace's order, as a block. */
final class GatheredEvents {
  private final EventLists eventLists;
  private final Trail trail;
  private final Sources sources;

  /** The gathered events, latest first, which is how a list nearly always has them. */
  private long[] bodies = new long[16];

  private int count;
  private EventBlock block = new EventBlock(16);
  private byte[] fields = new byte[256];
  private int fieldBytes;

  GatheredEvents(EventLists eventLists, Sources sources) {
    this.eventLists = eventLists;
    this.trail = eventLists.trail;
    this.sources = sources;
  }

  int size() {
    return count;
  }

  void clear() {
    count = 0;
  }

  /**
   * Gathers the events after a time that may have a binding's keys for the lists' mask. A list that
   * is longer than a limit is abandoned, and then this returns false.
   */
  boolean gather(Lists lists, Binding binding, long afterNs, int limit) {
    int firstCell = trail.firstCell();
    int head = lists.heads().get(eventLists.hash(binding, lists.keyMask()));
    int left = limit;
    for (int cell = head; cell >= firstCell; cell = trail.previous(cell)) {
      if (left-- == 0) {
        eventLists.abandon(lists, binding);
        return false;
      }
      long body = trail.body(cell);
      if (Trail.timeNs(body) > afterNs) {
        gather(body);
      }
    }
    return head != ListHeads.ABANDONED;
  }

  /** Gathers one event of the trail, unless it has been. */
  void gather(long body) {
    long timeNs = Trail.timeNs(body);
    int place = count;
    while (place > 0
        && compare(bodies[place - 1], timeNs, Trail.source(body), Trail.sequence(body)) <= 0) {
      if (bodies[--place] == body) {
        return;
      }
    }
    if (count == bodies.length) {
      bodies = Arrays.copyOf(bodies, 2 * count);
    }
    for (int i = count++; i > place; i--) {
      bodies[i] = bodies[i - 1];
    }
    bodies[place] = body;
  }

  private int compare(long body, long timeNs, int source, long sequence) {
    int order = Long.compare(Trail.timeNs(body), timeNs);
    order = order != 0 ? order : sources.compare(Trail.source(body), source);
    return order != 0 ? order : Long.compare(Trail.sequence(body), sequence);
  }

  /** Shows the gathered events up to a time. The block is good until the next is shown. */
  EventBlock until(long timeNs) {
    int later = 0;
    while (later < count && Trail.timeNs(bodies[later]) > timeNs) {
      later++;
    }
    return showAllBut(later);
  }

  /** Shows the gathered events that come before another, and then that one. */
  EventBlock endingWith(EventBlock other, int event) {
    long timeNs = other.timeNs(event);
    int later = 0;
    while (later < count
        && compare(bodies[later], timeNs, other.source(event), other.sequence(event)) >= 0) {
      later++;
    }
    show(other, event, other.bytes(event), 0, showAllBut(later));
    return block;
  }

  /** Shows all the gathered events, and another in its place if it is not among them. */
  EventBlock including(EventBlock other, int event) {
    int earlier = endingWith(other, event).size() - 1;
    int next = count - 1 - earlier;
    boolean isGathered =
        next >= 0
            && compare(
                    bodies[next], other.timeNs(event), other.source(event), other.sequence(event))
                == 0;
    append(isGathered ? next - 1 : next, 0);
    return block;
  }

  private EventBlock showAllBut(int latest) {
    block.clear();
    if (block.capacity() <= count) {
      block = new EventBlock(2 * count);
    }
    fieldBytes = 0;
    append(count - 1, latest);
    return block;
  }

  /** Adds the gathered events from one index down to another. */
  private void append(int first, int last) {
    int at = fieldBytes;
    for (int i = first; i >= last; i--) {
      long body = bodies[i];
      int length = Trail.length(body);
      if (at + length > fields.length) {
        fields = new byte[2 * (at + length)];
        at = 0;
      }
      Trail.readFields(body, fields, at);
      int added =
          block.add(
              Trail.type(body),
              Trail.timeNs(body),
              Trail.source(body),
              Trail.sequence(body),
              fields,
              at);
      block.setTiming(added, Trail.errorNs(body), Trail.errorNs(body), Tags.NONE);
      at += length;
    }
    fieldBytes = at;
  }

  /** Adds an event to a block, with its bytes in an array that lacks the first {@code cut}. */
  static void show(EventBlock from, int event, byte[] bytes, int cut, EventBlock to) {
    int added =
        to.add(
            from.type(event),
            from.timeNs(event),
            from.source(event),
            from.sequence(event),
            bytes,
            from.offset(event) - cut);
    int errorNs = ErrorGrade.errorNs(from.errorGrade(event));
    to.setTiming(added, errorNs, errorNs, Tags.NONE);
    if (from.traceOffset(event) >= 0) {
      to.setTraceOffset(added, from.traceOffset(event) - cut);
    }
  }
}
