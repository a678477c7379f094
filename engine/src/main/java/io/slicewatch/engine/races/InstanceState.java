package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Glimpse;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One instance, or its absence, as an immutable value.
 *
 * @param state its index, {@link Glimpse#ABSENT} or {@link Glimpse#FROZEN}
 * @param variables packed one after another, or null if they could be anything
 * @param deadlineNs by the times that events were stamped with
 * @param due when the timer truly fires. It starts at the beginning of time if only its end is
 *     known
 */
record InstanceState(int state, byte @Nullable [] variables, long deadlineNs, Span due) {
  static final byte[] NO_VARIABLES = {};
  static final InstanceState ABSENT = untimed(Glimpse.ABSENT, NO_VARIABLES);
  static final InstanceState FROZEN = untimed(Glimpse.FROZEN, NO_VARIABLES);

  static InstanceState untimed(int state, byte @Nullable [] variables) {
    return new InstanceState(state, variables, Timer.NEVER, Span.NEVER);
  }

  static InstanceState of(Glimpse row, Variables declared) {
    if (row.state < 0) {
      return row.state == Glimpse.ABSENT ? ABSENT : FROZEN;
    }
    Span due = Span.around(row.deadlineNs, row.errorNs);
    return new InstanceState(row.state, pack(row.frame, declared), row.deadlineNs, due);
  }

  static byte[] pack(Frame frame, Variables declared) {
    if (declared.count() == 0) {
      return NO_VARIABLES;
    }
    ByteWriter out = new ByteWriter(24 * declared.count());
    for (int i = 0; i < declared.count(); i++) {
      if (declared.isText(i)) {
        out.writeVarint(frame.textLength(i));
        out.writeRaw(frame.textBytes(i), 0, frame.textLength(i));
      } else {
        out.writeSigned(frame.number(i));
      }
    }
    return out.toArray();
  }

  /** Gives a frame the variables, or their initial values if they are not known. */
  void load(Frame frame, Variables declared) {
    if (variables == null) {
      frame.fresh(declared);
      return;
    }
    ByteReader in = new ByteReader(variables, 0, variables.length);
    for (int i = 0; i < declared.count(); i++) {
      if (declared.isText(i)) {
        int length = in.readCount();
        frame.setText(i, variables, in.skip(length), length);
      } else {
        frame.setNumber(i, in.readSigned());
      }
    }
  }

  boolean isLive() {
    return state >= 0;
  }

  /** Whether the timer may fire at any moment up to its last. */
  boolean hasOpenTimer() {
    return due.firstNs() == Long.MIN_VALUE;
  }

  /** Whether the two differ in no more than when, within one stretch, their timers fire. */
  boolean resembles(InstanceState other) {
    return state == other.state
        && Arrays.equals(variables, other.variables)
        && due.overlaps(other.due);
  }

  /** Covers both this and one that it {@link #resembles}. */
  InstanceState hull(InstanceState other) {
    return new InstanceState(state, variables, deadlineNs, due.hull(other.due));
  }

  void write(ByteWriter out) {
    out.writeSigned(state);
    if (isLive()) {
      out.writeByte(variables == null ? 0 : 1);
      if (variables != null) {
        out.writeBytes(variables);
      }
      out.writeLong(deadlineNs);
      out.writeSigned(due.firstNs() - deadlineNs);
      out.writeSigned(due.lastNs() - deadlineNs);
    }
  }

  static InstanceState read(ByteReader in) {
    int state = (int) in.readSigned();
    if (state < 0) {
      return state == Glimpse.ABSENT ? ABSENT : FROZEN;
    }
    byte[] variables = in.readByte() == 0 ? null : in.readBytes();
    long deadlineNs = in.readLong();
    Span due = new Span(deadlineNs + in.readSigned(), deadlineNs + in.readSigned());
    return new InstanceState(state, variables, deadlineNs, due);
  }
}
