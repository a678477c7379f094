package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.GapNotice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a routed batch: events in order of time, for one range of positions.
 *
 * <p>Times and types are columns, so that an inbox can pick what is due without parsing or copying
 * anything, and an engine reads the fields where they arrived. Numbers are little-endian. Whatever
 * carries or stores a batch adds the checksum.
 *
 * <pre>
 * header   version (4), events (4), least time (8), greatest time (8), where the names start (4)
 * times    8 bytes an event
 * starts   4 bytes an event and one more: where each row starts, and where the notices do
 * types    2 bytes an event
 * rows     source (3), flags (1), sequence (1 to 8), [original time (8)], [trace ID (16)], fields
 * notices  each a varint length and an encoded {@link GapNotice}
 * names    see {@link SourceNames}
 * padding  8 bytes, so that any sequence number can be read as a whole word
 * </pre>
 */
final class Batch {
  static final int VERSION = 1;
  static final int COUNT_AT = 4;
  static final int MIN_NS_AT = 8;
  static final int MAX_NS_AT = 16;
  static final int NAMES_AT = 24;
  static final int HEADER_BYTES = 28;
  static final int COLUMN_BYTES = Long.BYTES + Integer.BYTES + Character.BYTES;

  /** A flag beside {@link EventBlock#LOST} and {@link EventBlock#LATE}. */
  static final int TRACED = 4;

  /** The top three bits of the flags say how many high bytes of the sequence are left out. */
  static final int SEQUENCE_SHIFT = 29;

  private static final int FLAGS = EventBlock.LOST | EventBlock.LATE | TRACED;

  static final int SOURCE_BITS = 24;
  static final int SOURCE_MASK = (1 << SOURCE_BITS) - 1;

  static final VarHandle LONG = view(long[].class);
  static final VarHandle INT = view(int[].class);
  static final VarHandle CHAR = view(char[].class);

  final byte[] bytes;
  final int count;
  final long minNs;
  final long maxNs;
  private final int startsAt;
  private final int typesAt;
  private final @Nullable SourceRefs refs;

  /** Where the last window ended, which is nearly always where the next one starts. */
  private int lastEnd;

  /** Without {@code refs}, rows carry this process's own numbers for their sources. */
  Batch(byte[] bytes, @Nullable SourceRefs refs) {
    if ((int) INT.get(bytes, 0) != VERSION) {
      throw new IllegalArgumentException("a batch has version " + (int) INT.get(bytes, 0));
    }
    this.bytes = bytes;
    this.refs = refs;
    this.count = (int) INT.get(bytes, COUNT_AT);
    this.minNs = (long) LONG.get(bytes, MIN_NS_AT);
    this.maxNs = (long) LONG.get(bytes, MAX_NS_AT);
    this.startsAt = startsAt(count);
    this.typesAt = typesAt(count);
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }

  static int startsAt(int count) {
    return HEADER_BYTES + count * Long.BYTES;
  }

  static int typesAt(int count) {
    return startsAt(count) + (count + 1) * Integer.BYTES;
  }

  long timeNs(int event) {
    return (long) LONG.get(bytes, HEADER_BYTES + event * Long.BYTES);
  }

  /** The index of the first event after a time. */
  int firstAfter(long timeNs) {
    int low = lastEnd > 0 && timeNs(lastEnd - 1) <= timeNs ? lastEnd : 0;
    int high = low < count && timeNs(low) > timeNs ? low : count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timeNs(middle) > timeNs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Notes where a window ended. */
  void endedAt(int event) {
    lastEnd = event;
  }

  /** Reads both ends of a row, which brings it into the cache. */
  int touch(int event) {
    return bytes[rowStart(event)] + bytes[rowStart(event + 1)] + type(event);
  }

  int type(int event) {
    return (char) CHAR.get(bytes, typesAt + event * Character.BYTES);
  }

  int rowStart(int event) {
    return (int) INT.get(bytes, startsAt + event * Integer.BYTES);
  }

  int source(int event) {
    return sourceIn((int) INT.get(bytes, rowStart(event)));
  }

  long sequence(int event) {
    int at = rowStart(event);
    return sequenceAt(at + Integer.BYTES, (int) INT.get(bytes, at) >>> SEQUENCE_SHIFT);
  }

  private long sequenceAt(int at, int bytesLeftOut) {
    return (long) LONG.get(bytes, at) & (-1L >>> (Byte.SIZE * bytesLeftOut));
  }

  private int sourceIn(int sourceAndFlags) {
    int ref = sourceAndFlags & SOURCE_MASK;
    return refs == null ? ref : refs.source(ref);
  }

  /** Appends a view of one event to a block. */
  void addTo(EventBlock block, int event, long timeNs) {
    int at = rowStart(event);
    int sourceAndFlags = (int) INT.get(bytes, at);
    int bytesLeftOut = sourceAndFlags >>> SEQUENCE_SHIFT;
    long sequence = sequenceAt(at + Integer.BYTES, bytesLeftOut);
    at += Integer.BYTES + Long.BYTES - bytesLeftOut;
    int flags = (sourceAndFlags >>> SOURCE_BITS) & FLAGS;
    int traceAt = at + ((flags & EventBlock.LATE) != 0 ? Long.BYTES : 0);
    int fieldsAt = traceAt + ((flags & TRACED) != 0 ? EventBlock.TRACE_ID_BYTES : 0);
    int added = block.add(type(event), timeNs, sourceIn(sourceAndFlags), sequence, bytes, fieldsAt);
    if (flags == 0) {
      return;
    }
    if ((flags & EventBlock.LOST) != 0) {
      block.markLost(added);
    }
    if ((flags & EventBlock.LATE) != 0) {
      block.markLate(added, (long) LONG.get(bytes, at));
    }
    if ((flags & TRACED) != 0) {
      block.setTraceOffset(added, traceAt);
    }
  }

  List<GapNotice> notices() {
    int start = rowStart(count);
    int end = (int) INT.get(bytes, NAMES_AT);
    if (start == end) {
      return List.of();
    }
    List<GapNotice> notices = new ArrayList<>();
    for (ByteReader reader = new ByteReader(bytes, start, end - start); reader.hasMore(); ) {
      int length = reader.readCount();
      notices.add(GapNotice.decode(bytes, reader.skip(length), length));
    }
    return notices;
  }

  ByteReader names() {
    int start = (int) INT.get(bytes, NAMES_AT);
    return new ByteReader(bytes, start, bytes.length - Long.BYTES - start);
  }
}
