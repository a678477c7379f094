package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what many events do to a row's totals, without putting them in order or stepping each.
 *
 * <p>In any order, each total stays between what it is and that plus all that falls, or all that
 * rises. With the least and the most amount, those limits are the corners of a box. The rule's own
 * lines are run at each corner. If they pick one line at all of them, and that only adds, then by
 * their {@linkplain SumLines form} every event takes that line, and has a move.
 *
 * <pre>
 * sums.start(row, timeNs);
 * sums.addends(entrance, members).add(bytes, fieldsAt);     // each event
 * if (sums.addUp()) { ... step each entrance's last event, for the stamps ...; sums.store(); }
 * </pre>
 */
public final class Sums {
  /** The box has two corners for each of them. */
  private static final int MOST_TOTALS = 4;

  private record Total(int member, int variable, long value) {}

  /** One member's variables: as they are, at their least and most, and after all the events. */
  private record Box(long[] start, long[] low, long[] high, long[] end) {}

  private final Map<Line, SumLines> formByFirstLine = new WeakHashMap<>();
  final Frame frame = new Frame();
  private final List<Addends> all = new ArrayList<>();
  private final List<Total> totals = new ArrayList<>();
  private RowImage row = new RowImage();
  private long timeNs;

  /** Starts on a row, for events from a time on. */
  public void start(RowImage image, long fromNs) {
    row = image;
    timeNs = fromNs;
    all.clear();
    totals.clear();
  }

  /** Returns what takes an entrance's events for some members, or null if they are no sums. */
  public @Nullable Addends addends(Entrance entrance, long members) {
    String field = null;
    for (long rest = members; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      Line[] lines = lines(entrance, member);
      if (lines.length == 0) {
        continue;
      }
      SumLines form = form(lines);
      if (row.shape.part(member) == null
          || !form.areThresholds
          || form.fromNs > timeNs
          || (field != null && form.field() != null && !field.equals(form.field()))) {
        return null;
      }
      field = field == null ? form.field() : field;
    }
    int index = field == null ? -1 : entrance.eventType().schema().indexOf(field);
    all.add(new Addends(entrance, members, index));
    return all.getLast();
  }

  private Line[] lines(Entrance entrance, int member) {
    ShapePart part = row.shape.part(member);
    return entrance.route(member).lines(part == null ? 0 : part.state());
  }

  private SumLines form(Line[] lines) {
    return formByFirstLine.computeIfAbsent(lines[0], _ -> new SumLines(lines));
  }

  /** Tells whether every order of the events only adds. It leaves the row as it is. */
  public boolean addUp() {
    all.removeIf(addends -> addends.count == 0);
    boolean isSure = all.stream().allMatch(Addends::areSmall);
    for (int i = 0; isSure && i < row.shape.parts.length; i++) {
      isSure = addUp(row.shape.parts[i]);
    }
    all.clear();
    return isSure;
  }

  private boolean addUp(ShapePart part) {
    int member = part.member();
    List<Addends> own = new ArrayList<>(all);
    own.removeIf(
        each -> (each.members >>> member & 1) == 0 || lines(each.entrance, member).length == 0);
    row.loadVariables(part, frame);
    long[] start = variables(part.numberByVariable().length);
    Box box = new Box(start, start.clone(), start.clone(), start.clone());
    for (Addends addends : own) {
      if (!stretch(box, addends, lines(addends.entrance, member))) {
        return false;
      }
    }
    int[] moving =
        IntStream.range(0, start.length).filter(i -> box.low[i] != box.high[i]).toArray();
    for (Addends addends : own) {
      if (moving.length > MOST_TOTALS
          || !takesOneLine(box, moving, addends, lines(addends.entrance, member))) {
        return false;
      }
    }
    for (int variable : moving) {
      totals.add(new Total(member, variable, box.end[variable]));
    }
    return true;
  }

  private long[] variables(int count) {
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = frame.number(i);
    }
    return values;
  }

  /** Makes room in a box for some events, from what the least and the most of them add. */
  private boolean stretch(Box box, Addends addends, Line[] lines) {
    long[][] after = new long[2][];
    for (int side = 0; side < 2; side++) {
      addends.show(frame, side == 1, timeNs);
      if (choose(lines, box.start) < 0) {
        return false;
      }
      after[side] = variables(box.start.length);
    }
    long width = addends.most - addends.least;
    for (int i = 0; i < box.start.length; i++) {
      long byLeast = after[0][i] - box.start[i];
      long byMost = after[1][i] - box.start[i];
      long low = Math.min(byLeast, byMost);
      long high = Math.max(byLeast, byMost);
      if (low <= -Addends.MOST || high >= Addends.MOST) {
        return false;
      }
      long slope = width == 0 ? 0 : (byMost - byLeast) / width;
      long added = addends.count * byLeast + slope * (addends.sum - addends.count * addends.least);
      box.end[i] += added;
      box.low[i] += high <= 0 ? added : addends.count * Math.min(0, low);
      box.high[i] += low >= 0 ? added : addends.count * Math.max(0, high);
    }
    return true;
  }

  private boolean takesOneLine(Box box, int[] moving, Addends addends, Line[] lines) {
    long[] corner = box.start.clone();
    addends.show(frame, false, timeNs);
    int choice = choose(lines, corner);
    for (int side = 0; side < 2; side++) {
      addends.show(frame, side == 1, timeNs);
      for (int highs = 0; highs < 1 << moving.length; highs++) {
        for (int i = 0; i < moving.length; i++) {
          corner[moving[i]] = ((highs >>> i & 1) == 0 ? box.low : box.high)[moving[i]];
        }
        if (choose(lines, corner) != choice) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Takes a step, and returns its line's number plus one, 0 for none, or -1 unless it only adds.
   */
  private int choose(Line[] lines, long[] variables) {
    for (int i = 0; i < variables.length; i++) {
      frame.setNumber(i, variables[i]);
    }
    Line line = frame.step(lines);
    if (frame.overflowed() || frame.isLarge(lines[0])) {
      return -1;
    }
    return line == null ? 0 : form(lines).adds(line) ? line.number() + 1 : -1;
  }

  /**
   * Gives the row its totals. The last event of each entrance must have been stepped since they
   * were added up, which gives each total a word of its own.
   */
  public void store() {
    for (Total total : totals) {
      ShapePart part = Objects.requireNonNull(row.shape.part(total.member));
      row.words[2 * row.shape.stamps + part.numberByVariable()[total.variable]] = total.value;
    }
  }
}
