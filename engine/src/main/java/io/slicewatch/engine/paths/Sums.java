package io.slicewatch.engine.paths;

import static io.slicewatch.rules.program.ColumnFrame.ALONE;
import static io.slicewatch.rules.program.ColumnFrame.MOST;

import io.slicewatch.rules.program.ColumnFrame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out what several events do to each of some rows' totals, without putting them in order or
 * stepping each.
 *
 * <p>In any order, each total stays between what it is and that plus all that falls, or all that
 * rises. With the least and the most amount, those limits are the corners of a box. The rule's own
 * lines are run at each corner. If they pick one line at all of them, and that only adds, then by
 * their {@linkplain SumLines form} every event takes that line, and has a move. Only the last event
 * of each slot can leave a stamp, so only those are stepped.
 */
public final class Sums {
  /** What {@link #field} returns for events whose lines read no field. */
  public static final int NO_FIELD = -1;

  /** The box has two corners for each of them. */
  private static final int MOST_TOTALS = 4;

  /** If an amount and a count have no more bits together, the amounts add up far within a long. */
  private static final int PRODUCT_BITS = 59;

  /** One variable of each row: at its least, at its most, and after all the events. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Total(int member, int variable, long[] low, long[] high, long[] end) {}

  /** The events of one entrance, as columns of their {@link Addends}. */
  private static final class Events {
    final long[] counts = new long[MOST];
    final long[] sums = new long[MOST];
    final long[] least = new long[MOST];
    final long[] most = new long[MOST];
    final int[] lasts = new int[MOST];
    final ColumnMoves moves = new ColumnMoves();

    @SuppressWarnings("NullAway.Init")
    Entrance entrance;

    long members;
    int field;
  }

  private final Map<Line, SumLines> formByFirstLine = new WeakHashMap<>();
  private final List<Events> kinds = new ArrayList<>();
  private final List<Total> totals = new ArrayList<>();
  private final List<long[]> scratch = new ArrayList<>();
  private final long[] byLeast = new long[MOST];
  private final MatchColumns matches;
  private final int[] marks;
  private RowColumns rows = new RowColumns();
  private int kindCount;
  private int scratchUsed;
  private int count;

  /** It sets {@code marks} as a {@link ColumnFrame} does. */
  public Sums(MatchColumns matches, int[] marks) {
    this.matches = matches;
    this.marks = marks;
  }

  private SumLines form(Line[] lines) {
    return formByFirstLine.computeIfAbsent(lines[0], _ -> new SumLines(lines));
  }

  /** Whether an entrance's events add to a total of some members, in any state. */
  public boolean mayAdd(Entrance entrance, long members) {
    study(entrance, members);
    return (entrance.addingMembers & members) != 0;
  }

  /** Returns the index of the field that holds those events' amounts. */
  public int field(Entrance entrance, long members) {
    study(entrance, members);
    return entrance.amountField;
  }

  private void study(Entrance entrance, long members) {
    for (long rest = members & ~entrance.studiedMembers; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      for (int state = 0; state < entrance.family.rule(member).stateCount(); state++) {
        Line[] lines = entrance.route(member).lines(state);
        if (lines.length > 0 && form(lines).areThresholds) {
          SumLines form = form(lines);
          entrance.addingMembers |= form.hasTotal ? 1L << member : 0;
          if (form.field() != null && (form.hasTotal || entrance.amountField == NO_FIELD)) {
            entrance.amountField = index(entrance, form);
          }
        }
      }
    }
    entrance.studiedMembers |= members;
  }

  private static int index(Entrance entrance, SumLines form) {
    String field = form.field();
    return field == null ? NO_FIELD : entrance.eventType().schema().indexOf(field);
  }

  public void start(RowColumns before) {
    rows = before;
    count = before.count;
    kindCount = 0;
    scratchUsed = 0;
    totals.clear();
  }

  /**
   * Takes each row's events of one entrance. Call it in the order of the entrances' last events.
   *
   * @param tallies by row, its tally of that {@link #field}, less {@code offset}
   */
  public void add(
      Entrance entrance, long members, int field, Addends addends, int[] tallies, int offset) {
    if (kindCount == kinds.size()) {
      kinds.add(new Events());
    }
    Events events = kinds.get(kindCount++);
    events.entrance = entrance;
    events.members = members;
    events.field = field;
    for (int i = 0; i < count; i++) {
      int tally = tallies[i] + offset;
      events.lasts[i] = addends.last(tally);
      events.counts[i] = addends.cells[tally + Addends.COUNT];
      events.sums[i] = addends.cells[tally + Addends.SUM];
      events.least[i] = addends.cells[tally + Addends.LEAST];
      events.most[i] = addends.cells[tally + Addends.MOST];
    }
    events.moves.gather(matches, events.lasts, count);
  }

  /**
   * Returns the rows after all the events, which are later than a time. It is null unless every
   * order of the first row's events only adds.
   */
  public @Nullable RowColumns addUp(long afterNs) {
    List<Events> all = kinds.subList(0, kindCount);
    long members = 0;
    for (Events events : all) {
      members |= events.members;
    }
    for (long rest = members; rest != 0; rest &= rest - 1) {
      if (!addUp(all, Long.numberOfTrailingZeros(rest), afterNs)) {
        return null;
      }
    }
    RowColumns after = rows;
    for (Events events : all) {
      boolean hasMove = events.moves.step(after, events.entrance, events.members, matches);
      takeMarks(events.moves.marks);
      if (!hasMove) {
        return null;
      }
      after = events.moves.after;
    }
    // Those steps have given each total a word of its own.
    for (Total total : totals) {
      ShapePart part = Objects.requireNonNull(after.shape.part(total.member));
      after.words[2 * after.shape.stamps + part.numberByVariable()[total.variable]] = total.end;
    }
    return after;
  }

  private boolean addUp(List<Events> all, int member, long afterNs) {
    ShapePart part = rows.shape.part(member);
    int firstTotal = totals.size();
    @Nullable Line[] taken = new Line[all.size()];
    for (int round = 0; round < 2; round++) {
      for (int kind = 0; kind < all.size(); kind++) {
        Events events = all.get(kind);
        if ((events.members >>> member & 1) == 0) {
          continue;
        }
        Line[] lines = events.entrance.route(member).lines(part == null ? 0 : part.state());
        if (lines.length == 0) {
          continue;
        } else if (part == null || !isOfForm(events, lines, afterNs)) {
          return false;
        } else if (round == 0) {
          taken[kind] = step(events, part, events.least, List.of(), 0);
        }
        if (round == 0
            ? !stretch(events, part, form(lines), taken[kind])
            : !takesAtEachCorner(events, part, taken[kind], firstTotal)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isOfForm(Events events, Line[] lines, long afterNs) {
    SumLines form = form(lines);
    return form.areThresholds
        && form.fromNs <= afterNs
        && (form.field() == null || index(events.entrance, form) == events.field);
  }

  /** Makes room in the box for some events, whose least amounts have just taken a line. */
  @SuppressWarnings("ReferenceEquality")
  private boolean stretch(Events events, ShapePart part, SumLines form, @Nullable Line line) {
    if (line == null || !form.adds(line)) {
      return line == null;
    }
    ColumnFrame frame = events.moves.frame;
    for (int set = 0; set < line.source().assignments().size(); set++) {
      int variable = line.source().assignments().get(set).variable().index();
      if (set > 0) {
        step(events, part, events.least, List.of(), 0);
      }
      System.arraycopy(frame.numbers(variable), 0, byLeast, 0, count);
      if (step(events, part, events.most, List.of(), 0) != line) {
        return false;
      }
      long[] start = values(frame, part, variable);
      stretch(total(part.member(), variable, start), events, start, frame.numbers(variable));
    }
    return true;
  }

  private void stretch(Total total, Events events, long[] start, long[] byMost) {
    for (int i = 0; i < count; i++) {
      long first = byLeast[i] - start[i];
      long second = byMost[i] - start[i];
      long least = events.least[i];
      long width = events.most[i] - least;
      long times = events.counts[i];
      long sizes = Math.abs(first) | Math.abs(second) | Math.abs(least) | Math.abs(events.most[i]);
      int bits =
          2 * Long.SIZE - Long.numberOfLeadingZeros(sizes) - Long.numberOfLeadingZeros(times);
      marks[i] |= bits <= PRODUCT_BITS ? 0 : ALONE;
      long slope = (second - first) / Math.max(1, width);
      long added = times * first + slope * (events.sums[i] - times * least);
      long low = Math.min(first, second);
      long high = Math.max(first, second);
      total.end[i] += added;
      total.low[i] += high <= 0 ? added : times * Math.min(0, low);
      total.high[i] += low >= 0 ? added : times * Math.max(0, high);
    }
  }

  private Total total(int member, int variable, long[] start) {
    for (Total total : totals) {
      if (total.member == member && total.variable == variable) {
        return total;
      }
    }
    totals.add(new Total(member, variable, copy(start), copy(start), copy(start)));
    return totals.getLast();
  }

  private long[] copy(long[] column) {
    if (scratchUsed == scratch.size()) {
      scratch.add(new long[MOST]);
    }
    System.arraycopy(column, 0, scratch.get(scratchUsed), 0, count);
    return scratch.get(scratchUsed++);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean takesAtEachCorner(Events events, ShapePart part, @Nullable Line line, int first) {
    List<Total> own = totals.subList(first, totals.size());
    boolean isSame = own.size() <= MOST_TOTALS;
    for (int highs = 0; isSame && highs < 1 << own.size(); highs++) {
      isSame =
          step(events, part, events.least, own, highs) == line
              && step(events, part, events.most, own, highs) == line;
    }
    return isSame;
  }

  /** Runs a part's lines on some amounts, with each of some totals at its low or its high. */
  private @Nullable Line step(
      Events events, ShapePart part, long[] amounts, List<Total> moving, int highs) {
    ColumnFrame frame = events.moves.start(events.entrance, matches, count);
    if (events.field != NO_FIELD) {
      frame.setField(events.field, amounts);
    }
    for (int variable = 0; variable < part.numberByVariable().length; variable++) {
      frame.setNumbers(variable, values(frame, part, variable));
    }
    for (int i = 0; i < moving.size(); i++) {
      Total total = moving.get(i);
      frame.setNumbers(total.variable, (highs >>> i & 1) == 0 ? total.low : total.high);
    }
    Line line = frame.step(events.entrance.route(part.member()).lines(part.state())[0]);
    takeMarks(frame.marks);
    return line;
  }

  private long[] values(ColumnFrame frame, ShapePart part, int variable) {
    int number = part.numberByVariable()[variable];
    Variables declared = rows.shape.family.rule(part.member()).variables();
    return number == ShapePart.NONE
        ? frame.constant(declared.initialNumber(variable))
        : rows.words[2 * rows.shape.stamps + number];
  }

  private void takeMarks(int[] more) {
    for (int i = 0; i < count; i++) {
      marks[i] |= more[i];
    }
  }
}
