package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import java.util.Arrays;
import java.util.stream.Stream;

/** Holds each event once, and then builds a {@link Batch} from any selection of them. */
final class BatchWriter {
  private static final int TYPICAL_COLUMN_BYTES = 12;

  /** An event's time, kind and source, sequence number, and row's start and length. */
  private static final int WORDS = 4;

  private final ByteWriter rows = new ByteWriter(4096);
  private final ByteWriter header = new ByteWriter(16);
  private final TimeSort sorted = new TimeSort(Long::compare);
  private final Column.Writer[] columns =
      Stream.generate(Column.Writer::new).limit(5).toArray(Column.Writer[]::new);

  /** Events are picked in another order than they came in, so each is kept in one place. */
  private long[] events = new long[64 * WORDS];

  private int[] rowStarts = new int[64];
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
    int kind = type << Batch.FLAG_BITS | flags;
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
  void copy(Batch batch, int event) {
    int start = rows.size();
    int from = batch.rowStart(event);
    rows.writeRaw(batch.bytes, from, batch.rowStart(event + 1) - from);
    endRow(
        start, batch.timeNs(event), batch.kind(event), batch.source(event), batch.sequence(event));
  }

  private void endRow(int start, long timeNs, int kind, int source, long sequence) {
    int at = count++ * WORDS;
    if (at == events.length) {
      events = Arrays.copyOf(events, at * 2);
    }
    events[at] = timeNs;
    events[at + 1] = (long) kind << 32 | source;
    events[at + 2] = sequence;
    events[at + 3] = (long) start << 32 | (rows.size() - start);
  }

  int count() {
    return count;
  }

  int source(int event) {
    return (int) events[event * WORDS + 1];
  }

  /** About the size of a batch of all the events. */
  int sizeBytes() {
    return rows.size() + count * TYPICAL_COLUMN_BYTES;
  }

  /** Builds a batch of the first {@code selected} of some indexes, and encoded extras. */
  byte[] build(int[] indexes, int selected, ByteWriter notices, ByteWriter names) {
    sorted.clear();
    for (int i = 0; i < selected; i++) {
      sorted.add(events[indexes[i] * WORDS], indexes[i]);
    }
    sorted.sort();
    long[] starts = fillColumns(selected);
    header.clear();
    header.writeByte(Batch.VERSION);
    header.writeVarint(selected);
    header.writeVarint(notices.size());
    header.writeVarint(names.size());
    int rowsAt = header.size();
    for (Column.Writer column : columns) {
      rowsAt += column.measure();
    }
    int rowsEnd = Math.addExact(rowsAt, (int) starts[selected]);
    byte[] batch = new byte[rowsEnd + notices.size() + names.size() + Long.BYTES];
    int at = append(header, batch, 0);
    for (Column.Writer column : columns) {
      at = column.write(batch, at);
    }
    byte[] from = rows.array();
    for (int i = 0; i < selected; i++) {
      int length = (int) (starts[i + 1] - starts[i]);
      System.arraycopy(from, rowStarts[i], batch, rowsAt + (int) starts[i], length);
    }
    append(names, batch, append(notices, batch, rowsEnd));
    return batch;
  }

  /** Returns where each row will start, counted from the first. */
  private long[] fillColumns(int selected) {
    long[] timesNs = columns[0].start(selected);
    long[] kinds = columns[1].start(selected);
    long[] sources = columns[2].start(selected);
    long[] sequences = columns[3].start(selected);
    long[] starts = columns[4].start(selected + 1);
    if (rowStarts.length < selected) {
      rowStarts = new int[Math.max(selected, rowStarts.length * 2)];
    }
    long end = 0;
    for (int i = 0; i < selected; i++) {
      int at = (int) sorted.ref(i) * WORDS;
      timesNs[i] = events[at];
      kinds[i] = events[at + 1] >>> 32;
      sources[i] = (int) events[at + 1];
      sequences[i] = events[at + 2];
      rowStarts[i] = (int) (events[at + 3] >>> 32);
      starts[i] = end;
      end += (int) events[at + 3];
    }
    starts[selected] = end;
    return starts;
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
