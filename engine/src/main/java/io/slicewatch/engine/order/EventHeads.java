package io.slicewatch.engine.order;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;

/**
 * The unpacked times, origins and field offsets of some events, grouped by event type for a {@link
 * BatchMatcher}.
 */
final class EventHeads {
  private static final byte[] GRADE_BY_PACKED_BOUND = new byte[1 << Byte.SIZE];

  static {
    for (int packed = 0; packed <= PackedBounds.pack((int) Protocol.MAX_ERROR_NS); packed++) {
      GRADE_BY_PACKED_BOUND[packed] = (byte) ErrorGrade.of(PackedBounds.unpack(packed));
    }
  }

  int size;
  long[] timesNs = {};

  /** Where an event's fields are in the bytes of the pass. */
  int[] fieldsAt = {};

  /** An event's {@link RowImage#origin}, with slot 0. */
  int[] origins = {};

  /** The events, type after type. */
  int[] parted = {};

  /** By type, where its events end in {@link #parted}. Until they are parted, how many it has. */
  int[] ends = {};

  /** The flags that any event has. */
  int allFlags;

  /** An event's type, above its flags. */
  private int[] kinds = {};

  private long[] column = {};

  /** Where the rows that were added last are in the pass, less where they are in their batch. */
  private int shift;

  /** Forgets all events, and gets ready for so many types. */
  void clear(int types) {
    ends = ends.length == types ? ends : new int[types];
    Arrays.fill(ends, 0);
    size = 0;
    allFlags = 0;
  }

  /** Unpacks some events, but for their origins, and copies their rows to the pass. */
  void addRows(Batch batch, int from, int to, PassMatches matches) {
    int count = to - from;
    if (size + count > timesNs.length) {
      grow(size + count + size / 2);
    }
    batch.fetch(from, to);
    batch.readTimes(from, count, timesNs, size);
    batch.readKinds(from, count, column);
    int start = batch.rowStart(from);
    int end = start + takeKinds(count, batch.typeBits, matches.byteCount);
    batch.noteRowStart(to, end);
    shift = matches.addEvents(batch, from, to, start, end) - start;
    size += count;
  }

  /** Unpacks the origins of the events that were added last. */
  void addOrigins(Batch batch, int from, int to) {
    int count = to - from;
    int first = size - count;
    batch.readSenders(from, count, column);
    takeSenders(first, count);
    for (int i = 0; (allFlags & Batch.ODD_BOUNDS) != 0 && i < count; i++) {
      int flags = flags(first + i);
      if ((flags & Batch.ODD_BOUNDS) != 0) {
        int row = fieldsAt[first + i] - shift - EventRow.fieldsOffset(flags);
        int earlyNs = EventRow.earlyNs(batch.bytes, row, flags, 0);
        int grade = ErrorGrade.of(Math.max(earlyNs, EventRow.lateNs(batch.bytes, row, flags, 0)));
        origins[first + i] = RowImage.origin(EventHead.source(column[i]), grade, 0);
      }
    }
  }

  private void grow(int capacity) {
    timesNs = Arrays.copyOf(timesNs, capacity);
    fieldsAt = Arrays.copyOf(fieldsAt, capacity);
    origins = Arrays.copyOf(origins, capacity);
    kinds = Arrays.copyOf(kinds, capacity);
    parted = new int[capacity];
    column = new long[capacity];
  }

  /** Takes the kinds of events whose rows will start at an offset, and returns the rows' length. */
  private int takeKinds(int count, int typeBits, int start) {
    int mask = (1 << (typeBits + Batch.FLAG_BITS)) - 1;
    int all = 0;
    int at = start;
    for (int i = 0, first = size; i < count; i++) {
      int kind = (int) column[i] & mask;
      all |= kind;
      ends[kind >>> Batch.FLAG_BITS]++;
      kinds[first + i] = kind;
      fieldsAt[first + i] = at + EventRow.fieldsOffset(EventHead.flags(kind));
      at += EventHead.length(column[i], typeBits);
    }
    allFlags |= EventHead.flags(all);
    return at - start;
  }

  private void takeSenders(int first, int count) {
    for (int i = 0; i < count; i++) {
      long sender = column[i];
      int bound = Math.max(EventHead.packedEarly(sender), EventHead.packedLate(sender));
      origins[first + i] =
          RowImage.origin(EventHead.source(sender), GRADE_BY_PACKED_BOUND[bound], 0);
    }
  }

  int flags(int event) {
    return EventHead.flags(kinds[event]);
  }

  void part() {
    for (int type = 0, start = 0; type < ends.length; type++) {
      int count = ends[type];
      ends[type] = start;
      start += count;
    }
    for (int event = 0; event < size; event++) {
      parted[ends[kinds[event] >>> Batch.FLAG_BITS]++] = event;
    }
  }
}
