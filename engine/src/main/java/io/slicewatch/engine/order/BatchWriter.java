package io.slicewatch.engine.order;

import static io.slicewatch.engine.order.Batch.CHAR;
import static io.slicewatch.engine.order.Batch.INT;
import static io.slicewatch.engine.order.Batch.LONG;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import java.util.Arrays;

/** Encodes each event once, and then builds a {@link Batch} from any selection of them. */
final class BatchWriter {
  private static final int MAX_ROW_HEAD_BYTES =
      Integer.BYTES + Long.BYTES + Long.BYTES + EventBlock.TRACE_ID_BYTES;

  private long[] timesNs = new long[64];
  private char[] types = new char[64];
  private int[] sources = new int[64];
  private int[] starts = new int[65];
  private byte[] rows = new byte[4096];
  private int count;
  private final TimeSort sorted = new TimeSort(Long::compare);

  /** Adds an event and returns its index. The parameters are those of {@link Router#route}. */
  int add(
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
    int at = open(type, timeNs, source, MAX_ROW_HEAD_BYTES + length);
    int allFlags = traceOffset < 0 ? flags : flags | Batch.TRACED;
    int bytesLeftOut = Long.numberOfLeadingZeros(sequence | 1) / Byte.SIZE;
    INT.set(
        rows, at, source | allFlags << Batch.SOURCE_BITS | bytesLeftOut << Batch.SEQUENCE_SHIFT);
    LONG.set(rows, at + Integer.BYTES, sequence);
    at += Integer.BYTES + Long.BYTES - bytesLeftOut;
    if ((flags & EventBlock.LATE) != 0) {
      LONG.set(rows, at, originalNs);
      at += Long.BYTES;
    }
    if (traceOffset >= 0) {
      System.arraycopy(bytes, traceOffset, rows, at, EventBlock.TRACE_ID_BYTES);
      at += EventBlock.TRACE_ID_BYTES;
    }
    System.arraycopy(bytes, offset, rows, at, length);
    starts[count + 1] = at + length;
    return count++;
  }

  /** Adds an event of another batch, under this process's number for its source. */
  int copy(Batch batch, int event) {
    int start = batch.rowStart(event);
    int length = batch.rowStart(event + 1) - start;
    int source = batch.source(event);
    int at = open(batch.type(event), batch.timeNs(event), source, length);
    System.arraycopy(batch.bytes, start, rows, at, length);
    INT.set(rows, at, ((int) INT.get(rows, at) & ~Batch.SOURCE_MASK) | source);
    starts[count + 1] = at + length;
    return count++;
  }

  private int open(int type, long timeNs, int source, int maxRowBytes) {
    if (count == types.length) {
      timesNs = Arrays.copyOf(timesNs, count * 2);
      types = Arrays.copyOf(types, count * 2);
      sources = Arrays.copyOf(sources, count * 2);
      starts = Arrays.copyOf(starts, count * 2 + 1);
    }
    int at = starts[count];
    if (at + maxRowBytes > rows.length) {
      rows = Arrays.copyOf(rows, Math.max(at + maxRowBytes, rows.length * 2));
    }
    timesNs[count] = timeNs;
    types[count] = (char) type;
    sources[count] = source;
    return at;
  }

  int count() {
    return count;
  }

  int source(int event) {
    return sources[event];
  }

  /** About the size of a batch of all the events. */
  int sizeBytes() {
    return starts[count] + count * Batch.COLUMN_BYTES;
  }

  /** Builds a batch of the first {@code selected} of {@code events}, and encoded extras. */
  byte[] build(int[] events, int selected, ByteWriter notices, ByteWriter names) {
    int rowBytes = 0;
    sorted.clear();
    for (int i = 0; i < selected; i++) {
      rowBytes += starts[events[i] + 1] - starts[events[i]];
      sorted.add(timesNs[events[i]], events[i]);
    }
    sorted.sort();
    int startsAt = Batch.startsAt(selected);
    int typesAt = Batch.typesAt(selected);
    int at = typesAt + selected * Character.BYTES;
    byte[] batch = new byte[at + rowBytes + notices.size() + names.size() + Long.BYTES];
    for (int i = 0; i < selected; i++) {
      int event = (int) sorted.ref(i);
      LONG.set(batch, Batch.HEADER_BYTES + i * Long.BYTES, sorted.timeNs(i));
      INT.set(batch, startsAt + i * Integer.BYTES, at);
      CHAR.set(batch, typesAt + i * Character.BYTES, types[event]);
      int length = starts[event + 1] - starts[event];
      System.arraycopy(rows, starts[event], batch, at, length);
      at += length;
    }
    INT.set(batch, startsAt + selected * Integer.BYTES, at);
    System.arraycopy(notices.array(), 0, batch, at, notices.size());
    System.arraycopy(names.array(), 0, batch, at + notices.size(), names.size());
    INT.set(batch, 0, Batch.VERSION);
    INT.set(batch, Batch.COUNT_AT, selected);
    LONG.set(batch, Batch.MIN_NS_AT, selected == 0 ? Long.MAX_VALUE : sorted.timeNs(0));
    LONG.set(batch, Batch.MAX_NS_AT, selected == 0 ? Long.MIN_VALUE : sorted.timeNs(selected - 1));
    INT.set(batch, Batch.NAMES_AT, at + notices.size());
    return batch;
  }

  /** Builds a batch of all the events and nothing else. */
  byte[] buildAll() {
    int[] all = new int[count];
    Arrays.setAll(all, event -> event);
    return build(all, count, new ByteWriter(0), new ByteWriter(0));
  }

  void clear() {
    count = 0;
  }
}
