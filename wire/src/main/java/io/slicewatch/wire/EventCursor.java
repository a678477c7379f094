package io.slicewatch.wire;

import java.util.List;

/**
 * Walks a block of records, in the format of {@link BlockWriter}, without allocating.
 *
 * <p>{@link #nextChecked} is for bytes from the network: it proves every value valid and every key
 * canonical. {@link #next} is for blocks that have passed it, such as those in a lane's log.
 */
public final class EventCursor {
  /** What a record is. Each takes one sequence number. */
  public enum Kind {
    EVENT,
    /** A dropped event whose type, time and keys are known. It has only its key fields. */
    LOST,
    /** Dropped events of which only the stretch of time, and perhaps the type, is known. */
    UNKNOWN
  }

  private static final DropReason[] REASONS = DropReason.values();

  /** Keeps sums of times and bounds from overflowing. It is over two years. */
  private static final long MAX_STATED_NS = 1L << 56;

  private FieldType[][] layouts = {};
  private byte[] bytes = {};
  private int offset;
  private int limit;

  private int recordOffset;
  private int kind;
  private int schemaIndex;
  private long timeNs;
  private long untilNs;
  private int valuesOffset;
  private int reason;
  private long eventCount;
  private int bodyOffset;
  private long boundEarlyNs;
  private long boundLateNs;
  private long liftNs;
  private long tagAgeNs;
  private long tagGiver;

  /** Returns the field types of each schema, for {@link #reset}. Compute it once for a source. */
  public static FieldType[][] layouts(List<EventSchema> schemas) {
    return schemas.stream().map(EventSchema::types).toArray(FieldType[][]::new);
  }

  /** Puts the cursor before a block's first record. */
  public EventCursor reset(FieldType[][] layouts, byte[] bytes, int offset, int length) {
    this.layouts = layouts;
    this.bytes = bytes;
    this.offset = offset;
    this.limit = offset + length;
    untilNs = 0;
    return assuming(0);
  }

  /** Gives a bound, each way, to the records of a block that states none. Call it after a reset. */
  public EventCursor assuming(long errorNs) {
    boundEarlyNs = errorNs;
    boundLateNs = errorNs;
    return this;
  }

  /** Gives the present record a lift that its block could not state. */
  public void assumeLift(long assumedNs) {
    liftNs = assumedNs;
  }

  /** Lifts this record alone to a later time. Only {@link #writeAsFirst} writes that down. */
  public void liftTo(long laterNs) {
    long byNs = laterNs - timeNs;
    liftNs = Math.min(MAX_STATED_NS, liftNs + byNs);
    tagAgeNs = tagAgeNs == 0 || tagAgeNs + byNs > MAX_STATED_NS ? 0 : tagAgeNs + byNs;
    timeNs = laterNs;
  }

  /** Moves to the next record of a block that is known to be valid; false at its end. */
  public boolean next() {
    return advance(false);
  }

  /**
   * Moves to the next record; false at the block's end.
   *
   * @throws WireException if the record is malformed
   */
  public boolean nextChecked() {
    return advance(true);
  }

  private boolean advance(boolean check) {
    if (offset >= limit) {
      return false;
    }
    recordOffset = offset;
    liftNs = 0;
    tagAgeNs = 0;
    tagGiver = Tags.NOBODY;
    if (bytes[offset] < 0 && offset + 1 < limit && bytes[offset + 1] == 0) {
      readTiming();
    }
    long head = head();
    kind = (int) head & 3;
    schemaIndex = (int) (head >>> 2);
    timeNs = untilNs + varint(Long.MAX_VALUE - untilNs);
    untilNs = timeNs;
    bodyOffset = offset;
    if (kind >= BlockWriter.LOST) {
      reason = (int) varint(REASONS.length - 1);
    } else if (kind == BlockWriter.TRACED) {
      offset += Protocol.TRACE_ID_BYTES;
    }
    if (kind == BlockWriter.UNKNOWN) {
      schemaIndex--;
      untilNs += varint(Long.MAX_VALUE - untilNs);
      eventCount = varint(Long.MAX_VALUE);
      valuesOffset = offset;
    } else {
      readValues(check);
    }
    return true;
  }

  /**
   * A source with up to 32 types has heads of one byte, so the next read need not wait for this.
   */
  private long head() {
    long most = 4L * layouts.length + BlockWriter.UNKNOWN;
    return offset < limit && bytes[offset] >= 0 && bytes[offset] <= most
        ? bytes[offset++]
        : varint(most);
  }

  private void readTiming() {
    int flags = Byte.toUnsignedInt(bytes[offset]) - BlockWriter.TIMING;
    require(flags > 0 && flags < 2 * BlockWriter.HAS_GIVER);
    offset += 2;
    if ((flags & BlockWriter.HAS_BOUND) != 0) {
      boundEarlyNs = varint(MAX_STATED_NS);
      boundLateNs = varint(MAX_STATED_NS);
    }
    if ((flags & BlockWriter.HAS_LIFT) != 0) {
      liftNs = varint(MAX_STATED_NS);
    }
    if ((flags & BlockWriter.HAS_TAG) != 0) {
      tagAgeNs = varint(MAX_STATED_NS);
    }
    if ((flags & BlockWriter.HAS_GIVER) != 0) {
      require(offset + Long.BYTES <= limit);
      tagGiver = BigEndian.getLong(bytes, offset);
      offset += Long.BYTES;
    }
  }

  private void readValues(boolean check) {
    require(schemaIndex < layouts.length && offset <= limit);
    FieldType[] types = layouts[schemaIndex];
    int at = offset;
    valuesOffset = at;
    if (check) {
      for (FieldType type : types) {
        int length = isPresent(type) ? Values.validate(type, bytes, at, limit) : 0;
        require(length >= 0);
        at += length;
      }
      require(at - valuesOffset <= Protocol.MAX_EVENT_BYTES);
    } else {
      for (FieldType type : types) {
        at += isPresent(type) ? Values.length(type, bytes, at) : 0;
      }
    }
    offset = at;
  }

  private boolean isPresent(FieldType type) {
    return kind != BlockWriter.LOST || type == FieldType.KEY;
  }

  private long varint(long max) {
    int length = Varints.validate(bytes, offset, limit);
    require(length > 0);
    long value = Varints.read(bytes, offset, length);
    require(value >= 0 && value <= max);
    offset += length;
    return value;
  }

  private static void require(boolean valid) {
    if (!valid) {
      throw new WireException("a block holds a malformed record");
    }
  }

  public Kind kind() {
    if (kind < BlockWriter.LOST) {
      return Kind.EVENT;
    }
    return kind == BlockWriter.LOST ? Kind.LOST : Kind.UNKNOWN;
  }

  /** Returns the index of the record's type; -1 for a stretch that may hold any type. */
  public int schemaIndex() {
    return schemaIndex;
  }

  /** Returns the effective time, or the start of a stretch. */
  public long timeNs() {
    return timeNs;
  }

  /** Returns the time of a {@link BlockWriter#refusedTime}, or 0 for any other record. */
  public long refusedNs() {
    boolean isOne = kind == BlockWriter.UNKNOWN && schemaIndex < 0 && reason() == DropReason.FUTURE;
    return isOne ? eventCount : 0;
  }

  /** Returns the end of a stretch, which is part of it, or an event's time. */
  public long untilNs() {
    return untilNs;
  }

  /** Returns how long before its time the record may truly have happened, its lift included. */
  public long earlyNs() {
    return boundEarlyNs + liftNs;
  }

  /** Returns how long after its time, or a stretch's end, the record may truly have happened. */
  public long lateNs() {
    return boundLateNs;
  }

  /** Returns the causal tag, or {@link Tags#NONE} if there is none that could decide a race. */
  public long tagNs() {
    return tagAgeNs == 0 ? Tags.NONE : timeNs - tagAgeNs;
  }

  /** Returns the giver of that tag, or {@link Tags#NOBODY}. */
  public long tagGiver() {
    return tagGiver;
  }

  /**
   * Writes the record's timing, head and time as those of a block's first record, in at most {@link
   * BlockWriter#MAX_OVERHEAD_BYTES}, and returns the offset after them. With the bytes from {@link
   * #bodyOffset} to any later record's end, that makes a block that stands alone.
   */
  public int writeAsFirst(byte[] target, int at) {
    boolean hasBound = (boundEarlyNs | boundLateNs) != 0;
    at =
        BlockWriter.writeTiming(
            target, at, hasBound, boundEarlyNs, boundLateNs, liftNs, tagAgeNs, tagGiver);
    int index = kind == BlockWriter.UNKNOWN ? schemaIndex + 1 : schemaIndex;
    return Varints.write(timeNs, target, Varints.write(index << 2 | kind, target, at));
  }

  /** Returns the offset after the record's time. */
  public int bodyOffset() {
    return bodyOffset;
  }

  /** Returns why a record that is not an event was dropped. */
  public DropReason reason() {
    return REASONS[reason];
  }

  /** Returns how many events the record stands for. */
  public long eventCount() {
    return kind == BlockWriter.UNKNOWN ? eventCount : 1;
  }

  /** Returns the offset of the event's 16-byte trace ID, or -1 if it has none. */
  public int traceOffset() {
    return kind == BlockWriter.TRACED ? valuesOffset - Protocol.TRACE_ID_BYTES : -1;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int valuesOffset() {
    return valuesOffset;
  }

  public int valuesLength() {
    return offset - valuesOffset;
  }

  /** Returns where a field's value starts. */
  public int fieldOffset(int field) {
    int at = valuesOffset;
    for (int before = 0; before < field; before++) {
      at += lengthAt(before, at);
    }
    return at;
  }

  private int lengthAt(int field, int at) {
    FieldType type = layouts[schemaIndex][field];
    return isPresent(type) ? Values.length(type, bytes, at) : 0;
  }

  /** Returns the length of a field's value: 0 for what a lost event lacks. */
  public int fieldLength(int field) {
    return lengthAt(field, fieldOffset(field));
  }

  /** Copies the values of the event's keys alone, and returns the offset after them. */
  public int copyKeys(byte[] target, int at) {
    FieldType[] types = layouts[schemaIndex];
    for (int i = 0, from = valuesOffset; i < types.length; i++) {
      int length = lengthAt(i, from);
      if (types[i] == FieldType.KEY) {
        System.arraycopy(bytes, from, target, at, length);
        at += length;
      }
      from += length;
    }
    return at;
  }

  /** Returns where the record starts. The bytes before it are a valid block by themselves. */
  public int recordOffset() {
    return recordOffset;
  }

  /** Returns the offset after the record. */
  public int recordEnd() {
    return offset;
  }
}
