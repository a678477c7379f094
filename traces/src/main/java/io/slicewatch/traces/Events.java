package io.slicewatch.traces;

import io.slicewatch.wire.Tags;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Consecutive lines of a trace, decoded. Blank lines are left out, and undeclared ones are kept,
 * because they move their source's clock. A line that is several events has an entry for each. A
 * reader reuses this object for its next lines.
 */
public final class Events {
  /** The time or tag of a line that gives none. */
  public static final long ABSENT = Long.MIN_VALUE;

  /** The type of a line whose event is not declared, or whose declaration's condition it fails. */
  public static final int UNDECLARED = -1;

  private static final int FIRST_CAPACITY = 64;
  private static final int LOST = 1;
  private static final int SEQUEL = 2;
  private static final int PACKED_HEAD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int PACKED_LINE_BYTES = 2 * Long.BYTES + 6 * Integer.BYTES + 1;

  int size;
  long firstLine = 1;
  byte[] bytes = new byte[4096];
  int[] lines = new int[FIRST_CAPACITY];
  int[] types = new int[FIRST_CAPACITY];
  int[] sources = new int[FIRST_CAPACITY];
  long[] timesNs = new long[FIRST_CAPACITY];
  long[] tagsNs = new long[FIRST_CAPACITY];
  long[] tagGivers = new long[FIRST_CAPACITY];
  long[] sequences = new long[FIRST_CAPACITY];
  boolean[] lost = new boolean[FIRST_CAPACITY];
  boolean[] sourceless = new boolean[FIRST_CAPACITY];
  boolean[] sequels = new boolean[FIRST_CAPACITY];
  int[] traceOffsets = new int[FIRST_CAPACITY];
  int[] starts = new int[FIRST_CAPACITY];
  int[] ends = new int[FIRST_CAPACITY];

  final TableKeys tableKeys = new TableKeys();

  Events() {}

  /** Makes room for one more event, and returns the offset at which its bytes start. */
  int reserve() {
    if (size == types.length) {
      int capacity = 2 * size;
      lines = Arrays.copyOf(lines, capacity);
      types = Arrays.copyOf(types, capacity);
      sources = Arrays.copyOf(sources, capacity);
      timesNs = Arrays.copyOf(timesNs, capacity);
      tagsNs = Arrays.copyOf(tagsNs, capacity);
      tagGivers = Arrays.copyOf(tagGivers, capacity);
      sequences = Arrays.copyOf(sequences, capacity);
      lost = Arrays.copyOf(lost, capacity);
      sourceless = Arrays.copyOf(sourceless, capacity);
      sequels = Arrays.copyOf(sequels, capacity);
      traceOffsets = Arrays.copyOf(traceOffsets, capacity);
      starts = Arrays.copyOf(starts, capacity);
      ends = Arrays.copyOf(ends, capacity);
    }
    return size == 0 ? 0 : ends[size - 1];
  }

  /**
   * Gives the event that has been reserved the line, time, source and marks of its line's first.
   */
  void repeatHead(int first) {
    lines[size] = lines[first];
    sources[size] = sources[first];
    timesNs[size] = timesNs[first];
    tagsNs[size] = tagsNs[first];
    tagGivers[size] = tagGivers[first];
    lost[size] = lost[first];
    sourceless[size] = sourceless[first];
    sequels[size] = size > first;
  }

  byte[] bytesUpTo(int end) {
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    return bytes;
  }

  /** Lines that have no source and no sequence numbers yet, in a form for {@link #unpack}. */
  byte[] pack() {
    int valueBytes = size == 0 ? 0 : ends[size - 1];
    ByteBuffer packed =
        ByteBuffer.allocate(PACKED_HEAD_BYTES + size * PACKED_LINE_BYTES + valueBytes);
    packed.putLong(firstLine).putInt(size);
    for (int event = 0; event < size; event++) {
      packed.putLong(timesNs[event]).putLong(tagsNs[event]);
      packed.putInt(lines[event]).putInt(types[event]).putInt(sources[event]);
      packed.putInt(traceOffsets[event]).putInt(starts[event]).putInt(ends[event]);
      packed.put((byte) ((lost[event] ? LOST : 0) | (sequels[event] ? SEQUEL : 0)));
    }
    return packed.put(bytes, 0, valueBytes).array();
  }

  /** Reads what {@link #pack} gave. No more lines can be added to the result. */
  static Events unpack(byte[] bytes, boolean backwards) {
    ByteBuffer packed = ByteBuffer.wrap(bytes);
    Events events = new Events();
    events.firstLine = packed.getLong();
    int count = packed.getInt();
    int[] order = backwards ? linesBackwards(bytes, count) : IntStream.range(0, count).toArray();
    for (int event = 0; event < count; event++, events.size++) {
      var _ = events.reserve();
      packed.position(PACKED_HEAD_BYTES + order[event] * PACKED_LINE_BYTES);
      events.timesNs[event] = packed.getLong();
      events.tagsNs[event] = packed.getLong();
      events.lines[event] = packed.getInt();
      events.types[event] = packed.getInt();
      events.sources[event] = packed.getInt();
      events.traceOffsets[event] = packed.getInt();
      events.starts[event] = packed.getInt();
      events.ends[event] = packed.getInt();
      int marks = packed.get();
      events.lost[event] = (marks & LOST) != 0;
      events.sequels[event] = (marks & SEQUEL) != 0;
      events.sourceless[event] = true;
    }
    events.bytes =
        Arrays.copyOfRange(bytes, PACKED_HEAD_BYTES + count * PACKED_LINE_BYTES, bytes.length);
    return events;
  }

  /** The events of one line keep their order. */
  private static int[] linesBackwards(byte[] packed, int count) {
    IntStream.Builder order = IntStream.builder();
    for (int first = count - 1, end = count; first >= 0; first--) {
      if ((packed[PACKED_HEAD_BYTES + (first + 1) * PACKED_LINE_BYTES - 1] & SEQUEL) == 0) {
        IntStream.range(first, end).forEach(order);
        end = first;
      }
    }
    return order.build().toArray();
  }

  /** Whether an event comes from the same record as the one before it. */
  public boolean isSequel(int event) {
    return sequels[event];
  }

  public int size() {
    return size;
  }

  /** The line on which an event starts, counted from 1. */
  public long line(int event) {
    return firstLine + lines[event];
  }

  /** The index among the declarations, or {@link #UNDECLARED}. */
  public int type(int event) {
    return types[event];
  }

  /** The source's number in the reader's table of sources. */
  public int source(int event) {
    return sources[event];
  }

  /**
   * The effective time. From a {@link RecordDecoder} it is the line's own time instead, or {@link
   * #ABSENT}.
   */
  public long timeNs(int event) {
    return timesNs[event];
  }

  /** The causal tag, or {@link #ABSENT}. */
  public long tagNs(int event) {
    return tagsNs[event];
  }

  /** Whose events the tag follows, or {@link Tags#NOBODY}. */
  public long tagGiver(int event) {
    return tagGivers[event];
  }

  /** How many lines of its source came before it. A {@link RecordDecoder} leaves it 0. */
  public long sequence(int event) {
    return sequences[event];
  }

  /** Whether the line rehearses a drop, in which case it has only its key fields. */
  public boolean isLost(int event) {
    return lost[event];
  }

  /** Holds all the events' fields and trace IDs. */
  public byte[] bytes() {
    return bytes;
  }

  /** Where the fields start, in the order of their declaration. */
  public int offset(int event) {
    return starts[event];
  }

  public int length(int event) {
    return ends[event] - starts[event];
  }

  /** Where the 16 bytes of the trace ID are, or -1. */
  public int traceOffset(int event) {
    return traceOffsets[event];
  }
}
