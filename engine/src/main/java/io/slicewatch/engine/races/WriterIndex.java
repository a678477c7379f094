package io.slicewatch.engine.races;

import io.slicewatch.wire.Tags;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds, among the {@link Writers} of a busy slice, the next that has some trigger or that may be
 * proved to follow another. A search for racers then need not look at the many in between.
 */
final class WriterIndex {
  /** Rising indexes of writers. */
  private static final class Places {
    int[] indexes = new int[2];
    int size;

    void add(int index) {
      indexes = size < indexes.length ? indexes : Arrays.copyOf(indexes, 2 * size);
      indexes[size++] = index;
    }
  }

  private final List<SliceEvent> events;
  private final Map<Integer, Places> byTrigger = new HashMap<>();

  /** By an incarnation, its events and those whose tags it gave. */
  private final Map<Long, Places> bySource = new HashMap<>();

  private final Map<Long, Places> byTagNs = new HashMap<>();
  private final Places withCauses = new Places();

  /** No writer up to an index has a span that starts later than this. */
  private final long[] ceilingsNs;

  WriterIndex(List<SliceEvent> events) {
    this.events = events;
    this.ceilingsNs = new long[events.size()];
    for (int i = 0; i < events.size(); i++) {
      SliceEvent event = events.get(i);
      ceilingsNs[i] = Math.max(event.span().firstNs(), i == 0 ? Long.MIN_VALUE : ceilingsNs[i - 1]);
      byTrigger.computeIfAbsent(event.trigger(), _ -> new Places()).add(i);
      bySource.computeIfAbsent(event.incarnation(), _ -> new Places()).add(i);
      long giver = event.tag().giver();
      if (giver != Tags.NOBODY) {
        byTagNs.computeIfAbsent(event.tag().timeNs(), _ -> new Places()).add(i);
      }
      if (giver != Tags.NOBODY && giver != event.incarnation()) {
        bySource.computeIfAbsent(giver, _ -> new Places()).add(i);
      }
      if (!event.causes().links().isEmpty()) {
        withCauses.add(i);
      }
    }
  }

  /** Returns the first writer from an index on that has one of some triggers, or else the end. */
  int nextWith(BitSet triggers, int from) {
    int next = events.size();
    for (int each = triggers.nextSetBit(0); each >= 0; each = triggers.nextSetBit(each + 1)) {
      next = Math.min(next, next(byTrigger.get(each), from));
    }
    return next;
  }

  /** Returns an index, from one on, before which an event {@linkplain SliceEvent#precedes} none. */
  int nextAfter(SliceEvent event, int from) {
    int next = Math.min(next(withCauses, from), next(byTagNs.get(event.timeNs()), from));
    next = Math.min(next, next(bySource.get(event.incarnation()), from));
    for (int low = from; low < next; ) {
      int middle = (low + next) >>> 1;
      boolean mayFollow = ceilingsNs[middle] >= event.span().lastNs();
      low = mayFollow ? low : middle + 1;
      next = mayFollow ? middle : next;
    }
    return next;
  }

  private int next(@Nullable Places places, int from) {
    if (places == null) {
      return events.size();
    }
    int found = Arrays.binarySearch(places.indexes, 0, places.size, from);
    int at = found < 0 ? ~found : found;
    return at < places.size ? places.indexes[at] : events.size();
  }
}
