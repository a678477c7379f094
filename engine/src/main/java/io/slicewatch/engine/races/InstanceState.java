package io.slicewatch.engine.races;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.StepState;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Variables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One instance, or its absence, as an immutable value.
 *
 * @param state its index, {@link StepState#ABSENT} or {@link StepState#FROZEN}
 * @param variables packed one after another, then perhaps the ranges of a {@link RangedStep}, and
 *     then perhaps {@link #INEXACT} plus a grade. It is null if they could be anything
 */
record InstanceState(int state, byte @Nullable [] variables, Moment deadline) {
  static final byte[] NO_VARIABLES = {};
  static final InstanceState ABSENT = untimed(StepState.ABSENT, NO_VARIABLES);
  static final InstanceState FROZEN = untimed(StepState.FROZEN, NO_VARIABLES);

  /** No number or text ends with this byte, or with a higher one. */
  private static final int INEXACT = 0xF0;

  static InstanceState untimed(int state, byte @Nullable [] variables) {
    return new InstanceState(state, variables, Moment.NEVER);
  }

  static InstanceState of(StepState row, Variables declared, int storedErrorNs) {
    if (row.state < 0) {
      return row.state == StepState.ABSENT ? ABSENT : FROZEN;
    }
    byte[] variables = marked(pack(row.frame, declared), storedErrorNs);
    return new InstanceState(row.state, variables, Moment.inRow(row.deadlineNs, row.errorNs));
  }

  static byte[] marked(byte[] variables, int errorNs) {
    byte mark = (byte) (INEXACT + ErrorGrade.of(errorNs));
    return errorNs > 0
        ? ByteBuffer.allocate(variables.length + 1).put(variables).put(mark).array()
        : variables;
  }

  /** The worst error of the steps that opened it or set its variables, if its rule stores times. */
  int storedErrorNs() {
    int last =
        variables == null
            ? 0xFF
            : variables.length == 0 ? 0 : variables[variables.length - 1] & 0xFF;
    return ErrorGrade.errorNs(Math.max(0, last - INEXACT));
  }

  InstanceState storing(int errorNs) {
    if (variables == null || errorNs <= storedErrorNs()) {
      return this;
    }
    byte[] bare = Arrays.copyOf(variables, variables.length - Integer.signum(storedErrorNs()));
    return new InstanceState(state, marked(bare, errorNs), deadline);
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

  InstanceState withoutVariables() {
    return variables == null || variables.length == 0
        ? this
        : new InstanceState(state, null, deadline);
  }

  /** This instance, with a timer that may fire at any moment up to its last. */
  InstanceState withOpenTimer() {
    return new InstanceState(state, variables, deadline.orEarlier());
  }

  /** Is equal for instances with the same values, at one place in a slice. */
  List<Object> keyAt(int index) {
    return List.of(index, state, Arrays.toString(variables));
  }

  long deadlineNs() {
    return deadline.timeNs();
  }

  /** When the timer truly fires. */
  Span due() {
    return deadline.possible();
  }

  boolean isLive() {
    return state >= 0;
  }

  /** Whether the timer may fire at any moment up to its last. */
  boolean hasOpenTimer() {
    return deadline.isOpen();
  }

  /** Whether the two differ in no more than when, around one moment, their timers fire. */
  boolean resembles(InstanceState other) {
    return hasValuesOf(other) && deadline.resembles(other.deadline);
  }

  /** Whether the other differs in no more than that its timer is known better. */
  boolean covers(InstanceState other) {
    return hasValuesOf(other) && deadline.covers(other.deadline);
  }

  /** Whether both are known, and differ in no more than the error of one deadline. */
  boolean isLike(InstanceState other) {
    return hasValuesOf(other)
        && !hasOpenTimer()
        && !other.hasOpenTimer()
        && due().overlaps(other.due());
  }

  /** Whether both are known, and equal. */
  boolean isSameAs(InstanceState other) {
    return variables != null && hasValuesOf(other) && deadline.equals(other.deadline);
  }

  private boolean hasValuesOf(InstanceState other) {
    return state == other.state && Arrays.equals(variables, other.variables);
  }

  /** Covers both this and one that it {@link #resembles}. */
  InstanceState hull(InstanceState other) {
    return new InstanceState(state, variables, deadline.join(other.deadline));
  }

  void write(ByteWriter out) {
    out.writeSigned(state);
    if (isLive()) {
      out.writeByte(variables == null ? 0 : 1);
      if (variables != null) {
        out.writeBytes(variables);
      }
      deadline.write(out);
    }
  }

  static InstanceState read(ByteReader in) {
    int state = (int) in.readSigned();
    if (state < 0) {
      return state == StepState.ABSENT ? ABSENT : FROZEN;
    }
    byte[] variables = in.readByte() == 0 ? null : in.readBytes();
    return new InstanceState(state, variables, Moment.read(in));
  }
}
