package io.slicewatch.engine.order;

import io.slicewatch.engine.EventBlock;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The columns of events from several batches, as plain arrays. Unpacking a column at a time is
 * quicker than picking each event's numbers out in the trace's order. The rows stay in their
 * batches.
 */
final class Unpacked {
  private static final byte[] NOTHING = {};

  long[] timesNs = new long[64];
  long[] sequences = new long[64];

  /** See {@link EventHead}. A kind here has no length. */
  long[] senders = new long[64];

  long[] kinds = new long[64];

  /** Where a row starts in its batch, above its length. */
  long[] rows = new long[64];

  /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
  int touched;

  private int[] batchByEvent = new int[64];
  private byte[][] batches = new byte[16][];
  private int batchCount;
  private int size;

  /** Makes room for some events of a batch, and returns the index of the first. */
  int reserve(byte[] batch, int events) {
    if (size + events > timesNs.length) {
      grow(Math.max(size + events, 2 * size));
    }
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
    }
    Arrays.fill(batchByEvent, size, size + events, batchCount);
    batches[batchCount++] = batch;
    size += events;
    return size - events;
  }

  private void grow(int capacity) {
    timesNs = Arrays.copyOf(timesNs, capacity);
    sequences = Arrays.copyOf(sequences, capacity);
    senders = Arrays.copyOf(senders, capacity);
    kinds = Arrays.copyOf(kinds, capacity);
    rows = Arrays.copyOf(rows, capacity);
    batchByEvent = Arrays.copyOf(batchByEvent, capacity);
  }

  /** Drops those of the events from one on that a test does not want. */
  void keep(int from, IntPredicate isWanted) {
    long[][] columns = {timesNs, sequences, senders, kinds, rows};
    int kept = from;
    for (int event = from; event < size; event++) {
      if (isWanted.test(event)) {
        for (long[] column : columns) {
          column[kept] = column[event];
        }
        batchByEvent[kept++] = batchByEvent[event];
      }
    }
    size = kept;
  }

  /** Takes the lengths out of the kinds of rows that follow each other, and returns their end. */
  int place(int from, int events, int start, int typeBits) {
    long at = start;
    for (int event = from; event < from + events; event++) {
      int length = EventHead.length(kinds[event], typeBits);
      kinds[event] -= EventHead.kind(length, 0, typeBits, 0);
      rows[event] = at << 32 | length;
      at += length;
    }
    return (int) at;
  }

  int capacity() {
    return timesNs.length;
  }

  int size() {
    return size;
  }

  byte[] bytes(int event) {
    return batches[batchByEvent[event]];
  }

  int rowStart(int event) {
    return (int) (rows[event] >>> 32);
  }

  int type(int event) {
    return (int) (kinds[event] >>> Batch.FLAG_BITS);
  }

  int flags(int event) {
    return EventHead.flags(kinds[event]);
  }

  int source(int event) {
    return EventHead.source(senders[event]);
  }

  int earlyNs(int event) {
    int packed = EventHead.packedEarly(senders[event]);
    return EventRow.earlyNs(bytes(event), rowStart(event), flags(event), packed);
  }

  int lateNs(int event) {
    int packed = EventHead.packedLate(senders[event]);
    return EventRow.lateNs(bytes(event), rowStart(event), flags(event), packed);
  }

  /** Appends a view of one event to a block. */
  void addTo(EventBlock block, int event) {
    int row = rowStart(event);
    int flagged = flags(event);
    block.add(
        type(event),
        timesNs[event],
        source(event),
        sequences[event],
        bytes(event),
        row + EventRow.fieldsOffset(flagged));
    EventRow.complete(block, row, flagged, earlyNs(event), lateNs(event));
  }

  void clear() {
    Arrays.fill(batches, 0, batchCount, NOTHING);
    batchCount = 0;
    size = 0;
  }
}
