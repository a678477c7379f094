package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The scratch space in which one step runs: the event or timer, the instance's variables, and the
 * outcome. An engine keeps one and reuses it. Nothing is allocated, but for a message with values,
 * or to round.
 *
 * <pre>
 * frame.event(type, bytes, offset, timeNs);       // or frame.timer(deadlineNs)
 * frame.fresh(rule.variables());                  // or setNumber and setText from the row
 * Line line = frame.step(route.lines(state));     // or rule.timer(state).lines()
 * if (frame.overflowed()) { ... the step has no effect ... }
 * else if (line != null) { ... line.fails(), frame.message(), line.target(), frame.deadlineNs(),
 *                              and the new variables if line.sets() ... }
 * </pre>
 */
public final class Frame {
  final long[] numbers = new long[Rule.MAX_VARIABLES];
  final Text[] texts = newTexts();
  final Text left = new Text();
  final Text right = new Text();
  boolean overflowed;

  /** The event: its bytes from {@code start}, and its decoded fields from {@code firstCell}. */
  byte[] bytes = {};

  int start;
  long[] cells = {};
  int firstCell;
  private final long[] stagedNumbers = new long[Rule.MAX_VARIABLES];
  private final Text[] stagedTexts = newTexts();
  private long[] ownCells = {};
  private long timeNs;
  private long shiftNs;
  private long lastPlaceNs = Long.MAX_VALUE;
  private long racers = 1;
  private int divisors;

  private long divisorSigns;

  private long deadlineNs;
  private String message = "";

  private static Text[] newTexts() {
    Text[] texts = new Text[Rule.MAX_VARIABLES];
    Arrays.setAll(texts, _ -> new Text());
    return texts;
  }

  /** Sets the event, whose fields start at {@code offset}, for the steps that follow. */
  public void event(RoutedType type, byte[] bytes, int offset, long timeNs) {
    if (ownCells.length < type.usedCells()) {
      ownCells = new long[type.usedCells()];
    }
    type.decode(bytes, offset, false, null, ownCells, 0);
    event(bytes, offset, ownCells, 0, timeNs);
  }

  /** Does the same for an event that has been {@linkplain RoutedType#decode decoded}. */
  @SuppressWarnings("ReferenceEquality")
  public void event(byte[] bytes, int offset, long[] cells, int firstCell, long timeNs) {
    // Storing a reference runs the collector's barrier, and a block's events share their arrays.
    if (this.bytes != bytes || this.cells != cells) {
      this.bytes = bytes;
      this.cells = cells;
    }
    this.start = offset;
    this.firstCell = firstCell;
    this.timeNs = timeNs;
  }

  /** Sets the deadline that is firing, for the steps that follow. */
  public void timer(long deadlineNs) {
    this.timeNs = deadlineNs;
  }

  public long timeNs() {
    return timeNs;
  }

  /** The step's time in the trace, which decides the text of an edited rule. */
  long stampedNs() {
    return placeOf(timeNs - shiftNs);
  }

  /** The time whose text a step with some stamp is taken under. */
  public long placeOf(long stampNs) {
    return Math.min(stampNs, lastPlaceNs);
  }

  /** Has the steps that follow taken under the text of this time, if they are stamped later. */
  public void placeBy(long lastNs) {
    lastPlaceNs = lastNs;
  }

  /** Gives every variable its initial value. */
  public void fresh(Variables variables) {
    for (int i = 0; i < variables.count(); i++) {
      numbers[i] = variables.initialNumber(i);
      if (variables.isText(i)) {
        byte[] initial = variables.initialText(i);
        texts[i].view(initial, 0, initial.length);
      }
    }
  }

  /** A variable's number. That of a text is 0, whichever rule used the frame before. */
  public long number(int variable) {
    return numbers[variable];
  }

  public void setNumber(int variable, long value) {
    numbers[variable] = value;
  }

  /** A text variable's UTF-8, from index 0 for {@link #textLength} bytes. */
  public byte[] textBytes(int variable) {
    return texts[variable].bytes;
  }

  public int textLength(int variable) {
    return texts[variable].length;
  }

  /** Copies UTF-8 into a text variable. */
  public void setText(int variable, byte[] utf8, int offset, int length) {
    numbers[variable] = 0;
    texts[variable].copy(utf8, offset, length);
  }

  /** Gives a text variable this length, and returns its buffer to be filled from index 0. */
  public byte[] reserveText(int variable, int length) {
    numbers[variable] = 0;
    return texts[variable].reserve(length);
  }

  /**
   * Takes the first line whose guard holds, and returns it. Returns null if there is none or the
   * step {@linkplain #overflowed() overflowed}; after an overflow the variables here are rubbish.
   */
  public @Nullable Line step(Line[] lines) {
    return step(lines.length == 0 ? null : lines[0]);
  }

  /** Does the same, given the first of the lines. */
  public @Nullable Line step(@Nullable Line first) {
    return follow(choose(first));
  }

  private @Nullable Line choose(@Nullable Line first) {
    overflowed = false;
    Line line = first;
    while (line != null && line.guard != null && line.guard.number(this) == 0 && !overflowed) {
      line = line.next;
    }
    return line;
  }

  private @Nullable Line follow(@Nullable Line line) {
    if (line != null && !overflowed) {
      if (line.isSimple() && line.onlyNumber != null) {
        numbers[line.onlyVariable] = line.onlyNumber.number(this);
        deadlineNs = line.deadlineNs(timeNs);
      } else {
        take(line);
      }
    }
    return overflowed ? null : line;
  }

  /**
   * Takes a step whose guards find that the clock reads so much more, under the text of its stamped
   * time. That is also the time that it stores, and counts a deadline from.
   */
  public @Nullable Line stepShifted(Line[] lines, long byNs) {
    shiftNs = byNs;
    timeNs += byNs;
    Line line = choose(lines.length == 0 ? null : lines[0]);
    timeNs -= byNs;
    shiftNs = 0;
    return follow(line);
  }

  /** Takes a line, or none, whether or not its guard holds. */
  public @Nullable Line force(@Nullable Line line) {
    overflowed = false;
    return follow(line);
  }

  /**
   * Whether a line's guard holds, which means nothing if it {@linkplain #overflowed overflowed}.
   */
  public boolean holds(Line line) {
    overflowed = false;
    return line.guard == null || line.guard.number(this) != 0;
  }

  private void take(Line line) {
    if (line.fails()) {
      message = line.fixedMessage() != null ? line.fixedMessage() : format(line);
    }
    if (line.sets()) {
      assign(line.assignedVariables, line.assignedValues);
    }
    if (line.enteredTimer != null) {
      deadlineNs = line.enteredTimer.deadlineNs(this, line.isTimer);
    }
  }

  /** Whether the last step had a result that did not fit. */
  public boolean overflowed() {
    return overflowed;
  }

  /** Says how many events at most, with its own, may race with each step that follows. */
  public void setRacers(long most) {
    racers = Math.max(1, most);
  }

  /**
   * Whether the last step, which tried the lines from {@code first} and did not overflow, had
   * numbers over its rule's {@linkplain TotalLimits limits}. Unless some step has, no other order
   * of racing sums overflows.
   */
  public boolean isLarge(@Nullable Line first) {
    if (first == null || first.limit == null) {
      return false;
    }
    boolean isLarge = first.limit.isPassed(this, racers);
    // A value may be one that a guard kept the step from working out.
    overflowed = false;
    return isLarge;
  }

  void noteDivisor(int sign) {
    divisorSigns |= (sign < 0 ? 2L : 1L) << (2 * divisors++);
  }

  /** Returns two bits for each division since the last call: 2 for a negative divisor, or 1. */
  public long takeDivisorSigns() {
    long taken = divisorSigns;
    divisorSigns = 0;
    divisors = 0;
    return taken;
  }

  /** The message of the last line taken, if it fails. */
  public String message() {
    return message;
  }

  /** The variables that a rule shows, as they were before the last line taken, which failed. */
  public Map<String, String> shownBefore(Line line, Variables variables, boolean mayLackFields) {
    return variables.shown(
        variable -> {
          int set = line.assignmentOf(variable);
          long number = set < 0 ? numbers[variable] : stagedNumbers[set];
          return switch (variables.type(variable)) {
            case KEY, TEXT -> (set < 0 ? texts[variable] : stagedTexts[set]).toString();
            case INT -> Long.toString(number);
            case DECIMAL -> RuleText.decimal(number);
            case BOOL -> Boolean.toString(number != 0);
          };
        },
        mayLackFields);
  }

  /** The new deadline or {@link Timer#NEVER}, if the last line taken entered a state. */
  public long deadlineNs() {
    return deadlineNs;
  }

  /** Leaves the old values staged. */
  private void assign(int[] variables, ExprNode[] values) {
    for (int i = 0; i < variables.length; i++) {
      if (values[i].isText) {
        Text value = values[i].text(this, left);
        stagedTexts[i].copy(value.bytes, value.offset, value.length);
      } else {
        stagedNumbers[i] = values[i].number(this);
      }
    }
    for (int i = 0; i < variables.length; i++) {
      if (values[i].isText) {
        Text old = texts[variables[i]];
        texts[variables[i]] = stagedTexts[i];
        stagedTexts[i] = old;
      } else {
        long old = numbers[variables[i]];
        numbers[variables[i]] = stagedNumbers[i];
        stagedNumbers[i] = old;
      }
    }
  }

  private String format(Line line) {
    StringBuilder out = new StringBuilder();
    for (int i = 0; i < line.messageParts.length; i++) {
      if (!line.showsPart(i, stampedNs())) {
        continue;
      }
      ExprNode part = line.messageParts[i];
      switch (part.type) {
        case KEY, TEXT -> out.append(part.text(this, left));
        case INT -> out.append(part.number(this));
        case DECIMAL -> out.append(RuleText.decimal(part.number(this)));
        case BOOL -> out.append(part.number(this) != 0);
      }
    }
    return out.toString();
  }
}
