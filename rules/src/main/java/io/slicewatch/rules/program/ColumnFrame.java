package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does what a {@link Frame} does, for many events of one type at once, each on an instance of its
 * own. Every value is a column, so an operator costs one short loop and not a call for each event.
 *
 * <p>It follows the lines that the first event takes, and {@linkplain #marks marks} the events for
 * which its results do not hold. It neither formats messages nor sets text.
 */
public final class ColumnFrame {
  /** The most events at once. */
  public static final int MOST = 512;

  /** The mark of an event that takes other lines than the first one. */
  public static final int OTHER_LINES = 1;

  /** The mark of one that must be stepped alone, since it may overflow or be large. */
  public static final int ALONE = 2;

  /** By event, its marks as bits. */
  public final int[] marks = new int[MOST];

  /** Evaluates the operators that have no loop of their own, and holds the overflow flag. */
  final Frame frame = new Frame();

  final long[][] numbers = new long[Rule.MAX_VARIABLES][];
  int count;

  /** How many of {@link #scratch} are in use. */
  int used;

  private final List<long[]> scratch = new ArrayList<>();
  private final List<long[]> fields = new ArrayList<>();
  private final BitSet knownFields = new BitSet();
  private final int[] offsets = new int[MOST];

  /** The field at which {@link #offsets} are. */
  private int offsetsField;

  private int variableCount;
  private long[] cells = {};
  private boolean areCellsKnown;

  @SuppressWarnings("NullAway.Init")
  private RoutedType type;

  private byte[] bytes = {};
  private int[] fieldsAt = {};
  private long[] timesNs = {};
  private long racers = 1;

  /** See {@link Frame#setRacers}. */
  public void setRacers(long most) {
    racers = Math.max(1, most);
  }

  /** Sets the events, none of which is lost or late. Every column that it gave is then spoilt. */
  public void events(RoutedType type, byte[] bytes, int[] fieldsAt, long[] timesNs, int count) {
    this.type = type;
    this.bytes = bytes;
    this.fieldsAt = fieldsAt;
    this.timesNs = timesNs;
    this.count = count;
    Arrays.fill(marks, 0, count, 0);
    knownFields.clear();
    offsetsField = Integer.MAX_VALUE;
    areCellsKnown = false;
    variableCount = 0;
    used = 0;
  }

  /** Returns a column with one value throughout. */
  public long[] constant(long value) {
    long[] column = newColumn();
    Arrays.fill(column, 0, count, value);
    return column;
  }

  public long[] numbers(int variable) {
    return numbers[variable];
  }

  /** Gives a variable its values. No step changes the array. */
  public void setNumbers(int variable, long[] values) {
    numbers[variable] = values;
    variableCount = Math.max(variableCount, variable + 1);
  }

  /** Returns the line that the first event takes, and if that is simple, takes it for all. */
  public @Nullable Line step(Line first) {
    frame.overflowed = false;
    Line line = first;
    while (line != null && line.guard != null && !holdsForFirst(line.guard)) {
      line = line.next;
    }
    if (line != null && line.sets() && line.isSimple()) {
      assign(line);
    }
    for (ValueLimit limit = first.limit; limit != null; limit = limit.next()) {
      markLarge(limit);
    }
    if (frame.overflowed) {
      Arrays.fill(marks, 0, count, ALONE);
    }
    return line;
  }

  private boolean holdsForFirst(ExprNode guard) {
    int before = used;
    long[] holds = guard.numbers(this);
    long first = holds[0];
    for (int i = 0; i < count; i++) {
      marks[i] |= (int) (holds[i] ^ first) * OTHER_LINES;
    }
    used = before;
    return first != 0;
  }

  private void assign(Line line) {
    long[][] values = new long[line.assignedValues.length][];
    for (int i = 0; i < values.length; i++) {
      values[i] = line.assignedValues[i].numbers(this);
    }
    for (int i = 0; i < values.length; i++) {
      setNumbers(line.assignedVariables[i], values[i]);
    }
  }

  private void markLarge(ValueLimit limit) {
    int before = used;
    long[] values = limit.value().numbers(this);
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= Math.abs(values[i]);
    }
    if (bits < 0 || limit.unit() != 1 || limit.isPassedBy(bits, racers)) {
      for (int i = 0; i < count; i++) {
        marks[i] |= limit.isPassedBy(values[i], racers) ? ALONE : 0;
      }
    }
    used = before;
  }

  long[] newColumn() {
    if (used == scratch.size()) {
      scratch.add(new long[MOST]);
    }
    return scratch.get(used++);
  }

  private long[] fieldColumn(int index) {
    while (fields.size() <= index) {
      fields.add(new long[MOST]);
    }
    return fields.get(index);
  }

  /** Gives a field that is a number other values than the events have. No step may precede it. */
  public void setField(int index, long[] values) {
    System.arraycopy(values, 0, fieldColumn(index), 0, count);
    knownFields.set(index);
  }

  /** Returns the values of a field that is a number or a bool. */
  public long[] field(int index) {
    long[] values = fieldColumn(index);
    if (!knownFields.get(index)) {
      knownFields.set(index);
      moveOffsetsTo(index);
      read(type.fieldTypes()[index], values);
    }
    return values;
  }

  private void read(FieldType field, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = RoutedType.number(field, bytes, offsets[i]);
    }
  }

  private void moveOffsetsTo(int index) {
    if (offsetsField > index) {
      System.arraycopy(fieldsAt, 0, offsets, 0, count);
      offsetsField = 0;
    }
    for (; offsetsField < index; offsetsField++) {
      skip(type.fieldTypes()[offsetsField]);
    }
  }

  private void skip(FieldType field) {
    for (int i = 0; i < count; i++) {
      int at = offsets[i];
      offsets[i] +=
          field == FieldType.KEY ? Keys.length(bytes, at) : Values.length(field, bytes, at);
    }
  }

  /** Evaluates a node for one event after another. */
  long[] oneByOne(ExprNode node) {
    int width = type.usedCells();
    if (!areCellsKnown) {
      areCellsKnown = true;
      cells = cells.length >= MOST * width ? cells : new long[MOST * width];
      for (int i = 0; i < count; i++) {
        type.decode(bytes, fieldsAt[i], false, null, cells, i * width);
      }
      for (int field = -1; (field = knownFields.nextSetBit(field + 1)) >= 0; ) {
        for (int i = 0; i < count; i++) {
          cells[i * width + field * RoutedType.FIELD_CELLS] = fields.get(field)[i];
        }
      }
    }
    boolean hasOverflowed = frame.overflowed;
    long[] results = newColumn();
    for (int i = 0; i < count; i++) {
      frame.event(bytes, fieldsAt[i], cells, i * width, timesNs[i]);
      for (int variable = 0; variable < variableCount; variable++) {
        frame.numbers[variable] = numbers[variable] == null ? 0 : numbers[variable][i];
      }
      frame.overflowed = false;
      results[i] = node.number(frame);
      marks[i] |= frame.overflowed ? ALONE : 0;
    }
    frame.overflowed = hasOverflowed;
    return results;
  }
}
