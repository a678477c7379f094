package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.wire.Tags;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;

/** Holds each event once, and then builds a {@link Batch} from any selection of them. */
final class BatchWriter {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int TYPICAL_COLUMN_BYTES = 12;

  /** A row up to this long is copied with what follows it, since lengths cannot be predicted. */
  private static final int SHORT_ROW_BYTES = 7 * Long.BYTES;

  // The words of an event. All but the row's start are also the indexes of their columns.
  private static final int SEQUENCE = 1;
  private static final int SENDER = 2;
  private static final int KIND = 3;
  private static final int ROW = 0;
  private static final int WORDS = 4;

  private final int typeBits;
  private final ByteWriter rows = new ByteWriter(4096);
  private final ByteWriter batch = new ByteWriter(256);
  private final TimeSort sorted = new TimeSort(Integer::compare);
  private final Column.Writer[] columns =
      Stream.generate(Column.Writer::new).limit(Batch.COLUMNS).toArray(Column.Writer[]::new);

  /** Events are picked in another order than they came in, so each is kept in one place. */
  private long[] events = new long[64 * WORDS];

  private long[] timesNs = new long[64];
  private int count;
  private long bounds;
  private int packedBounds;
  private boolean areBoundsOdd;
  private long tagNs;
  private long tagGiver;
  private boolean isTagInherited;

  // Of the events that have been picked.
  private int[] rowStarts = {};
  private int rowBytes;
  private int mostEarlyNs;
  private int mostLateNs;

  BatchWriter(int types) {
    this.typeBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, types - 1));
  }

  /** See {@link Router#setTiming}. */
  void setTiming(int earlyNs, int lateNs, long tagNs) {
    long given = (long) earlyNs << 32 | lateNs;
    if (given != bounds) {
      bounds = given;
      packedBounds = EventHead.bounds(earlyNs, lateNs);
      areBoundsOdd = !isPackable(earlyNs) || !isPackable(lateNs);
    }
    this.tagNs = tagNs;
    tagGiver = Tags.NOBODY;
    isTagInherited = false;
  }

  void setTagGiver(long giver) {
    tagGiver = giver;
  }

  /** See {@link Router#inheritTag}. */
  void inheritTag(long earlierTagNs) {
    tagNs = earlierTagNs;
    isTagInherited = true;
  }

  boolean hasOwnTag() {
    return tagNs != Tags.NONE && !isTagInherited;
  }

  /** How long before their times the next events may truly have happened. */
  long earlyNs() {
    return bounds >>> 32;
  }

  private static boolean isPackable(int boundNs) {
    return PackedBounds.unpack(PackedBounds.pack(boundNs)) == boundNs;
  }

  /** Adds an event. The parameters are those of {@link Router#route}. */
  void add(
      int type,
      int flags,
      long timeNs,
      long originalNs,
      int source,
      long sequence,
      byte[] bytes,
      int offset,
      int length,
      int traceOffset) {
    int start = rows.size();
    int allFlags = flags;
    if (areBoundsOdd || (tagNs | flags) != 0 || traceOffset >= 0) {
      allFlags |= startRow(flags, originalNs, bytes, traceOffset);
    }
    rows.writeRaw(bytes, offset, length);
    endRow(start, timeNs, type, allFlags, EventHead.sender(source, packedBounds), sequence);
  }

  /** Writes what comes before an event's fields, and returns the flags that announce it. */
  private int startRow(int flags, long originalNs, byte[] bytes, int traceOffset) {
    int added = 0;
    if (areBoundsOdd) {
      rows.writeLong(bounds);
      added |= Batch.ODD_BOUNDS;
    }
    if (tagNs != Tags.NONE) {
      rows.writeLong(tagNs);
      rows.writeLong(tagGiver);
      added |= isTagInherited ? Batch.TAGGED | Batch.INHERITED : Batch.TAGGED;
    }
    if ((flags & EventBlock.LATE) != 0) {
      rows.writeLong(originalNs);
    }
    if (traceOffset >= 0) {
      rows.writeRaw(bytes, traceOffset, EventBlock.TRACE_ID_BYTES);
      added |= Batch.TRACED;
    }
    return added;
  }

  /** Adds an event of another batch, under this process's number for its source. */
  void copy(Unpacked from, int event) {
    int start = rows.size();
    rows.writeRaw(from.bytes(event), from.rowStart(event), (int) from.rows[event]);
    long timeNs = from.timesNs[event];
    endRow(
        start,
        timeNs,
        from.type(event),
        from.flags(event),
        from.senders[event],
        from.sequences[event]);
  }

  private void endRow(int start, long timeNs, int type, int flags, long sender, long sequence) {
    if (count == timesNs.length) {
      grow();
    }
    int at = count * WORDS;
    timesNs[count++] = timeNs;
    events[at + KIND] = EventHead.kind(rows.size() - start, type, typeBits, flags);
    events[at + SENDER] = sender;
    events[at + SEQUENCE] = sequence;
    events[at + ROW] = start;
  }

  private void grow() {
    timesNs = Arrays.copyOf(timesNs, 2 * count);
    events = Arrays.copyOf(events, 2 * count * WORDS);
  }

  int count() {
    return count;
  }

  /** About the size of a batch of all the events. */
  int sizeBytes() {
    return rows.size() + count * TYPICAL_COLUMN_BYTES;
  }

  /** Picks the events for the next batch: the first so many of some indexes. */
  void pick(int[] indexes, int picked) {
    int[] order = sorted.start(picked);
    System.arraycopy(indexes, 0, order, 0, picked);
    sorted.sort(timesNs, picked);
    long[] times = columns[0].start(picked);
    long[] sequences = columns[SEQUENCE].start(picked);
    long[] senders = columns[SENDER].start(picked);
    long[] kinds = columns[KIND].start(picked);
    rowStarts = rowStarts.length < picked ? new int[order.length] : rowStarts;
    int[] starts = rowStarts;
    for (int i = 0; i < picked; i++) {
      int at = order[i] * WORDS;
      times[i] = timesNs[order[i]];
      kinds[i] = events[at + KIND];
      senders[i] = events[at + SENDER];
      sequences[i] = events[at + SEQUENCE];
      starts[i] = (int) events[at + ROW];
    }
    measure(senders, kinds, picked);
  }

  private void measure(long[] senders, long[] kinds, int picked) {
    int early = 0;
    int late = 0;
    long bytes = 0;
    long allKinds = 0;
    for (int i = 0; i < picked; i++) {
      early = Math.max(early, EventHead.packedEarly(senders[i]));
      late = Math.max(late, EventHead.packedLate(senders[i]));
      bytes += EventHead.length(kinds[i], typeBits);
      allKinds |= kinds[i];
    }
    rowBytes = Math.toIntExact(bytes);
    mostEarlyNs = PackedBounds.unpack(early);
    mostLateNs = PackedBounds.unpack(late);
    for (int i = (allKinds & Batch.ODD_BOUNDS) == 0 ? picked : 0; i < picked; i++) {
      int flags = EventHead.flags(kinds[i]);
      mostEarlyNs = Math.max(mostEarlyNs, EventRow.earlyNs(rows.array(), rowStarts[i], flags, 0));
      mostLateNs = Math.max(mostLateNs, EventRow.lateNs(rows.array(), rowStarts[i], flags, 0));
    }
  }

  /** Returns the source of one of the picked events. */
  int pickedSource(int index) {
    return EventHead.source(columns[SENDER].values[index]);
  }

  /** Builds a batch of the picked events, and encoded extras. */
  byte[] build(ByteWriter notices, ByteWriter names) {
    batch.clear();
    batch.writeByte(Batch.VERSION);
    batch.writeByte(typeBits);
    batch.writeVarint(sorted.size());
    batch.writeVarint(notices.size());
    batch.writeVarint(names.size());
    batch.writeVarint(mostEarlyNs);
    batch.writeVarint(mostLateNs);
    int columnBytes = 0;
    for (Column.Writer column : columns) {
      columnBytes += column.measure();
    }
    int extraBytes = notices.size() + names.size() + Long.BYTES;
    int at = batch.skip(Math.addExact(rowBytes, columnBytes + extraBytes + SHORT_ROW_BYTES));
    byte[] bytes = batch.array();
    for (Column.Writer column : columns) {
      at = column.write(bytes, at);
    }
    at = append(names, bytes, append(notices, bytes, copyRows(bytes, at)));
    LONG.set(bytes, at, 0L);
    // A copy is not filled with zeros first, and the batch was put together in the cache.
    return Arrays.copyOf(bytes, at + Long.BYTES);
  }

  private int copyRows(byte[] into, int offset) {
    // The last row needs something to follow it too.
    rows.truncate(rows.skip(SHORT_ROW_BYTES));
    byte[] from = rows.array();
    long[] kinds = columns[KIND].values;
    int at = offset;
    for (int i = 0; i < sorted.size(); i++) {
      int start = rowStarts[i];
      int length = EventHead.length(kinds[i], typeBits);
      for (int word = 0; word < SHORT_ROW_BYTES; word += Long.BYTES) {
        LONG.set(into, at + word, (long) LONG.get(from, start + word));
      }
      if (length > SHORT_ROW_BYTES) {
        System.arraycopy(from, start, into, at, length);
      }
      at += length;
    }
    return at;
  }

  private static int append(ByteWriter part, byte[] target, int offset) {
    System.arraycopy(part.array(), 0, target, offset, part.size());
    return offset + part.size();
  }

  /** Builds a batch of all the events and nothing else. */
  byte[] buildAll() {
    int[] all = new int[count];
    Arrays.setAll(all, event -> event);
    pick(all, count);
    return build(new ByteWriter(0), new ByteWriter(0));
  }

  void clear() {
    count = 0;
    rows.clear();
  }
}
