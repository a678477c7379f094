package io.slicewatch.engine.rows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.FirstRelease;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import java.util.Arrays;

/**
 * One instance's state, evidence and variables in a snapshot. It knows nothing of pages or groups,
 * so a snapshot does not depend on the layout of memory. One codec writes, or reads, one snapshot.
 *
 * <pre>
 * widths = the bits of a state, and those of a trigger, once for a run of rows
 * row    = state and flags (never 0), each step that the flags name, [deadline], variables
 * step   = time less that of the step before; then source, trigger, state and error grade in
 *          one number, with as few bits for the trigger and the state as the rule needs
 * source = 0 for a timer; or its number in this snapshot, in which case the first step to have it
 *          is followed by its name and incarnation
 * </pre>
 *
 * The first step of a row counts its time from the first step of the row before.
 */
final class RowCodec {
  private static final int PRESENT = 1;
  private static final int OVERFLOWED = 2;
  private static final int ENTERED = 4;
  private static final int CHANGED = 8;
  private static final int FLAG_BITS = 4;

  private final Sources sources;

  /** When writing, numbers by source. When reading, sources by number. */
  private int[] mapped = new int[16];

  private int sourceCount;
  private long previousNs;
  private int stateBits;
  private int triggerBits;
  private final int gradeBits;
  private final int version;

  /** Makes a codec for snapshots of one version of {@link Chunks}. */
  RowCodec(Sources sources, int version) {
    this.gradeBits = version == Chunks.WITHOUT_RACES ? 0 : ErrorGrade.BITS;
    this.sources = sources;
    this.version = version;
  }

  /** Call before writing the rows of a rule. */
  void writeWidths(ByteWriter out, RuleVersion rule) {
    setWidths(rule, rule.stateCount());
    out.writeByte(stateBits);
    out.writeByte(triggerBits);
  }

  /** Call before reading the rows of a rule. A later release may give the rule more states. */
  void readWidths(ByteReader in, RuleVersion rule) {
    Rule outline = rule.rule().outline();
    if (version > Chunks.WITHOUT_WIDTHS) {
      stateBits = in.readByte();
      triggerBits = in.readByte();
    } else {
      // The release that had no races ran the outline of a one-line form.
      setWidths(
          rule,
          version == Chunks.WITHOUT_RACES && outline != null
              ? outline.states().size()
              : FirstRelease.ownStateCount(rule));
    }
  }

  private void setWidths(RuleVersion rule, int states) {
    stateBits = Integer.SIZE - Integer.numberOfLeadingZeros(states - 1);
    triggerBits = Integer.SIZE - Integer.numberOfLeadingZeros(rule.rule().triggers().size() - 1);
  }

  void write(ByteWriter out, RuleVersion rule, Row row, Frame frame) {
    boolean entered = row.enteredNs != Row.NO_TIME;
    boolean changed = row.changedNs != Row.NO_TIME;
    out.writeVarint(
        row.state << FLAG_BITS
            | PRESENT
            | (row.overflowed ? OVERFLOWED : 0)
            | (entered ? ENTERED : 0)
            | (changed ? CHANGED : 0));

    long baseNs = entered ? row.enteredNs : row.openedNs;
    if (entered) {
      writeStep(out, row.enteredNs - previousNs, row.enteredCause);
      previousNs = baseNs;
    }
    writeStep(out, row.openedNs - previousNs, row.openedCause);
    previousNs = baseNs;
    if (changed) {
      writeStep(out, row.changedNs - baseNs, row.changedCause);
    }
    if (rule.timer(row.state).isComputed()) {
      out.writeSigned(row.deadlineNs - baseNs);
    }
    Variables variables = rule.variables();
    for (int i = 0; i < variables.count(); i++) {
      if (variables.isText(i)) {
        out.writeVarint(frame.textLength(i));
        out.writeRaw(frame.textBytes(i), 0, frame.textLength(i));
      } else {
        out.writeSigned(frame.number(i));
      }
    }
  }

  /** Reads a row, or returns false at the 0 that ends a run of them. */
  boolean read(ByteReader in, RuleVersion rule, Row row, Frame frame) {
    int flags = in.readCount();
    if (flags == 0) {
      return false;
    }
    row.makeFresh();
    row.overflowed = (flags & OVERFLOWED) != 0;
    row.state = flags >>> FLAG_BITS;
    if ((flags & ENTERED) != 0) {
      previousNs += in.readSigned();
      row.enteredNs = previousNs;
      row.enteredCause = readCause(in);
    }
    row.openedNs = previousNs + in.readSigned();
    row.openedCause = readCause(in);
    previousNs = (flags & ENTERED) != 0 ? row.enteredNs : row.openedNs;
    if ((flags & CHANGED) != 0) {
      row.changedNs = previousNs + in.readSigned();
      row.changedCause = readCause(in);
    }
    Timer timer = rule.timer(row.state);
    if (timer.isComputed()) {
      row.deadlineNs = previousNs + in.readSigned();
    } else if (!row.overflowed) {
      row.deadlineNs = timer.fixedDeadlineNs(row.enteredNs);
    }
    Variables variables = rule.variables();
    for (int i = 0; i < variables.count(); i++) {
      if (variables.isText(i)) {
        int length = in.readCount();
        frame.setText(i, in.array(), in.skip(length), length);
      } else {
        frame.setNumber(i, in.readSigned());
      }
    }
    if (version <= Chunks.WITHOUT_WIDTHS) {
      row.state = FirstRelease.counterState(rule, row.state, frame, row.openedNs);
    }
    return true;
  }

  private void writeStep(ByteWriter out, long sinceNs, long cause) {
    out.writeSigned(sinceNs);
    int source = ChangeCause.source(cause);
    long number = source < mapped.length ? mapped[source] : 0;
    boolean isNew = number == 0 && source != ChangeCause.TIMER;
    if (isNew) {
      number = ++sourceCount;
      map(source, sourceCount);
    }
    long step =
        (number << triggerBits | ChangeCause.trigger(cause)) << stateBits
            | ChangeCause.state(cause);
    out.writeVarint(step << gradeBits | ChangeCause.grade(cause));
    if (isNew) {
      out.writeBytes(sources.nameUtf8(source));
      out.writeLong(sources.incarnation(source));
    }
  }

  private long readCause(ByteReader in) {
    long graded = in.readVarint();
    long packed = graded >>> gradeBits;
    int number = (int) (packed >>> (triggerBits + stateBits));
    if (number > sourceCount) {
      int length = in.readCount();
      map(++sourceCount, sources.intern(in.array(), in.skip(length), length, in.readLong()));
    }
    return ChangeCause.of(
        ChangeCause.origin(
            number == 0 ? ChangeCause.TIMER : mapped[number],
            (int) graded & ((1 << gradeBits) - 1)),
        (int) (packed >>> stateBits) & ((1 << triggerBits) - 1),
        (int) packed & ((1 << stateBits) - 1));
  }

  private void map(int from, int to) {
    if (from >= mapped.length) {
      mapped = Arrays.copyOf(mapped, 2 * from);
    }
    mapped[from] = to;
  }
}
