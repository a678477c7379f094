package io.slicewatch.engine.order;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a routed batch: events in order of time, for one range of positions.
 *
 * <p>An event crosses the network about four times in this form, so all but its fields is packed in
 * {@link Column}s, at about 12 bytes an event. An inbox picks what is due without parsing or
 * copying anything, and an engine reads the fields where they arrived. Whatever carries or stores a
 * batch adds the checksum.
 *
 * <pre>
 * header    version (1), and as varints the number of events and the sizes of notices and names
 * columns   times, types with flags, sources, sequence numbers, and where each row starts and ends
 * rows      [original time (8)], [trace ID (16)], fields
 * notices   each a varint length and an encoded {@link GapNotice}
 * names     see {@link SourceNames}
 * padding   8 bytes
 * </pre>
 */
final class Batch {
  static final byte VERSION = 2;

  /** A flag beside {@link EventBlock#LOST} and {@link EventBlock#LATE}. */
  static final int TRACED = 4;

  static final int FLAG_BITS = 3;
  private static final int FLAGS = (1 << FLAG_BITS) - 1;

  final byte[] bytes;
  final int count;
  final long minNs;
  final long maxNs;
  private final int noticeBytes;
  private final int nameBytes;
  private final Column timesNs;
  private final Column kinds;
  private final Column sources;
  private final Column sequences;
  private final Column starts;
  private final int rowsAt;
  private final @Nullable SourceRefs refs;

  /** Where the last window ended, which is nearly always where the next one starts. */
  private int lastEnd;

  /** Without {@code refs}, events carry this process's own numbers for their sources. */
  Batch(byte[] bytes, @Nullable SourceRefs refs) {
    ByteReader header = new ByteReader(bytes, 0, bytes.length);
    if (header.readByte() != VERSION) {
      throw new IllegalArgumentException("a batch has version " + bytes[0]);
    }
    this.bytes = bytes;
    this.refs = refs;
    this.count = header.readCount();
    this.noticeBytes = header.readCount();
    this.nameBytes = header.readCount();
    this.timesNs = new Column(bytes, header.position());
    this.kinds = new Column(bytes, timesNs.end(count));
    this.sources = new Column(bytes, kinds.end(count));
    this.sequences = new Column(bytes, sources.end(count));
    this.starts = new Column(bytes, sequences.end(count));
    this.rowsAt = starts.end(count + 1);
    this.minNs = count == 0 ? Long.MAX_VALUE : timesNs.get(0);
    this.maxNs = count == 0 ? Long.MIN_VALUE : timesNs.get(count - 1);
  }

  long timeNs(int event) {
    return timesNs.get(event);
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
    return bytes[rowStart(event)] + bytes[rowStart(event + 1)];
  }

  /** The type's index, above the flags. */
  int kind(int event) {
    return (int) kinds.get(event);
  }

  int type(int event) {
    return kind(event) >>> FLAG_BITS;
  }

  int rowStart(int event) {
    return rowsAt + (int) starts.get(event);
  }

  int source(int event) {
    int ref = (int) sources.get(event);
    return refs == null ? ref : refs.source(ref);
  }

  long sequence(int event) {
    return sequences.get(event);
  }

  /** Appends a view of one event to a block. */
  void addTo(EventBlock block, int event, long timeNs) {
    int kind = kind(event);
    int at = rowStart(event);
    if ((kind & FLAGS) == 0) {
      block.add(kind >>> FLAG_BITS, timeNs, source(event), sequence(event), bytes, at);
      return;
    }
    int traceAt = at + ((kind & EventBlock.LATE) != 0 ? Long.BYTES : 0);
    int fieldsAt = traceAt + ((kind & TRACED) != 0 ? EventBlock.TRACE_ID_BYTES : 0);
    int added = block.add(type(event), timeNs, source(event), sequence(event), bytes, fieldsAt);
    if ((kind & EventBlock.LOST) != 0) {
      block.markLost(added);
    }
    if ((kind & EventBlock.LATE) != 0) {
      block.markLate(added, new ByteReader(bytes, at, Long.BYTES).readLong());
    }
    if ((kind & TRACED) != 0) {
      block.setTraceOffset(added, traceAt);
    }
  }

  List<GapNotice> notices() {
    if (noticeBytes == 0) {
      return List.of();
    }
    List<GapNotice> notices = new ArrayList<>();
    ByteReader reader = new ByteReader(bytes, namesAt() - noticeBytes, noticeBytes);
    while (reader.hasMore()) {
      int length = reader.readCount();
      notices.add(GapNotice.decode(bytes, reader.skip(length), length));
    }
    return notices;
  }

  ByteReader names() {
    return new ByteReader(bytes, namesAt(), nameBytes);
  }

  private int namesAt() {
    return bytes.length - Long.BYTES - nameBytes;
  }
}
