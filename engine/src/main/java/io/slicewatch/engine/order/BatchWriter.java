package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.wire.Tags;
import java.util.Arrays;
import java.util.stream.Stream;

/** Holds each event once, and then builds a {@link Batch} from any selection of them. */
final class BatchWriter {
  private static final int TYPICAL_COLUMN_BYTES = 11;

  /**
   * An event's type, flags and source, its sequence number, its row's start and length, and its
   * early and late bounds.
   */
  private static final int WORDS = 4;

  private static final int FLAG_BITS = Batch.FLAG_BITS;

  private final ByteWriter rows = new ByteWriter(4096);
  private final ByteWriter header = new ByteWriter(16);
  private final TimeSort sorted = new TimeSort(Integer::compare);
  private final Column.Writer[] columns =
      Stream.generate(Column.Writer::new).limit(Batch.COLUMNS).toArray(Column.Writer[]::new);

  /** Events are picked in another order than they came in, so each is kept in one place. */
  private long[] events = new long[64 * WORDS];

  private long[] timesNs = new long[64];
  private int count;
  private long bounds;
  private boolean areBoundsOdd;
  private long tagNs;
  private long tagGiver;
  private boolean isTagInherited;
  private int mostEarlyNs;
  private int mostLateNs;

  /** See {@link Router#setTiming}. */
  void setTiming(int earlyNs, int lateNs, long tagNs) {
    long given = (long) earlyNs << 32 | lateNs;
    if (given != bounds) {
      bounds = given;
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
    int kind = type << FLAG_BITS | flags;
    if (areBoundsOdd) {
      rows.writeLong(bounds);
      kind |= Batch.ODD_BOUNDS;
    }
    if (tagNs != Tags.NONE) {
      rows.writeLong(tagNs);
      rows.writeLong(tagGiver);
      kind |= isTagInherited ? Batch.TAGGED | Batch.INHERITED : Batch.TAGGED;
    }
    if ((flags & EventBlock.LATE) != 0) {
      rows.writeLong(originalNs);
    }
    if (traceOffset >= 0) {
      rows.writeRaw(bytes, traceOffset, EventBlock.TRACE_ID_BYTES);
      kind |= Batch.TRACED;
    }
    rows.writeRaw(bytes, offset, length);
    endRow(start, timeNs, kind, source, sequence);
  }

  /** Adds an event of another batch, under this process's number for its source. */
  void copy(Unpacked from, int event) {
    int start = rows.size();
    setTiming(from.earlyNs(event), from.lateNs(event), Tags.NONE);
    rows.writeRaw(from.bytes(event), from.rowStart(event), (int) from.rows[event]);
    int kind = (int) (from.types[event] << FLAG_BITS | from.flags[event]);
    endRow(start, from.timesNs[event], kind, (int) from.sources[event], from.sequences[event]);
  }

  private void endRow(int start, long timeNs, int kind, int source, long sequence) {
    if (count == timesNs.length) {
      timesNs = Arrays.copyOf(timesNs, 2 * count);
      events = Arrays.copyOf(events, 2 * count * WORDS);
    }
    int at = count * WORDS;
    timesNs[count++] = timeNs;
    events[at] = (long) kind << 32 | source;
    events[at + 1] = sequence;
    events[at + 2] = (long) start << 32 | (rows.size() - start);
    events[at + 3] = bounds;
  }

  int count() {
    return count;
  }

  int source(int event) {
    return (int) events[event * WORDS];
  }

  /** About the size of a batch of all the events. */
  int sizeBytes() {
    return rows.size() + count * TYPICAL_COLUMN_BYTES;
  }

  /** Builds a batch of the first {@code selected} of some indexes, and encoded extras. */
  byte[] build(int[] indexes, int selected, ByteWriter notices, ByteWriter names) {
    System.arraycopy(indexes, 0, sorted.start(selected), 0, selected);
    sorted.sort(timesNs, selected);
    int rowBytes = fillColumns(selected);
    header.clear();
    header.writeByte(Batch.VERSION);
    header.writeVarint(selected);
    header.writeVarint(notices.size());
    header.writeVarint(names.size());
    header.writeVarint(mostEarlyNs);
    header.writeVarint(mostLateNs);
    int rowsAt = header.size();
    for (Column.Writer column : columns) {
      rowsAt += column.measure();
    }
    int rowsEnd = Math.addExact(rowsAt, rowBytes);
    byte[] batch = new byte[rowsEnd + notices.size() + names.size() + Long.BYTES];
    int at = append(header, batch, 0);
    for (Column.Writer column : columns) {
      at = column.write(batch, at);
    }
    byte[] from = rows.array();
    for (int i = 0; i < selected; i++) {
      long row = events[sorted.index(i) * WORDS + 2];
      System.arraycopy(from, (int) (row >>> 32), batch, at, (int) row);
      at += (int) row;
    }
    append(names, batch, append(notices, batch, rowsEnd));
    return batch;
  }

  /** Returns the size of the rows. */
  private int fillColumns(int selected) {
    long[] times = columns[0].start(selected);
    long[] types = columns[1].start(selected);
    long[] flags = columns[2].start(selected);
    long[] sources = columns[3].start(selected);
    long[] sequences = columns[4].start(selected);
    long[] lengths = columns[5].start(selected);
    long[] early = columns[6].start(selected);
    long[] late = columns[7].start(selected);
    mostEarlyNs = 0;
    mostLateNs = 0;
    int rowBytes = 0;
    for (int i = 0; i < selected; i++) {
      int event = sorted.index(i);
      int at = event * WORDS;
      times[i] = timesNs[event];
      types[i] = events[at] >>> (32 + FLAG_BITS);
      flags[i] = (events[at] >>> 32) & ((1 << FLAG_BITS) - 1);
      sources[i] = (int) events[at];
      sequences[i] = events[at + 1];
      lengths[i] = (int) events[at + 2];
      rowBytes += (int) events[at + 2];
      int earlyNs = (int) (events[at + 3] >>> 32);
      int lateNs = (int) events[at + 3];
      early[i] = PackedBounds.pack(earlyNs);
      late[i] = PackedBounds.pack(lateNs);
      mostEarlyNs = Math.max(mostEarlyNs, earlyNs);
      mostLateNs = Math.max(mostLateNs, lateNs);
    }
    return rowBytes;
  }

  private static int append(ByteWriter part, byte[] target, int offset) {
    System.arraycopy(part.array(), 0, target, offset, part.size());
    return offset + part.size();
  }

  /** Builds a batch of all the events and nothing else. */
  byte[] buildAll() {
    int[] all = new int[count];
    Arrays.setAll(all, event -> event);
    return build(all, count, new ByteWriter(0), new ByteWriter(0));
  }

  void clear() {
    count = 0;
    rows.clear();
  }
}
