package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import java.util.Arrays;
import java.util.stream.Stream;

/** Holds each event once, and then builds a {@link Batch} from any selection of them. */
final class BatchWriter {
  private static final int TYPICAL_COLUMN_BYTES = 10;

  /** An event's type, flags and source, its sequence number, and its row's start and length. */
  private static final int WORDS = 3;

  private static final int FLAG_BITS = 3;

  private final ByteWriter rows = new ByteWriter(4096);
  private final ByteWriter header = new ByteWriter(16);
  private final TimeSort sorted = new TimeSort(Integer::compare);
  private final Column.Writer[] columns =
      Stream.generate(Column.Writer::new).limit(Batch.COLUMNS).toArray(Column.Writer[]::new);

  /** Events are picked in another order than they came in, so each is kept in one place. */
  private long[] events = new long[64 * WORDS];

  private long[] timesNs = new long[64];
  private int count;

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
