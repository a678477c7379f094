package io.slicewatch.engine.order;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;

/** What a {@link BatchMatcher} needs of the columns of some events, parted by their types. */
final class EventHeads {
  private static final byte[] GRADE_BY_PACKED_BOUND = new byte[1 << Byte.SIZE];

  static {
    for (int packed = 0; packed <= PackedBounds.pack((int) Protocol.MAX_ERROR_NS); packed++) {
      GRADE_BY_PACKED_BOUND[packed] = (byte) ErrorGrade.of(PackedBounds.unpack(packed));
    }
  }

  final Unpacked events = new Unpacked();

  /** Where an event's fields are in the bytes of the pass. */
  int[] fieldsAt = {};

  /** An event's {@link RowImage#origin}, with slot 0. */
  int[] origins = {};

  /** The events, type after type. */
  int[] parted = {};

  /** By type, where its events end in {@link #parted}. */
  int[] ends = {};

  /** The flags that any event has. */
  int allFlags;

  /** Unpacks some events, and copies their rows to the pass. */
  void add(Batch batch, int from, int to, PassMatches matches) {
    int first = events.size();
    batch.unpack(from, to, events);
    if (fieldsAt.length < events.capacity()) {
      fieldsAt = Arrays.copyOf(fieldsAt, events.capacity());
      origins = Arrays.copyOf(origins, events.capacity());
      parted = new int[events.capacity()];
    }
    int start = events.rowStart(first);
    int end = events.rowStart(events.size() - 1) + (int) events.rows[events.size() - 1];
    int flags = describe(first, matches.addEvents(batch, from, to, start, end) - start);
    for (int event = first; (flags & Batch.ODD_BOUNDS) != 0 && event < events.size(); event++) {
      int grade = ErrorGrade.of(Math.max(events.earlyNs(event), events.lateNs(event)));
      origins[event] = RowImage.origin(events.source(event), grade, 0);
    }
    allFlags |= flags;
  }

  private int describe(int first, int shift) {
    int flags = 0;
    for (int event = first; event < events.size(); event++) {
      long sender = events.senders[event];
      int bound = Math.max(EventHead.packedEarly(sender), EventHead.packedLate(sender));
      int own = events.flags(event);
      flags |= own;
      fieldsAt[event] = events.rowStart(event) + shift + EventRow.fieldsOffset(own);
      origins[event] = RowImage.origin(EventHead.source(sender), GRADE_BY_PACKED_BOUND[bound], 0);
    }
    return flags;
  }

  void part(int types) {
    ends = ends.length == types ? ends : new int[types];
    Arrays.fill(ends, 0);
    for (int event = 0; event < events.size(); event++) {
      ends[events.type(event)]++;
    }
    for (int type = 0, start = 0; type < types; type++) {
      int count = ends[type];
      ends[type] = start;
      start += count;
    }
    for (int event = 0; event < events.size(); event++) {
      parted[ends[events.type(event)]++] = event;
    }
  }

  void clear() {
    events.clear();
    allFlags = 0;
  }
}
