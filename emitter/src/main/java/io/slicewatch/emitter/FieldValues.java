package io.slicewatch.emitter;

import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded values of one event, set in any order. It keeps its arrays from event to event, and
 * notes the first thing that is wrong in place of throwing.
 */
final class FieldValues {
  /** Values start here, which leaves room to put a tag's giver and a trace ID before them. */
  static final int START = Long.BYTES + Protocol.TRACE_ID_BYTES;

  private static final int UNSET = -1;

  private byte[] bytes = new byte[256];
  private int[] starts = new int[8];
  private int[] ends = new int[8];
  private EventType type = Recorder.NO_TYPE;
  private String[] names = {};
  private FieldType[] types = {};
  private int end;

  /**
   * How many fields have been set, while they come in the schema's order; otherwise -1. Until then,
   * the later {@link #starts} are left from an earlier event.
   */
  private int inOrder;

  private @Nullable String problem;
  private String problemField = "";

  /** Where {@link #gather} left its result. */
  private int from;

  EventType type() {
    return type;
  }

  void reset(EventType type) {
    this.type = type;
    names = type.fieldNames;
    types = type.fieldTypes;
    if (starts.length < names.length) {
      starts = new int[names.length];
      ends = new int[names.length];
    }
    end = START;
    inOrder = 0;
    problem = null;
  }

  /** Returns a field's position, or -1 after noting that there is none. */
  int find(@Nullable String name) {
    if (inOrder >= 0 && inOrder < names.length && names[inOrder].equals(name)) {
      return inOrder;
    }
    for (int i = 0; i < names.length; i++) {
      if (names[i].equals(name)) {
        return i;
      }
    }
    fail(String.valueOf(name), "is not one of its fields");
    return -1;
  }

  boolean is(int field, FieldType type) {
    return field >= 0 && types[field] == type;
  }

  void putText(int field, @Nullable CharSequence value) {
    if (value == null) {
      putNull(field);
    } else if (is(field, FieldType.KEY)) {
      reserve(3 * Math.min(value.length(), Keys.MAX_KEY_BYTES) + 2);
      record(field, Keys.pack(value, bytes, end), "is not 1 to 512 bytes of valid Unicode");
    } else if (is(field, FieldType.TEXT)) {
      reserve(3 * Math.min(value.length(), Protocol.MAX_EVENT_BYTES / 3) + Varints.MAX_BYTES);
      int after = Values.writeText(value, bytes, end, bytes.length - Ring.SLACK_BYTES);
      record(field, after, "is too long, or not valid Unicode");
    } else {
      refuse(field, "cannot be set from text");
    }
  }

  void putNull(int field) {
    if (field >= 0 && field < type.presences.length && type.presences[field] >= 0) {
      leaveOrder();
      starts[field] = UNSET;
    } else {
      refuse(field, "is null");
    }
  }

  /** Gives each optional field that has no value a filler, and says which are present. */
  private void settleOptional() {
    for (int field = 0; field < type.presences.length; field++) {
      int presence = type.presences[field];
      boolean isPresent = isSet(field);
      if (presence >= 0 && !isPresent) {
        byte[] filler = Values.filler(types[field]);
        reserve(filler.length);
        System.arraycopy(filler, 0, bytes, end, filler.length);
        record(field, end + filler.length, "");
      }
      if (presence >= 0 && !isSet(presence)) {
        putVarint(presence, isPresent ? 1 : 0);
      }
    }
  }

  private boolean isSet(int field) {
    return inOrder >= 0 ? field < inOrder : starts[field] != UNSET;
  }

  void putVarint(int field, long unsigned) {
    reserve(Varints.MAX_BYTES);
    record(field, Varints.write(unsigned, bytes, end), "");
  }

  /**
   * Takes the values of all fields, or of the keys alone, already encoded in the schema's order.
   */
  void putEncoded(byte[] source, int offset, int limit, boolean keysOnly) {
    for (int field = 0; field < types.length; field++) {
      if (!keysOnly || types[field] == FieldType.KEY) {
        int length = Values.validate(types[field], source, offset, limit);
        if (length < 0) {
          refuse(field, "is not validly encoded");
          return;
        }
        reserve(length);
        System.arraycopy(source, offset, bytes, end, length);
        offset += length;
        record(field, end + length, "");
      }
    }
  }

  private void record(int field, int after, String ifFailed) {
    if (after < 0) {
      refuse(field, ifFailed);
      return;
    }
    if (field == inOrder) {
      inOrder++;
    } else {
      leaveOrder();
    }
    starts[field] = end;
    ends[field] = after;
    end = after;
  }

  private void leaveOrder() {
    if (inOrder >= 0) {
      Arrays.fill(starts, inOrder, names.length, UNSET);
      inOrder = -1;
    }
  }

  void refuse(int field, String why) {
    if (field >= 0) {
      starts[field] = UNSET;
      fail(names[field], why);
    }
  }

  void fail(String what, String why) {
    if (problem == null) {
      problem = why;
      problemField = what;
    }
  }

  /** Puts all values together in order, and returns false if one is missing or anything failed. */
  boolean gatherAll(int maxBytes) {
    if (problem == null) {
      settleOptional();
    }
    from = START;
    boolean whole = problem == null && (inOrder == types.length || gather(false));
    return whole && fits(maxBytes);
  }

  /** Puts the keys together in order, and returns false if one is missing. */
  boolean gatherKeys(int maxBytes) {
    settleOptional();
    return gather(true) && fits(maxBytes);
  }

  private boolean fits(int maxBytes) {
    if (end - from > maxBytes) {
      fail("its size", "is over maxEventBytes");
      return false;
    }
    return true;
  }

  private boolean gather(boolean keysOnly) {
    leaveOrder();
    reserve(end + START);
    end += START;
    from = end;
    for (int field = 0; field < types.length; field++) {
      if (!keysOnly || types[field] == FieldType.KEY) {
        if (starts[field] == UNSET) {
          refuse(field, "was not set");
          return false;
        }
        int length = ends[field] - starts[field];
        System.arraycopy(bytes, starts[field], bytes, end, length);
        end += length;
      }
    }
    return true;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Returns where the gathered values start. The {@link #START} bytes before them are free. */
  int from() {
    return from;
  }

  int to() {
    return end;
  }

  String problemField() {
    return problemField;
  }

  String problem() {
    return String.valueOf(problem);
  }

  private void reserve(int more) {
    if (bytes.length - end < more + Ring.SLACK_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, end + more + Ring.SLACK_BYTES));
    }
  }
}
