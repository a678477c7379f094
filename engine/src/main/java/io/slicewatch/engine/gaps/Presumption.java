package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What could be true of a binding that has no stored case. A gap with unknown keys touches every
 * binding, so this is what saves visiting them all. It is one of three things.
 *
 * <ul>
 *   <li><b>Exact:</b> what its row says.
 *   <li><b>Undisturbed:</b> its row was right when doubt began, and only hidden events have
 *       happened to it since. A row that entered a timed state later was then right, or else what
 *       hidden events alone would have made of the binding. Every other binding gets a case.
 *   <li><b>Blurred:</b> what its row says, or anything at all that the rule allowed at the last
 *       moment of any gap, carried forward from then. This needs no history, so it serves for news
 *       of a stretch that has been judged, and when there are too many cases to keep.
 * </ul>
 */
final class Presumption {
  /** Where the past is taken to start. */
  static final long BEGINNING_NS = 0;

  private static final long NOT_YET = Long.MAX_VALUE;

  /** Moments of blurring are rounded up to about 17 ms, so that nearby ones share the work. */
  private static final long GRID_MASK = (1 << 24) - 1;

  /** After giving up, following every step is worth its cost only if doubt ends within this. */
  private static final long WORTH_FOLLOWING_NS = 3_600_000_000_000L;

  private static final long SECOND_NS = 1_000_000_000;

  private final Timeline timeline;
  private long sinceNs = NOT_YET;
  private long blurredNs = NOT_YET;
  private long endNs = Timer.NEVER;
  private boolean lacksRoom;
  private boolean blindForGood;

  /** From when hidden events alone leave no instance, and when to ask next if that is not known. */
  private long cleanFromNs = NOT_YET;

  private long askCleanNs = Long.MIN_VALUE;
  private long anythingNs = NOT_YET;
  private Belief[] anything = {};
  private long carriedFromNs = NOT_YET;
  private long carriedUntilNs = NOT_YET;
  private Belief[] carried = {};

  Presumption(Timeline timeline) {
    this.timeline = timeline;
  }

  boolean isExact() {
    return sinceNs == NOT_YET;
  }

  boolean isBlurred() {
    return blurredNs != NOT_YET;
  }

  /** Whether every binding is presumed to be in any state at all, so that steps teach nothing. */
  boolean isBlindAt(long timeNs) {
    return staysBlind() || (isBlurred() && timeNs <= lastBlurNs(timeNs));
  }

  /** Whether that lasts until a notice says otherwise. */
  boolean staysBlind() {
    return blindForGood || (isBlurred() && timeline.hasOpenGap());
  }

  /** Whether hidden events like these have been allowed for all along. */
  boolean allowsFor(Cause events) {
    return sinceNs <= events.fromNs() && timeline.covers(events);
  }

  /** The cause of everything that is merely presumed. */
  Cause causeAt(long timeNs) {
    return new Cause(Cause.ALL_TYPES, sinceNs, timeNs);
  }

  /** Starts to allow for hidden events from a time on, unless it already does. */
  void doubtFrom(long timeNs) {
    sinceNs = Math.min(sinceNs, timeNs);
  }

  void blurAt(long timeNs) {
    blurredNs = isBlurred() ? Math.max(blurredNs, timeNs) : timeNs;
  }

  /** Blurs because there are too many cases, or too many steps. */
  void giveUpAt(long timeNs) {
    blurAt(timeNs);
    lacksRoom = true;
  }

  boolean hasGivenUp() {
    return lacksRoom;
  }

  void becomeExact() {
    lacksRoom = false;
    blindForGood = false;
    sinceNs = NOT_YET;
    blurredNs = NOT_YET;
    endNs = Timer.NEVER;
    timeline.forgetWindows();
  }

  /** The time after which every binding without a case is exact again. */
  long endNs() {
    return endNs;
  }

  /** Works out {@link #endNs} again, after any change to this or to the timeline. */
  void reconsider(RuleShape shape, long nowNs) {
    cleanFromNs = NOT_YET;
    askCleanNs = Long.MIN_VALUE;
    blindForGood |=
        lacksRoom && (shape.lifetimeNs() > WORTH_FOLLOWING_NS / 2 || canFreeze(shape, nowNs));
    if (isExact()) {
      return;
    }
    Cause extent = timeline.extent();
    long lastNs = extent == null ? Long.MIN_VALUE : extent.untilNs();
    if (!timeline.allows(causeAt(Timer.NEVER))) {
      endNs = nowNs;
    } else if (blindForGood || lastNs == Timeline.OPEN || canFreeze(shape, nowNs)) {
      endNs = Timer.NEVER;
    } else if (isBlurred()) {
      // Unseen instances die within one lifetime, and the rows that met them within another.
      long lifetimeNs = shape.lifetimeNs();
      endNs =
          Value.later(Value.later(Math.max(lastNs, blurredNs) | GRID_MASK, lifetimeNs), lifetimeNs);
    } else {
      // What hidden events made is gone after the memory, and the rows that met it after a stay.
      long memoryNs = extent == null ? 0 : shape.memoryNs(extent.types());
      endNs = Value.later(Value.later(lastNs, memoryNs), shape.longestStayNs());
    }
    endNs = Math.max(endNs, nowNs);
  }

  private boolean canFreeze(RuleShape shape, long nowNs) {
    for (Belief belief : anything(shape, nowNs)) {
      if (belief.worlds().stream().anyMatch(world -> world.state() == World.FROZEN)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a time from which new instances are exact for their whole lives, and so need no case,
   * or {@code Long.MAX_VALUE}. This is only a short cut, for flat rules whose instances all expire.
   */
  long cleanFromNs(RuleShape shape, long nowNs) {
    if (cleanFromNs == NOT_YET && nowNs >= askCleanNs) {
      askCleanNs = Value.later(nowNs, SECOND_NS);
      Cause extent = timeline.extent();
      if (!isBlurred()
          && shape.levels.length == 1
          && extent != null
          && extent.untilNs() < nowNs
          && shape.lifetimeNs() != Timer.NEVER
          && of(shape, Binding.EMPTY, Case.nothing(shape), nowNs).agreesWithRows()) {
        cleanFromNs = nowNs;
      }
    }
    return cleanFromNs;
  }

  /** Returns the presumed case of a binding with these rows, just before an event at this time. */
  Case of(RuleShape shape, Binding binding, Belief[] rows, long timeNs) {
    Case presumed = new Case(shape, binding, rows.clone(), rows.clone(), timeNs);
    if (isBlurred()) {
      blur(presumed, lastBlurNs(timeNs), causeAt(timeNs));
      for (int level = 0; level < rows.length; level++) {
        if (mayOutliveDoubt(shape, rows[level].only())) {
          presumed.possible[level] = presumed.possible[level].withoutAbsence();
        }
      }
    } else if (!isExact()) {
      presumed = undisturbed(shape, binding, rows, timeNs).extendedTo(binding);
    }
    return presumed;
  }

  /**
   * Carries forward the case of the longest part of the binding that has a row. The whole binding
   * will not do, as stray events that matched no row may have moved an instance that nobody saw.
   */
  private Case undisturbed(RuleShape shape, Binding binding, Belief[] rows, long timeNs) {
    int seen = 0;
    for (int level = 0; level < rows.length; level++) {
      seen = rows[level].only().state() == World.ABSENT ? seen : shape.levels[level];
    }
    Case presumed = new Case(shape, binding.project(seen), rows.clone(), rows.clone(), sinceNs);
    long enteredNs = enteredNs(presumed);
    if (enteredNs >= sinceNs) {
      int own = rows.length - 1;
      presumed.nextNs = enteredNs;
      presumed.possible = undisturbed(shape, binding, Case.nothing(shape), enteredNs).possible;
      presumed.possible[own] = rows[own].join(presumed.possible[own].hidden());
    }
    presumed.reach(timeline, timeNs, Case.TimerListener.NOBODY);
    return presumed;
  }

  /**
   * Returns when a row entered its state, if its deadline tells and it is a full binding with
   * nothing above it, and otherwise {@code Long.MIN_VALUE}.
   */
  static long enteredNs(Case doubt) {
    World row = doubt.row();
    if (!row.isLive()
        || doubt.binding.mask() != doubt.shape.version.fullMask()
        || doubt.hasRowAbove()) {
      return Long.MIN_VALUE;
    }
    return enteredNs(doubt.shape, row.state(), row.deadlineNs().low());
  }

  static long enteredNs(RuleShape shape, int state, long deadlineNs) {
    long durationNs = shape.version.timer(state).durationNs();
    return durationNs == 0 || deadlineNs == Timer.NEVER ? Long.MIN_VALUE : deadlineNs - durationNs;
  }

  /**
   * Such a row is not presumed to be missing in any world. If it may be, it must get a case, or
   * that would be forgotten when the presumption ends.
   */
  private boolean mayOutliveDoubt(RuleShape shape, World row) {
    return row.isLive()
        && Value.later(row.deadlineNs().high(), shape.lifeAfterNs(row.state())) > endNs;
  }

  /** Adds to a case all that the rule allowed at some moment, at every level. */
  void blur(Case doubt, long momentNs, Cause cause) {
    Belief[] allowed = allowedAt(doubt.shape, momentNs, doubt.nextNs);
    for (int level = 0; level < allowed.length; level++) {
      doubt.possible[level] = doubt.possible[level].join(restingOn(allowed[level], cause));
    }
  }

  /** Returns all that the rule allowed at a moment, as plain worlds, carried forward to a time. */
  Belief[] allowedAt(RuleShape shape, long momentNs, long timeNs) {
    Belief[] then = anything(shape, momentNs);
    long untilNs = timeNs | GRID_MASK;
    if (carriedFromNs != anythingNs || carriedUntilNs != untilNs) {
      carried =
          untilNs <= anythingNs
              ? then
              : new Drift(shape, 0, 0, anythingNs, untilNs, untilNs).visit(then);
      carriedFromNs = anythingNs;
      carriedUntilNs = untilNs;
    }
    Belief[] allowed = new Belief[carried.length];
    Arrays.setAll(allowed, level -> carried[level].outlasting(timeNs - 1));
    return allowed;
  }

  private long lastBlurNs(long timeNs) {
    return blindForGood ? timeNs : Math.max(blurredNs, timeline.lastHiddenNs(timeNs));
  }

  /** Every world that any trace could lead to by about this time. */
  private Belief[] anything(RuleShape shape, long timeNs) {
    long roundedNs = timeNs | GRID_MASK;
    if (anythingNs != roundedNs) {
      long fromNs = Math.min(BEGINNING_NS, roundedNs);
      anything =
          new Drift(shape, 0, Cause.ALL_TYPES, fromNs, roundedNs, roundedNs)
              .visit(Case.nothing(shape));
      for (int level = 0; level < anything.length; level++) {
        anything[level] = anything[level].pinned();
      }
      anythingNs = roundedNs;
    }
    return anything;
  }

  private static List<World> restingOn(Belief belief, @Nullable Cause cause) {
    List<World> worlds = new ArrayList<>(belief.worlds().size());
    belief.worlds().forEach(world -> worlds.add(world.restingOn(cause)));
    return worlds;
  }

  void write(ByteWriter out) {
    out.writeLong(sinceNs);
    out.writeLong(blurredNs);
    out.writeLong(endNs);
    out.writeByte(lacksRoom ? 1 : 0);
    out.writeByte(blindForGood ? 1 : 0);
  }

  /** Takes in what {@link #write} wrote. Where merged engines differ, the wider doubt wins. */
  void read(ByteReader in) {
    boolean wasExact = isExact();
    long otherSinceNs = in.readLong();
    long otherBlurredNs = in.readLong();
    long otherEndNs = in.readLong();
    lacksRoom |= in.readByte() != 0;
    blindForGood |= in.readByte() != 0;
    if (otherSinceNs != NOT_YET) {
      doubtFrom(otherSinceNs);
      endNs = wasExact ? otherEndNs : Math.max(endNs, otherEndNs);
    }
    if (otherBlurredNs != NOT_YET) {
      blurAt(otherBlurredNs);
    }
  }
}
