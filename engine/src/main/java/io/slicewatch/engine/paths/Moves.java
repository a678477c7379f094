package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Variables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Steps the rows of families, for one thread. A <em>move</em> is a step that the engine would take
 * without telling anyone: no failure, no overflow or number near one, and nothing that the gap
 * hooks want to see.
 *
 * <p>Moves are compiled when first needed, from the rules' own lines, and a {@link Frame} evaluates
 * every guard and value. Timers are the caller's business.
 */
public final class Moves {
  /** How many masks of members a shape remembers for each slot. */
  private static final int MOST_STEPS = 16;

  private static final int MOST_REWRITES = 256;

  private record Drop(long members) {}

  /** The steps are words of the image, and {@code variables} has a bit for each that was set. */
  private record Addition(
      int member,
      int state,
      int opened,
      int openedState,
      int entered,
      int enteredFrom,
      int changed,
      long variables) {}

  private final Frame frame = new Frame();

  /** See {@link Frame#setRacers}. */
  public void setRacers(int most) {
    frame.setRacers(most);
  }

  /**
   * Steps some members' instances in place, and returns 0. A member with no part has a fresh
   * instance. If any of them has no move, this changes nothing, and returns those that have none.
   *
   * @param members of these, it passes over any to which the event does not apply at its time
   * @param fieldsAt where the fields of the event, which is neither lost nor late, start
   * @param origin see {@link RowImage#origin}
   * @param mayRefuse whether a move is refused if it would give a family too many shapes
   */
  public long step(
      RowImage row,
      Entrance entrance,
      long members,
      byte[] bytes,
      int fieldsAt,
      long timeNs,
      int origin,
      boolean mayRefuse) {
    if (timeNs < 0) {
      return members & entrance.membersAt(timeNs);
    }
    CompiledStep step = compiled(row.shape, entrance, members, timeNs);
    if (step.needsFrame()) {
      frame.event(entrance.eventType(), bytes, fieldsAt, timeNs);
    }
    row.words[RowImage.NEW_STAMPS] = timeNs;
    row.words[RowImage.NEW_STAMPS + 1] = origin;
    return step.take(row, frame, mayRefuse);
  }

  /**
   * Tells whether some members have no line at all for an entrance's events, and nobody watches, so
   * that the events need not be read. Leave out members that have stopped, or their lines are
   * compiled.
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean isInert(RowShape shape, Entrance entrance, long members) {
    long applying = members & entrance.members();
    long openers = entrance.isWhole() ? applying : 0;
    CompiledStep step = shape.steps[entrance.slot];
    if (step == null
        || step.entrance != entrance
        || step.applying != applying
        || step.openers != openers) {
      step = find(shape, entrance, members, applying, openers);
    }
    return step.isInert;
  }

  @SuppressWarnings("ReferenceEquality")
  static CompiledStep compiled(RowShape shape, Entrance entrance, long members, long timeNs) {
    CompiledStep step = shape.steps[entrance.slot];
    return step != null
            && step.asked == members
            && step.entrance == entrance
            && timeNs >= step.validFromNs
        ? step
        : find(shape, entrance, members, timeNs);
  }

  private static CompiledStep find(RowShape shape, Entrance entrance, long asked, long timeNs) {
    long openers = asked & entrance.openersAt(timeNs);
    return find(shape, entrance, asked, asked & entrance.membersAt(timeNs), openers);
  }

  /** Finds or compiles a step, and puts it first among those of its slot. */
  private static CompiledStep find(
      RowShape shape, Entrance entrance, long asked, long applying, long openers) {
    CompiledStep head = shape.steps[entrance.slot];
    CompiledStep before = null;
    CompiledStep step = head;
    for (int seen = 1; step != null && !isFor(step, entrance, asked, applying, openers); seen++) {
      step.next = seen < MOST_STEPS ? step.next : null;
      before = step;
      step = step.next;
    }
    if (step == null) {
      step = new CompiledStep(shape, entrance, asked, applying, openers);
    } else if (before == null) {
      return step;
    } else {
      before.next = step.next;
    }
    step.next = head;
    shape.steps[entrance.slot] = step;
    return step;
  }

  private static boolean isFor(
      CompiledStep step, Entrance entrance, long asked, long applying, long openers) {
    return step.entrance.id == entrance.id
        && step.asked == asked
        && step.applying == applying
        && step.openers == openers;
  }

  /** Takes some members' parts out of a row. */
  public void drop(RowImage row, long members) {
    RowShape shape = row.shape;
    if ((shape.members & ~members) == 0) {
      row.shape = shape.family.empty;
    } else if ((shape.members & members) != 0) {
      Drop drop = new Drop(shape.members & members);
      RowRewrite rewrite = shape.rewrites.get(drop);
      if (rewrite == null) {
        rewrite = remember(shape, drop, locatedBut(shape, members), false);
      }
      Objects.requireNonNull(rewrite).apply(row);
    }
  }

  /**
   * Gives a row an instance of a member that has no part in it. It returns false, and changes
   * nothing, if that would give the family too many shapes, or a time is negative.
   *
   * @param stamps the time and {@link RowImage#origin} of the steps that opened the instance, last
   *     took an arrow, and last only set variables. A time is {@link Long#MIN_VALUE} for none
   */
  public boolean add(
      RowImage row,
      int member,
      int state,
      int openedState,
      int enteredFrom,
      long[] stamps,
      Frame variables) {
    RowShape shape = row.shape;
    for (int i = 0; i < 2 * 3; i += 2) {
      if (stamps[i] < 0 && stamps[i] != Long.MIN_VALUE) {
        return false;
      }
    }
    System.arraycopy(stamps, 0, row.words, RowImage.NEW_STAMPS, 2 * 3);
    Variables declared = shape.family.rule(member).variables();
    long set = 0;
    for (int i = 0; i < declared.count(); i++) {
      row.words[RowImage.NEW_NUMBERS + i] = variables.number(i);
      set |= variables.number(i) == declared.initialNumber(i) ? 0 : 1L << i;
    }
    int entered = firstEqualStamp(row, RowImage.NEW_STAMPS + 2);
    Addition addition =
        new Addition(
            member,
            state,
            firstEqualStamp(row, RowImage.NEW_STAMPS),
            openedState,
            entered,
            entered == ShapePart.NONE ? 0 : enteredFrom,
            firstEqualStamp(row, RowImage.NEW_STAMPS + 4),
            set);
    RowRewrite rewrite = shape.rewrites.get(addition);
    if (rewrite == null) {
      List<ShapePart> parts = locatedBut(shape, 1L << member);
      parts.add(located(addition, shape.family.rule(member)));
      parts.sort(Comparator.comparingInt(ShapePart::member));
      rewrite = remember(shape, addition, parts, true);
    }
    if (rewrite != null) {
      rewrite.apply(row);
    }
    return rewrite != null;
  }

  /** Parts that remember one step share its stamp, as they do if they took it in this row. */
  private static int firstEqualStamp(RowImage row, int stamp) {
    long[] words = row.words;
    if (words[stamp] == Long.MIN_VALUE) {
      return ShapePart.NONE;
    }
    for (int word = 0; ; word += 2) {
      word = word == 2 * row.shape.stamps ? RowImage.NEW_STAMPS : word;
      if (words[word] == words[stamp] && (int) words[word + 1] == (int) words[stamp + 1]) {
        return word;
      }
    }
  }

  private static ShapePart located(Addition added, RuleVersion rule) {
    int[] words = new int[rule.variables().count()];
    for (int i = 0; i < words.length; i++) {
      words[i] = (added.variables >>> i & 1) == 0 ? ShapePart.NONE : RowImage.NEW_NUMBERS + i;
    }
    return new ShapePart(
        added.member,
        added.state,
        added.opened,
        added.openedState,
        added.entered,
        added.enteredFrom,
        added.changed,
        added.entered == ShapePart.NONE ? 0 : rule.timer(added.state).durationNs(),
        words);
  }

  private static List<ShapePart> locatedBut(RowShape shape, long members) {
    List<ShapePart> parts = new ArrayList<>();
    for (ShapePart part : shape.parts) {
      if ((members >>> part.member() & 1) == 0) {
        parts.add(RowRewrite.locate(shape, part));
      }
    }
    return parts;
  }

  private static @Nullable RowRewrite remember(
      RowShape shape, Record change, List<ShapePart> located, boolean mayRefuse) {
    RowRewrite rewrite = RowRewrite.to(shape.family, located, mayRefuse);
    if (rewrite != null) {
      if (shape.rewrites.size() == MOST_REWRITES) {
        shape.rewrites.clear();
      }
      shape.rewrites.put(change, rewrite);
    }
    return rewrite;
  }
}
