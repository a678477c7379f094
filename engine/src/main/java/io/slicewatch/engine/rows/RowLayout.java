package io.slicewatch.engine.rows;

import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.rules.program.Variables;
import java.util.stream.IntStream;

/**
 * The bytes of a row, for one level of one rule. A rule pays only for what it uses:
 *
 * <pre>
 *  8  when the state was entered. A fixed deadline is this plus the state's duration
 *  8  what caused that (48 bits), the state (10), and the flags ended and overflowed
 * 14  when and why the instance was opened
 * 14  when and why its variables last changed, if some line sets them and has no arrow
 *  8  the deadline, if some state computes it
 *  8  each variable that is a number
 * 12  the links of each {@link PartialIndex}
 *     the packed keys; each text variable as 4 bytes of length and UTF-8; padding to 4 bytes
 * </pre>
 *
 * So an instance with a UUID for its key and no variables takes 48 bytes.
 */
final class RowLayout {
  static final int MIN_BYTES = 32;

  private static final int ENTERED_NS = 0;
  private static final int HEAD = 8;
  private static final int OPENED_CAUSE = 16;
  private static final int OPENED_NS = 22;
  private static final int OPTIONAL = 30;
  private static final int CAUSE_BYTES = 6;
  private static final int STATE_SHIFT = 48;
  private static final int STATE = 0x3FF;
  private static final long ENDED = 1L << 63;
  private static final long OVERFLOWED = 1L << 62;
  private static final int ABSENT = -1;
  private static final long MIX = DigestTerms.MIX;

  final int mask;
  final int keysOffset;
  final int linksOffset;

  /** See {@link Prefetch#shape}. */
  int shape;

  private final int changedOffset;
  private final int deadlineOffset;
  private final int numbersOffset;
  private final int[] numbers;
  private final int[] texts;
  private final long[] durationsNs;
  private final Variables variables;
  private final boolean hasVariables;
  private final boolean hasTexts;
  private final boolean storesTimes;

  RowLayout(RuleVersion rule, int mask, int partials) {
    this.variables = rule.variables();
    this.mask = mask;
    this.hasVariables = variables.count() > 0;
    this.numbers =
        IntStream.range(0, variables.count()).filter(i -> !variables.isText(i)).toArray();
    this.texts = IntStream.range(0, variables.count()).filter(variables::isText).toArray();
    this.hasTexts = texts.length != 0;
    this.storesTimes = rule.written().storesTimes();
    this.durationsNs = new long[rule.mostStates()];
    follow(rule);
    boolean computesDeadline = false;
    boolean setsWithoutArrow = false;
    for (int i = 0; i < rule.stateCount(); i++) {
      State state = rule.rule().states().get(i);
      computesDeadline |= rule.timer(i).isComputed();
      for (Transition line : state.on()) {
        setsWithoutArrow |= line.target() == Transition.STAY && !line.assignments().isEmpty();
      }
    }
    int afterChanged = OPTIONAL + (setsWithoutArrow ? 14 : 0);
    this.changedOffset = setsWithoutArrow ? OPTIONAL : ABSENT;
    this.deadlineOffset = computesDeadline ? afterChanged : ABSENT;
    this.numbersOffset = afterChanged + (computesDeadline ? Long.BYTES : 0);
    this.linksOffset = numbersOffset + numbers.length * Long.BYTES;
    this.keysOffset = linksOffset + partials * PartialIndex.LINK_BYTES;
    this.shape = Prefetch.shape(keysOffset, linksOffset, partials);
  }

  /** Takes in the states that an edit has added. They change the size of no row. */
  void follow(RuleVersion rule) {
    for (int i = 0; i < rule.stateCount(); i++) {
      durationsNs[i] = rule.timer(i).durationNs();
    }
  }

  static boolean isEnded(long row) {
    return (Memory.getLong(row + HEAD) & ENDED) != 0;
  }

  static void markEnded(long row) {
    Memory.putLong(row + HEAD, Memory.getLong(row + HEAD) | ENDED);
  }

  static int state(long row) {
    return (int) (Memory.getLong(row + HEAD) >>> STATE_SHIFT) & STATE;
  }

  /** Returns the state, or a negative number if the row has ended or overflowed. */
  static int liveState(long row) {
    long head = Memory.getLong(row + HEAD);
    return (int) (((head | (head << 1)) >> 63) | ((head >>> STATE_SHIFT) & STATE));
  }

  /** Tells whether rows hold no text and no deadline of their own. */
  boolean isPlain() {
    return !hasTexts && deadlineOffset == ABSENT;
  }

  boolean hasFixedDeadlines() {
    return deadlineOffset == ABSENT;
  }

  /** See {@link io.slicewatch.engine.Instance#sinceNs}. A group that has moved overrules it. */
  static long sinceNs(long row) {
    long enteredNs = Memory.getLong(row + ENTERED_NS);
    return enteredNs != Row.NO_TIME ? enteredNs : openedNs(row);
  }

  /** Returns the deadline of a plain row that is in this state and has not overflowed. */
  long plainDeadlineNs(long row, int state) {
    return Timer.fixedDeadlineNs(Memory.getLong(row + ENTERED_NS), durationsNs[state]);
  }

  int plainSize(int keysLength) {
    return padded(keysOffset + keysLength);
  }

  int numberCount() {
    return numbers.length;
  }

  /** Reads one of the variables that are numbers, counting only those. */
  long number(long row, int number) {
    return Memory.getLong(row + numbersOffset + (long) number * Long.BYTES);
  }

  int numberBytes() {
    return linksOffset - numbersOffset;
  }

  static long openedCause(long row) {
    return Memory.getLong(row + OPENED_CAUSE) & ChangeCause.MASK;
  }

  static boolean isOverflowed(long row) {
    return (Memory.getLong(row + HEAD) & OVERFLOWED) != 0;
  }

  static long openedNs(long row) {
    return Memory.getLong(row + OPENED_NS);
  }

  long deadlineNs(long row) {
    return deadlineNs(row, Memory.getLong(row + HEAD), Memory.getLong(row + ENTERED_NS));
  }

  private long deadlineNs(long row, long head, long enteredNs) {
    if (deadlineOffset != ABSENT) {
      return Memory.getLong(row + deadlineOffset);
    }
    return (head & OVERFLOWED) != 0
        ? Timer.NEVER
        : Timer.fixedDeadlineNs(enteredNs, durationsNs[(int) (head >>> STATE_SHIFT) & STATE]);
  }

  /** Returns the size of a row that is stored, ended or not. */
  int size(long row) {
    return size(row, BoundKeys.storedLength(row + keysOffset, mask));
  }

  /** Does the same, given the length of its keys. */
  int size(long row, int keysLength) {
    int size = keysOffset + keysLength;
    if (hasTexts) {
      for (int i = 0; i < texts.length; i++) {
        size += Integer.BYTES + Memory.getInt(row + size);
      }
    }
    return padded(size);
  }

  /** Returns the size of the row that these keys and variables would make. */
  int size(BoundKeys keys, Frame frame) {
    int size = keysOffset + keys.length;
    if (hasTexts) {
      for (int variable : texts) {
        size += Integer.BYTES + frame.textLength(variable);
      }
    }
    return padded(size);
  }

  /** Reads what a step needs, which is all but the opening and the last change. */
  void readHead(long row, Row into) {
    long head = Memory.getLong(row + HEAD);
    long enteredNs = Memory.getLong(row + ENTERED_NS);
    into.state = (int) (head >>> STATE_SHIFT) & STATE;
    into.overflowed = (head & OVERFLOWED) != 0;
    into.deadlineNs = deadlineNs(row, head, enteredNs);
    into.enteredNs = enteredNs;
    into.enteredCause = head & ChangeCause.MASK;
    into.changedNs = Row.AS_STORED;
  }

  /** Reads the rest of the evidence. */
  void readRest(long row, Row into) {
    into.openedNs = Memory.getLong(row + OPENED_NS);
    into.openedCause = openedCause(row);
    if (changedOffset == ABSENT) {
      into.changedNs = Row.NO_TIME;
      into.changedCause = 0;
    } else if (into.changedNs == Row.AS_STORED) {
      into.changedCause = Memory.getLong(row + changedOffset) & ChangeCause.MASK;
      into.changedNs = Memory.getLong(row + changedOffset + CAUSE_BYTES);
    }
  }

  void initialVariables(Frame into) {
    if (hasVariables) {
      into.fresh(variables);
    }
  }

  /** Gives a frame the row's variables, and returns the hash of the numbers. */
  long readVariables(long row, Frame into) {
    if (!hasVariables) {
      return 0;
    }
    if (hasTexts) {
      readTexts(row, into);
    }
    return readNumbersAt(row + numbersOffset, into);
  }

  /** Does the same for the numbers alone, wherever they are kept. */
  long readNumbersAt(long start, Frame into) {
    long hash = 0;
    int i = 0;
    for (long at = start; at != start + numberBytes(); at += Long.BYTES) {
      long number = Memory.getLong(at);
      into.setNumber(numbers[i++], number);
      hash = (hash + number) * MIX;
    }
    return hash;
  }

  private void readTexts(long row, Frame into) {
    long text = textsAddress(row);
    for (int variable : texts) {
      int length = Memory.getInt(text);
      Memory.read(text + Integer.BYTES, into.reserveText(variable, length), 0, length);
      text += Integer.BYTES + length;
    }
  }

  static void writeOpened(long row, long timeNs, long cause) {
    // A cause is written as a whole word, of which the time that follows takes the top.
    Memory.putLong(row + OPENED_CAUSE, cause);
    Memory.putLong(row + OPENED_NS, timeNs);
  }

  static void writeEntered(long row, int state, long timeNs, long cause) {
    Memory.putLong(row + ENTERED_NS, timeNs);
    Memory.putLong(row + HEAD, (long) state << STATE_SHIFT | cause);
  }

  void writeChanged(long row, long timeNs, long cause) {
    if (changedOffset != ABSENT) {
      Memory.putLong(row + changedOffset, cause);
      Memory.putLong(row + changedOffset + CAUSE_BYTES, timeNs);
    }
  }

  /**
   * Call this for a step that sets variables. A stored time outlives the memory of its step, so the
   * opening step, which is never forgotten, takes on the worst grade.
   */
  void keepGrade(long row, int grade) {
    if (storesTimes && grade > ChangeCause.grade(openedCause(row))) {
      writeOpened(
          row, Memory.getLong(row + OPENED_NS), ChangeCause.graded(openedCause(row), grade));
    }
  }

  int storedGrade(long row) {
    return storesTimes ? ChangeCause.grade(openedCause(row)) : ErrorGrade.EXACT;
  }

  /** Writes all that a step may change. The keys must be there already. */
  void write(long row, Row from, Frame frame) {
    long flags = from.overflowed ? OVERFLOWED : 0;
    writeEntered(row, from.state, from.enteredNs, flags | from.enteredCause);
    if (from.changedNs != Row.AS_STORED) {
      writeChanged(row, from.changedNs, from.changedCause);
    }
    if (deadlineOffset != ABSENT) {
      Memory.putLong(row + deadlineOffset, from.deadlineNs);
    }
    keepGrade(row, from.settingGrade);
    writeNumbers(row, frame);
    if (hasTexts) {
      writeTexts(row, frame);
    }
  }

  /** Stores a frame's numbers, and returns their hash. */
  long writeNumbers(long row, Frame frame) {
    return writeNumbersAt(row + numbersOffset, frame);
  }

  long writeNumbersAt(long start, Frame frame) {
    long hash = 0;
    int i = 0;
    for (long at = start; at != start + numberBytes(); at += Long.BYTES) {
      long number = frame.number(numbers[i++]);
      Memory.putLong(at, number);
      hash = (hash + number) * MIX;
    }
    return hash;
  }

  private void writeTexts(long row, Frame frame) {
    long text = textsAddress(row);
    for (int variable : texts) {
      int length = frame.textLength(variable);
      Memory.putInt(text, length);
      Memory.write(text + Integer.BYTES, frame.textBytes(variable), 0, length);
      text += Integer.BYTES + length;
    }
  }

  /** Returns an odd hash of a row's keys and variables: its weight in the table's digest. */
  long weight(long row, int keysHash) {
    return weightOf(keysHash, hasVariables ? hashVariables(row) : 0);
  }

  static long weightOf(int keysHash, long variablesHash) {
    return DigestTerms.weight(keysHash, variablesHash);
  }

  private long hashVariables(long row) {
    long hash = 0;
    for (long number = row + numbersOffset; number != row + linksOffset; number += Long.BYTES) {
      hash = (hash + Memory.getLong(number)) * MIX;
    }
    if (hasTexts) {
      long text = textsAddress(row);
      for (int i = 0; i < texts.length; i++) {
        long end = text + Integer.BYTES + Memory.getInt(text);
        for (; end - text >= Long.BYTES; text += Long.BYTES) {
          hash = (hash + Memory.getLong(text)) * MIX;
        }
        for (; text < end; text++) {
          hash = (hash + Memory.getByte(text)) * MIX;
        }
      }
    }
    return hash;
  }

  private long textsAddress(long row) {
    return row + keysOffset + BoundKeys.storedLength(row + keysOffset, mask);
  }

  /** Notes the size of a new row, which stands for all when fetching ahead. */
  void noteSize(int size) {
    if (size != Prefetch.withoutLinks(shape)) {
      shape =
          Prefetch.shape(size, linksOffset, (keysOffset - linksOffset) / PartialIndex.LINK_BYTES);
    }
  }

  private static int padded(int size) {
    return (size + 3) & ~3;
  }
}
